package slicesim

import (
	"bytes"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/policy"
)

// A subscriber is an owner with an ACME account.
type subscriber struct {
	id          string
	first, key  *accountKey // that it began with, and that it uses now
	restless    bool        // it may end its keys, or lose them to another account
	ends        int         // how often it has set out to
	registered  bool
	confirmedAt time.Duration // when an honest door said so; 0 if none has
}

// An accountKey is one that has acted for an account, or has been asked to.
type accountKey struct {
	*ordertest.Key
	keyHistory
}

func (k *accountKey) String() string {
	if k == nil {
		return "no key"
	}
	return "key " + k.Thumbprint[:8]
}

func (r *run) newAccountKey() *accountKey {
	k := &accountKey{Key: ordertest.NewKey("account", len(r.accountKeys))}
	r.accountKeys = append(r.accountKeys, k)
	return k
}

func (r *run) keyOf(spki []byte) *accountKey {
	if i := slices.IndexFunc(r.accountKeys, func(k *accountKey) bool { return bytes.Equal(k.SPKI, spki) }); i >= 0 {
		return r.accountKeys[i]
	}
	return nil
}

// subscriberOf returns the one whose account has an ID.
func (r *run) subscriberOf(id string) *subscriber {
	if i := slices.IndexFunc(r.subscribers, func(h *subscriber) bool { return h.id == id }); i >= 0 {
		return r.subscribers[i]
	}
	return nil
}

// anyDoor returns a running member that is no twin, or nil.
func (r *run) anyDoor() *life {
	if p := pick(r, r.processes...); (r.newest.Members() &^ r.twins).Has(p.number) && r.now >= p.pausedUntil {
		return p.life
	}
	return nil
}

// insist makes a call at one door after another, until one has answered it.
func (r *run) insist(call func(door *life, done func()), then func()) {
	answered := false
	var try func()
	try = func() {
		if answered {
			return
		}
		r.after(r.Between(500*time.Millisecond, 3*time.Second), try)
		if door := r.anyDoor(); door != nil {
			call(door, func() {
				if !answered {
					answered = true
					then()
				}
			})
		}
	}
	try()
}

func (r *run) newSubscriber() *subscriber {
	key := r.newAccountKey()
	h := &subscriber{id: key.Thumbprint, first: key, key: key, restless: !r.Steady && !r.steadyDisks && !r.ended && r.OneIn(2)}
	r.subscribers = append(r.subscribers, h)
	return h
}

// subscribe makes an account.
func (r *run) subscribe(then func(*subscriber)) {
	h := r.newSubscriber()
	r.insist(func(door *life, done func()) {
		door.newAccount(h.first, func(id string) { // Another account may have taken the key by now.
			if id == h.id && door.honest() && h.confirmedAt == 0 {
				h.confirmedAt = r.now
				r.auditRegistration(h)
			}
			done()
		})
	}, func() {
		r.count("accounts registered")
		if h.registered = true; h.restless {
			r.planEndings(h)
		}
		then(h)
	})
}

// withSubscriber calls do with one that has an account, or with a new one once that has.
func (r *run) withSubscriber(do func(*subscriber)) {
	if len(r.subscribers) > 0 && (len(r.subscribers) >= maxSubscribers || r.OneIn(2)) {
		if h := pick(r, r.subscribers...); h.registered {
			do(h)
		}
		return
	}
	r.subscribe(do)
}

const maxSubscribers = 8

// lackedAccount returns the healed operators that have yet to copy an account which was confirmed.
func (r *run) lackedAccount() (lacking policy.Set) {
	for _, p := range r.serving() {
		if slices.ContainsFunc(r.subscribers, func(h *subscriber) bool {
			record, _ := p.accounts.Record(h.id) // It is in memory.
			return h.confirmedAt != 0 && !bytes.Equal(record.Key, h.first.SPKI) && !r.hasForgotten(h.confirmedAt)
		}) {
			lacking = lacking.With(p.number)
		}
	}
	return lacking
}
