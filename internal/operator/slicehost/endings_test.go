package slicehost_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/request"
)

// deactivate ends some accounts through door 1.
func (o *owner) deactivate(from, to int) {
	o.Helper()
	var requests []*request.Request
	for key := from; key < to; key++ {
		requests = append(requests, sealtest.Deactivation(key, key).Request(o.batch()))
	}
	answers, err := o.ask(1, o.policy.Members(), requests...)
	logtest.Must(o, err)
	for _, a := range answers {
		if a.Stage != slicer.Granted {
			o.Fatalf("a deactivation is %v: %+v", a.Stage, a)
		}
	}
}

// spoil flips bits all through a store's tables and their twins, which then cannot mend each other.
func spoil(t *testing.T, dir string) {
	tables, err := filepath.Glob(filepath.Join(dir, "*sst"))
	if logtest.Must(t, err); len(tables) == 0 {
		t.Fatal("the store has no table")
	}
	for _, path := range tables {
		data, err := os.ReadFile(path)
		for i := len(data) / 4; i < len(data)/2; i += 512 {
			data[i] ^= 1
		}
		logtest.Must(t, errors.Join(err, os.WriteFile(path, data, 0o600)))
	}
}

func TestEndingsThatAreLostOldOrDamagedAreCopiedAgain(t *testing.T) {
	const count = 300
	inCluster(t, func(t *testing.T, o *owner) {
		dir, backup := filepath.Join(o.dirs[7], "endings"), t.TempDir()
		o.deactivate(0, 10)
		o.stop(7)
		logtest.Must(t, os.CopyFS(backup, os.DirFS(dir)))
		o.start(7)
		o.deactivate(10, count)
		o.passSnapshot() // No start repeats those slices.
		for _, harm := range []func(){
			func() { logtest.Must(t, os.RemoveAll(dir)) },
			func() { logtest.Must(t, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(backup)))) },
			func() { // A start writes the tables.
				o.heal(7)
				o.stop(7)
				spoil(t, dir)
			},
			func() { // Only a look-up meets this damage.
				o.heal(7)
				o.stop(7)
				o.heal(7)
				spoil(t, dir)
			},
		} {
			o.stop(7)
			if harm(); o.node(7) == nil && o.open(7) != nil { // It has met the damage already.
				o.start(7)
			}
			o.await("it has every ending", func() bool {
				if o.node(7).ended.Load() {
					t.Log(o.halt(7))
					o.start(7)
				}
				for key := range count {
					e, err := o.node(7).Endings().Ended(sealtest.Account(key).Thumbprint)
					if errors.Is(err, ending.ErrNotCopied) {
						return false
					}
					if e == nil {
						t.Fatalf("it takes account %d for valid: %v", key, err)
					}
				}
				return true
			})
			o.rely(7)
		}
		if _, err := os.Stat(dir + ".damaged"); err != nil {
			t.Errorf("the damaged store is not kept: %v", err)
		}
	})
}
