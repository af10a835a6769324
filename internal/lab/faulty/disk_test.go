package faulty

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lantern-trust/lantern/internal/wal"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestPowerCutKeepsOnlyWhatWasSynced(t *testing.T) {
	dir := t.TempDir()
	d := newDisk(wal.Dir(dir), func() Settings { return Settings{} })
	create := func(name, text string) wal.File {
		f, err := d.Create(name)
		must(t, err)
		t.Cleanup(func() { f.Close() })
		_, err = f.WriteAt([]byte(text), 0)
		must(t, errors.Join(err, f.Sync()))
		return f
	}
	log := create("log", "synced.")
	create("draft", "whole")
	must(t, d.Sync())

	for _, w := range []struct {
		text   string
		offset int64
	}{{"torn", 7}, {"lost", 11}, {"SYN", 0}} {
		_, err := log.WriteAt([]byte(w.text), w.offset)
		must(t, err)
	}
	must(t, d.Rename("draft", "final"))
	create("nameless", "its bytes are synced, but not its name")

	loss, err := d.cutPower()
	must(t, err)
	if want := (Loss{Bytes: 9, Names: 2}); loss != want {
		t.Errorf("lost %+v, want %+v", loss, want)
	}
	names, err := wal.Dir(dir).List()
	must(t, err)
	got := map[string]string{}
	for _, name := range names {
		data, err := os.ReadFile(filepath.Join(dir, name))
		must(t, err)
		got[name] = string(data)
	}
	if want := map[string]string{"log": "synced.to", "draft": "whole"}; !maps.Equal(got, want) {
		t.Errorf("the disk holds %q, want %q", got, want)
	}
}

func TestFullDiskFailsACommit(t *testing.T) {
	var settings Settings
	log, err := wal.Open(newDisk(wal.Dir(t.TempDir()), func() Settings { return settings }), func(wal.Entry) error { return nil })
	must(t, err)
	entries := []wal.Entry{{Data: []byte("x")}}
	must(t, log.Commit(entries))
	settings.DiskFull = true
	if err := log.Commit(entries); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("commit on a full disk: %v", err)
	}
}
