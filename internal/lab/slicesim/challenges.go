package slicesim

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// These are the checks on what operators do with a real order, before the slicer has it and beside that.

// auditCheck checks that an operator tries only what an order's own door asks for, while the order is in date and if it is as old as it says.
func (l *life) auditCheck(s *site, c order.Check) {
	r := l.run
	switch {
	case !l.honest() || l.number == s.door && c.Door == s.door:
	case c.Door != s.door:
		r.violate("challenge", "operator %d tries %v for door %d, and it was made at %d", l.number, s, c.Door, s.door)
	case s.Batch > max(s.madeIn, 1): // The first two batches have no window to name.
		r.violate("challenge", "operator %d tries %v, which was made in batch %d and is dated %d", l.number, s, s.madeIn, s.Batch)
	case !l.clock().Before(r.policy.Close(s.Batch + l.orderer.Policy.At(s.Batch).Lifetime - 2)):
		r.violate("challenge", "operator %d tries %v, which has expired", l.number, s)
	}
}

// signerOf returns the account key that truly finalized a site's order with the site's key, or nil.
func (r *run) signerOf(s *site, q *request.Request) *accountKey {
	call := order.ParseProof(r.policy, q.Proof).Finalize
	if signed := r.signatures[string(call)]; signed.of == s {
		return signed.by
	}
	return nil
}

// isSigned reports whether an item's proof is its owner's own.
func (r *run) isSigned(s *site, it seal.Item) bool {
	if s.order.placed != nil {
		return r.signerOf(s, it.Request) != nil
	}
	return bytes.Contains(it.Request.Proof, proofOf(it.ID))
}

// knowers returns the honest operators that have an order as finalized.
func (r *run) knowers(s *site) (knowers policy.Set) {
	for _, p := range r.processes {
		if o := p.orders[s.placed.ID]; p.honest() && o != nil && o.IsFinalized() {
			knowers = knowers.With(p.number)
		}
	}
	return knowers
}

// auditSought checks what an operator has concluded from its peers' word on an honest door's order, which some knew as it asked.
func (l *life) auditSought(s *site, knew policy.Set, err error) {
	r, o, home := l.run, l.orders[s.placed.ID], l.run.processOf(s.door)
	if !l.honest() || !home.honest() || home.forgotAt != 0 {
		return
	}
	for _, p := range r.processes {
		if p.forgotAt != 0 || p == l.process {
			knew &^= only(p.number)
		}
	}
	mayDeny := r.newest.Everyone() &^ (knew & r.newest.Members()) &^ only(l.number)
	switch {
	case err == nil && (o.KeyHash != sha256.Sum256(s.Key) || o.Stamped && o.Stamp != home.files[s].stamp && !s.hasStamp(o.Stamp)):
		r.violate("sought", "operator %d takes the key %.8v and the stamp %d for %v from its peers", l.number, o.KeyHash, o.Stamp, s)
	case errors.Is(err, order.ErrUnknown) && mayDeny.Len() < r.policy.Quorum-1:
		r.violate("sought", "operator %d concludes that %v was never finalized, which %v knew it was", l.number, s, knew)
	}
}

func (s *site) hasStamp(stamp uint64) bool {
	return slices.ContainsFunc(s.entries, func(e *entry) bool { return e.stamp == stamp })
}

// processOf returns an operator's process, or the first of its twins.
func (r *run) processOf(operator int) *process {
	return r.processes[slices.IndexFunc(r.processes, func(p *process) bool { return p.number == operator })]
}

// auditPass checks that an operator which passed an order has not lost that with its disk, if the request carries its pass.
func (l *life) auditPass(s *site, it seal.Item, holds bool) {
	if l.honest() && !holds && l.run.honest().Has(s.door) && s.carried.Has(l.number) && it.Request == s.Request {
		l.run.violate("passer", "operator %d has passed %v, and no longer knows that", l.number, s)
	}
}
