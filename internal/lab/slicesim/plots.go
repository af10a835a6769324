package slicesim

import (
	"crypto/sha256"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/request"
)

// This is what a liar does with real orders and accounts. The sites' owners help it, or it has their signatures.

// A plot is what is wrong with an order that a liar has made.
type plot int

const (
	soundOrder plot = iota // but for what rogue.go does with it: two keys and two stamps
	nameNotTried
	keyNotInCSR
	strangersSignature
	anotherOrdersSignature
	datedAhead
	revived
	plots
)

// hatch makes an order at a lying door.
func (a *traitor) hatch(h *subscriber, key *accountKey, subject []byte, kind plot) *site {
	r := a.run
	owner := &account.Account{ID: h.id, Key: key.SPKI}
	s := a.life.draft(h, owner, subject, 2)
	if kind == datedAhead {
		ahead := *s.placed
		ahead.Batch++
		ahead.ID = ahead.Hash(r.policy)
		s.good, s = false, r.addOrder(h, &ahead, subject, a.number)
	}
	r.count("orders made by liars")
	r.tracef("%d makes %v, with plot %d", a.number, s, kind)
	s.good, s.responses[0], s.responses[1] = false, key.Thumbprint, key.Thumbprint
	s.Request = r.signOrder(s, key, order.Proof{})
	r.planVisits(s)
	names, wait := 2, time.Duration(0)
	switch kind {
	case nameNotTried:
		names = r.IntN(2)
	case keyNotInCSR:
		s.Request = s.placed.Request(subject, a.rivalOf(s).Proof)
	case strangersSignature:
		s.Request = r.signOrder(s, r.newAccountKey(), order.Proof{})
		delete(r.signatures, string(order.ParseProof(r.policy, s.Proof).Finalize))
	case anotherOrdersSignature:
		other := *s.placed
		other.Salt = append([]byte{1}, other.Salt...)
		other.ID = other.Hash(r.policy)
		decoy := r.addOrder(h, &other, subject, a.number)
		decoy.good = false
		s.Request = s.placed.Request(subject, r.signOrder(decoy, key, order.Proof{}).Proof)
	case datedAhead:
		wait = r.closeOf(s.Batch-1) - r.now
	case revived:
		wait = s.placed.Expiry(r.newest).Sub(r.time()) + r.UpTo(time.Second)
	}
	r.after(wait, func() {
		for name := range names {
			a.broadcast(order.Ask{Terms: s.placed.Terms, Name: name, Method: request.DNS01})
		}
	})
	return s
}

func (a *traitor) broadcast(m order.Message) {
	for to := range a.run.everyone.All() {
		if !a.run.stopped.Has(a.number) {
			a.sendPacket(to, orderKind, m)
		}
	}
}

// meddle takes a message about an order, and reports whether the honest machine is not to have it.
func (a *traitor) meddle(from int, m order.Message) bool {
	r := a.run
	switch m := m.(type) {
	case order.Ask: // It spends the next name's one try, before its response is up.
		if s := r.byOrder[m.Hashed(r.policy).Order]; a.meddles && r.honest().Has(from) && m.Name+1 < len(s.Names) {
			a.broadcast(order.Ask{Terms: s.placed.Terms, Name: m.Name + 1, Method: m.Method})
		}
	case order.Seek: // The liars deny the order, or agree on a false key or stamp.
		found, s := order.Found{Number: m.Number, Order: m.Order}, r.byOrder[m.Order]
		if lie := m.Order[0] % 3; lie > 0 {
			found.Terms, found.Binding = s.placed.Terms, order.Binding{KeyHash: sha256.Sum256(s.Key), Stamp: s.Batch + 7, Stamped: true}
			found.KeyHash[0] ^= lie - 1
		}
		if a.meddles {
			a.sendPacket(from, orderKind, found)
		}
		return a.meddles
	}
	return false
}

// misreport is meddle for accounts. It says that it has stored what it has not, and gives accounts a key of its own.
func (a *traitor) misreport(from int, m account.Message) bool {
	r := a.run
	switch m := m.(type) {
	case account.Offer:
		if a.meddles {
			a.sendPacket(from, accountKind, account.Kept(m))
			return true
		}
	case account.Pull:
		page := account.Page{Pull: m, Next: m.After}
		if a.meddles && len(r.subscribers) > 0 && r.OneIn(8) {
			page.Records = append(page.Records, account.Record{ID: pick(r, r.subscribers...).id, Key: thiefsKey.SPKI})
		}
		if a.meddles {
			a.sendPacket(from, accountKind, page)
			return true
		}
	}
	return false
}

var thiefsKey = ordertest.NewKey("thief")
