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
	d.orders.ahead(func(m *order.Machine) {
		stamp, _ = m.Stamp(c, batch) // A door that cannot read its stamp is as one that has lost it: the endorsers have theirs.
		d.awaitStored(m, c)
	})
	return stamp
}

// mostPrepared is how many orders of one parcel have their keys tested at once. Each parcel of a task has that many, since they go side by side.
const mostPrepared = 64

// Prepare does the slow part of Facts and Grant for orders whose proofs hold, all at once, and returns what is wrong
// with the keys of each that it has tested, or nil. An RSA key's test waits for others to join it.
func (d *Desk) Prepare(orders []*request.Request) map[*request.Request]error {
	var running errgroup.Group
	running.SetLimit(mostPrepared)
	tested, unfit := make([]bool, len(orders)), make([]error, len(orders))
	for i, r := range orders {
		if !rules.IsRSA(r.Key) && !rules.IsRSA(r.Account) {
			continue
		}
		running.Go(func() error {
			if tested[i] = d.hasPassed(r); tested[i] { // Junk must cost nothing.
				unfit[i] = d.testKeys(r)
			}
			return nil
		})
	}
	_ = running.Wait() // None fails.
	results := map[*request.Request]error{}
	for i, r := range orders {
		if tested[i] {
			results[r] = unfit[i]
		}
	}
	return results
}

func (d *Desk) hasPassed(r *request.Request) bool {
	o := d.orders.warmIn(r.OrderID(d.orders.Policy), r.Batch)
	return o != nil && !slices.ContainsFunc(o.Results, func(r order.Result) bool { return !r.Passed() }) ||
		d.Facts(d.orders.Policy, seal.Item{Request: r}).Pass.Holds()
}

// Facts returns the Account, Pass and Order of an item whose proof holds.
func (d *Desk) Facts(_ *policy.Policy, it seal.Item) verdict.Facts {
	return d.FactsOfAll([]seal.Item{it})[0]
}

// FactsOfAll is [Desk.Facts] for each item.
func (d *Desk) FactsOfAll(items []seal.Item) []verdict.Facts {
	if d.orders.DiskFails() {
		return slices.Repeat([]verdict.Facts{{Account: verdict.Of(notYet(ErrFailing))}}, len(items))
	}
	cases, facts := make([]*order.Case, len(items)), make([]verdict.Facts, len(items))
	d.orders.inTurns(len(items), func(i int) {
		it := items[i]
		cases[i] = d.caseOf(it.Request)
		cases[i].Entered = it.Related.Count() > 0 && d.orders.HasEntry(it.ID)
		d.orders.accounts.warm(cases[i].Thumbprint)
	}, func(m *order.Machine, i int) { facts[i] = m.Facts(cases[i], items[i].Stamp) })
	return facts
}

// Grant binds the order to the item's key and stamp, and keeps the evidence that ties the request to its challenges.
func (d *Desk) Grant(parcel seal.Ref, it seal.Item, _ verdict.Order) request.Verdict {
	return d.GrantAll([]verdict.Candidate{{Parcel: parcel, Item: it}})[0]
}

// GrantAll is [Desk.Grant] for each candidate.
func (d *Desk) GrantAll(candidates []verdict.Candidate) []request.Verdict {
	count := len(candidates)
	cases, grounds, verdicts := make([]*order.Case, count), make([]order.Grounds, count), make([]request.Verdict, count)
	d.orders.inTurns(count, func(i int) {
		it := candidates[i].Item
		if cases[i] = d.caseOf(it.Request); candidates[i].KeysPassed { // The memory of tests may have lost them since.
			return
		}
		if err := cmp.Or(d.testKey(it.Request.Key), d.testKey(it.Request.Account)); err != nil {
			verdicts[i] = request.Refusal(request.BadPublicKey, 0, err.Error())
		}
	}, func(m *order.Machine, i int) {
		if !verdicts[i].Yes() {
			return
		}
		var err error
		if grounds[i], err = m.Grant(cases[i], candidates[i].Parcel.Door, candidates[i].Item); err != nil {
			verdicts[i] = notYet(err) // Facts will say why, if it is for good.
		}
		d.awaitStored(m, cases[i])
	})
	for i, c := range candidates {
		if verdicts[i].Yes() {
			verdicts[i] = d.vouch(c.Parcel, c.Item, cases[i], grounds[i])
		}
	}
	return verdicts
}

func (d *Desk) vouch(parcel seal.Ref, it seal.Item, c *order.Case, grounds order.Grounds) request.Verdict {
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

// awaitStored has Sync wait for an order as it is now.
func (d *Desk) awaitStored(m *order.Machine, c *order.Case) {
	if !m.IsStored(c.Order) {
		d.owe(d.orders.durable)
	}
}

func (d *Desk) owe(write *promise) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.owed = append(d.owed, write)
}

func notYet(err error) request.Verdict {
	return request.Verdict{Problem: request.ServerInternal, Detail: err.Error()}
}
