package ration

import (
	"cmp"
	"fmt"
	"maps"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// newsTime is how long after a close the operators may still tell of the last batch's shares.
	newsTime = 5 * time.Second
	// The second half of a door's room for keys is for domains that have had no more than littleKeys of it, which is three keys.
	littleKeys = 128
	// KeysRemembered is for about how many batches those count.
	KeysRemembered = 24
	// mostPayers bounds a door's memory, in an hour in which millions come once each.
	mostPayers = 1 << 17
)

// Clients is a front door's one account of what it has let in during a batch, through either API, and for whom.
// The operators' ledgers lag behind that, by as long as an ACME client likes. It is not safe for concurrent use.
type Clients struct {
	// PerSource is the native requests that one source may submit, or zero for a part of those that are left.
	PerSource int
	Left      Left // as the operators last said
	domain    func(name string) string

	given
	// Half of the room for keys is open to all, and has the burst. That is owed until later batches make it up.
	openKeys int
	reserved map[string]reserved // by domain
}

// given starts afresh in each batch.
type given struct {
	batch                           uint64
	issuing, revoking, reservedKeys int // bytes
	requests                        map[string]int
	bytes                           map[balance]int
	entries                         map[holder]int
}

func nothingIn(batch uint64) given {
	return given{batch: batch, requests: map[string]int{}, bytes: map[balance]int{}, entries: map[holder]int{}}
}

// A payer that can have no more certificates can still revoke.
type balance struct {
	payer  string
	issues bool
}

// reserved is what a domain has had of the second half of the room for keys, since a batch.
type reserved struct {
	since uint64
	keys  int
}

// NewClients takes a function that returns the registered domain of a name.
func NewClients(domain func(name string) string) *Clients {
	return &Clients{domain: domain, given: nothingIn(0), reserved: map[string]reserved{}}
}

// Resume takes what a door owes for keys from its own ledger, which has outlasted a restart.
func (a *Clients) Resume(l *Ledger, door int) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	a.batch, a.openKeys = l.book.Open, min(l.book.Keys[door], KeyRoom/2+KeyBurst)
	a.reservedKeys = l.book.Keys[door] - a.openKeys
}

// HasRevoked reports whether a payer has, in this batch.
func (a *Clients) HasRevoked(payer string) bool { return a.bytes[balance{payer: payer}] != 0 }

// Check says why, if a payer cannot afford its claim in the open batch, and when to try again.
func (a *Clients) Check(p *policy.Policy, now time.Time, c Claim) (reason string, wait time.Duration) {
	if open := p.OpenBatch(now); open != a.batch { // The clock may have been ahead.
		a.openKeys, a.given = Drain(a.openKeys, KeyRoom/2, a.batch, open), nothingIn(open)
		maps.DeleteFunc(a.reserved, func(_ string, r reserved) bool { return r.since+KeysRemembered <= open || r.since > open+1 })
	}
	reason, ofDisk := a.refusal(c, int(p.At(a.batch).Capacity), p.Close(a.batch).Sub(now).Seconds()/p.Period.Seconds())
	if reason == "" {
		return "", 0
	}
	again := p.Opening(a.batch).Add(min(newsTime, p.Period/2))
	if !ofDisk || !again.After(now) {
		again = p.Close(a.batch)
	}
	wait = again.Sub(now)
	if a.bytes[balance{c.Payer, c.Issues}] == 0 && a.Left.Bytes > 0 { // More is given out as the period passes.
		wait = min(wait, max(p.Period/30, line.Span))
	}
	return reason, wait
}

// refusal has a case for each limit. It takes the part of the period that has yet to pass.
func (a *Clients) refusal(c Claim, capacity int, toCome float64) (reason string, ofDisk bool) {
	requests, own := Part(a.Left.Requests, capacity, toCome, c.Known), a.bytesFor(c, toCome)
	if capacity < Parts*leastQuota { // One call may fill so small a batch.
		requests = leastQuota
	}
	requests = cmp.Or(a.PerSource, requests)
	switch counted, spent := a.requests[c.Payer], a.bytes[balance{c.Payer, c.Issues}]; {
	case c.Decided:
	case a.Left.Bytes <= 0 && (c.Issues || a.Left.Bytes <= -Reserve):
		return "this front door has used its share of the operators' disks for this batch; try another operator", true
	case c.Owed:
	case c.Count > 0 && counted+c.Count > requests && (counted > 0 || c.Issues && a.PerSource == 0):
		return fmt.Sprintf("%v may submit %d small requests here in this batch, or fewer large ones; try another operator", c.Payer, requests), false
	case float64(spent+c.Bytes) > own:
		return fmt.Sprintf("%v may have %.0f KiB stored through this front door in this batch; try another operator", c.Payer, own/1024), true
	case !a.lists(c):
		return "this front door takes no more revocations from " + c.Payer + " in this batch; try another operator", false
	case a.needsReserve(c) && (a.reservedKeys+c.Keys > KeyRoom/2 || a.hasHadReserve(c)):
		return "this front door lists no more keys for " + a.domain(c.Name) + " in this batch; try another operator, or revoke the certificate alone", false
	}
	return "", false
}

func (a *Clients) needsReserve(c Claim) bool {
	return c.Keys > 0 && a.openKeys+c.Keys > KeyRoom/2+KeyBurst
}

func (a *Clients) hasHadReserve(c Claim) bool {
	had := a.reserved[a.domain(c.Name)].keys
	return had > 0 && had+c.Keys > littleKeys
}

// Charge counts a claim that has passed Check, until refund is called.
func (a *Clients) Charge(c Claim) (refund func()) {
	batch, h, fromReserve, all := a.batch, a.holderOf(c), a.needsReserve(c), &a.revoking
	if c.Issues {
		all = &a.issuing
	}
	add := func(sign int) {
		*all += sign * c.Bytes
		addTo(a.requests, c.Payer, sign*c.Count)
		addTo(a.bytes, balance{c.Payer, c.Issues}, sign*c.Bytes)
		if addTo(a.entries, holder{third: h.third}, sign*c.Entries); h.name != "" {
			addTo(a.entries, h, sign*c.Entries)
		}
		if !fromReserve {
			a.openKeys += sign * c.Keys
			return
		}
		domain := a.domain(c.Name)
		r := cmp.Or(a.reserved[domain], reserved{since: batch})
		a.reservedKeys, a.reserved[domain] = a.reservedKeys+sign*c.Keys, reserved{r.since, r.keys + sign*c.Keys}
	}
	add(1)
	forgetSmall(a.requests)
	forgetSmall(a.bytes)
	return func() {
		if a.batch == batch {
			add(-1)
		}
	}
}

// forgetSmall drops at least half of too many payers: those that have had up to twice the mean.
func forgetSmall[K comparable](had map[K]int) {
	if len(had) < mostPayers {
		return
	}
	sum := 0
	for _, n := range had {
		sum += max(n, 0)
	}
	maps.DeleteFunc(had, func(_ K, n int) bool { return n <= 2*sum/mostPayers })
}

// addTo leaves no credit to a payer that was forgotten before its refund.
func addTo[K comparable](m map[K]int, key K, n int) {
	if m[key] += n; m[key] <= 0 {
		delete(m, key)
	}
}
