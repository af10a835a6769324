package operator

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/internal/operator/revoke"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A kind of request has a desk of its own.
type kind int

const (
	heldKind  kind = iota // an earlier release held it
	orderKind             // an ACME order
	nativeKind
	kinds
)

// An endorser is the [slicedriver.Desk] of one task. It checks what all requests have in common, charges
// the ration, and leaves the rest to the desk of the request's kind.
type endorser struct {
	*Operator
	cores  *semaphore.Weighted // for proofs
	desks  [kinds]slicedriver.Desk
	used   [kinds]bool
	proofs map[*request.Request]error
	tested map[*request.Request]error // the orders whose keys have had their slow test
	// known has what the orders' desk has said of the task's orders, until Facts takes it.
	known map[*request.Request]verdict.Facts
}

func (o *Operator) newEndorser(task slicer.Task, cores *semaphore.Weighted) slicedriver.Desk {
	e := &endorser{Operator: o, cores: cores}
	e.desks = [kinds]slicedriver.Desk{heldKind: o.upgrade.Desk(o.acme.Desk), orderKind: o.acme.Desk, nativeKind: o.desk}
	if t, ok := task.(*slicer.Examine); ok {
		e.proveAll(t)
		e.askAboutOrders(t)
	}
	return e
}

// proveAll checks a parcel's proofs together, which lets a worker do it, and then tests the keys of its orders.
// The parcels go side by side, so an endorser that is behind waits for workers no longer than one that is not.
func (e *endorser) proveAll(t *slicer.Examine) {
	e.proofs, e.tested = map[*request.Request]error{}, map[*request.Request]error{}
	var (
		proving sync.WaitGroup
		mu      sync.Mutex
	)
	for _, parcel := range t.Parcels {
		if parcel.Items[0].IsEnding() { // They come to no desk.
			continue
		}
		requests, ids := make([]*request.Request, len(parcel.Items)), make([]request.ID, len(parcel.Items))
		for i, it := range parcel.Items {
			requests[i], ids[i] = it.Request, it.ID
		}
		_ = e.cores.Acquire(context.Background(), 1) // It fails only if its context ends.
		proving.Go(func() {
			errs := e.prove(t.Policy, requests, ids, e.cores)
			e.cores.Release(1)
			var orders []*request.Request
			for i, it := range parcel.Items {
				if errs[i] == nil && it.IsOrder() {
					orders = append(orders, it.Request)
				}
			}
			tested := e.acme.Desk.Prepare(orders)
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(e.tested, tested)
			for i, r := range requests {
				e.proofs[r] = errs[i]
			}
		})
	}
	proving.Wait()
}

// askAboutOrders asks at once for all that Facts would ask the orders' desk. Of an order that comes twice it takes only the first, since a grant may come between.
func (e *endorser) askAboutOrders(t *slicer.Examine) {
	var items []seal.Item
	seen := map[mtc.Hash]bool{}
	for _, parcel := range t.Parcels {
		for _, it := range parcel.Items {
			if err, checked := e.proofs[it.Request]; !checked || err != nil || !it.IsOrder() {
				continue
			}
			id := it.Request.OrderID(t.Policy)
			if !seen[id] && !t.OnlyHeld && e.kindOf(it) == orderKind {
				items = append(items, it)
			}
			seen[id] = true
		}
	}
	if items == nil {
		return
	}
	e.known = make(map[*request.Request]verdict.Facts, len(items))
	for i, f := range e.acme.Desk.FactsOfAll(items) {
		e.known[items[i].Request] = f
	}
}

func (e *endorser) kindOf(it seal.Item) kind {
	switch {
	case e.upgrade.Holds(it.ID):
		return heldKind
	case it.IsOrder():
		return orderKind
	}
	return nativeKind
}

// use returns a desk, for a change that Sync must cover.
func (e *endorser) use(k kind) slicedriver.Desk {
	e.used[k] = true
	return e.desks[k]
}

func (e *endorser) Stamp(order *request.Request, batch uint64) uint64 {
	return e.use(e.kindOf(seal.Item{Request: order, ID: order.ID(e.policy)})).Stamp(order, batch)
}

