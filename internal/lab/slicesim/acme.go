package slicesim

import (
	"errors"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// This is what package runner does for the real machine of package order.

// An orderRunner is that part of a life.
type orderRunner struct {
	orderer    *order.Machine
	orderAlarm time.Duration
	seeks      map[uint64]func(order.Sought)
}

func (l *life) openOrders(life uint64) {
	r := l.run
	l.orders, l.seeks = ordertest.Orders{}, map[uint64]func(order.Sought){}
	l.orderer = order.New(order.Config{
		Policy: l.given(), Self: l.number, Life: life, Secret: [32]byte{byte(l.number)}, Timeout: giveUpAfter,
		Commits: l.commits, Keys: keyring{r.verifier, l.process},
		Storage: l.orders, Log: windows{l.process}, Accounts: l, Busy: func() bool { return r.busy },
		Up: func() policy.Set { return l.summary.Able() }, Doubted: func() policy.Set { return l.summary.Doubted },
	})
	for _, s := range r.sites {
		if s.placed == nil || s.order != s || l.versions[s.placed.ID] == nil {
			continue
		}
		o, err := order.Unmarshal(s.placed.ID, l.versions[s.placed.ID]...)
		if err != nil {
			r.violate("restart", "operator %d cannot read %v: %v", l.number, s, err)
			return
		}
		l.orders[o.ID] = o
		l.orderer.Resume(o)
	}
	l.after(0, func() { l.atOrders(func() {}) }) // It asks its peers whether its disk is old, though no event may come.
}

// atOrders gives the machine an event, and does what follows. Its sync takes no time.
func (l *life) atOrders(event func()) {
	r, m := l.run, l.orderer
	if r.noAccounts { // The machine has no order, and so no need to recover.
		return
	}
	m.Tick(l.clock(), r.now-l.born)
	event()
	ready := m.Ready()
	for _, o := range ready.Orders {
		l.store(o)
	}
	if ready.Commits != nil {
		l.commits = *ready.Commits
	}
	for _, out := range ready.Send {
		l.sendPacket(out.To, orderKind, out.Message)
	}
	l.remind(&l.orderAlarm, ready.Wait, func() { l.atOrders(func() {}) })
	for _, c := range ready.Checks {
		l.try(c)
	}
	for _, c := range ready.Concluded {
		r.byOrder[c.Order.ID].readyAt = r.now
	}
	for _, sought := range ready.Sought {
		if then := l.seeks[sought.Number]; then != nil {
			delete(l.seeks, sought.Number)
			then(sought)
		}
	}
}

// remind calls a machine's next step after a wait, unless an earlier one is on the agenda.
func (l *life) remind(alarm *time.Duration, wait time.Duration, step func()) {
	wait = max(wait, time.Millisecond)
	if due := l.run.now + wait; *alarm == 0 || due < *alarm {
		*alarm = due
		l.after(wait, func() {
			if *alarm == due {
				*alarm = 0
				step()
			}
		})
	}
}

func (p *process) sendPacket(to int, kind message.Kind, m interface{ Write(*wire.Writer) }) {
	var packet wire.Writer
	m.Write(&packet)
	p.run.transmit(p, to, message.Join(kind, packet))
}

// store writes an order in its real encoding, and shows its key and stamp to the auditor.
func (p *process) store(o *order.Order) {
	old, earlier := p.orders[o.ID], slices.Clip(p.versions[o.ID])
	if old == nil || old.IsOwn() != o.IsOwn() {
		old, earlier = nil, nil
	}
	if p.orders[o.ID], p.versions[o.ID] = o, append(earlier, o.Append(nil, old)); o.Stamped {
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
		if l.liar != nil && l.liar.meddle(from, m) {
			continue
		}
		switch asked := m.(type) {
		case order.Ask:
			m = asked.Hashed(l.run.policy)
		case order.Seek:
			asked.Entered, err = l.loggedOrder(asked.Order)
			asked.Unsure = errors.Is(err, order.ErrUnsure)
			m = asked
		}
		l.atOrders(func() { l.orderer.Receive(from, m) })
	}
}

// loggedOrder returns an order as the index has it, or [order.ErrUnknown], or [order.ErrUnsure].
func (l *life) loggedOrder(id mtc.Hash) (_ *order.Order, err error) {
	err = order.ErrUnknown
	for _, s := range l.run.byOrder[id].finalizations() {
		if entries, sure := l.findOld(s.id); entries != nil {
			return order.Entered(id, s.Request, l.run.entries[entries[len(entries)-1].Index].stamp), nil
		} else if !sure {
			err = order.ErrUnsure
		}
	}
	return nil, err
}

// seek asks the peers about an order.
func (l *life) seek(s *site, then func(order.Sought)) {
	knew := l.run.knowers(s)
	l.run.count("orders sought")
	l.atOrders(func() {
		l.seeks[l.orderer.Seek(s.placed.ID)] = func(sought order.Sought) {
			l.auditSought(s, knew, sought.Err)
			then(sought)
		}
	})
}

// try is the validator, for one name of an order.
func (l *life) try(c order.Check) {
	r, s := l.run, l.run.byOrder[c.Authz.Order]
	l.auditCheck(s, c)
	say := func(v request.Verdict) {
		if v.Yes() || v.Final {
			l.atOrders(func() { l.orderer.Checked(c.Authz, v) })
		}
	}
	l.after(r.visitTakes(l.number), func() {
		l.visitSite(s, say, func() {
			shown := s.responses[c.Authz.Name]
			if shown != c.Thumbprint && !slices.Contains(c.Former, shown) {
				say(request.Refusal(request.Unauthorized, 0, "404"))
				return
			}
			if l.see(s, c.Authz.Name) {
				r.tracef("%d passes %v", l.number, s)
				l.pass(s, l.clock().Unix())
			}
			say(request.Verdict{Checked: l.clock().Unix()})
		})
	})
}

// see notes that an operator has seen the right response for a name, and reports whether it has for all.
func (p *process) see(s *site, name int) bool {
	s.seen[name] = s.seen[name].With(p.number)
	return !slices.ContainsFunc(s.seen, func(by policy.Set) bool { return !by.Has(p.number) })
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
