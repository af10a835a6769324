package logstore_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func TestADamagedFormatFileIsNamedAndMended(t *testing.T) {
	other := logtest.New(t)
	for name, damage := range map[string]func([]byte) []byte{
		"zeroed":       func(b []byte) []byte { return make([]byte, len(b)) },
		"emptied":      func([]byte) []byte { return nil },
		"cut short":    func(b []byte) []byte { return b[:40] },
		"another hash": func(b []byte) []byte { return append(b[:len(b)-9], "00000000\n"...) },
	} {
		l := logtest.New(t, 3, 0)
		path := filepath.Join(l.Dir, "format")
		good, err := os.ReadFile(path)
		logtest.Must(t, errors.Join(err, logstore.Check(l.Dir, l.Policy()), os.WriteFile(path, damage(bytes.Clone(good)), 0o644)))
		if err := logstore.Check(l.Dir, l.Policy()); !errors.Is(err, logstore.ErrDamaged) || !strings.Contains(err.Error(), path) {
			t.Errorf("%s: %v", name, err)
		}
		if _, err := logstore.Open(l.Dir, other.Policy(), logstore.Config{}, logtest.Logger(t)); err == nil {
			t.Errorf("%s: the log is taken for another policy's", name)
		}
		if c := reopen(t, l.Copy, logstore.Config{}); c.Latest().Number != 1 || logstore.Check(l.Dir, l.Policy()) != nil {
			t.Errorf("%s: it is not mended", name)
		}
	}
}

func TestALaterLayoutIsNotTakenForDamage(t *testing.T) {
	l := logtest.New(t, 1)
	logtest.Must(t, os.WriteFile(filepath.Join(l.Dir, "format"), []byte("lantern log store v2\npolicy "+l.Policy().Hash().String()+"\n"), 0o644))
	if _, err := logstore.Open(l.Dir, l.Policy(), logstore.Config{}, logtest.Logger(t)); err == nil {
		t.Error("opened")
	}
}

func TestCheckReadsTheEntries(t *testing.T) {
	l := logtest.New(t, 300)
	l.Damage(0, 10)
	if err := logstore.Check(l.Dir, l.Policy()); !errors.Is(err, logstore.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestCheckNamesWindowsAndBatches(t *testing.T) {
	for _, file := range []func(*logtest.Log) string{
		func(l *logtest.Log) string { return filepath.Join(l.Dir, "windows", "0000000000") },
		func(l *logtest.Log) string { return l.BatchFile(1) },
	} {
		l := logtest.New(t, 3, 3)
		logtest.Must(t, os.Truncate(file(l), 20))
		if err := logstore.Check(l.Dir, l.Policy()); !errors.Is(err, logstore.ErrDamaged) || !strings.Contains(err.Error(), file(l)) {
			t.Errorf("%s: %v", file(l), err)
		}
	}
}
