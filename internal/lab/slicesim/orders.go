package slicesim

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// This is a subscriber's client, from a new order to its end. The other orders of a run are
// made up, so that they can have flaws and old checks.

// A placement is what a site has if the real machine has its order.
type placement struct {
	placed     *order.Order // or nil
	subscriber *subscriber
	fickle     bool // its client gives an authorization up
	finalized  bool
	madeAt     time.Duration
	madeIn     uint64       // the batch that was open
	responses  []string     // by name: the thumbprint in the one that is up, if any
	seen       []policy.Set // by name: who has seen that
	carried    policy.Set   // whose passes its request has
	told
	rival      *site         // the same order with another key, or nil
	answeredAt time.Duration // when its last response went up
	readyAt    time.Duration // when its last challenge ended
	finalizeAt time.Duration // 0 until its client has seen it ready
}

// finalizations returns the requests that an order can become.
func (s *site) finalizations() []*site {
	if s.rival == nil {
		return []*site{s}
	}
	return []*site{s, s.rival}
}

// draft makes the site of a new order at a door.
func (l *life) draft(h *subscriber, a *account.Account, key []byte, names int) *site {
	r := l.run
	var list []string
	for i := range names {
		list = append(list, fmt.Sprintf("%c.site%d.test", 'a'+i, len(r.sites)))
	}
	return r.addOrder(h, l.orderer.Draft(a, list, order.Wishes{}, order.Random{}), key, l.number)
}

func (r *run) addOrder(h *subscriber, o *order.Order, key []byte, door int) *site {
	s := r.addSite(o.Request(key, nil))
	s.placement = placement{placed: o, subscriber: h, madeIn: r.open, responses: make([]string, len(o.Names)), seen: make([]policy.Set, len(o.Names))}
	s.door, s.madeAt, s.finalAuthzs, r.byOrder[o.ID] = door, r.now, map[int]finalWord{}, s
	return s
}

// place has a subscriber make an order at a door, and calls then if that takes it.
func (l *life) place(h *subscriber, key []byte, names int, then func(*site)) {
	r := l.run
	l.authenticate(h.id, h.key, func(a *account.Account) {
		s := l.draft(h, a, key, names)
		if r.drawSite(s); s.flaw != noFlaw || s.aged != 0 {
			s.flaw, s.aged, s.good = noFlaw, 0, true
		}
		s.fickle = !r.Steady && !r.steadyDisks && !r.ended && r.OneIn(6)
		// Its challenge has one try, and a newcomer gets none.
		s.good = s.good && r.settled != 0 && !r.Amend && !h.restless && !s.fickle
		l.atOrders(func() { l.orderer.Place(s.placed) })
		r.take(s, l.number)
		r.mayEnd(s)
		then(s)
	})
}

// poll is one call of a client at its order's door. The door itself keeps a finalized order in its slicer.
func (l *life) poll(u *pursuit) {
	r, s := l.run, u.site
	o, err := l.findOrder(s, false)
	if err != nil && !errors.Is(err, order.ErrUnknown) {
		return
	}
	inSlicer := err == nil && len(o.Unsent) > 0
	if inSlicer {
		l.give(u, l.orderer.Passers(o.ID))
	}
	switch {
	case u.calling == l, inSlicer && (r.signerOf(s, s.Request) == s.subscriber.key || len(s.entries) > 0):
	case inSlicer: // The client finalizes again, with its new key.
		l.call(u)
	case u.began != 0 && (err != nil || !o.IsOwn()) && u.resumed != l:
		l.finalizeAgain(u)
	case err != nil || !o.IsOwn() || o.Has(order.Invalid) || o.Has(order.Deactivated) || o.IsFinalized() && u.began != 0,
		o.PastTrying(r.newest, order.NextBatch(windows{l.process}), l.clock()) && (u.began != 0 || !o.IsReady()):
		l.giveUp(u)
	default:
		l.call(u)
	}
}

// finalizeAgain repeats a client's call at a door that has since lost or forgotten its order.
func (l *life) finalizeAgain(u *pursuit) {
	s := u.site
	u.calling = l
	l.seek(s, func(sought order.Sought) {
		u.calling, u.resumed = nil, l
		if o, err := l.findOrder(s, false); err == nil && o.IsFinalized() && (o.Stamped || sought.Unstamped) {
			l.run.count("orders finalized again at a door that had lost them")
			l.atOrders(func() {
				_ = l.orderer.Adopt(order.Found{Order: o.ID, Terms: o.Terms, Binding: order.Binding{KeyHash: o.KeyHash}}) // Finalize fails likewise.
				_ = l.orderer.Finalize(o.ID, s.Request)                                                                   // The next poll gives up.
			})
		}
	})
}

