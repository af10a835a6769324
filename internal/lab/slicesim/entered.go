package slicesim

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// An order that has an entry is acknowledged, and is owed its certificate whatever has become of its door.

const (
	// The validators leave a short entry to a door that is up for so many ticks, and to each before them in turn.
	doorsTurn, validatorsTurn = 30, 3
	// mendBound is how long one of them may then take, with no liar about.
	mendBound = 5 * time.Second
)

// orderLife is for how many batches after its own an order lasts here. The product counts its second lifetime from the end of an outage.
func (r *run) orderLife() uint64 { return 2*r.policy.Lifetime + 1 }

func (p *process) oldestOrder() uint64 { return p.served - min(p.served, p.run.orderLife()) }

// lastEntryBatch returns the last batch in which a request can get an entry.
func (r *run) lastEntryBatch(s *site) uint64 {
	if s.isOrder() && len(s.entries) > 0 {
		return max(r.lastBatch(s), s.Batch+r.orderLife())
	}
	return r.lastBatch(s)
}

// owedEntered reports whether such an order still waits, and checks that none has for too long.
func (r *run) owedEntered() (owed bool) {
	for _, s := range r.sites {
		if !s.isOrder() || len(s.entries) == 0 || r.barredIn(s) > 0 || slices.ContainsFunc(s.entries, r.isComplete) {
			continue
		}
		r.auditOrderKeepers(s)
		due, must := r.mendingDueAt(s)
		if must && r.now > due {
			r.violate("entered", "%v has no certificate, with entries %v, though %v have passed it", s, s.entries, r.healedPassers(s))
		}
		owed = owed || must
	}
	return owed
}

// isBeingMended reports whether an order has only short entries, and has not expired.
func (r *run) isBeingMended(s *site) bool {
	return s.isOrder() && len(s.entries) > 0 && r.open <= r.lastEntryBatch(s) && !slices.ContainsFunc(s.entries, r.isComplete)
}

// auditOrderKeepers checks that the validators of an order's first entry have its request, while that may be needed.
func (r *run) auditOrderKeepers(s *site) {
	first := s.entries[0]
	for _, p := range r.serving() {
		suffices := func(e *entry) bool {
			return e.validators == r.newest.At(e.batch).Members() || p.signersOf(e, p.writtenSize).Len() >= r.policy.Quorum
		}
		owes := first.validators.Has(p.number) && p.number != s.door && p.forgotAt == 0 && r.open <= r.lastEntryBatch(s)
		if owes && !slices.ContainsFunc(s.entries, suffices) && !p.hasRequest(s) {
			r.violate("entered", "operator %d has validated %v, with entries %v, and lacks its request", p.number, s, s.entries)
		}
	}
}

// mendingDueAt returns when an order whose entries are all short must have one that is not, if it must.
func (r *run) mendingDueAt(s *site) (due time.Duration, must bool) {
	if r.cramped || r.inHandover() {
		return 0, false
	}
	first := s.entries[0]
	keeps := func(p *process) bool {
		u := p.pursuits[s.id]
		return first.validators.Has(p.number) && p.forgotAt == 0 && (p.number != s.door || u != nil && !u.done)
	}
	if r.healedPassers(s).Len() < r.policy.Quorum || !slices.ContainsFunc(r.serving(), keeps) {
		return 0, false
	}
	short := r.slice(first.slice).at
	if !r.alwaysInstant() {
		short = max(short, r.closeOf(first.batch))
	}
	since := max(r.settled, r.handedOver, short)
	// A validator's rest between two tries is as long as it has been trying, up to a quarter of a period.
	due = since + min(since-short, r.policy.Period/4) + time.Duration((r.everyone&^r.stopped).Len())*validatorsTurn*r.policy.Tick() + mendBound
	if !r.stopped.Has(s.door) {
		due += doorsTurn * r.policy.Tick()
	}
	if r.liarsStay {
		due += 2 * entryBound
	}
	batch := r.policy.OpenBatch(r.began.Add(due))
	if !r.alwaysInstant() {
		due = r.closeOf(batch) + closeBound
	}
	return due, batch <= r.lastEntryBatch(s)
}

// isComplete reports whether a healed operator has the signatures that an entry needs.
func (r *run) isComplete(e *entry) bool {
	return slices.ContainsFunc(r.serving(), func(p *process) bool { return p.signersOf(e, p.signedSize).Len() >= r.policy.Quorum })
}

// healedPassers returns the healed operators that would say yes to an order.
func (r *run) healedPassers(s *site) (passers policy.Set) {
	for _, p := range r.serving() {
		checked, passed := p.passes[s.order]
		if s.order.placed != nil {
			o := p.orders[s.order.placed.ID]
			if passed = o != nil && !slices.ContainsFunc(o.Results, func(r order.Result) bool { return !r.Passed() }); passed {
				checked = o.Results[0].Verdict.Checked
				passed = !s.hasRivalKey(o.KeyHash) // A real order takes its key before any yes, so the file may lack that.
			}
		}
		bound := p.fileOf(s).order
		agrees := !bound.Bound || bound.Stamp <= s.entries[0].stamp && bound.Key == r.formsOf(s.Key)[0]
		if passed && agrees && r.time().Sub(time.Unix(checked, 0)) < passRenewal {
			passers = passers.With(p.number)
		}
	}
	return passers
}

// hasRivalKey reports whether the order's owner has also finalized it with another key, which has the given hash.
func (s *site) hasRivalKey(hash mtc.Hash) bool {
	return slices.ContainsFunc(s.order.finalizations(), func(other *site) bool { return other != s && sha256.Sum256(other.Key) == hash })
}

// orphan has a doomed door seal an order with a bare quorum of yeses, and stop for good before it signs. The
// others then lose their power, or the rest of the passers are away for a while, and the storm ends.
func (r *run) orphan(_ *process, d time.Duration) {
	if r.everyone == r.healed {
		return
	}
	s, rest := r.addSite(r.newRequest(request.ACME, r.keys[0])), r.Some(r.healed, r.policy.Faults())
	s.door = r.anyOf(r.everyone &^ r.healed)
	door := only(s.door)
	r.block(door, rest, kindsOf(message.SliceParcel), r.storm)
	r.take(s, s.door)
	r.setTrap(sealing, door, func(*process) {
		r.setTrap(deciding, door, func(p *process) {
			p.absentUntil = r.storm
			p.stop(0)
			r.setTrap(publishing, r.healed&^rest, func(*process) {
				r.each(pick(r, r.everyone, rest), (*process).cutPower, d)
				r.after(d, r.healWhenDue)
			})
		})
	})
}
