package slicesim

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// This is how subscribers change keys and deactivate accounts, and what thieves do with the keys that they end.

// A lastWord is the truth about an ending.
type lastWord struct {
	account   string
	key, next *accountKey // A deactivation has no next.
	signed    []byte      // the owner's JWS
	slice     uint64      // that took it, or 0
}

// signEnding returns the site of a key's last word, which is the same site however often that is signed in a batch.
func (r *run) signEnding(id string, key, next *accountKey) *site {
	word := &lastWord{account: id, key: key, next: next, signed: key.Deactivate(id).Signed}
	if next != nil {
		word.signed = key.ChangeTo(id, next.Key).Signed
	}
	e, err := ending.Read(key.SPKI, word.signed)
	if err != nil {
		panic(err)
	}
	q := e.Request(r.policy.OpenBatch(r.time()))
	if s := r.byID[q.ID(r.policy)]; s != nil {
		return s
	}
	s := r.addSite(q)
	s.Proof, s.word, s.good = word.signed, word, false
	return s
}

// planEndings has a restless subscriber end a few keys, one after another or at once.
func (r *run) planEndings(h *subscriber) {
	for range 1 + r.IntN(3) {
		r.after(r.MostlyShort(r.storm), func() { r.end(h) })
	}
}

const maxEnds = 5

// mayEnd has a restless subscriber end its key at a point where that matters to an order.
func (r *run) mayEnd(s *site) {
	if h := s.subscriber; h != nil && h.restless && r.OneIn(3) {
		r.after(0, func() { r.end(h) })
	}
}

// end has a subscriber end its key, often just after it has used that, and often with a rival ending at another door.
func (r *run) end(h *subscriber) {
	if r.ended || h.ends >= maxEnds {
		return
	}
	h.ends++
	key := h.key
	r.useAtLiars(h, key)
	r.after(r.UpTo(2*r.policy.Tick()), func() { r.requestAs(key) })
	for range pick(r, 1, 1, 2, 3) {
		r.after(r.MostlyShort(3*r.policy.Tick()), func() { r.sendEnding(h, key, r.nextKeyFor(h)) })
	}
	if other := pick(r, r.subscribers...); other != h && other.restless && other.registered && r.OneIn(2) {
		wanted := r.newAccountKey()
		r.count("keys that two accounts ask for")
		r.sendEnding(h, key, wanted)
		r.after(r.MostlyShort(2*r.policy.Tick()), func() { r.sendEnding(other, other.key, wanted) })
	}
}

// nextKeyFor returns a new key, or one that is or was a restless subscriber's, or nil to deactivate.
func (r *run) nextKeyFor(h *subscriber) *accountKey {
	switch other := pick(r, r.subscribers...); {
	case r.OneIn(5):
		return nil
	case other.restless && r.OneIn(4):
		if next := pick(r, other.first, other.key); next != h.key {
			return next
		}
	}
	return r.newAccountKey()
}

// sendEnding calls a few doors, since its client repeats a call that gets no answer.
func (r *run) sendEnding(h *subscriber, key, next *accountKey) {
	if key == next {
		return
	}
	for i := range pick(r, 1, 1, 2, 3) {
		r.after(time.Duration(i)*r.MostlyShort(4*time.Second), func() {
			if door := r.anyDoor(); door != nil && !r.ended {
				door.authenticate(h.id, key, func(*account.Account) {
					s := r.signEnding(h.id, key, next)
					s.good = true
					r.take(s, door.number)
				})
			}
		})
	}
}

// requestAs has an account's key sign a native request, or revoke one of its certificates.
func (r *run) requestAs(key *accountKey) {
	s := r.addRequestBy(key)
	r.take(s, r.anyOf(r.newest.Members()))
}

func (r *run) addRequestBy(key *accountKey) *site {
	q := r.newRequest(request.HTTP01, r.keys[0])
	if target := r.entries[uint64(len(r.leaves)-1-r.IntN(4))]; target != nil && r.mayRevoke(target.site) && r.OneIn(2) {
		target := target.site
		list := revocation.New([]revocation.Range{revocation.One(target.entries[0].index)}, nil)
		q = &request.Request{Batch: q.Batch, Method: request.Signature, Key: target.Key, Names: target.Names, Revocation: &request.Revocation{List: list, Origin: target.id}}
	}
	q.Account = key.SPKI
	if s := r.byID[q.ID(r.policy)]; s != nil {
		return s
	}
	s := r.addSite(q)
	s.good = false
	return s
}

