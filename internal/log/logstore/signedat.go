package logstore

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// SignedAt returns a time at or after which an honest operator signed a published window,
// and that no liars can put later than that.
func SignedAt(p *policy.Policy, w *window.Signed) time.Time {
	var times []uint64
	for _, s := range w.Signatures {
		times = append(times, binary.BigEndian.Uint64(s.Checkpoint))
	}
	slices.Sort(times)
	return time.Unix(int64(times[len(times)-1-p.Faults()]), 0)
}
