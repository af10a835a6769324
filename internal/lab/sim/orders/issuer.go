package orders

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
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

	stamps []uint64 // with which it was packed
	// sealed says that a quorum has said yes to it in one parcel, with that stamp.
	sealed bool
	stamp  uint64
}

// A parcel is one packing of a submission.
type parcel struct {
	*submission
	ref seal.Ref
	it  seal.Item
	yes policy.Set
}

// submit is a liar's packing, which it repeats once for those that said "not yet".
func (r *run) submit(door int, to policy.Set, req *request.Request, of *owner, signer *ordertest.Key) {
	s, stamp := r.submissionOf(door, req, of, signer), order.NextBatch(&r.log)
	r.pack(s, to, req, stamp)
	r.after(r.between(time.Second, 3*time.Second), func() { r.pack(s, to, req, stamp) })
}

func (r *run) submissionOf(door int, req *request.Request, of *owner, signer *ordertest.Key) *submission {
	s := r.requests[req.ID(r.policy)]
	if s == nil {
		s = &submission{Request: req, id: req.ID(r.policy), order: req.OrderID(r.policy), door: door, at: r.now, owner: of, signer: signer}
		if order.VerifyProof(r.policy, req) == nil {
			r.requests[s.id], r.submitted = s, append(r.submitted, s)
		}
	}
	return s
}

// pack offers a copy of a request to some operators, if its proof is good.
func (r *run) pack(s *submission, to policy.Set, req *request.Request, stamp uint64) *parcel {
	p := &parcel{submission: s, ref: seal.Ref{Door: s.door, Batch: order.NextBatch(&r.log)}, it: seal.Item{Request: req, ID: s.id, Stamp: stamp}}
	if r.requests[s.id] != s {
		return p
	}
	r.logf("%d packs order %.6v with stamp %d", s.door, s.order, stamp)
	if s.stamps = append(s.stamps, stamp); !r.withhold {
		p.yes = r.liars
	}
	for n := range (to & r.honest).All() {
		if o := r.operators[n]; o.process != nil && r.reaches(s.door, n) {
			o.whileAlive(r.now+r.between(0, 100*time.Millisecond), func() { o.endorse(p) })
		}
	}
	return p
}

func (o *operator) endorse(p *parcel) {
	o.wake()
	v := ordertest.Endorse(o.orders, o.policy.Start.Add(o.now), p.ref, p.it)
	o.stored = append(o.stored, func() {
		if o.logf("%d decides order %.6v: %q", o.number, p.order, v.Detail); v.Yes() {
			p.yes = p.yes.With(o.number)
			o.auditYes(o.number, p)
		}
	})
}

// pursue is the core at an honest front door. It packs an order until that is sealed, or has ended.
func (o *operator) pursue(s *submission) {
	if o.pursued[s.id] {
		return
	}
	o.pursued[s.id] = true
	o.wake()
	stamp, _ := o.orders.Stamp(order.NewCase(o.policy, s.Request), order.NextBatch(&o.log))
	o.stored = append(o.stored, func() {
		p := o.pack(s, o.honest, s.Request, stamp)
		o.auditDoor(o.number, s)
		o.whileAlive(o.now+time.Second, func() { o.review(p) })
	})
}

func (o *operator) review(p *parcel) {
	o.wake()
	if withholding := o.orders.Passers(p.order) &^ p.yes; withholding.Len() <= o.policy.Faults() {
		o.doubted = withholding | o.doubted&^p.yes
	}
	if delete(o.pursued, p.id); p.sealed || !p.it.CountsIn(o.policy, order.NextBatch(&o.log)) {
		o.orders.Settle(p.order, nil)
		return
	}
	o.count("orders packed again")
	o.pursue(p.submission)
}

func (r *run) isIssued(s *submission) bool { return s != nil && s.sealed }
