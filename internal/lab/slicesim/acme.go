package slicesim

import (
	"errors"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// This is what package runner does for the real machine of package order, with one account that never
// changes. The other orders are made up, so that they can have flaws and old checks.

// place has an owner make an order at a door, and answer its challenge.
func (l *life) place(key []byte) {
	r := l.run
	owner := &account.Account{Key: r.keys[0]}
	draft := l.orderer.Draft(owner, r.newRequest(request.ACME, key).Names, order.Wishes{}, order.Random{})
	s := r.addSite(draft.Request(key, nil))
	s.door, s.placed, r.byOrder[draft.ID] = l.number, draft, s
	if r.drawSite(s); s.flaw != noFlaw || s.aged != 0 {
		s.flaw, s.aged, s.good = noFlaw, 0, true
	}
	// Its challenge has one try, and a newcomer gets none.
	s.good = s.good && r.settled != 0 && !r.Amend
	l.atOrders(func() {
		l.orderer.Place(draft)
		_ = l.orderer.Start(order.AuthzID{Order: draft.ID}, request.HTTP01) // It has just been placed.
	})
	r.take(s, l.number)
}

func (l *life) openOrders() {
	l.orderer = order.New(order.Config{
		Policy: l.given(), Self: l.number, Secret: [32]byte{byte(l.number)}, Timeout: giveUpAfter,
		Storage: l.orders, Log: windows{l.process}, Accounts: oneAccount(l.run.keys[0]), Busy: func() bool { return l.run.busy },
		Up: func() policy.Set { return l.summary.Able() }, Doubted: func() policy.Set { return l.summary.Doubted },
	})
	for _, s := range l.run.sites {
		if s.placed != nil && l.orders[s.placed.ID] != nil && len(l.orders[s.placed.ID].Unsent) > 0 {
			l.orderer.Resume(l.orders[s.placed.ID])
		}
	}
}

// atOrders gives the machine an event, and does what follows. Its sync takes no time.
func (l *life) atOrders(event func()) {
	r, m := l.run, l.orderer
	m.Tick(l.clock(), r.now-l.born)
	event()
	ready := m.Ready()
	for _, o := range ready.Orders {
		l.store(o)
	}
	for _, out := range ready.Send {
		var packet wire.Writer
		out.Message.Write(&packet)
		r.transmit(l.process, out.To, message.Join(orderKind, packet))
	}
	for _, c := range ready.Checks {
		l.check(r.byOrder[c.Authz.Order], func(v request.Verdict) {
			if v.Yes() || v.Final {
				l.atOrders(func() { m.Checked(c.Authz, v) })
			}
		})
	}
}

// store also shows an order's key and stamp to the auditor.
func (p *process) store(o *order.Order) {
	if p.orders[o.ID] = o; o.Stamped {
		s := p.run.byOrder[o.ID]
		f := p.files[s]
		f.stamped, f.stamp, f.order = p.number == s.door, o.Stamp, verdict.Order{Door: s.door, Bound: true, Key: o.KeyHash, Stamp: o.Stamp}
		p.files[s] = f
	}
}

func (l *life) receiveOrders(from int, packet []byte) {
	messages, err := order.Parse(packet)
	if err != nil {
		l.run.violate("bad message", "from operator %d: %v", from, err)
	}
	for _, m := range messages {
		if ask, ok := m.(order.Ask); ok {
			m = ask.Hashed(l.run.policy)
		}
		l.atOrders(func() { l.orderer.Receive(from, m) })
	}
}

// poll is one call of an ACME client, which finalizes as soon as it may.
func (l *life) poll(u *pursuit) {
	r, id := l.run, u.site.placed.ID
	l.atOrders(func() { l.orderer.Turn(id, "") })
	switch o := l.orders[id]; {
	case o == nil || !o.IsOwn() || o.Has(order.Invalid),
		u.began != 0 && l.forgotAt != 0 && !o.IsReady() && o.PastTrying(r.newest, order.NextBatch(windows{l.process}), l.clock()), // on an old disk
		o.IsReady() && u.life != l && l.finalize(u, o) != nil:
		r.count("orders that end before any parcel")
		if u.done, u.answer = true, (&slicer.Answer{Stage: slicer.Rejected}); l.honest() {
			r.auditEnd(u)
		}
	case o.IsReady():
		l.give(u, l.orderer.Passers(id))
	}
}

func (l *life) finalize(u *pursuit, o *order.Order) (err error) {
	r, s := l.run, u.site
	if u.began == 0 {
		r.count("orders finalized")
		s.Proof = order.Proof{Finalize: proofOf(s.id), Passes: o.Passes}.Marshal(r.policy)
		s.good = s.good && s.slow == 0 || !r.Amend && (l.orderer.Passers(o.ID)&r.healed).Len() >= r.policy.Quorum
	}
	l.atOrders(func() { err = l.orderer.Finalize(o.ID, s.Request) })
	return err
}

// windows are an [order.Log].
type windows struct{ *process }

func (w windows) Latest() *window.Signed {
	latest, _ := w.Window(w.served - 1)
	return latest
}

func (w windows) Window(n uint64) (*window.Signed, error) {
	if signed := w.windows[n]; signed != nil {
		return signed, nil
	}
	if last := w.run.start.Window(); last != nil && last.Number == n {
		return &window.Signed{Window: last}, nil
	}
	return nil, errors.New("no such window")
}

// oneAccount is an [account.Keeper].
type oneAccount []byte

func (key oneAccount) Record(id string) (account.Record, error) {
	return account.Record{ID: id, Key: key}, nil
}
func (oneAccount) Asked(_, _ string) bool { return true }