func (l *life) call(u *pursuit) {
	h := u.site.subscriber
	key := h.key
	u.calling = l
	l.current(func() { u.calling = nil })
	l.authenticate(h.id, key, func(a *account.Account) { l.advance(u, key, a) })
}

func (l *life) giveUp(u *pursuit) {
	l.run.count("orders that end before any parcel")
	if u.done, u.answer = true, (&slicer.Answer{Stage: slicer.Rejected}); l.honest() {
		l.run.auditEnd(u)
	}
}

// advance answers a client's challenges, and finalizes as soon as it may.
func (l *life) advance(u *pursuit, key *accountKey, a *account.Account) {
	r, s := l.run, u.site
	o, err := l.findOrder(s, true)
	if u.done || err != nil || !o.IsOwn() || len(o.Unsent) > 0 && r.signerOf(s, s.Request) == key {
		return
	}
	for name, authz := range o.Authzs {
		switch id := (order.AuthzID{Order: o.ID, Name: name}); {
		case authz.State == order.Valid && r.OneIn(2):
			s.responses[name] = ""
		case authz.State == order.Pending && (name == 0 || s.responses[name-1] != "" || o.Authzs[name-1].State != order.Pending) && (name == 0 || !r.OneIn(3)):
			s.responses[name], s.answeredAt = key.Thumbprint, r.now
			l.atOrders(func() { _ = l.orderer.Start(id, request.HTTP01) }) // The door has the order.
		}
	}
	l.atOrders(func() { l.orderer.Turn(o.ID, "") })
	if o.IsReady() && s.finalizeAt == 0 {
		r.dawdle(s)
	}
	if o.IsReady() && r.now >= s.finalizeAt && l.finalize(u, o, key, a) != nil {
		l.giveUp(u)
	}
}

// dawdle may have a client wait before it finalizes, while an operator that has passed its order loses its disk.
func (r *run) dawdle(s *site) {
	if s.finalizeAt = r.now; !r.calm && !r.ended && r.OneIn(6) {
		s.finalizeAt += r.UpTo(6 * time.Second)
		if r.OneIn(3) {
			pick(r, r.processes...).wipe(0)
		}
	}
}

func (l *life) finalize(u *pursuit, o *order.Order, key *accountKey, a *account.Account) (err error) {
	r, s := l.run, u.site
	if status := o.Status(l.view()); status != order.StatusReady && status != order.StatusProcessing {
		return order.ErrNotReady
	}
	if u.began == 0 {
		r.count("orders finalized")
		s.good = s.good && s.slow == 0 || !r.Amend && !s.subscriber.restless && (l.orderer.Passers(o.ID)&r.healed).Len() >= r.policy.Quorum
	}
	first, _ := request.Thumbprint(o.Account) // Every account key has one.
	s.carried = l.orderer.Passers(o.ID)
	s.Request = r.signOrder(s, key, order.Proof{Passes: o.Passes, KeyChanges: a.SignedSince(first)})
	if l.atOrders(func() { err = l.orderer.Finalize(o.ID, s.Request) }); err != nil {
		return err
	}
	if u.life == l { // The new copy takes the place of the old.
		u.life = nil
		l.post(func() { l.machine.Withdraw(s.id) })
	}
	l.give(u, l.orderer.Passers(o.ID))
	if l.honest() && l.forgotAt == 0 && r.OneIn(4) { // The client races itself, with another key.
		l.atOrders(func() { err = l.orderer.Finalize(o.ID, o.Request(r.keys[1], nil)) })
		if !errors.Is(err, order.ErrOtherKey) {
			r.violate("order", "door %d answers a second key for %v with: %v", l.number, s, err)
		}
	}
	return nil
}

// A signature is the truth about a finalize call.
type signature struct {
	by *accountKey
	of *site
}

// signOrder returns a site's request, with a finalize call by an account key.
func (r *run) signOrder(s *site, key *accountKey, proof order.Proof) *request.Request {
	csr, err := x509.CreateCertificateRequest(nil, &x509.CertificateRequest{DNSNames: s.Names}, r.secrets[sha256.Sum256(s.Key)]) // With no random source, it follows RFC 6979.
	if err != nil {
		panic(err)
	}
	proof.Finalize = key.Sign(order.PathFinalize+s.order.placed.ID.String(), fmt.Sprintf(`{"csr":%q}`, base64.RawURLEncoding.EncodeToString(csr)))
	proof.Finalize = order.CompactFinalize(proof.Finalize, s.Key)
	s.order.finalized = true
	r.signatures[string(proof.Finalize)] = signature{key, s}
	return s.order.placed.Request(s.Key, proof.Marshal(r.policy))
}

// settle takes the slicer's last word on an order.
func (l *life) settle(s *site, a slicer.Answer) {
	l.atOrders(func() { l.orderer.Settle(s.placed.ID, a.Reasons) })
}
