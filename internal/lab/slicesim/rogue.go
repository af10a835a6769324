package slicesim

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// A rogue is a liar as a front door. It packs whatever it can find, chooses the endorsements that
// do most harm, and shows its seals to some, late, or never.
type rogue struct {
	own     []*site // which it controls
	replies map[mtc.Hash][]*seal.Endorsement
	seals   []*seal.Seal // its own and others', for its proposals
}

const (
	maxOwnSites = 12
	maxHoarded  = 200
)

func (a *liar) planSchemes() {
	a.replies = map[mtc.Hash][]*seal.Endorsement{}
	if a.packs {
		a.scheme(pick[time.Duration](a.run, 2, 6, 16) * a.run.policy.Tick())
	}
	if a.floods {
		a.run.during(a.flood)
	}
}

func (a *liar) scheme(every time.Duration) {
	r := a.run
	r.after(r.upTo(every), func() {
		if r.stopped.Has(a.number) {
			return
		}
		if a.scheme(every); a.life == nil {
			return
		}
		var items []seal.Item
		for range 1 + r.rand.IntN(3) {
			items = append(items, a.itemOf(a.chooseSite()))
		}
		for range pick(r, 1, 1, 2) { // Two parcels of one request get their yeses at one slice.
			a.pack(items)
		}
	})
}

// race packs what an honest door just has, so as to get the entry first and leave it short.
func (a *liar) race(c *seal.Parcel) {
	if a.packs && a.run.honest().Has(c.Door) && a.run.oneIn(3) {
		a.pack(c.Items)
	}
}

