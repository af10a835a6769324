package order

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// Nobody copies another's orders, so operators that are restored in turn would all lose a deactivation. While
// that could revive its order, each that has it repeats it to the others.

const (
	// In each askAfter, remindAtOnce are repeated in turn, or as many as have remindBytes of terms. The memory has mostReminders.
	remindBytes   = 8 << 10
	remindAtOnce  = 32
	mostReminders = 4096
)

type reminders struct {
	turns []AuthzID
	heard map[AuthzID]policy.Set // who has said so
	due   time.Duration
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
func (m *Machine) noteReminder(o *Order, id AuthzID, from int) policy.Set {
	r := &m.reminders
	if r.heard[id] == 0 {
		switch {
		case !o.isRevivable():
			return 0
		case len(r.turns) == 0:
			r.heard, r.due = map[AuthzID]policy.Set{}, m.now+askAfter
		case len(r.turns) == mostReminders: // After a start, the first are of expired orders.
			delete(r.heard, r.turns[0])
			r.turns = r.turns[1:]
		}
		r.turns = append(r.turns, id)
	}
	r.heard[id] = r.heard[id].With(from)
	return r.heard[id] & m.members
}

func (m *Machine) resumeReminders(o *Order) {
	for name := range o.Results {
		if o.isDeactivated(name) {
			m.noteReminder(o, AuthzID{o.ID, name}, m.Self)
		}
	}
}

func (m *Machine) repeatDeactivations() {
	r := &m.reminders
	if m.now < r.due {
		return
	}
	sent := 0
	for _, id := range r.turns[:min(len(r.turns), remindAtOnce)] {
		if sent >= remindBytes {
			break
		}
		r.turns = r.turns[1:]
		switch o, err := m.order(id.Order); {
		case err != nil || !o.isRevivable() || o.Expired(m.Policy, NextBatch(m.Log)):
			delete(r.heard, id)
			continue
		case o.isDeactivated(id.Name):
			sent += o.size()
			m.sendAll(m.members&^policy.Set(0).With(m.Self).With(o.door()), Renounce{Terms: o.Terms, Name: id.Name})
			if !o.IsOwn() {
				m.answer(o.door(), id, renouncedAt(id.Name))
			}
		}
		r.turns = append(r.turns, id)
	}
	r.due = m.now + askAfter*time.Duration(max(sent, remindBytes))/remindBytes
}
