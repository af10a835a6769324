package slicesim

import (
	"bytes"
	"errors"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
)

// This is what package acme does with a client's call, less HTTP, nonces and limits. Each decision is the product's.

// current calls read once the door has every ending that was confirmed before now. A liar does not wait.
func (l *life) current(read func()) {
	if !l.honest() || l.IsCurrent() {
		l.after(0, read)
	} else if l.lacking == 0 {
		l.afterBarrier(func() { l.after(0, read) })
	}
}

// newAccount calls then once a key has an account.
func (l *life) newAccount(key *accountKey, then func(id string)) {
	since := l.run.callStart()
	answer := func(confirmed bool) {
		if a, err := account.ByKey(l, key.Thumbprint); confirmed && err == nil && a.Allows(key.Thumbprint) == nil {
			l.auditServed(key, a.ID, since)
			then(a.ID)
		}
	}
	l.current(func() {
		switch a, err := account.ByKey(l, key.Thumbprint); {
		case err != nil:
		case a.Closed || len(a.Changes) > 0:
			answer(true)
		default:
			l.confirm(func() (account.Ticket, error) { return l.keeper.Register(key.SPKI, account.Contacts{}) }, answer)
		}
	})
}

// authenticate calls then if a key acts for an account. A door asks a quorum before it denies one.
func (l *life) authenticate(id string, key *accountKey, then func(*account.Account)) {
	since := l.run.callStart()
	var look func(asked bool)
	look = func(asked bool) {
		switch a, err := account.ByID(l, id); {
		case err != nil:
		case !a.Exists() && !asked:
			l.confirm(func() (account.Ticket, error) { return l.keeper.Ask(id) }, func(confirmed bool) {
				if confirmed {
					look(true)
				}
			})
		case a.Closed || !bytes.Equal(a.Key, key.SPKI):
			l.auditRefused(key, id, since)
		default:
			l.auditServed(key, a.ID, since)
			then(&a)
		}
	}
	l.current(func() { look(false) })
}

// findOrder returns an order as a client may be told of it. The log outranks an earlier run's store, which may be old.
func (l *life) findOrder(s *site, authzs bool) (*order.Order, error) {
	o := l.orderer.Remembered(l.orders[s.placed.ID])
	if o == nil || o.Run != l.orderer.Run() {
		if entered, _ := l.loggedOrder(s.placed.ID); entered != nil && (o == nil || o.KeyHash != entered.KeyHash || !o.Stamped && !o.IsOwn()) {
			o = entered
		}
	}
	if o == nil {
		return nil, order.ErrUnknown
	}
	return l.orderer.Show(o, authzs)
}

// showOrder answers a client that reads an order and its authorizations, and calls then if it has given a status.
func (l *life) showOrder(s *site, then func(order.Status)) {
	since := l.run.now
	var look func(sought bool)
	look = func(sought bool) {
		switch o, err := l.findOrder(s, false); {
		case err == nil && (o.IsOwn() || o.IsFinalized()):
			l.showFound(s, o, since, then)
		case errors.Is(err, order.ErrUnsure):
			if l.run.now < since+callPatience {
				l.after(callPause, func() { look(sought) })
			}
		case !sought:
			l.seek(s, func(found order.Sought) {
				if found.Err == nil {
					look(true)
				}
			})
		}
	}
	l.current(func() { look(false) })
}

// A door holds a call for so long, and looks again after each pause.
const callPatience, callPause = 10 * time.Second, 200 * time.Millisecond

func (l *life) showFound(s *site, o *order.Order, since time.Duration, then func(order.Status)) {
	v, expired := l.view(), o.Batch < l.oldestOrder()
	if own, err := l.findOrder(s, true); err == nil {
		for name, authz := range own.Authzs {
			if !own.IsFinalized() || authz.State >= order.Valid { // Otherwise the disk is from before it was decided.
				l.auditAuthz(s, name, own.AuthzStatus(v, name), since)
			}
		}
	}
	say := func() {
		if o.MayHaveEnded(v) {
			l.run.count("orders of which a door cannot tell")
			return
		}
		if expired && (o.Status(v) != order.StatusInvalid || o.Batch+1 < l.oldestOrder()) { // It is gone.
			return
		}
		l.run.tracef("%d has %v: logged %d, stamped %t, own %t, next %d", l.number, s, v.Logged, o.Stamped, o.IsOwn(), v.Next)
		l.auditStatus(s, o.Status(v), since)
		then(o.Status(v))
	}
	if o.IsFinalized() {
		v.Logged = l.loggedAs(o)
		v.Ended = expired && v.Logged == order.LoggedShort
	}
	if !o.NeedsSurvey(v) {
		say()
		return
	}
	l.run.count("surveys")
	l.atOrders(func() {
		l.seeks[l.orderer.Survey(o)] = func(sought order.Sought) {
			v.PeersShareStamp = sought.Err == nil && sought.PeersShareStamp
			say()
		}
	})
}

func (l *life) view() order.View {
	return order.View{Policy: l.given(), Self: l.number, Knows: l.orderer.Knows(), Next: order.NextBatch(windows{l.process}), WholeSince: l.startedIn}
}

// loggedAs is what package slicehost reads from the real stores, for the made-up ones.
func (l *life) loggedAs(o *order.Order) order.Logged {
	r, signatures := l.run, l.summary.Signatures
	entries, sure := l.findOld(o.RequestID(r.policy))
	if sure && entries == nil {
		return order.LoggedAbsent
	}
	logged, signedFor, keptElsewhere := order.LoggedUnsure, false, false
	for _, e := range entries {
		closed, last := e.Batch < l.served, signatures.Last()
		if !closed && (last == nil || last.Size <= e.Index || last.Batch < e.Batch) {
			break
		}
		signed, missing := signatures.Of(e)
		complete := signed != nil && (e.Validators&^missing).Len() >= r.policy.Quorum
		spread := complete && signatures.AreSpread(e, missing)
		switch counted := l.signersOf(r.entries[e.Index], l.signedSize).Len() >= r.policy.Quorum; {
		case closed && counted && (spread || !complete):
			return order.LoggedCompact
		case spread:
			return order.LoggedStandalone
		}
		logged, signedFor, keptElsewhere = order.LoggedShort, signedFor || complete, keptElsewhere || signatures.MayBeElsewhere(e)
	}
	switch {
	case logged == order.LoggedUnsure, l.summary.Recovering, l.summary.Behind, l.summary.Up.Len() < r.policy.Quorum, (signedFor || l.summary.Forgetful && keptElsewhere) && entries[0].Index < l.inherited:
		return order.LoggedUnsure
	case signedFor:
		return order.LoggedEntered
	}
	return logged
}
