package node

import (
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
)

const (
	repairInterval = 50 * time.Millisecond
	reportGrace    = 100 * time.Millisecond // for a report's data to arrive unasked
	restPerStep    = 2 * time.Microsecond   // about twenty times what a step of a search takes

	// What may be asked for at once.
	maxRun         = 1024 // ancestors
	maxParcelCost  = 4096 // four times that in a recovery, when none is on its way unasked
	maxNamesAtOnce = 512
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
		n.blame()
		n.repairOutcomes() // First, so that no peer gets to be asked by naming a list as a tip.
		n.repairLanes()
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

// A lead is a tip that is not complete here, and a peer that should have it.
type lead struct {
	tip  mtc.Hash
	from *remote // nil if only this operator has named it
}

// repairLanes follows every lead. Whoever comes first is asked for what the
// chains share, so a peer that withholds what it names goes to the back.
func (n *Node) repairLanes() {
	leads, search, reported := n.rested(n.reportedLeads()), n.pool.Search(), map[mtc.Hash]bool{}
	for _, l := range leads {
		reported[search(l.tip).Record] = true
	}
	leads, search = append(leads, n.rested(n.gossipedLeads())...), n.pool.Search()
	slices.SortStableFunc(leads, func(a, b lead) int { return n.failedAt(a.from).Compare(n.failedAt(b.from)) })
	room := maxParcelCost
	if n.recovering {
		room *= 4
	}
	for _, l := range leads {
		gap := search(l.tip)
		room = n.fill(gap, l.from, reported[gap.Record], room)
		if p := l.from; p != nil {
			p.restsTo = slices.MaxFunc([]time.Time{p.restsTo, n.now}, time.Time.Compare).Add(time.Duration(gap.Steps) * restPerStep)
		}
	}
}

// rested drops the leads of peers whose last ones were long to follow. Far
// behind, a pass must not become the reason for staying there; and a liar's
// endless chain must cost neither the loop nor the other peers their time.
func (n *Node) rested(leads []lead) []lead {
	return slices.DeleteFunc(leads, func(l lead) bool {
		resting := l.from != nil && n.now.Before(l.from.restsTo)
		n.suspect = n.suspect || resting
		return resting
	})
}

// failedAt returns when a peer last failed to send what it had named.
func (n *Node) failedAt(p *remote) time.Time {
	if p == nil || !n.isUp(p) {
		return n.now
	}
	return p.failedAt
}

func (n *Node) reportedLeads() (leads []lead) {
	add := func(r *lane.Report, since time.Time, from int) {
		if !n.pool.Admits(r) {
			return
		}
		for _, tip := range r.Tips {
			if n.pool.Complete(tip) != nil {
				continue
			}
			if n.suspect = true; n.now.Sub(since) >= reportGrace {
				leads = append(leads, lead{tip, n.peer(from)})
			}
		}
	}
	for _, c := range slices.Backward(n.height.candidates) {
		if c.needed.IsZero() || c.result != nil {
			continue
		}
		if c.reports == nil {
			n.fetch(c.name, nil, want{})
		}
		for _, r := range c.reports {
			add(r, c.needed, r.Operator)
			add(r, c.needed, c.from) // An honest leader has all that its cut names.
		}
	}
	for _, r := range n.height.reports {
		add(r.Report, r.came, r.Operator)
	}
	return leads
}

// gossipedLeads starts with another peer each time, to spread the work.
func (n *Node) gossipedLeads() (leads []lead) {
	for i := range n.peers {
		p := n.peers[(n.passes+i)%len(n.peers)]
		tips := p.ripe
		if n.recovering && p.claim != nil {
			tips = slices.Concat(p.claim.Tips, tips)
		}
		for _, tip := range tips {
			if n.isUp(p) && tip.Batch >= n.floor() && tip.Batch <= n.height.number+1 && n.pool.Complete(tip.Name) == nil {
				leads = append(leads, lead{tip.Name, p})
			}
		}
	}
	return leads
}

// fill asks for the next part of a gap, and returns how much room for parcels is
// left. The room is small because a missing parcel is often just stuck in a
// queue, and asking for many would lengthen every queue.
func (n *Node) fill(gap lane.Gap, from *remote, reported bool, room int) int {
	if gap.Record != (mtc.Hash{}) {
		n.fetch(gap.Record, from, want{ancestors: min(gap.Ancestors, maxRun), reported: reported, above: gap.Above})
	}
	// The oldest part of each chain gets a little, or a liar's could take all the room.
	share := room
	if !gap.Joins {
		share = max(room, maxParcelCost/32)
	}
	for _, parcel := range gap.Parcels {
		if share <= 0 {
			break
		}
		share -= max(parcel.Cost, 1)
		if w := n.wants[parcel.Name]; w == nil || w.pass != n.passes {
			room -= max(parcel.Cost, 1)
		}
		n.fetch(parcel.Name, from, want{})
	}
	return room
}

func (n *Node) repairOutcomes() {
	if n.lacksHeaders > 0 {
		n.fetch(n.lacksHeader, nil, want{ancestors: min(n.lacksHeaders-1, maxRun), outcomes: true})
	}
	for _, page := range n.lacksPages[:min(len(n.lacksPages), maxNamesAtOnce)] {
		n.fetch(page, nil, want{outcomes: true})
	}
	if left := n.leftover; left != nil {
		for _, parcel := range left.missing[:min(len(left.missing), maxNamesAtOnce)] {
			n.fetch(parcel, nil, want{})
		}
	}
	n.retrieve = slices.DeleteFunc(n.retrieve, func(r retrieval) bool { return n.now.After(r.until) })
	for _, r := range n.retrieve {
		n.fetch(r.name, nil, want{})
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
