package slicesim

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/order/account"
)

// A gate is a read that waits for a quorum to confirm that an operator has missed nothing, as in Operator.Current.
type gate struct {
	mark uint64
	read func()
}

func (l *life) afterBarrier(read func()) { l.gates = append(l.gates, gate{l.machine.Barrier(), read}) }

// passGates does the reads that are due. One is always waiting, to renew the lease on accounts and to check that the barrier keeps its promise.
func (l *life) passGates() {
	r := l.run
	l.gates = slices.DeleteFunc(l.gates, func(g gate) bool {
		if l.summary.Confirmed < g.mark {
			return false
		}
		g.read()
		return true
	})
	if published, asked := r.published, r.now; len(l.gates) == 0 {
		l.afterBarrier(func() {
			l.leaseEnd = asked + account.LeaseTime
			if l.indexed < published {
				r.violate("stale", "operator %d passes a barrier at slice %d, and slice %d was published before it", l.number, l.indexed, published)
			}
		})
	}
}

// auditOutranked takes the noes that end a new check of a request which the log has. Its owner hears of
// them only if the door's index, after a barrier, is whole and lacks the request: see Desk.report.
func (l *life) auditOutranked(s *site) {
	l.run.count("noes that the log outranks")
	l.afterBarrier(func() {
		if entries, granted, _ := (origins{&job{life: l}}).Find(s.id); entries == nil && !granted && s.id.Batch() >= l.Whole() {
			l.run.violate("rejected", "door %d rejects %v, which the log has", l.number, s)
		}
	})
}
