package orders

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A submission is a finalized order, as the rest of the protocol has it.
type submission struct {
	*request.Request
	id    request.ID
	order mtc.Hash
	door  int
	at    time.Duration
	// owner is whose names they are, and signer who signed for this very request, if anyone.
	owner  *owner
	signer *ordertest.Key

	holders, judged, yes policy.Set
}

// submit offers a request to some operators. Those that it reaches hold it, if its proof
// is good, and if it gets a receipt the rest may fetch it later. Those that passed it do.
func (r *run) submit(door int, to policy.Set, req *request.Request, of *owner, signer *ordertest.Key) *submission {
	s := r.requests[req.ID(r.policy)]
	if s == nil {
		s = &submission{Request: req, id: req.ID(r.policy), order: req.OrderID(r.policy), door: door, at: r.now, owner: of, signer: signer}
		if req.Expired(r.policy, r.policy.OpenBatch(r.policy.Start.Add(r.now))) || order.VerifyProof(r.policy, req) != nil {
			return s
		}
		r.logf("%d submits order %.6v", door, s.order)
		r.requests[s.id], r.submitted = s, append(r.submitted, s)
		if s.holders = r.liars; !r.withhold {
			s.yes = r.liars
		}
	}
	for n := range (to & r.honest).All() {
		if r.operators[n].isReady() && r.reaches(door, n) {
			r.hold(n, s)
		}
	}
	if s.holders.Len() >= r.policy.Quorum {
		for n := range r.honest.All() {
			if r.passed[order.AuthzID{Order: s.order}].Has(n) || r.chance(0.3) {
				r.after(r.between(time.Second, 3*time.Second), func() { r.hold(n, s) })
			}
		}
	}
	return s
}

func (r *run) hold(n int, s *submission) {
	if s.holders.Has(n) {
		return
	}
	s.holders = s.holders.With(n)
	if o := r.operators[n]; o.process != nil {
		o.whileAlive(r.now+r.between(0, 100*time.Millisecond), func() {
			o.wake()
			o.orders.Judge(order.NewCase(o.policy, s.Request))
		})
	}
}

func (r *run) takeVerdict(n int, v order.Verdict) {
	s := r.requests[v.Request]
	r.logf("%d judges order %.6v: %q", n, s.order, v.Detail)
	s.judged = s.judged.With(n)
	if v.Yes() {
		s.yes = s.yes.With(n)
		r.auditYes(n, s)
	}
}

func (r *run) isIssued(s *submission) bool { return s != nil && s.yes.Len() >= r.policy.Quorum }
