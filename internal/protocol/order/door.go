package order

import (
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// The methods in this file are what a client does at its front door. Nothing
// may be shown to the client before the next Ready is on disk.

const (
	// maxInquiries bounds the challenges that a front door has in flight, and
	// maxOwnerInquiries those of one account.
	maxInquiries      = 40_000
	maxOwnerInquiries = maxInquiries / 8
)

// The refusals of a front door.
var (
	ErrTooMany  = errors.New("too many challenges are being tried")
	ErrNotReady = errors.New("the order is not ready")
	ErrOtherKey = errors.New("the order is finalized with another key")
	// ErrPassersLeft spares the owner a receipt that could only end in a rejection.
	ErrPassersLeft = fmt.Errorf("%w: too few of the operators that passed it are still members; make a new order", ErrNotReady)
)

// Draft returns a new order that is not yet placed.
func (m *Machine) Draft(owner *account.Account, names []string, replaces string, random Random) *Order {
	terms := Terms{Account: owner.Key, Names: names}
	terms.Batch, terms.Salt = m.newSalt(random)
	return &Order{
		ID: terms.Hash(m.Policy), Terms: terms, Results: make([]Result, len(names)),
		Owner: owner.ID, Replaces: replaces, Authzs: make([]Authz, len(names)),
	}
}

// Place stores a draft. No other operator hears of it until the client asks for a challenge.
func (m *Machine) Place(draft *Order) { m.edit(draft) }

// Load is how much work is in flight.
type Load struct {
	// Undecided are this front door's challenges that could still go either way, and
	// Trying those of all front doors that this operator is trying.
	Undecided, Trying int
	OwnerHasAny       bool
}

// Load returns the load, as one account meets it.
func (m *Machine) Load(owner string) Load {
	return Load{m.door.undecided, len(m.checker.trying), m.door.byOwner[owner] > 0}
}

// Start has every operator try a challenge, unless the authorization has had one.
//
// If the front door is frugal, an order's first challenge goes alone. The others follow
// once an honest operator has passed it, and are given up if it fails. Most orders that
// fail are from forgotten clients, and each then costs one name.
func (m *Machine) Start(id AuthzID, method request.Method, frugal bool) error {
	o, err := m.order(id.Order)
	if err != nil || o.Authzs[id.Name].State != Pending {
		return err
	}
	if len(m.door.byID) >= maxInquiries || m.door.byOwner[o.Owner] >= maxOwnerInquiries {
		return ErrTooMany
	}
	o = m.edit(o)
	o.Authzs[id.Name] = Authz{State: Processing, Method: method, At: m.clock.Unix()}
	switch in := m.open(o, id.Name); {
	case frugal && o.Has(Invalid):
		m.giveUp(in, o)
	case frugal && !in.promising && in.open > 1:
		in.held = append(in.held, in)
	default:
		m.launch(in)
	}
	return nil
}

// Deactivate gives an authorization up, and so its order, unless that is finalized.
func (m *Machine) Deactivate(id AuthzID) error {
	o, err := m.order(id.Order)
	if err != nil {
		return err
	}
	if state := o.Authzs[id.Name].State; state <= Valid {
		m.edit(o).Authzs[id.Name] = Authz{State: Deactivated, At: m.clock.Unix()}
	}
	return nil
}

// Reserve lets a ready order be submitted with one subject key, as often as need
// be, and with no other.
func (m *Machine) Reserve(id, keyHash mtc.Hash) error {
	o, err := m.order(id)
	switch {
	case err != nil:
		return err
	case o.IsFinalized():
		return m.finalize(o, keyHash, o.Due)
	case !o.IsReady():
		return ErrNotReady
	case m.countedOn(o).Len() < m.Policy.Quorum:
		return ErrPassersLeft
	case o.Reserved == mtc.Hash{}:
		m.edit(o).Reserved = keyHash
	case o.Reserved != keyHash:
		return ErrOtherKey
	}
	return nil
}

// Acknowledge takes the receipt of a request that was submitted while due was the
// first batch not published.
func (m *Machine) Acknowledge(id, keyHash mtc.Hash, due uint64, receipt []byte) error {
	o, err := m.order(id)
	if err == nil {
		err = m.finalize(o, keyHash, due)
	}
	if err != nil {
		return err
	}
	o = m.edit(o)
	o.Receipt = receipt
	if o.IsOwn() {
		m.planAudit(o)
	}
	return nil
}