// useAtLiars has the liars get yeses for what a key has signed just before its end, and show them around that time.
func (r *run) useAtLiars(h *subscriber, key *accountKey) {
	for _, p := range r.processes {
		if a := p.liar; a != nil && a.packs && a.life != nil {
			a.spring(pick(r,
				func() *site { return a.hatchBy(h, key) },
				func() *site { return r.addRequestBy(key) },
				func() *site { return r.signEnding(h.id, key, r.newAccountKey()) },
			)())
		}
	}
}

func (a *traitor) hatchBy(h *subscriber, key *accountKey) *site {
	return a.hatch(h, key, a.run.keys[0], soundOrder)
}

// spring has a site checked and endorsed, and holds its seal back for a while.
func (a *traitor) spring(s *site) {
	r := a.run
	a.solicit(s)
	r.after(r.policy.Tick()/4+4*r.paths[1][2].latency, func() {
		c := a.Offer([]seal.Item{a.itemOf(s)}, r.everyone)
		r.after(r.MostlyShort(8*r.policy.Tick())+r.paths[1][2].latency*4, func() { a.Show(c) })
	})
}

// rob gives thieves a key that the log has just ended. They use it at any door, by itself and by way of a change to a key of theirs.
func (r *run) rob(word *lastWord) {
	h, stolen := r.subscriberOf(word.account), word.key
	r.after(r.MostlyShort(r.storm), func() { h.key = r.presentKey(h) })
	for range 1 + r.IntN(3) {
		r.after(r.MostlyShort(r.storm), func() {
			if r.ended {
				return
			}
			r.count("uses of an ended key")
			r.sendEnding(h, stolen, r.nextKeyFor(h))
			r.requestAs(stolen)
			if a := pick(r, r.processes...).liar; a != nil && a.life != nil {
				a.loot(h, stolen)
			}
		})
	}
	for range 1 + r.IntN(4) {
		r.after(r.MostlyShort(2*r.storm), func() { r.tryKeys(word) })
	}
}

// tryKeys asks a door for the accounts of an ending's keys.
func (r *run) tryKeys(word *lastWord) {
	door := r.anyDoor()
	for _, key := range []*accountKey{word.key, word.next} {
		if door != nil && key != nil {
			door.authenticate(word.account, key, func(*account.Account) {})
			door.authenticate(key.Thumbprint, key, func(*account.Account) {})
			door.newAccount(key, func(string) {})
		}
	}
}

func (a *traitor) loot(h *subscriber, stolen *accountKey) {
	r := a.run
	mender := r.newAccountKey()
	fork, s := r.signEnding(h.id, stolen, mender), a.hatchBy(h, stolen)
	if r.OneIn(2) {
		s.Request = r.signOrder(s, mender, order.Proof{KeyChanges: [][]byte{fork.word.signed}})
	}
	a.spring(s)
	a.spring(fork)
	a.spring(a.forgeEnding(pick(r, r.subscribers...), mender))
}

// forgeEnding returns one that no key of the account has signed for the purpose.
func (a *traitor) forgeEnding(victim *subscriber, thief *accountKey) *site {
	r, key := a.run, victim.key
	e := &ending.Ending{Account: victim.id, Thumbprint: key.Thumbprint, Key: key.SPKI}
	switch r.IntN(4) {
	case 0:
		e.Key = nil // as if an earlier release had closed it
	case 1:
		e.Signed = thief.Deactivate(victim.id).Signed
	case 2: // what the owner signed to give up an authorization
		e.Signed = key.Sign("/acme/authz/0/0", `{"status":"deactivated"}`)
	case 3: // The thief's own key hands the account to another of its own.
		return r.signEnding(victim.id, thief, r.newAccountKey())
	}
	q := e.Request(r.policy.OpenBatch(r.time()))
	s := &site{Request: q, id: q.ID(r.policy), word: &lastWord{}} // A true one may have its ID, so the run does not list it.
	s.order = s
	return s
}

// presentKey returns the key that the log has last given to a subscriber's account.
func (r *run) presentKey(h *subscriber) *accountKey {
	key := h.first
	for key.endedBy != nil && key.endedBy.account == h.id && key.endedBy.next != nil {
		key = key.endedBy.next
	}
	return key
}
