package order

import (
	"crypto/subtle"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// Until an order has its certificate, its front door asks the operators that missed a valid name to try
// that now, as soon as they are up and in force. That works for as long as the client leaves its responses up.

// A spareSearch is that effort for one order.
type spareSearch struct {
	order  mtc.Hash
	expiry time.Time
	// lost is [Machine.lostTo] of the order, and wanted those of them that have failed nothing. So waiting reads no order.
	lost, wanted policy.Set
	recruits     map[int]*recruit // those of wanted that have been asked
}

// A recruit is asked for one valid name after another, since the order does not say which it missed.
type recruit struct {
	name           int // that it has been asked for
	passed         [request.MaxNames]bool
	pass           Pass // of those
	began, nextAsk time.Duration
}

// enlist brings an order's spareSearch up to date.
func (m *Machine) enlist(o *Order) {
	u, wanted := m.door.spareSearchOf[o.ID], (o.Missed|m.lateOf(o, m.members|m.Policy.Members()))&^o.Failed
	if o.Has(Invalid) || o.Has(Deactivated) || o.IsFinalized() && len(o.Unsent) == 0 {
		wanted = 0
	}
	if u == nil && wanted != 0 {
		u = &spareSearch{order: o.ID, expiry: o.Expiry(m.Policy)}
		m.door.spareSearches, m.door.spareSearchOf[o.ID] = append(m.door.spareSearches, u), u
	}
	if u != nil {
		u.lost, u.wanted = m.lostTo(o)|wanted, wanted
	}
}

func (m *Machine) reviewSpareSearches() {
	// More work would put these further behind, so they are asked only for an order that cannot do without.
	burdened := m.pace.mute
	if len(m.door.spareSearches) > 0 && m.Busy() {
		burdened = m.members
	}
	for _, u := range m.door.spareSearches {
		whom := u.wanted & m.serving &^ m.pace.silent
		if (m.serving &^ (u.lost | m.pace.silent | m.pace.doubted)).Len() >= m.Policy.Quorum {
			whom &^= burdened
		}
		for operator := range (u.wanted & m.pace.silent).All() {
			delete(u.recruits, operator) // It is asked as soon as it is back.
		}
		for operator := range whom.All() {
			m.remind(u, operator)
		}
	}
	m.door.spareSearches = slices.DeleteFunc(m.door.spareSearches, func(u *spareSearch) bool {
		over := u.wanted == 0 || !m.clock.Before(u.expiry) // No operator tries an order after that.
		if over {
			delete(m.door.spareSearchOf, u.order)
		}
		return over
	})
}

// remind asks a recruit for the first time, or again if that is due.
func (m *Machine) remind(u *spareSearch, operator int) {
	if u.recruits == nil {
		u.recruits = map[int]*recruit{}
	}
	if u.recruits[operator] == nil {
		u.recruits[operator] = &recruit{began: m.now}
	}
	if m.now >= u.recruits[operator].nextAsk {
		m.askRecruit(u, operator, true)
	}
}

// askRecruit asks for the next valid name, or counts on the recruit if there is none.
func (m *Machine) askRecruit(u *spareSearch, operator int, inFull bool) {
	r, b := u.recruits[operator], &m.door.outboxes[operator]
	if b.isFull() || len(b.queued) > 0 {
		return
	}
	r.nextAsk = m.now + min(max(askAfter, m.now-r.began), m.patience())
	o, err := m.ownOrder(u.order)
	if err != nil {
		return
	}
	for name, authz := range o.Authzs {
		if authz.State != Valid || r.passed[name] {
			continue
		}
		ask := Ask{Order: o.ID, Name: name, Method: authz.Method}
		if r.name = name; inFull {
			ask.Terms = o.Terms
		}
		if operator != m.Self {
			b.fresh.add(len(ask.Order) + ask.Terms.size())
		}
		m.send(operator, ask)
		return
	}
	o = m.edit(o)
	o.Passes = slices.Clone(o.Passes)
	clear(o.Passes.of(m.Policy, operator))
	o.Passes = o.Passes.add(m.Policy, operator, r.pass)
	m.madeUp(o, operator)
}

func (m *Machine) hearRecruit(from int, a Answer) {
	u := m.door.spareSearchOf[a.Authz.Order]
	if u == nil || !u.wanted.Has(from) || !a.Tried || a.Verdict.Problem == request.ServerInternal {
		return
	}
	switch r := u.recruits[from]; {
	case r == nil || r.nextAsk == 0 || r.name != a.Authz.Name || r.passed[r.name]:
	case a.Verdict.Yes():
		r.passed[r.name], r.began = true, m.now
		subtle.XORBytes(r.pass[:], r.pass[:], a.Pass[:])
		m.askRecruit(u, from, false)
	default:
		if o, err := m.ownOrder(u.order); err == nil {
			m.edit(o).Failed = o.Failed.With(from)
			m.enlist(m.edit(o))
		}
	}
}

// madeUp counts on an operator that has now passed every name that it had missed.
func (m *Machine) madeUp(o *Order, operator int) {
	one := policy.Set(0).With(operator)
	if o.Missed &^= one; len(o.Unsent) > 0 {
		m.out.Passed = append(m.out.Passed, Passing{o.RequestID(m.Policy), m.countedOn(o)})
	}
	if u := m.door.spareSearchOf[o.ID]; u != nil {
		delete(u.recruits, operator)
		m.enlist(o)
	}
	if s := m.door.byOrder[o.ID]; s != nil {
		s.missedBefore, s.lost = s.missedBefore&^one, m.lostTo(o)
		for _, in := range s.byName {
			if in != nil {
				in.missed &^= one
			}
		}
	}
}
