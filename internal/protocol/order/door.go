package order

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"

	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// The methods in this file are what a client does at its front door. Nothing
// may be shown to the client before the next Ready is on disk.

// The refusals of a front door.
var (
	ErrNotReady = errors.New("the order is not ready")
	ErrOtherKey = errors.New("the order is finalized with another key")
	// ErrPassersLeft spares the owner a wait that could only end in a rejection.
	ErrPassersLeft = fmt.Errorf("%w: too few of the operators that passed it are still members; make a new order", ErrNotReady)
)

// Draft returns a new order that is not yet placed.
func (m *Machine) Draft(owner *account.Account, names []string, wishes Wishes, random Random) *Order {
	terms := NewTerms(m.Log.Latest(), m.Self, owner.Key, names, wishes, random)
	return &Order{
		ID: terms.Hash(m.Policy), Terms: terms, Results: make([]Result, len(names)),
		Run: m.Run(), Owner: owner.ID, Replaces: wishes.Replaces, Authzs: make([]Authz, len(names)),
	}
}

// Place stores a draft. No other operator hears of it until the client asks for a challenge.
func (m *Machine) Place(draft *Order) {
	m.door.placed.spend(m.Policy, m.now, draft.size()+len(draft.Names)*recordSize)
	m.edit(draft)
}

// Start takes the client's word that a response is up, unless the authorization has had a
// challenge. It is then processing, and is tried at the order's [Machine.Turn].
func (m *Machine) Start(id AuthzID, method request.Method) error {
	o, err := m.ownOrder(id.Order)
	if err == nil && o.Authzs[id.Name].State == Pending {
		m.setAuthz(o, id.Name, Authz{State: Processing, Method: method, At: m.clock.Unix()})
	}
	return err
}

// Waits reports whether an order has a challenge that is processing and is not being tried,
// and whether that may skip the line, since the order has had a turn before. Owners can save
// up such turns, so they get only half of the challenges that this door may have in flight.
func (m *Machine) Waits(id mtc.Hash) (waits, hadTurn bool) {
	o, err := m.ownOrder(id)
	if err != nil {
		return false, false
	}
	for range m.untried(o) {
		return true, m.door.open < maxTrying(m.Policy)/2 && (m.door.byOrder[id] != nil || o.Has(Valid) || o.Has(Invalid))
	}
	return false, false
}

// Turn has the operators try the challenges of an order that wait. Their time starts now.
// source comes back in each [Conclusion].
func (m *Machine) Turn(id mtc.Hash, source string) {
	if o, err := m.ownOrder(id); err == nil && !o.PastTrying(m.Policy, NextBatch(m.Log), m.clock) {
		for name := range m.untried(o) {
			m.ask(m.open(o, name, source), m.members)
		}
	}
}

func (m *Machine) untried(o *Order) iter.Seq[int] {
	return func(yield func(int) bool) {
		asked := m.door.byOrder[o.ID]
		for name := range o.Authzs {
			if a := &o.Authzs[name]; a.State == Processing && (asked == nil || asked.byName[name] == nil) && !yield(name) {
				return
			}
		}
	}
}

// Deactivate gives an authorization up, and so its order, unless that is finalized.
func (m *Machine) Deactivate(id AuthzID) error {
	o, err := m.ownOrder(id.Order)
	if err != nil {
		return err
	}
	if a := &o.Authzs[id.Name]; a.State <= Valid || a.isForbidden() {
		m.setAuthz(o, id.Name, Authz{State: Deactivated, At: m.clock.Unix()})
	}
	return nil
}

// Finalize lets a ready order be packed with one subject key, and with no other. The order is
// processing from here on, and keeps its newest request until [Machine.Settle].
func (m *Machine) Finalize(id mtc.Hash, r *request.Request) error {
	keyHash := mtc.Hash(sha256.Sum256(r.Key))
	o, err := m.order(id)
	switch {
	case err != nil:
		return err
	case o.Abandoned != "":
		return ErrNotReady
	case o.IsFinalized(): // perhaps on the peers' word
	case o.Reserved != mtc.Hash{} && o.Reserved != keyHash:
		return ErrOtherKey
	case !o.IsReady() && len(o.Unsent) == 0:
		return ErrNotReady
	case m.countedOn(o).Len() < m.Policy.Quorum:
		return ErrPassersLeft
	default:
		m.edit(o).Reserved = keyHash
	}
	if err := m.finalize(o, keyHash); err != nil {
		return err
	}
	m.edit(o).Unsent = r.Append(nil)
	m.enlist(m.edit(o))
	return nil
}

// Settle takes the slicer's last word on an order's request, with the noes if it got no entry.
func (m *Machine) Settle(id mtc.Hash, refusals []OperatorResult) {
	if o, err := m.order(id); err == nil {
		if o = m.edit(o); len(o.Refusals) == 0 {
			o.Refusals = refusals
		}
		o.Unsent = nil
		m.enlist(o)
	}
}

// Passers returns the operators whose yes to an order this front door can expect.
func (m *Machine) Passers(id mtc.Hash) policy.Set {
	o, err := m.order(id)
	if err != nil {
		return m.serving
	}
	return m.countedOn(o)
}
