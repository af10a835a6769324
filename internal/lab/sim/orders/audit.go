package orders

import (
	"bytes"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/protocol/passes"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
)

// auditCheck: an operator tries only orders that are in date, and are as old as they say.
func (r *run) auditCheck(n int, c order.Check) {
	r.require(r.madeAt[c.Authz.Order] >= time.Duration(c.Batch)*period, "dated-ahead", "%d tries an order that was made before its batch", n)
	for _, o := range r.owners {
		for _, w := range o.wishes {
			if w.order != nil && w.order.ID == c.Authz.Order && w.door.number == n {
				return // its own, which it may finish trying
			}
		}
	}
	r.require(r.now < time.Duration(c.Batch+r.policy.Lifetime-1)*period+time.Second, "revived", "%d tries an order that has expired", n)
}

// auditDoor: a front door that keeps its disk packs one key and one stamp for an order.
func (r *run) auditDoor(n int, s *submission) {
	r.require(slices.Min(s.stamps) == slices.Max(s.stamps) || r.forgetful.Has(n), "one-stamp", "%d packs order %v with the stamps %v", n, s.order, s.stamps)
	for _, other := range r.submitted {
		r.require(other.order != s.order || other.id == s.id || len(other.stamps) == 0 || r.forgetful.Has(n), "one-request", "%d submits two keys for order %v", n, s.order)
	}
}

// auditYes: a yes rests on the operator's own eyes and the owner's own signature. No order
// is issued with two keys or two stamps, or after its end, or to a key whose end had been confirmed.
func (r *run) auditYes(n int, p *parcel) {
	s := p.submission
	for name := range s.Names {
		r.require(r.passed[order.AuthzID{Order: s.order, Name: name}].Has(n), "own-eyes", "%d says yes to %s, which it never passed", n, s.Names[name])
	}
	r.require(s.signer != nil, "signed", "%d says yes to a request that the owner never signed", n)
	if p.yes.Len() < r.policy.Quorum || p.ref.Batch != order.NextBatch(&r.log) {
		return
	}
	r.require(!s.sealed || s.stamp == p.it.Stamp, "two-stamps", "order %v is sealed with two stamps", s.order)
	s.sealed, s.stamp = true, p.it.Stamp
	for n := range r.honest.All() {
		if op := r.operators[n]; op.process != nil && r.honest.Has(s.door) && !r.forgetful.Has(s.door) {
			known, err := op.store.Order(s.order)
			r.require(err != nil || !known.IsOver(r.policy, p.ref.Batch), "ended-order", "order %v is issued, and %d has called it invalid", s.order, n)
		}
	}
	o := s.owner
	successor := len(o.keys) > 1 && s.signer == o.keys[1]
	r.require(o.ended == 0 || s.at <= o.ended || successor, "ended-key", "order %v is issued to a key whose end was confirmed", s.order)
	for _, other := range r.submitted {
		r.require(other == s || other.order != s.order || !r.isIssued(other), "one-key", "order %v is issued with two keys", s.order)
	}
}

// auditAccounts asks every operator that is ready what it would say to a native request.
func (r *run) auditAccounts() {
	claimed := ordertest.NewKey("accomplice").Thumbprint
	for _, o := range r.owners {
		allowing := r.liars
		for n := range r.honest.All() {
			op := r.operators[n]
			if !op.isReady() {
				continue
			}
			a, _ := account.ByKey(op, o.id)
			allows := a.Allows(o.id) == nil
			if allows {
				allowing = allowing.With(n)
			}
			r.require(a.Key == nil || thumbprintOf(a.Key) == a.Thumbprint, "false-key", "%d has another key for %s", n, o.id)
			r.require(allows || o.lastWord != nil, "false-end", "%d has ended %s, whose owner has not", n, o.id)
			r.require(!allows || o.ended == 0 || op.started < o.ended, "recovery", "%d has recovered without the end of %s", n, o.id)
			other, _ := account.ByKey(op, claimed)
			r.require(other.ID != o.id || other.Allows(claimed) != nil, "takeover", "%d lets a stranger's key act for %s", n, o.id)
		}
		r.require(o.ended == 0 || allowing.Len() < r.policy.Quorum, "confirmed", "%v would say yes for %s, whose end was confirmed", allowing, o.id)
	}
}

