package api

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// Stall takes one report from each of some operators. It returns for how long more of them
// than may be lying have been [Stalled], or zero.
func Stall(p *policy.Policy, reports []*Health) time.Duration {
	var waits []time.Duration
	for _, h := range reports {
		if h.OldestSeal > StallAfter {
			waits = append(waits, h.OldestSeal)
		}
	}
	if len(waits) <= p.Faults() {
		return 0
	}
	slices.Sort(waits)
	return waits[len(waits)-1-p.Faults()]
}

// BatchIsFull takes one report from each of some operators, and believes more of them than may be lying.
func BatchIsFull(p *policy.Policy, reports []*Health) bool {
	return len(slices.DeleteFunc(slices.Clone(reports), func(h *Health) bool { return !h.BatchFull })) > p.Faults()
}

// Spare returns how many of the operators that are ready can surely be lost, and those of them that
// report a link to another as down. One that lies can only make it less.
func Spare(p *policy.Policy, ready policy.Set, reports []*Health) (spare int, unlinked policy.Set) {
	spare = ready.Len() - p.Quorum
	for _, h := range reports {
		reached := ready
		for _, peer := range h.Peers {
			if !peer.Up {
				reached &^= policy.Set(0).With(peer.Operator)
			}
		}
		if ready.Has(h.Operator) && reached != ready {
			spare, unlinked = min(spare, max(reached.Len()-p.Quorum, 0)), unlinked.With(h.Operator)
		}
	}
	return spare, unlinked
}
