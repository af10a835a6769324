package account

import (
	"errors"
	"path/filepath"
	"strconv"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/lantern-trust/lantern/internal/storage/disk"
)

func TestRelayedDeactivationsAreBounded(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var onDisk disk.Disk
	s, err := Open(onDisk, filepath.Join(t.TempDir(), "accounts.db"))
	check(err)
	defer s.Close()
	s.maxRelayed, s.db.MaxBatchDelay, s.db.NoSync = 5, 0, true
	_, err = s.Update("registered", func(a *Account) { a.Key = []byte("key") })
	check(err)

	const liar, honest = 2, 3
	check(errors.Join(s.Deactivate("registered", liar), s.Deactivate("true", liar), s.Deactivate("true", honest)))
	for i := range 100 {
		check(errors.Join(s.Deactivate(strconv.Itoa(i), liar), s.Deactivate(strconv.Itoa(i), liar)))
	}
	for name, want := range map[string]bool{"registered": true, "true": true, "99": true, "95": true, "94": false, "9": false} {
		if a, err := s.Get(name); a.Deactivated != want || errors.Is(err, ErrUnknown) == want {
			t.Errorf("%s: %+v, %v", name, a, err)
		}
	}
	check(s.db.View(func(tx *bbolt.Tx) error {
		for name, want := range map[string]int{bucket: 1, relayedBucket: 5 + 1, ringBucket: 5 + 1 + 2} {
			if got := tx.Bucket([]byte(name)).Stats().KeyN; got != want {
				t.Errorf("%d rows in %s, want %d", got, name, want)
			}
		}
		return nil
	}))
}