func (e *endorser) Facts(p *policy.Policy, it seal.Item) verdict.Facts {
	r, k := it.Request, e.kindOf(it)
	if err, checked := e.proofs[r]; !checked {
		return verdict.Facts{}
	} else if err != nil {
		return verdict.Facts{Proof: verdict.Of(request.Refusal(request.Unauthorized, 0, err.Error()))}
	}
	if countsRetiredKeys(p, it) { // Its sender makes another, from the approvals that still count.
		return verdict.Facts{Proof: verdict.Of(request.Verdict{Problem: request.ServerInternal, Detail: "a key that approved the decision has been retired"})}
	}
	f, known := e.known[r]
	if delete(e.known, r); !known || k != orderKind {
		f = e.desks[k].Facts(p, it)
	}
	f.Proof, f.Rules, f.Pass = verdict.Of(request.Verdict{}), verdict.Of(request.Verdict{}), e.despiteHalts(f.Pass, it, k)
	if r.Revocation == nil { // A revocation's rules are part of its pass.
		f.Rules = verdict.Of(cmp.Or(e.validator.Screen(r), e.unfit(r), refusalOfAccount(e.validator.Rules, e.acme.Accounts, r)))
	}
	if revoke.NeedsNoAccount(r) {
		f.Account = verdict.Of(request.Verdict{})
	} else if k == nativeKind || !it.IsOrder() && !f.Account.Holds() { // That of a held request may be settled.
		f.Account = e.acme.Accounts.Fact(r, r.Revocation == nil && it.Related.Count() > 0) // No yes comes unless the log has those entries.
	}
	return f
}

func (e *endorser) unfit(r *request.Request) request.Verdict {
	if err := e.tested[r]; err != nil {
		return request.Refusal(request.BadPublicKey, 0, err.Error())
	}
	return request.Verdict{}
}

// countsRetiredKeys reports whether a decision's proof fails in the batch that is to grant it. The
// approvals do not sign the request's own batch, so anyone can date that back.
func countsRetiredKeys(p *policy.Policy, it seal.Item) bool {
	if it.Request.Method != request.Approval || it.Held || p.At(it.Stamp).First() <= it.Request.Batch {
		return false
	}
	redated := *it.Request
	redated.Batch = it.Stamp
	return request.NewVerifier(p).Verify(&redated, redated.ID(p)) != nil
}

func (e *endorser) Grant(parcel seal.Ref, it seal.Item, was verdict.Order) request.Verdict {
	return e.GrantAll([]verdict.Candidate{{Parcel: parcel, Item: it, Was: was}})[0]
}

func (e *endorser) GrantAll(candidates []verdict.Candidate) []request.Verdict {
	verdicts := make([]request.Verdict, len(candidates))
	var (
		admitted [kinds][]verdict.Candidate
		places   [kinds][]int // among all
	)
	for i, c := range candidates {
		if verdicts[i] = e.admit(c.Parcel, c.Item, c.Was); verdicts[i].Yes() {
			k := e.kindOf(c.Item)
			failure, tested := e.tested[c.Item.Request]
			c.KeysPassed = tested && failure == nil
			admitted[k], places[k] = append(admitted[k], c), append(places[k], i)
		}
	}
	for k, some := range admitted {
		if some == nil {
			continue
		}
		for n, v := range slicedriver.GrantAll(e.use(kind(k)), some) {
			verdicts[places[k][n]] = v
		}
	}
	return verdicts
}

// admit charges the ration.
func (e *endorser) admit(parcel seal.Ref, it seal.Item, was verdict.Order) request.Verdict {
	if !it.Held && it.Request.Revocation != nil && order.CitesAnotherDoors(it.Request, parcel.Door, e.acme.Orders.Store) {
		return request.Verdict{Problem: request.ServerInternal, Detail: "it cannot be sure that the revocation cites only this front door's own orders"}
	}
	if !it.Held && !e.rations.Grant(parcel.Door, was.Door, it) {
		return rationSpent
	}
	return e.recordRevocation(it.Request, it.ID)
}

var rationSpent = request.Verdict{Problem: request.ServerInternal, Detail: "the front door has used its share of this operator's disk"}

func (e *endorser) Sync() (unwritten error) {
	for k, desk := range e.desks {
		if !e.used[k] {
			continue
		}
		if err := desk.Sync(); errors.Is(err, verdict.ErrUnwritten) {
			unwritten = err
		} else if err != nil {
			return err
		}
	}
	return unwritten
}

// lend lets another have the caller's one of cores during a wait.
func lend(cores *semaphore.Weighted, wait func()) {
	cores.Release(1)
	wait()
	_ = cores.Acquire(context.Background(), 1) // It fails only if its context ends.
}
