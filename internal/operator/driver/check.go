package driver

import (
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/policy"
)

// Check is [wal.Check], and also fails if the log lacks an entry that its last decision
// names, as a copy that was made across a close can.
func Check(dir string, p *policy.Policy) error {
	if err := wal.Check(dir); err != nil {
		return err
	}
	return wal.Inspect(dir, func(fs wal.FS) error {
		var found inventory
		log, err := wal.Open(fs, found.add)
		if err != nil {
			return err
		}
		defer log.Close()
		_, err = found.saved(p, log.Read)
		return err
	})
}
