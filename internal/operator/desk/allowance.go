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
	// part is what is left of a batch, or of this door's share of the disk, over what one payer
	// may have taken of it. As room runs out the largest stop first, and some is always left.
	part = 16
	// pacedPart of each is given out only as the period passes. Those who have taken the rest at
	// its start have then had their part, and it goes to whoever comes later.
	pacedPart = 4
	// revokingPart makes the disk that a payer has for revocations so much less than for certificates.
	revokingPart = 8
	// firstRevoker is what a payer may have for revocations while half of ration.Reserve is left.
	firstRevoker = ration.Reserve / 3
	// newsTime is how long after a close the operators may still tell of the last batch's shares.
	newsTime = 5 * time.Second
	// listedKeyCost is added to a request's count for a compromised key, so that one
	// address can list about 250 at a door in a batch.
	listedKeyCost = 224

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
	requests map[string]int // by source, through the native door
	bytes    map[purse]int
	keys     int
	reserved map[string]reserved // by domain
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

// SetLeft says what the operators have left for this door in the open batch.
func (d *Desk) SetLeft(left ration.Left) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.allowance.left = left
}

// Charge charges a claim of the ACME door, or returns an *api.RetryError. The refund is for
// a request that gets no receipt.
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
	c, count = ration.Claim{Cost: ration.Of(r), Payer: o.Source}, 1+r.Size()/1024
	c.Weight = float64(d.allowance.configured) / float64(max(d.operator.Newest().Capacity/part, api.MaxBulk))
	if r.Revocation != nil && r.Method != request.Approval {
		count += r.Revocation.List.Size() // Every verifier downloads it.
	}
	if c.Keys > 0 {
		c.Name, count = r.Names[0], count+listedKeyCost
	}
	return c, count
}

// checkAllowance refuses what a payer cannot afford in the open batch. It needs mu.
func (d *Desk) checkAllowance(c ration.Claim, count int) error {
	a, p, now := &d.allowance, d.operator.Newest(), d.now()
	if open := p.OpenBatch(now); a.bytes == nil || open > a.batch {
		a.batch, a.requests, a.bytes, a.keys = open, map[string]int{}, map[purse]int{}, 0
		maps.DeleteFunc(a.reserved, func(_ string, r reserved) bool { return r.since+keysRemembered <= open })
	}
	if reason, ofDisk := a.refusal(c, count, int(p.At(a.batch).Capacity), p.Close(a.batch).Sub(now).Seconds()/p.Period.Seconds()); reason != "" {
		again := p.Opening(a.batch).Add(min(newsTime, p.Period/2))
		if !ofDisk || !again.After(now) {
			again = p.Close(a.batch)
		}
		return &api.RetryError{Reason: reason, After: again.Sub(now)}
	}
	return nil
}

// refusal lets a payer's first request pass whatever it costs, since no wait would make it cheaper.
// toCome is the part of the period that has yet to pass.
func (a *allowance) refusal(c ration.Claim, count, capacity int, toCome float64) (reason string, ofDisk bool) {
	held := func(whole int) int { return int(float64(whole/pacedPart) * min(toCome, 1)) }
	requests, bytes := (a.left.Requests-held(capacity))/part, a.left.Bytes
	if capacity < part*api.MaxBulk { // One call may fill so small a batch.
		requests = api.MaxBulk
	}
	requests = cmp.Or(a.configured, max(requests, part))
	paced := bytes - held(bytes+a.left.Spent)
	if !c.Issues {
		bytes = min(bytes, bytes/revokingPart) + ration.Reserve
		paced = bytes
	}
	own := float64(max(paced, 0)) / part * max(c.Weight, 1)
	if !c.Issues && bytes > ration.Reserve/2 {
		own = max(own, firstRevoker)
	}
	switch counted, spent := a.requests[c.Payer], a.bytes[purse{c.Payer, c.Issues}]; {
	case c.Decided:
	case bytes <= 0:
		return "this front door has used its share of the operators' disks for this batch; try another operator", true
	case count > 0 && counted > 0 && counted+count > requests:
		return fmt.Sprintf("%v may submit %d small requests here in this batch, or fewer large ones; try another operator", c.Payer, requests), false
	case spent > 0 && float64(spent+c.Bytes) > own:
		return fmt.Sprintf("%v may have %.0f KiB stored through this front door in this batch; try another operator", c.Payer, own/1024), true
	case a.needsReserve(c) && (a.keys+c.Keys > ration.KeyRoom || a.hasHadReserve(c)):
		return "this front door lists no more keys for " + a.domain(c.Name) + " in this batch; try another operator, or revoke the certificate alone", false
	}
	return "", false
}

func (a *allowance) needsReserve(c ration.Claim) bool {
	return c.Keys > 0 && a.keys+c.Keys > ration.KeyRoom/2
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
		if a.keys += sign * c.Keys; fromReserve {
			domain := a.domain(c.Name)
			r := cmp.Or(a.reserved[domain], reserved{since: batch})
			r.keys += sign * c.Keys
			a.reserved[domain] = r
		}
	}
	add(1)
	return func() {
		if a.batch == batch {
			add(-1)
		}
	}
}

func addTo[K comparable](m map[K]int, key K, n int) {
	if m[key] += n; m[key] == 0 {
		delete(m, key)
	}
}
