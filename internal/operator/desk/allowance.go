package desk

import (
	"cmp"
	"fmt"
	"maps"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/request"
)

const (
	// newsTime is how long after a close the operators may still tell of the last batch's shares.
	newsTime = 5 * time.Second

	// The second half of a door's room for keys is for domains that have had no more than
	// littleKeys of it, which is three keys, in about keysRemembered batches.
	littleKeys, keysRemembered = 128, 24
)

// An allowance is how much of each batch one payer may take at this door. A request needs no
// registered account, and takes its room before anyone knows whether it is junk.
type allowance struct {
	configured int // requests, or zero for a part of those that are left
	domain     func(name string) string
	left       ration.Left

	batch    uint64
	given    *ration.Given
	requests map[string]int // by source, through the native door
	bytes    map[purse]int
	// Half of the room for keys is open to all, and has the burst. That is owed until later batches make it up.
	openKeys, reservedKeys int
	reserved               map[string]reserved // by domain
}

// A payer that can have no more certificates can still revoke.
type purse struct {
	payer  string
	issues bool
}

// reserved is what a domain has had of the second half of the room for keys, since a batch.
type reserved struct {
	since uint64
	keys  int
}

// Charge charges a claim of the ACME door, or returns an *api.RetryError. The refund is for
// a request that the operators never get to.
func (d *Desk) Charge(c ration.Claim) (refund func(), _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.checkAllowance(c, 0); err != nil {
		return nil, err
	}
	undo := d.allowance.charge(c, 0)
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		undo()
	}, nil
}

// claimOf returns what a native request asks of its source's allowance, and for how many requests
// it counts. It needs mu.
func (d *Desk) claimOf(o line.Owner, r *request.Request) (c ration.Claim, count int) {
	if r.Revocation != nil && r.Method == request.Approval { // Anyone can send it again, so later copies are their sources'.
		hash := r.Revocation.List.Hash()
		if payer := fmt.Sprintf("decision %x", hash[:]); d.allowance.bytes[purse{payer: payer}] == 0 {
			return ration.Claim{Cost: ration.Of(r), Payer: payer, Decided: true}, 0
		}
	}
	c, count = ration.ClaimOf(r), 1+r.Size()/1024
	c.Payer, c.Known = o.Source, d.record.Standing(o) == line.Passed
	c.Weight = float64(d.allowance.configured) / float64(max(d.operator.Newest().Capacity/ration.Parts, api.MaxBulk))
	count += c.Entries // Every verifier downloads them. Keys have a room of their own.
	return c, count
}

// checkAllowance refuses what a payer cannot afford in the open batch. It needs mu.
func (d *Desk) checkAllowance(c ration.Claim, count int) error {
	a, p, now := &d.allowance, d.operator.Newest(), d.with.Now()
	if open := p.OpenBatch(now); a.bytes == nil || open != a.batch { // The clock may have been ahead.
		a.openKeys = ration.Drain(a.openKeys, ration.KeyRoom/2, a.batch, open)
		a.batch, a.requests, a.bytes, a.reservedKeys = open, map[string]int{}, map[purse]int{}, 0
		a.given = ration.NewGiven(a.domain)
		maps.DeleteFunc(a.reserved, func(_ string, r reserved) bool { return r.since+keysRemembered <= open || r.since > open+1 })
	}
	if reason, ofDisk := a.refusal(c, count, int(p.At(a.batch).Capacity), p.Close(a.batch).Sub(now).Seconds()/p.Period.Seconds()); reason != "" {
		again := p.Opening(a.batch).Add(min(newsTime, p.Period/2))
		if !ofDisk || !again.After(now) {
			again = p.Close(a.batch)
		}
		wait := again.Sub(now)
		if a.bytes[purse{c.Payer, c.Issues}] == 0 && a.left.Bytes > 0 { // More is given out as the period passes.
			wait = min(wait, max(p.Period/30, line.Span))
		}
		return &api.RetryError{Reason: reason, After: wait}
	}
	return nil
}

// refusal takes the part of the period that has yet to pass.
func (a *allowance) refusal(c ration.Claim, count, capacity int, toCome float64) (reason string, ofDisk bool) {
	requests, own := ration.Part(a.left.Requests, capacity, toCome, c.Known), a.given.Bytes(c, a.left, toCome)
	if capacity < ration.Parts*api.MaxBulk { // One call may fill so small a batch.
		requests = api.MaxBulk
	}
	requests = cmp.Or(a.configured, requests)
	switch counted, spent := a.requests[c.Payer], a.bytes[purse{c.Payer, c.Issues}]; {
	case c.Decided:
	case a.left.Bytes <= 0 && (c.Issues || a.left.Bytes <= -ration.Reserve):
		return "this front door has used its share of the operators' disks for this batch; try another operator", true
	case c.Owed:
	case count > 0 && counted+count > requests && (counted > 0 || c.Issues && a.configured == 0):
		return fmt.Sprintf("%v may submit %d small requests here in this batch, or fewer large ones; try another operator", c.Payer, requests), false
	case float64(spent+c.Bytes) > own:
		return fmt.Sprintf("%v may have %.0f KiB stored through this front door in this batch; try another operator", c.Payer, own/1024), true
	case !a.given.Lists(c):
		return "this front door takes no more revocations from " + c.Payer + " in this batch; try another operator", false
	case a.needsReserve(c) && (a.reservedKeys+c.Keys > ration.KeyRoom/2 || a.hasHadReserve(c)):
		return "this front door lists no more keys for " + a.domain(c.Name) + " in this batch; try another operator, or revoke the certificate alone", false
	}
	return "", false
}

func (a *allowance) needsReserve(c ration.Claim) bool {
	return c.Keys > 0 && a.openKeys+c.Keys > ration.KeyRoom/2+ration.KeyBurst
}

func (a *allowance) hasHadReserve(c ration.Claim) bool {
	had := a.reserved[a.domain(c.Name)].keys
	return had > 0 && had+c.Keys > littleKeys
}

// charge follows a check. Both it and the refund need the desk's lock.
func (a *allowance) charge(c ration.Claim, count int) (refund func()) {
	batch, fromReserve := a.batch, a.needsReserve(c)
	add := func(sign int) {
		addTo(a.requests, c.Payer, sign*count)
		addTo(a.bytes, purse{c.Payer, c.Issues}, sign*c.Bytes)
		if !fromReserve {
			a.openKeys += sign * c.Keys
		} else {
			a.reservedKeys += sign * c.Keys
			domain := a.domain(c.Name)
			r := cmp.Or(a.reserved[domain], reserved{since: batch})
			r.keys += sign * c.Keys
			a.reserved[domain] = r
		}
	}
	add(1)
	undo := a.given.Add(c)
	return func() {
		if a.batch == batch {
			add(-1)
			undo()
		}
	}
}

func addTo[K comparable](m map[K]int, key K, n int) {
	if m[key] += n; m[key] == 0 {
		delete(m, key)
	}
}
