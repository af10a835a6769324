package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lane"
	"github.com/lantern-trust/lantern/internal/message"
	"github.com/lantern-trust/lantern/internal/peer"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

const (
	repairInterval = 50 * time.Millisecond
	reportGrace    = 100 * time.Millisecond // for a report's data to arrive unasked
	firstRetry     = 500 * time.Millisecond // doubles, up to eight times as long
	restPerStep    = 2 * time.Microsecond   // about twenty times what a step of a search takes

	// What may be asked for at once.
	maxRun         = 1024 // ancestors
	maxParcelCost  = 4096 // four times that in a recovery, when none is on its way unasked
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
	tried   policy.Set
	owed    *remote // was asked last, had named it, and has not yet been blamed
	asked   *remote
	askedAt time.Time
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

// blame notes who has named something and then not sent it.
func (n *Node) blame() {
	for _, w := range n.wants {
		if w.owed != nil && n.now.Sub(w.askedAt) >= firstRetry && !n.isComing(w) {
			w.owed.failedAt, w.owed = n.now, nil
		}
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

// fetch asks for a name, unless it has done so lately. Each peer that should
// have it is asked once without a long wait; later tries go round the others too.
func (n *Node) fetch(name mtc.Hash, from *remote, as want) {
	if from != nil && !n.isUp(from) {
		from = nil
	}
	old := cmp.Or(n.wants[name], &want{})
	old.outcomes = old.outcomes || as.outcomes
	untried := from != nil && !old.tried.Has(from.number)
	waiting := n.now.Before(old.retryAt) && (!untried || n.now.Sub(old.askedAt) < firstRetry)
	if old.pass, n.suspect = n.passes, true; waiting || n.isComing(old) {
		old.reported = old.reported || as.reported
		return
	}
	p := from
	if from == nil || !untried && old.tries%2 == 1 {
		up := slices.DeleteFunc(slices.Clone(n.peers), func(p *remote) bool { return !n.isUp(p) })
		if len(up) == 0 {
			return
		}
		turn := old.tries
		if from != nil {
			turn /= 2
		}
		p = up[(int(name[0])+turn)%len(up)]
	}
	p.fetches = append(p.fetches, message.Wanted{Name: name, Ancestors: as.ancestors})
	if as.tries, as.tried, as.outcomes, as.pass = old.tries+1, old.tried, old.outcomes, n.passes; p == from {
		as.owed, as.tried = p, as.tried.With(p.number)
	}
	as.asked, as.askedAt, as.retryAt = p, n.now, n.now.Add(firstRetry<<min(old.tries/2, 3))
	n.wants[name] = &as
}

// fetchLost asks a front door for a parcel that it has reminded this operator
// of. Only the door says that there is such a parcel, so it makes no want.
func (n *Node) fetchLost(door *remote, name mtc.Hash) {
	if n.now.Sub(door.lostAt) >= firstRetry {
		door.lost, door.lostAt = map[mtc.Hash]bool{}, n.now
	}
	if !door.lost[name] && len(door.lost) < message.MaxNames {
		door.lost[name], door.fetches = true, append(door.fetches, message.Wanted{Name: name})
	}
}

// isComing reports whether the peer that was asked is busy sending what else it
// was asked for. A liar could drag that out, so it is believed only for a while.
func (n *Node) isComing(w *want) bool {
	return w.asked != nil && n.now.Sub(w.asked.answeredAt) < firstRetry/2 && n.now.Sub(w.askedAt) < n.pace.ripen
}

// arrived returns how a name was wanted, if it was.
func (n *Node) arrived(name mtc.Hash) want {
	w := n.wants[name]
	if w == nil {
		return want{}
	}
	if w.asked != nil {
		w.asked.answeredAt = n.now
	}
	delete(n.wants, name)
	return *w
}

// expect notes that the parent of what has just arrived is coming behind it.
func (n *Node) expect(parent mtc.Hash, child want) {
	if child.ancestors > 0 {
		child.ancestors--
		child.askedAt, child.retryAt = n.now, n.now.Add(firstRetry)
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
