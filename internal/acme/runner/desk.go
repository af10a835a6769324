package runner

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

var errStopped = errors.New("the ACME orders are closed")

// A Desk is the slicedriver.Desk for ACME orders. It is safe for concurrent use.
type Desk struct {
	orders *Orders

	mu   sync.Mutex
	owed []*promise // the writes that a stamp or a yes rests on, which end only once they have succeeded
}

// Stamp returns an order's stamp, which is the given batch if it had none.
func (d *Desk) Stamp(r *request.Request, batch uint64) (stamp uint64) {
	c := d.caseOf(r)
	d.change(c, func(m *order.Machine) {
		stamp, _ = m.Stamp(c, batch) // A door that cannot read its stamp is as one that has lost it: the endorsers have theirs.
	})
	return stamp
}

// mostPrepared is how many orders are prepared at once. It gives them their share of a busy machine, and keeps workers busy.
const mostPrepared = 64

// Prepare does the slow part of Facts and Grant for orders whose proofs hold, all at once, and returns what is wrong
// with each one's keys. Those two are called for one item after another, and an RSA key's test waits for others to join it.
func (d *Desk) Prepare(orders []*request.Request) []error {
	var running errgroup.Group
	running.SetLimit(mostPrepared)
	unfit := make([]error, len(orders))
	for i, r := range orders {
		if !rules.IsRSA(r.Key) && !rules.IsRSA(r.Account) {
			continue
		}
		running.Go(func() error {
			if d.hasPassed(r) { // Junk must cost nothing.
				unfit[i] = d.testKeys(r)
			}
			return nil
		})
	}
	_ = running.Wait() // None fails.
	return unfit
}

func (d *Desk) hasPassed(r *request.Request) bool {
	o := d.orders.warmIn(r.OrderID(d.orders.Policy), r.Batch)
	return o != nil && !slices.ContainsFunc(o.Results, func(r order.Result) bool { return !r.Passed() }) ||
		d.Facts(d.orders.Policy, seal.Item{Request: r}).Pass.Holds()
}

// Facts returns the Account, Pass and Order of an item whose proof holds.
func (d *Desk) Facts(_ *policy.Policy, it seal.Item) (f verdict.Facts) {
	if d.orders.DiskFails() {
		return verdict.Facts{Account: verdict.Of(notYet(ErrFailing))}
	}
	c := d.caseOf(it.Request)
	c.Entered = it.Related.Count() > 0 && d.orders.HasEntry(it.ID)
	d.orders.accounts.warm(c.Thumbprint)
	d.orders.ahead(func(m *order.Machine) { f = m.Facts(c, it.Stamp) })
	return f
}

// Grant binds the order to the item's key and stamp, and keeps the evidence that ties the request to its challenges.
func (d *Desk) Grant(parcel seal.Ref, it seal.Item, _ verdict.Order) request.Verdict {
	if err := cmp.Or(d.testKey(it.Request.Key), d.testKey(it.Request.Account)); err != nil {
		return request.Refusal(request.BadPublicKey, 0, err.Error())
	}
	var (
		c       = d.caseOf(it.Request)
		grounds order.Grounds
		err     error
	)
	d.change(c, func(m *order.Machine) { grounds, err = m.Grant(c, parcel.Door, it) })
	if err != nil {
		return notYet(err) // Facts will say why, if it is for good.
	}
	kept, said := newPromise(), request.Verdict{}
	d.orders.Validator.Vouch(validate.Job{
		ID: it.ID, Request: it.Request, Door: parcel.Door, Account: grounds.Account, Need: func() validate.Need { return validate.Urgent },
		Done: func(v request.Verdict) {
			said = v
			kept.settle(nil)
		},
	}, c.Order, grounds.Checked)
	if kept.isSettled() && !said.Yes() { // With its keys tested, a no comes at once.
		return said
	}
	d.owe(kept)
	return request.Verdict{}
}

// testKeys runs both tests at once, since each waits for others to join it.
func (d *Desk) testKeys(r *request.Request) error {
	account := make(chan error, 1)
	go func() { account <- d.testKey(r.Account) }()
	return cmp.Or(d.testKey(r.Key), <-account)
}

// testKey has the slow test that the rules leave out. A repeat does not wait.
func (d *Desk) testKey(key []byte) error {
	if !rules.IsRSA(key) {
		return nil
	}
	return d.orders.Validator.CheckKey(key)
}

// Sync returns once all that Stamp and Grant have done is on disk. If that fails, its error is [verdict.ErrUnwritten].
func (d *Desk) Sync() error {
	d.mu.Lock()
	d.owed = slices.DeleteFunc(d.owed, (*promise).isSettled)
	owed := slices.Clone(d.owed)
	d.mu.Unlock()
	for look := time.Tick(mostGap); len(owed) > 0; {
		select {
		case <-owed[0].done:
			owed = owed[1:]
		case <-look:
			if d.orders.DiskFails() {
				return verdict.ErrUnwritten
			}
		case <-d.orders.stopped.done:
			return errStopped
		}
	}
	return nil
}

// caseOf also reads the order, so that the machine need not while it is taken.
func (d *Desk) caseOf(r *request.Request) *order.Case {
	c := order.NewCase(d.orders.Policy, r)
	d.orders.warmIn(c.Order, r.Batch)
	return c
}

// change calls f with the machine, and has Sync wait for the order as it then is.
func (d *Desk) change(c *order.Case, f func(*order.Machine)) {
	d.orders.ahead(func(m *order.Machine) {
		if f(m); !m.IsStored(c.Order) {
			d.owe(d.orders.durable)
		}
	})
}

func (d *Desk) owe(write *promise) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.owed = append(d.owed, write)
}

func notYet(err error) request.Verdict {
	return request.Verdict{Problem: request.ServerInternal, Detail: err.Error()}
}
