package node

import (
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lane"
	"github.com/lantern-trust/lantern/internal/message"
	"github.com/lantern-trust/lantern/internal/peer"
	"github.com/lantern-trust/lantern/mtc"
)

const (
	repairInterval = 50 * time.Millisecond
	reportGrace    = 100 * time.Millisecond // for a report's data to arrive unasked
	firstRetry     = 500 * time.Millisecond // doubles, up to eight times as long

	// What may be asked for at once.
	maxRun         = 1024 // ancestors
	maxParcelCost  = 16384
	maxNamesAtOnce = 512

	fetchBudget = 8192 // names served to a peer in a round of gossip
)

// A repairer fetches what is missing. It keeps no plan: each pass works out
// afresh what the reports, cuts and peers' tips need, and remembers only when
// each name was last asked for.
type repairer struct {
	suspect  bool // something may be missing
	repairAt time.Time
	passes   int
	wants    map[mtc.Hash]*want
	retrieve []retrieval
}

// A want is a name that has been asked for.
type want struct {
	ancestors int       // that were asked for with it
	reported  bool      // a report leads to it
	above     lane.Load // of the chain between
	outcomes  bool      // it is part of an outcome list

	tries   int
	retryAt time.Time
	pass    int // the last that needed it
}

// A retrieval is an old parcel that an owner's question needs.
type retrieval struct {
	name  mtc.Hash
	until time.Time
}

func newRepairer() repairer { return repairer{wants: map[mtc.Hash]*want{}} }

func (n *Node) repair() {
	if n.suspect && n.due(n.repairAt) {
		n.suspect, n.repairAt = false, n.now.Add(repairInterval)
		n.passes++
		n.repairLanes()
		n.repairOutcomes()
		maps.DeleteFunc(n.wants, func(_ mtc.Hash, w *want) bool { return w.pass != n.passes && n.now.After(w.retryAt) })
		if n.suspect {
			n.due(n.repairAt)
		}
	}
	for _, p := range n.peers {
		for names := range slices.Chunk(p.fetches, message.MaxNames) {
			raw := message.Join(message.Fetch, names.Marshal())
			n.soon(func(w World) { w.Send(p.number, peer.Control, raw) })
		}
		p.fetches = nil
	}
}

func (n *Node) repairLanes() {
	h, search := n.height, n.pool.Search()
	reported := func(r *lane.Report, since time.Time, from int) {
		for _, tip := range r.Tips {
			if n.pool.Complete(tip) != nil {
				continue
			}
			if n.suspect = true; n.now.Sub(since) >= reportGrace {
				n.fill(search(tip), from, true)
			}
		}
	}
	for _, c := range slices.Backward(h.candidates) {
		if c.needed.IsZero() || c.result != nil {
			continue
		}
		if c.reports == nil {
			n.fetch(c.name, 0, want{})
		}
		for _, r := range c.reports {
			reported(r, c.needed, r.Operator)
		}
	}
	for _, r := range h.reports {
		reported(r.Report, r.came, r.Operator)
	}
	// Whoever comes first is asked for what the chains share, so that takes turns.
	for i := range n.peers {
		p := n.peers[(n.passes+i)%len(n.peers)]
		tips := p.ripe
		if n.recovering && p.claim != nil {
			tips = slices.Concat(p.claim.Tips, tips)
		}
		for _, tip := range tips {
			if n.isUp(p) && tip.Batch >= n.floor() && tip.Batch <= h.number+1 {
				n.fill(search(tip.Name), p.number, false)
			}
		}
	}
}

// fill asks for the next part of a gap.
func (n *Node) fill(gap lane.Gap, from int, reported bool) {
	if gap.Record != (mtc.Hash{}) {
		n.fetch(gap.Record, from, want{ancestors: min(gap.Ancestors, maxRun), reported: reported, above: gap.Above})
	}
	cost := 0
	for _, parcel := range gap.Parcels[:min(len(gap.Parcels), message.MaxNames)] {
		n.fetch(parcel.Name, from, want{})
		if cost += parcel.Cost; cost > maxParcelCost {
			break
		}
	}
}