// hijack has the liars pack a native request before its honest doors can, with a bare quorum. They do
// so when it is made, and again as each batch opens.
func (r *run) hijack(s *site) {
	for _, p := range r.processes {
		if a := p.liar; a != nil && a.hijacks && a.life != nil && s.good && s.Method == request.HTTP01 {
			r.visit(s)
			c := a.offer([]seal.Item{a.itemOf(s)}, r.everyone)
			r.after(r.policy.Tick()/4+4*r.paths[1][2].latency, func() { a.sealAndShow(c) })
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

func (a *liar) sealAndShow(c *seal.Parcel) {
	if s := a.sealOf(c); s != nil {
		a.tell(a.run.everyone, frame(message.SliceSeal, s))
	}
}

// ambush has the liars get yeses for a request that is about to be revoked, and show them around that time.
func (r *run) ambush(target *site) {
	for _, p := range r.processes {
		if a := p.liar; a != nil && a.packs && a.life != nil {
			c := a.offer([]seal.Item{a.itemOf(target)}, r.everyone)
			r.after(r.mostlyShort(4*r.policy.Tick())+r.paths[1][2].latency*4, func() { a.sealAndShow(c) })
		}
	}
}

func (a *liar) chooseSite() *site {
	r := a.run
	switch choice := r.rand.IntN(8); {
	case len(a.own) == 0 || choice < 2 && len(a.own) < maxOwnSites && !r.ended:
		return a.newSite(pick(r, request.HTTP01, request.ACME))
	case choice < 5:
		s := pick(r, a.own...)
		if r.visit(s); s.isOrder() && r.oneIn(3) {
			return a.rivalOf(s)
		}
		return s
	}
	return pick(r, r.sites[max(0, len(r.sites)-12):]...)
}

func (a *liar) newSite(method request.Method) *site {
	r, key := a.run, a.run.keys[0]
	if r.Revoke {
		key = pick(r, r.keys[2:]...)
	}
	s := r.addSite(r.newRequest(method, key))
	if s.good = false; s.isOrder() {
		s.door = a.number
	}
	a.own = append(a.own, s)
	r.visit(s)
	return s
}

// rivalOf returns an order as its owner finalized it a second time, with another key.
func (a *liar) rivalOf(s *site) *site {
	r, q := a.run, *s.Request
	q.Key = r.keys[1]
	if rival := r.byID[q.ID(r.policy)]; rival != nil {
		return rival
	}
	rival := r.addSite(&q)
	rival.order, rival.door, rival.good = s, s.door, false
	return rival
}

// itemOf mostly says what is true of a request, since endorsers refuse the rest.
func (a *liar) itemOf(s *site) seal.Item {
	r := a.run
	it := seal.Item{Request: s.Request, ID: s.id, Stamp: r.open}
	if s.isOrder() && r.oneIn(2) || r.oneIn(8) {
		it.Stamp = pick(r, s.Batch, s.Batch, s.Batch, r.open+1)
	}
	var earlier []revocation.Range
	for _, e := range s.entries {
		earlier = append(earlier, revocation.One(e.index))
	}
	switch r.rand.IntN(12) {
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

// pack sends a parcel to all or to some, and seals it after a while.
func (a *liar) pack(items []seal.Item) {
	r := a.run
	c := a.offer(items, pick(r, r.everyone, r.everyone, r.liars|r.some(r.honest(), r.policy.Quorum-r.liars.Len())))
	r.after(r.mostlyShort(2*r.policy.Tick())+r.policy.Tick()/2, func() {
		s := a.sealOf(c)
		if s == nil {
			return
		}
		a.hoard(s)
		show := func() { a.tell(pick(r, r.everyone, r.some(r.everyone, 1)), frame(message.SliceSeal, s)) }
		switch r.rand.IntN(4) {
		case 0, 1:
			show()
		case 2:
			r.after(r.mostlyShort(2*min(r.policy.Period, time.Minute)), show)
		}
	})
}

func (a *liar) offer(items []seal.Item, to policy.Set) *seal.Parcel {
	r := a.run
	c := seal.Pack(r.newest, a.number, r.open, r.rand.Uint64(), items, a.signer(r.open))
	a.replies[c.Name] = []*seal.Endorsement{}
	r.parcels[c.Name] = c
	a.tell(to, frame(message.SliceParcel, c))
	return c
}

func (a *liar) collect(reply *message.Reply) {
	e := reply.Endorsement
	if have, ok := a.replies[reply.Parcel]; ok && e != nil && a.run.honest().Has(e.Operator) &&
		!slices.ContainsFunc(have, func(old *seal.Endorsement) bool { return old.Operator == e.Operator }) {
		a.replies[reply.Parcel] = append(have, e)
	}
}

// sealOf adds the liars' yeses to those that have come, and often keeps only a quorum. If there are
// too few it may make some up, with retired keys if there are any.
func (a *liar) sealOf(c *seal.Parcel) *seal.Seal {
	r := a.run
	var chosen []*seal.Endorsement
	for operator := range r.liarsIn(c.Batch).All() {
		slice, clock := r.last(), r.time()
		switch r.rand.IntN(12) {
		case 0:
			slice = pick(r, slice+2, r.openedBy-min(r.openedBy, 1), 0)
		case 1:
			clock = clock.Add(pick(r, 6*time.Minute, -6*time.Minute))
		}
		chosen = append(chosen, r.yesToAll(operator, c.Ref, slice, clock))
	}
	if chosen = append(chosen, a.replies[c.Name]...); !r.oneIn(3) {
		chosen = chosen[:min(len(chosen), r.policy.Quorum)]
	}
	delete(a.replies, c.Name)
	if len(chosen) < r.policy.Quorum && r.oneIn(3) {
		r.forged[c.Name] = true
		chosen = r.forge(c.Ref, chosen)
	}
	if len(chosen) < r.policy.Quorum {
		return nil
	}
	return seal.New(r.newest, chosen, a.signer(c.Batch))
}

func (r *run) forge(parcel seal.Ref, genuine []*seal.Endorsement) []*seal.Endorsement {
	p := r.newest.At(parcel.Batch)
	for operator := range (p.Members() | p.Left()).All() {
		if len(genuine) >= r.policy.Quorum || slices.ContainsFunc(genuine, func(e *seal.Endorsement) bool { return e.Operator == operator }) {
			continue
		}
		if (p.Left() | p.Rekeyed()).Has(operator) {
			r.count("endorsements by retired keys")
			genuine = append(genuine, r.yesToAllBy(p.Previous(), operator, parcel, r.last(), r.time()))
		} else if p.Revision() == 0 || r.oneIn(2) {
			e := r.yesToAll(operator, parcel, r.last(), r.time())
			e.Signature[0]++
			genuine = append(genuine, e)
		}
	}
	return genuine
}

// hoard keeps old seals as well as new ones.
func (a *liar) hoard(s *seal.Seal) {
	if len(a.seals) < maxHoarded {
		a.seals = append(a.seals, s)
	} else {
		a.seals[a.run.rand.IntN(maxHoarded)] = s
	}
}

// flood sends one peer more than its budget of parcels that it will endorse. It sends all a few more
// than one proposal may list, and seals those.
func (a *liar) flood() {
	r := a.run
	r.count("floods")
	s := a.newSite(request.HTTP01)
	items, victim := []seal.Item{{Request: s.Request, ID: s.id, Stamp: r.open}}, r.some(r.honest()&r.newest.Members(), 1)
	for range apply.MaxDoorSeals + 20 {
		c := a.offer(items, r.everyone)
		r.after(r.policy.Tick(), func() {
			if s := a.sealOf(c); s != nil {
				a.hoard(s)
			}
		})
	}
	for range slicer.Budget/parcelCost + 200 {
		delete(a.replies, a.offer(items, victim).Name)
	}
}
