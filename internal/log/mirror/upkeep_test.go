package mirror_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/mirror"
	"github.com/lantern-trust/lantern/revocation"
)

// No reader of the mirror finds such damage, but an export's snapshot stops short of it.
func TestWhatIsServedFromMemoryIsMendedEveryPeriod(t *testing.T) {
	for _, folder := range []string{"revocations", "amendments"} {
		t.Run(folder, func(t *testing.T) {
			t.Parallel()
			l := logtest.NewWithPeriod(t, time.Second, 5)
			l.Amend(policytest.Rotate(3))
			for range logtest.WindowLength {
				l.Append(1, logtest.Everyone)
			}
			l.Revoke(0, revocation.New([]revocation.Range{revocation.One(6)}, nil))
			isCurrent := func() bool {
				snapshot, err := logstore.OpenSnapshot(l.Dir, l.Policy().Founding(), logtest.Logger(t))
				return err == nil && snapshot.Latest() != nil && snapshot.Latest().Number == l.Latest().Number
			}
			paths, _ := filepath.Glob(filepath.Join(l.Dir, folder, "*"))
			if logtest.FlipBit(t, paths[0], 1); isCurrent() {
				t.Fatal("the damage holds no snapshot back")
			}
			follow(t, l.Copy, mirror.Options{ScrubInterval: time.Hour})
			logtest.Eventually(t, "a snapshot has the last window", isCurrent)
		})
	}
}