// auditCalm: once all is well, an acknowledged order has the yes of every operator that
// passed it, lost disk or not, and any front door knows it. New orders are issued.
func (r *run) auditCalm() {
	for _, o := range r.owners {
		for _, w := range o.wishes {
			r.require(o != r.owners[len(r.owners)-1] || r.isIssued(w.request), "progress", "an order at %d is not issued in the calm", w.door.number)
			if w.request == nil || o.lastWord != nil {
				continue
			}
			if len(w.subjects) == 1 || !r.forgetful.Has(w.door.number) {
				r.auditDoors(w.request)
				r.auditPassers(w)
			}
		}
	}
}

// auditPassers packs an order again as in its own batch, twice, as a door does whose entry is short.
func (r *run) auditPassers(w *wish) {
	s := w.request
	p := &parcel{submission: s, ref: seal.Ref{Door: s.door, Batch: s.stamp}, it: seal.Item{Request: s.Request, Stamp: s.stamp}}
	for n := range w.passers.All() {
		r.operators[n].endorse(p)
		r.after(time.Second/2, func() { r.operators[n].endorse(p) })
	}
	r.after(time.Second*3/4, func() {
		r.require(p.yes == w.passers, "passer", "%v passed order %v, and only %v said yes", w.passers, s.order, p.yes)
	})
}

func (r *run) auditDoors(s *submission) {
	for n := range r.honest.All() {
		door := r.operators[n]
		has := func(err error) {
			o, _ := door.store.Order(s.order)
			r.require(err == nil && o.RequestID(r.policy) == s.id && (o.Stamped && o.Stamp == s.stamp || r.forgetful.Has(s.door)), "any-door", "%d does not find order %v: %v", n, s.order, err)
		}
		if o, err := door.store.Order(s.order); err == nil && o.Stamped {
			has(nil)
		} else {
			r.count("orders sought")
			door.seek(s.order, has)
		}
	}
}

// auditEnd has the promises that only the whole run can show.
func (r *run) auditEnd() {
	for _, s := range r.submitted {
		if r.isIssued(s) {
			r.count("orders issued")
		}
	}
	for _, o := range r.owners {
		r.require(o.registered, "progress", "%s was never confirmed", o.id)
		for n := range (r.honest &^ r.slow).All() {
			a, _ := account.ByID(r.operators[n].accounts, o.id)
			r.require(bytes.Equal(a.Key, o.key().SPKI), "copied", "%d lacks the key of %s", n, o.id)
		}
		for _, w := range o.wishes {
			r.auditPace(w)
		}
	}
}

// auditPace has the promises of the plans other than chaos. A front door needs a few
// seconds to see who withholds.
func (r *run) auditPace(w *wish) {
	issued, since := r.isIssued(w.request), w.began-begin
	switch r.plan {
	case withholders:
		r.require(issued, "lost-order", "an order is lost, with five honest operators that are usually prompt")
	case laggard, laggards:
		r.require(issued, "lost-order", "an order is lost, with no liar")
		const review = time.Second / 4 // The door looks so often whether the grace is over.
		grace := passes.Grace
		if since < 10*time.Second { // It has yet to see that the lateness is a habit.
			grace = period / 4
		}
		r.require(w.validAt-w.answeredAt < time.Second+grace+review, "waited", "an order waited %v for a laggard", w.validAt-w.answeredAt)
	case both:
		r.require(issued || since < 18*time.Second, "lost-order", "an order is lost %v after the withholding began", since)
		if !issued {
			r.count("orders lost before the withholding was seen")
		}
	}
}