func (n *Node) repairOutcomes() {
	if n.lacksHeaders > 0 {
		n.fetch(n.lacksHeader, 0, want{ancestors: min(n.lacksHeaders-1, maxRun), outcomes: true})
	}
	for _, page := range n.lacksPages[:min(len(n.lacksPages), maxNamesAtOnce)] {
		n.fetch(page, 0, want{outcomes: true})
	}
	if left := n.leftover; left != nil {
		for _, parcel := range left.missing[:min(len(left.missing), maxNamesAtOnce)] {
			n.fetch(parcel, 0, want{})
		}
	}
	n.retrieve = slices.DeleteFunc(n.retrieve, func(r retrieval) bool { return n.now.After(r.until) })
	for _, r := range n.retrieve {
		n.fetch(r.name, 0, want{})
	}
}

// fetch asks for a name, unless it has done so lately. The first try goes to
// the peer that should have it, if there is one; later ones go round the others.
func (n *Node) fetch(name mtc.Hash, from int, as want) {
	if old := n.wants[name]; old != nil {
		if old.pass, n.suspect = n.passes, true; n.now.Before(old.retryAt) {
			old.reported = old.reported || as.reported
			return
		}
		as.tries = old.tries
	}
	p := n.peer(from)
	if p == nil || !n.isUp(p) || as.tries%2 == 1 {
		up := slices.DeleteFunc(slices.Clone(n.peers), func(p *remote) bool { return !n.isUp(p) })
		if len(up) == 0 {
			return
		}
		turn := as.tries
		if p != nil && n.isUp(p) {
			turn /= 2
		}
		p = up[(int(name[0])+turn)%len(up)]
	}
	p.fetches = append(p.fetches, message.Wanted{Name: name, Ancestors: as.ancestors})
	as.retryAt, as.pass = n.now.Add(firstRetry<<min(as.tries/2, 3)), n.passes
	as.tries++
	n.wants[name], n.suspect = &as, true
}

// arrived returns how a name was wanted, if it was.
func (n *Node) arrived(name mtc.Hash) want {
	w := n.wants[name]
	if w == nil {
		return want{}
	}
	delete(n.wants, name)
	return *w
}

// expect notes that the parent of what has just arrived is coming behind it.
func (n *Node) expect(parent mtc.Hash, child want) {
	if child.ancestors > 0 {
		child.ancestors--
		child.retryAt = n.now.Add(firstRetry)
		n.wants[parent] = &child
	}
}

// Retrieve asks the peers for a parcel that an outcome list names and the disk
// lacks, as it does after a catch-up.
func (n *Node) Retrieve(parcel mtc.Hash) {
	if len(n.retrieve) < maxNamesAtOnce && !slices.ContainsFunc(n.retrieve, func(r retrieval) bool { return r.name == parcel }) {
		n.retrieve, n.suspect = append(n.retrieve, retrieval{parcel, n.now.Add(10 * time.Second)}), true
	}
}

// retrieved reports whether a parcel that has arrived was being retrieved.
func (n *Node) retrieved(parcel mtc.Hash) bool {
	before := len(n.retrieve)
	n.retrieve = slices.DeleteFunc(n.retrieve, func(r retrieval) bool { return r.name == parcel })
	return len(n.retrieve) < before
}

// serve answers a peer's fetch from the disk.
func (n *Node) serve(p *remote, wanted message.Fetching) {
	var names []mtc.Hash
	for _, w := range wanted {
		for name, left := w.Name, w.Ancestors; left >= 0 && name != (mtc.Hash{}) && p.budget > 0; left-- {
			names, name = append(names, name), n.parentOf(name, left > 0)
			p.budget--
		}
	}
	n.afterSync(func(w World) {
		for _, name := range names {
			w.SendStored(p.number, name)
		}
	})
}

// parentOf returns what comes before a record or an outcome list, or zero.
func (n *Node) parentOf(name mtc.Hash, wanted bool) mtc.Hash {
	if !wanted {
		return mtc.Hash{}
	}
	if link := n.pool.Complete(name); link != nil && link.Up != nil {
		return link.Up.Name
	}
	for _, list := range n.history {
		if list.Name == name {
			return list.Previous
		}
	}
	return mtc.Hash{}
}
