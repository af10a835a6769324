package kv_test

import (
	"errors"
	"fmt"
	"os/exec"
	"testing"

	"github.com/lantern-trust/lantern/internal/storage/kv"
	"github.com/lantern-trust/lantern/internal/storage/wal"
)

// The backup's manifest and log take the place of the later ones, and any logs that were begun since stay.
func TestABackupThatIsCopiedOverLaterFilesLeavesNoGap(t *testing.T) {
	for _, c := range []struct{ backedUp, commits int }{{1, 3}, {1, 100}, {0, 100}, {1, 3000}} {
		dir, backup := t.TempDir(), t.TempDir()
		copyOver := func(from, to string) { must(t, exec.CommandContext(t.Context(), "cp", "-a", from+"/.", to).Run()) }
		db, err := kv.Open(nil, dir, nil)
		must(t, err)
		for i := range c.commits {
			if i == c.backedUp {
				copyOver(dir, backup)
			}
			var b kv.Batch
			b.Set(key(i), make([]byte, 10<<10))
			must(t, db.Commit(&b))
		}
		must(t, db.Close())
		copyOver(backup, dir)

		found := kv.Check(dir)
		if db, err = kv.Open(nil, dir, nil); err == nil {
			must(t, errors.Join(found, db.Close()))
			if got := len(contents(t, dir)); got != c.backedUp {
				t.Errorf("it has %d of %d commits, and the backup has %d", got, c.commits, c.backedUp)
			}
		} else if c.commits == 3 || !errors.Is(err, wal.ErrDamaged) || !errors.Is(found, wal.ErrDamaged) {
			t.Errorf("after %d commits, an opening says %v, and a check %v", c.commits, err, found)
		} else {
			must(t, kv.Salvage(dir, func(key, _ []byte) error { return fmt.Errorf("it salvages %s, which may be old", key) }))
		}
	}
}
