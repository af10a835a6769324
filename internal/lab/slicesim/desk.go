package slicesim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A file is what an operator has written about an order.
type file struct {
	stamped   bool // as its door
	stamp     uint64
	evidence  bool // for a yes
	order     verdict.Order
	keptOrder seal.KeptOrder // of an order that is made up; zero if none is kept
}

// A desk is a [slicedriver.Desk] and a [slicedriver.OrderKeeper].
type desk struct{ *job }

func (p *process) fileOf(s *site) file {
	if f, ok := p.unsynced[s.order]; ok {
		return f
	}
	return p.files[s.order]
}

func (d desk) Stamp(q *request.Request, batch uint64) uint64 {
	s := d.run.byID[q.ID(d.run.policy)]
	if s.placed != nil {
		batch, _ = d.orderer.Stamp(order.NewCase(d.run.policy, q), batch) // Its storage cannot fail.
	}
	f := d.fileOf(s)
	if !f.stamped {
		f.stamped, f.stamp = true, batch
		d.unsynced[s.order] = f
	}
	return f.stamp
}

func (d desk) Facts(_ *policy.Policy, it seal.Item) verdict.Facts {
	yes := verdict.Of(request.Verdict{})
	f := verdict.Facts{Proof: yes, Rules: yes, Account: yes}
	s := d.run.byID[it.ID]
	if !d.run.verifies(s, it) {
		f.Proof = verdict.Of(request.Refusal(request.Unauthorized, 0, "bad signature"))
	}
	if s == nil || !f.Proof.Holds() && s.order.placed != nil {
		return f
	}
	if s.order.placed != nil {
		c := order.NewCase(d.run.policy, it.Request)
		entries, _ := d.findOld(it.ID)
		c.Entered = it.Related.Count() > 0 && entries != nil
		own := d.orderer.Facts(c, it.Stamp)
		f.Account, f.Pass, f.Order = own.Account, own.Pass, own.Order
		d.auditPass(s, it, f.Pass.Holds())
		return f
	}
	switch checked, passed := d.passes[s.order]; {
	case s.isNative():
		f.Pass = d.native.Pass(it.ID)
	case passed:
		f.Pass = verdict.Yes(time.Unix(checked, 0))
	case s.refuses.Has(d.number):
		f.Pass = verdict.Of(request.Refusal(request.Unauthorized, 0, "404"))
	}
	switch s.flaw {
	case forbiddenKey:
		f.Rules = verdict.Of(request.Refusal(request.BadPublicKey, 0, "too weak"))
	case endedAccount:
		f.Account = verdict.Of(request.Refusal(request.Unauthorized, 0, "the account is deactivated"))
	}
	f.Order = d.fileOf(s).order
	f.Order.Door = s.door
	return f
}

// verifies checks a proof: a real one only once, since that is slow.
func (r *run) verifies(s *site, it seal.Item) bool {
	if s == nil || s.order.placed == nil {
		return bytes.Contains(it.Request.Proof, proofOf(it.ID))
	}
	whole := string(it.ID[:]) + string(it.Request.Proof)
	err, known := r.verified[whole]
	if !known {
		err = order.VerifyProof(r.policy, it.Request)
		r.verified[whole] = err
	}
	return err == nil
}

// Grant need not compare the order: a simulated task runs alone.
func (d desk) Grant(parcel seal.Ref, it seal.Item, was verdict.Order) request.Verdict {
	if s := d.run.byID[it.ID]; s != nil && d.alive() {
		s.atYes[d.number] = d.passes[s.order]
		if s.order.placed != nil {
			if _, err := d.orderer.Grant(order.NewCase(d.run.policy, it.Request), parcel.Door, it); err != nil {
				return request.Verdict{Problem: request.ServerInternal, Detail: err.Error()}
			}
		}
		f := d.fileOf(s)
		// This is audited here, since the order's own door may bind it between this yes and its leaving.
		mending := s.isOrder() && (parcel.Door != s.door || s.isMendedBy(it))
		if mending && d.honest() && f.order.Bound && (f.order.Key != f.order.Bind(it).Key || it.Stamp < f.order.Stamp) {
			d.run.violate("endorsement", "operator %d says yes to %v from door %d with the stamp %d, and has %+v", d.number, s, parcel.Door, it.Stamp, f.order)
		}
		if f.evidence = true; s.isOrder() && !mending {
			f.order = was.Bind(it)
		}
		if f != d.fileOf(s) {
			d.unsynced[s.order] = f
		}
	}
	return request.Verdict{}
}

func (d desk) Sync() error {
	if len(d.unsynced) == 0 {
		return nil
	}
	return d.write(filing, func() {
		maps.Copy(d.files, d.unsynced)
		clear(d.unsynced)
		d.atOrders(func() {})
	})
}

func (l *life) KeptOrders() []seal.KeptOrder {
	keptOrders := l.orderer.KeptOrders()
	for _, f := range l.files {
		if f.keptOrder.Door != 0 {
			keptOrders = append(keptOrders, f.keptOrder)
		}
	}
	slices.SortFunc(keptOrders, func(a, b seal.KeptOrder) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	return keptOrders
}

func (d desk) Keep(door int, it seal.Item) (possible bool) {
	d.run.count("requests that outlasted their parcels")
	s := d.run.byID[it.ID]
	if s.order.placed != nil {
		possible = true
		d.atOrders(func() { possible = d.orderer.Keep(order.NewCase(d.run.policy, it.Request), door, it) })
		return possible
	}
	f := d.fileOf(s)
	f.keptOrder = it.KeptOrder(it.Request.OrderID(d.run.policy), door)
	d.run.byOrder[f.keptOrder.Order], d.unsynced[s.order] = s.order, f
	_ = d.Sync() // The slicer asks again.
	return true
}

// A writtenAt is a parcel or a request in one operator's write-ahead log.
type writtenAt struct {
	operator int
	parcel   mtc.Hash
	request  request.ID
}

// noteParcel takes one that is being written.
func (l *life) noteParcel(c *seal.Parcel, until uint64) {
	whole := writtenAt{operator: l.number, parcel: c.Name}
	l.run.until[whole] = max(l.run.until[whole], until) // A second copy does not shorten the life of the first.
	for _, it := range c.Items {
		at := writtenAt{operator: l.number, request: it.ID}
		l.run.until[at] = max(l.run.until[at], until)
	}
}

// read is that of a write-ahead log which drops all that pruning may.
func (l *life) read(name mtc.Hash) ([]byte, error) {
	if l.run.until[writtenAt{operator: l.number, parcel: name}] < l.pruned {
		return nil, wal.ErrNotFound
	}
	return l.wal.Read(name)
}

// hasRequest reports whether an order's request is on the disk, in a parcel or with the orders.
func (p *process) hasRequest(s *site) bool {
	until, written := p.run.until[writtenAt{operator: p.number, request: s.id}]
	return written && until >= p.pruned || p.Request(s.OrderID(p.run.policy)) != nil
}

func (p *process) Request(id mtc.Hash) (q *request.Request) {
	if o := p.orders[id]; o != nil {
		q, _ = request.Parse(o.Unsent) // It may have been released.
	} else if s := p.run.byID[p.files[p.run.byOrder[id]].keptOrder.ID]; s != nil {
		q = s.Request
	}
	return q
}

func (d desk) Release(id mtc.Hash) {
	if s := d.run.byOrder[id]; s == nil || s.placed != nil {
		d.atOrders(func() { d.orderer.Release(id) })
	} else if f, ok := d.files[s.order]; ok {
		f.keptOrder = seal.KeptOrder{}
		d.files[s.order] = f
	}
}
