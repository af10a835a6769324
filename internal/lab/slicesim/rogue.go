package slicesim

import (
	"bytes"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

const maxOwnSites = 12

// planSchemes has a traitor, as a front door, pack whatever it can find.
func (a *traitor) planSchemes() {
	if a.packs {
		a.scheme(pick[time.Duration](a.run, 2, 6, 16) * a.run.policy.Tick())
	}
	if a.floods {
		a.run.during(a.flood)
	}
}

func (a *traitor) scheme(every time.Duration) {
	r := a.run
	r.after(r.UpTo(every), func() {
		if r.stopped.Has(a.number) {
			return
		}
		if a.scheme(every); a.life == nil {
			return
		}
		var items []seal.Item
		for range 1 + r.IntN(3) {
			items = append(items, a.itemOf(a.chooseSite()))
		}
		for range pick(r, 1, 1, 2) { // Two parcels of one request get their yeses at one slice.
			a.Pack(items)
		}
	})
}

// race packs what an honest door just has, so as to get the entry first and leave it short.
func (a *traitor) race(c *seal.Parcel) {
	if a.packs && a.run.honest().Has(c.Door) && a.run.OneIn(3) {
		a.Pack(c.Items)
	}
}

// hijack has the liars pack a native request before its honest doors can, with a bare quorum. They do
// so when it is made, and again as each batch opens.
func (r *run) hijack(s *site) {
	for _, p := range r.processes {
		if a := p.liar; a != nil && a.hijacks && a.life != nil && s.good && s.Method == request.HTTP01 {
			a.solicit(s)
			c := a.Offer([]seal.Item{a.itemOf(s)}, r.everyone)
			r.after(r.policy.Tick()/4+4*r.paths[1][2].latency, func() { a.Show(c) })
		}
	}
}

func (r *run) hijackAll() {
	var done []*site
	for _, u := range r.pursuits {
		if !u.done && !slices.Contains(done, u.site) {
			done = append(done, u.site)
			r.hijack(u.site)
		}
	}
}

// ambush has the liars get yeses for a request that is about to be revoked, and show them around that time.
func (r *run) ambush(target *site) {
	for _, p := range r.processes {
		if a := p.liar; a != nil && a.packs && a.life != nil {
			c := a.Offer([]seal.Item{a.itemOf(target)}, r.everyone)
			r.after(r.MostlyShort(4*r.policy.Tick())+r.paths[1][2].latency*4, func() { a.Show(c) })
		}
	}
}

func (a *traitor) chooseSite() *site {
	r := a.run
	switch choice := r.IntN(8); {
	case len(a.own) == 0 || choice < 2 && len(a.own) < maxOwnSites && !r.ended:
		return a.newSite(pick(r, request.HTTP01, request.ACME))
	case choice < 5:
		s := pick(r, a.own...)
		if a.solicit(s); s.isOrder() && r.OneIn(3) {
			return a.rivalOf(s)
		}
		return s
	}
	return pick(r, r.sites[max(0, len(r.sites)-12):]...)
}

func (a *traitor) newSite(method request.Method) *site {
	r, key := a.run, a.run.keys[0]
	if r.Revoke {
		key = pick(r, r.keys[2:]...)
	}
	var s *site
	if method == request.ACME && len(r.subscribers) > 0 && !r.OneIn(3) {
		h := pick(r, r.subscribers...)
		s = a.hatch(h, h.key, key, max(soundOrder, plot(r.IntN(int(plots)+3)-3)))
	} else {
		s = r.addSite(r.newRequest(method, key))
	}
	if s.good = false; s.isOrder() {
		s.door = a.number
	}
	a.own = append(a.own, s)
	a.solicit(s)
	return s
}

// rivalOf returns an order as its owner finalized it a second time, with another key.
func (a *traitor) rivalOf(s *site) *site {
	r, q := a.run, *s.Request
	q.Key = r.keys[1]
	if rival := r.byID[q.ID(r.policy)]; rival != nil {
		return rival
	}
	rival := r.addSite(&q)
	if rival.order, rival.door, rival.good, s.rival = s, s.door, false, rival; s.placed != nil {
		rival.Request = r.signOrder(rival, r.keyOf(s.Account), order.Proof{})
	}
	return rival
}

// itemOf mostly says what is true of a request, since endorsers refuse the rest.
func (a *traitor) itemOf(s *site) seal.Item {
	r := a.run
	it := seal.Item{Request: s.Request, ID: s.id, Stamp: r.open}
	if s.isOrder() && r.OneIn(2) || r.OneIn(8) {
		it.Stamp = pick(r, s.Batch, s.Batch, s.Batch, r.open+1)
	}
	if s.held && !r.OneIn(3) || r.OneIn(16) {
		it.Held, it.Stamp = true, pick(r, r.heldStamp(r.open), r.heldStamp(r.open), it.Stamp)
	}
	if key := r.signedBy(s, s.Request); key != nil && !bytes.Equal(key.SPKI, s.Account) && !r.OneIn(4) {
		it.Signer = key.Thumbprint
	} else if s.isOrder() && r.OneIn(8) {
		it.Signer = thiefsKey.Thumbprint
	}
	if s.word != nil {
		it.Held = false
	}
	var earlier []revocation.Range
	for _, e := range s.entries {
		earlier = append(earlier, revocation.One(e.index))
	}
	switch r.IntN(12) {
	case 0:
		forged := *s.Request
		forged.Proof, it.Request = []byte("forged"), &forged
	case 1, 2:
		earlier = nil
	}
	if len(earlier) > 0 {
		it.Related = revocation.New(earlier, nil)
	}
	return it
}

// flood sends one peer more than its budget of parcels that it will endorse. It sends all a few more
// than one proposal may list, and seals those.
func (a *traitor) flood() {
	r := a.run
	r.count("floods")
	s := a.newSite(request.HTTP01)
	items, victim := []seal.Item{{Request: s.Request, ID: s.id, Stamp: r.open}}, r.Some(r.honest()&r.newest.Members(), 1)
	for range apply.MaxDoorSeals + 20 {
		c := a.Offer(items, r.everyone)
		r.after(r.policy.Tick(), func() {
			if s := a.Seal(c); s != nil {
				a.Hoard(s)
			}
		})
	}
	for range slicer.Budget/parcelCost + 200 {
		a.Abandon(items, victim)
	}
	a.Noise()
}
