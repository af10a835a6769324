package order

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// The methods in this file serve the slicer, when it packs or endorses an order. Nothing
// that rests on them may leave before the next Ready is on disk.

// Stamp returns the stamp of an order that this operator packs, which is the given batch if it had none.
func (m *Machine) Stamp(c *Case, batch uint64) (uint64, error) {
	o, err := m.orderOrNew(c.Order, c.terms)
	switch {
	case err != nil:
		return batch, err
	case o.Stamped:
		return o.Stamp, nil
	}
	return batch, m.bind(o, c.keyHash, batch)
}

// Facts returns the Account, Pass and Order of a request that came with a stamp.
// It waits for nothing. What is not known yet may be when the front door packs the order again.
func (m *Machine) Facts(c *Case, stamp uint64) (f verdict.Facts) {
	o, err := m.order(c.Order)
	known := err == nil
	if errors.Is(err, ErrUnknown) {
		o = newOrder(c.Order, c.terms)
	} else if !known {
		return f
	}
	if f.Order.Door = o.door(); o.IsFinalized() {
		f.Order.Bound, f.Order.Key, f.Order.Stamp = true, o.KeyHash, stamp
	}
	if o.Stamped {
		f.Order.Stamp = o.Stamp
	}
	f.Account, f.Pass = m.accountFact(o, c), m.passFact(o, c.passes)
	// From now on it can answer the order's polls. A door can make up any number of unknown orders.
	if f.Account.Holds() && (known || f.Pass.Holds()) && m.finalize(o, c.keyHash) == nil && len(o.Passes) == 0 {
		m.edit(o).Passes = c.passes.trimmed(m.Policy)
	}
	return f
}

// accountFact says whether the request's signer acts for the order's account. The key changes in its proof may have
// lost to others, so only the log's count. A request that has an entry may be mended, whatever has become of its account.
func (m *Machine) accountFact(o *Order, c *Case) verdict.Fact {
	owner, err := m.accountOf(o.Account, c.Thumbprint, c.Signer)
	if err = cmp.Or(err, c.untraced); err == nil {
		err = owner.Allows(c.Signer)
	}
	switch {
	case err == nil, c.Entered:
		return verdict.Of(request.Verdict{})
	case errors.Is(err, errBehind):
		return verdict.Fact{}
	}
	return verdict.Of(request.Refusal(request.Unauthorized, 0, err.Error()))
}

// passFact is a yes as old as its oldest check. If only this operator's pass is left of one, it dates from the
// opening of the order's batch. A failure is final, since the client has taken its responses down by now.
func (m *Machine) passFact(o *Order, passes Passes) verdict.Fact {
	if name := slices.IndexFunc(o.Results, isRenounced); name >= 0 {
		return verdict.Of(o.Results[name].Verdict)
	}
	// The pass beats any other failure, which can only be a second try after a lost disk.
	lacking := slices.IndexFunc(o.Results, func(r Result) bool { return !r.Passed() })
	if lacking >= 0 && !m.gave(passes.of(m.Policy, m.Self), o.ID, len(o.Names)) {
		switch name := slices.IndexFunc(o.Results, Result.Failed); {
		case name >= 0:
			no := o.Results[name].Verdict
			no.Final, no.Name = true, uint8(name)
			return verdict.Of(no)
		case m.responder.trials[o.ID] != nil: // as at an operator that the front door did not wait for
			return verdict.Fact{}
		}
		return verdict.Of(request.Verdict{
			Problem: request.ServerInternal, Name: uint8(lacking), Detail: "this operator has no result for the challenge: it was down or was not asked",
		})
	}
	yes := request.Verdict{Checked: o.Results[0].Verdict.Checked}
	for _, result := range o.Results {
		yes.Checked = min(yes.Checked, result.Verdict.Checked)
	}
	if yes.Checked == 0 {
		yes.Checked = m.Policy.Close(o.Batch).Add(-m.Policy.Period - clockSlack).Unix()
	}
	return verdict.Of(yes)
}

var errOtherStamp = errors.New("the order was finalized in another batch")

// Grounds are what the evidence of a yes needs.
type Grounds struct {
	Account string // its ID
	Checked int64  // as in the pass
}

// Grant gives an order its one key and its one stamp, before a yes. Two quorums share an honest
// operator, so at most one key gets a certificate, and none does after the order has ended.
// Any front door may pack an order that has an entry, and that gives it no stamp.
func (m *Machine) Grant(c *Case, door int, it seal.Item) (Grounds, error) {
	o, err := m.orderOrNew(c.Order, c.terms)
	if err != nil {
		return Grounds{}, err
	}
	owner, err := m.accountOf(o.Account, c.Thumbprint, c.Signer)
	if err != nil {
		return Grounds{}, err
	}
	grounds := Grounds{owner.ID, m.passFact(o, c.passes).Verdict.Checked}
	if (!o.MayPack(door) || it.Related.Count() > 0) && !it.Held {
		return grounds, m.finalize(o, c.keyHash)
	}
	if err := m.bind(o, c.keyHash, it.Stamp); err != nil {
		return grounds, err
	}
	if door != m.Self && it.MustBeKept() && len(o.Unsent) == 0 && m.keptOrders.bytes[door] >= mostKeptOrderBytes(m.Policy) {
		return grounds, errManyKeptOrders
	}
	return grounds, nil
}

// finalize gives an order its key, unless it has one.
func (m *Machine) finalize(o *Order, keyHash mtc.Hash) error {
	if !o.IsFinalized() {
		o = m.edit(o)
		o.KeyHash = keyHash
	}
	if o.KeyHash != keyHash {
		return ErrOtherKey
	}
	return nil
}

// bind gives an order its key and its stamp, unless it has others.
func (m *Machine) bind(o *Order, keyHash mtc.Hash, stamp uint64) error {
	if err := m.finalize(o, keyHash); err != nil {
		return err
	}
	if !o.Stamped {
		o = m.edit(o)
		o.Stamp, o.Stamped = stamp, true
	}
	if o.Stamp != stamp {
		return errOtherStamp
	}
	return nil
}
