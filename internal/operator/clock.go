package operator

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/slicehost"
)

// farOff is half the life of an ACME nonce. Two doors that are nearer to the others than that take each other's.
const farOff = 5 * time.Minute

// clockError returns what must be added to this operator's clock, if all the peers of a quorum show that it is far off.
// Otherwise, or with no recent view, it returns zero. It goes by their clocks, and not by the offsets, which are stale just after a jump.
func clockError(v *slicehost.View, now time.Time) time.Duration {
	if v == nil || time.Since(v.At) >= stall {
		return 0
	}
	var behind, ahead []time.Duration
	for _, p := range v.Peers {
		switch lag := p.Clock.Sub(now); {
		case !p.Up:
		case lag > farOff:
			behind = append(behind, lag)
		case lag < -farOff:
			ahead = append(ahead, lag)
		}
	}
	for _, lags := range [][]time.Duration{behind, ahead} {
		if len(lags) >= v.Policy.Quorum-1 {
			slices.Sort(lags)
			return lags[len(lags)/2] // Liars can choose it only if few others are heard, and the door is then no worse off.
		}
	}
	return 0
}
