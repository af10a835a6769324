package operator

import (
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// Issue is [issuance.Table.Issue] for the native door and for an upgrade. It counts their certificates.
func (o *Operator) Issue(r *request.Request, passers policy.Set, news func(slicer.Answer)) (withdraw func()) {
	return o.issuing.Issue(r.ID(o.policy), r, passers, func(_ slicer.Stage, a slicer.Answer) {
		if a.Stage == slicer.Complete && r.Method == request.ACME {
			order := r.OrderID(o.policy)
			o.counters.day.Issued(order[:])
		} else if a.Stage == slicer.Complete {
			o.counters.day.Issued(a.ID[:])
		}
		news(a)
	})
}

// Passed is [issuance.Table.Passed].
func (o *Operator) Passed(id request.ID, passers policy.Set) { o.issuing.Passed(id, passers) }
