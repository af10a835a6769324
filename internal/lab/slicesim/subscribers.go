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
	registered  bool
	confirmedAt time.Duration // when an honest door said so; 0 if none has
}

// An accountKey is one that has acted for an account, or has been asked to.
type accountKey struct {
	*ordertest.Key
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

// subscribe makes an account.
func (r *run) subscribe(then func(*subscriber)) {
	key := r.newAccountKey()
	h := &subscriber{id: key.Thumbprint, first: key, key: key}
	r.subscribers = append(r.subscribers, h)
	r.insist(func(door *life, done func()) {
		door.newAccount(key, func() {
			if door.honest() && h.confirmedAt == 0 {
				h.confirmedAt = r.now
			}
			done()
		})
	}, func() {
		r.count("accounts registered")
		h.registered = true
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
