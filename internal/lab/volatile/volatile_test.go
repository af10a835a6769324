package volatile

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lantern-trust/lantern/internal/storage/disk"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func noFault(Op, string) error { return nil }

func contents(t *testing.T, root string) map[string]string {
	files := map[string]string{}
	must(t, fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(root, path))
		files[path] = string(data)
		return err
	}))
	return files
}

// makeChanges leaves one of each kind of change unsynced.
func makeChanges(t *testing.T, root string) *Tree {
	in := func(name string) string { return filepath.Join(root, name) }
	must(t, errors.Join(os.Mkdir(in("a"), 0o700), os.Mkdir(in("b"), 0o700), os.WriteFile(in("b/removed"), []byte("old"), 0o600)))
	tree, err := New(root, noFault)
	must(t, err)
	d := disk.Disk(tree.Open)
	create := func(name, text string) disk.File {
		f, err := d.Open(in(name), os.O_RDWR|os.O_CREATE, 0o600)
		must(t, err)
		t.Cleanup(func() { f.Close() })
		_, err = f.WriteAt([]byte(text), 0)
		must(t, errors.Join(err, f.Sync()))
		return f
	}
	log := create("a/log", "synced.")
	create("a/draft", "whole")
	must(t, errors.Join(os.WriteFile(in("a/bypass"), []byte("halved"), 0o600), os.WriteFile(in("a/db"), []byte("spared"), 0o600)))
	must(t, d.SyncDir(in("a")))

	for _, w := range []struct {
		text   string
		offset int64
	}{{"halflost", 7}, {"SYNC", 0}, {"ED", 4}} {
		_, err := log.WriteAt([]byte(w.text), w.offset)
		must(t, err)
	}
	must(t, errors.Join(os.Rename(in("a/draft"), in("a/final")), os.Remove(in("b/removed")), os.Mkdir(in("c"), 0o700)))
	create("b/nameless", "its name is not synced")
	must(t, d.Replace(in("c/orphan"), in("c"), 0o600, []byte("nor is its folder's")))
	return tree
}

func TestPowerCutKeepsOnlyWhatWasSynced(t *testing.T) {
	for keepMetadata, want := range map[bool]struct {
		files map[string]string
		loss  string
	}{
		false: {
			map[string]string{"a/log": "SYnced.half", "a/draft": "whole", "a/bypass": "hal", "a/db": "spared", "b/removed": "old"},
			"a: 11 bytes and 2 names; b: 0 bytes and 2 names; c: 0 bytes and 1 names",
		},
		true: {
			map[string]string{
				"a/log": "SYnced.half\x00\x00\x00\x00", "a/final": "whole", "a/bypass": "hal\x00\x00\x00", "a/db": "spared",
				"b/nameless": "its name is not synced", "c/orphan": "nor is its folder's",
			},
			"a: 11 bytes and 0 names",
		},
	} {
		root := t.TempDir()
		sent, err := json.Marshal(makeChanges(t, root).Cut())
		var image Image
		must(t, errors.Join(err, json.Unmarshal(sent, &image)))
		loss, err := image.Restore(Outage{KeepMetadata: keepMetadata, SelfSynced: []string{"a/db"}})
		must(t, err)
		if got := contents(t, root); !maps.Equal(got, want.files) || loss.String() != want.loss {
			t.Errorf("lost %v, and the disk holds %q; want %q", loss, got, want)
		}
	}
}

func TestRemovedFilesGiveTheirSpaceBack(t *testing.T) {
	root := t.TempDir()
	tree, err := New(root, noFault)
	must(t, err)
	for range 5 {
		must(t, disk.Disk(tree.Open).Replace(filepath.Join(root, "file"), root, 0o600, []byte("text")))
	}
	if pins := contents(t, tree.image.pinDir()); len(pins) != 1 {
		t.Errorf("one file has the pins %q", pins)
	}
}

func TestFullDiskTakesHalfAWriteAndAnyOverwrite(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "file")
	must(t, os.WriteFile(path, []byte("old."), 0o600))
	tree, err := New(root, func(Op, string) error { return syscall.ENOSPC })
	must(t, err)
	f, err := tree.Open(path, os.O_RDWR, 0)
	must(t, err)
	defer f.Close()
	_, overwrite := f.WriteAt([]byte("new"), 0)
	_, grow := f.WriteAt([]byte("halflost"), 4)
	if got := contents(t, root)["file"]; overwrite != nil || !errors.Is(grow, syscall.ENOSPC) || got != "new.half" {
		t.Errorf("overwriting: %v; growing: %v; the file holds %q", overwrite, grow, got)
	}
}
