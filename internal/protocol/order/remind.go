package order

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// Nobody copies another's orders, so operators that are restored in turn would all lose a deactivation. While
// that could revive its order, each that has it repeats it to the others.

const (
	// In each askAfter, remindAtOnce are repeated in turn, or as many as have remindBytes of terms. The memory has mostReminders
	// for each source, so that none can crowd out another's.
	remindBytes   = 8 << 10
	remindAtOnce  = 32
	mostReminders = 4096
)

type reminders struct {
	turns  [policy.MaxOperator + 1][]AuthzID // by source
	heard  map[AuthzID]policy.Set            // the sources that have each
	source int                               // whose turn is next
	due    time.Duration
}

func (o *Order) isDeactivated(name int) bool {
	return isRenounced(o.Results[name]) || o.IsOwn() && o.Authzs[name].State == Deactivated
}

// HasDeactivation reports whether an order that is not finalized has a deactivated authorization.
func (o *Order) HasDeactivation() bool {
	return !o.IsFinalized() && (o.Has(Deactivated) || slices.ContainsFunc(o.Results, isRenounced))
}

// isRevivable reports whether only deactivations or its age keep an order from a certificate, as far as this operator knows.
func (o *Order) isRevivable() bool {
	return !o.IsFinalized() && !o.Has(Invalid) &&
		(o.IsOwn() || !slices.ContainsFunc(o.Results, func(r Result) bool { return r.Tried && !r.Passed() && !isRenounced(r) }))
}

// noteReminder takes an operator's word for a deactivation, and returns all that have given theirs.
// One that this operator has stored is in the share of its front door, whoever repeats it.
func (m *Machine) noteReminder(o *Order, id AuthzID, from int) policy.Set {
	r := &m.reminders
	if o.isDeactivated(id.Name) {
		from = o.door()
	}
	if o.isRevivable() && !r.heard[id].Has(from) {
		if len(r.heard) == 0 {
			r.heard, r.due = map[AuthzID]policy.Set{}, m.now+askAfter
		}
		if len(r.turns[from]) == mostReminders { // After a start, the first are of expired orders.
			r.take(from)
		}
		r.add(from, id)
	}
	return r.heard[id] & m.members
}

func (r *reminders) add(source int, id AuthzID) {
	r.turns[source], r.heard[id] = append(r.turns[source], id), r.heard[id].With(source)
}

// take forgets a source's next reminder, and returns it.
func (r *reminders) take(source int) AuthzID {
	id := r.turns[source][0]
	r.turns[source] = r.turns[source][1:]
	if r.heard[id] &^= policy.Set(0).With(source); r.heard[id] == 0 {
		delete(r.heard, id)
	}
	return id
}

func (m *Machine) resumeReminders(o *Order) {
	for name := range o.Results {
		if o.isDeactivated(name) {
			m.noteReminder(o, AuthzID{o.ID, name}, m.Self)
		}
	}
}

// repeatDeactivations takes one from each source in turn, and none twice.
func (m *Machine) repeatDeactivations() {
	r := &m.reminders
	if m.now < r.due {
		return
	}
	var waiting [len(r.turns)]int
	left, sent := 0, 0
	for source, turns := range r.turns {
		waiting[source], left = len(turns), left+len(turns)
	}
	for left = min(left, remindAtOnce); left > 0 && sent < remindBytes; r.source = (r.source + 1) % len(r.turns) {
		if waiting[r.source] > 0 {
			waiting[r.source], left = waiting[r.source]-1, left-1
			sent += m.repeatNext(r.source)
		}
	}
	r.due = m.now + askAfter*time.Duration(max(sent, remindBytes))/remindBytes
}

// repeatNext gives a source's next reminder its turn, and returns the bytes of terms that each peer is sent.
func (m *Machine) repeatNext(source int) (sent int) {
	id := m.reminders.take(source)
	switch o, err := m.order(id.Order); {
	case err != nil || !o.isRevivable() || o.Expired(m.Policy, NextBatch(m.Log)):
		return 0
	case o.isDeactivated(id.Name):
		sent = o.size()
		m.sendAll(m.members&^policy.Set(0).With(m.Self).With(o.door()), Renounce{Terms: o.Terms, Name: id.Name})
		if !o.IsOwn() {
			m.answer(o.door(), id, renouncedAt(id.Name))
		}
	}
	m.reminders.add(source, id)
	return sent
}
