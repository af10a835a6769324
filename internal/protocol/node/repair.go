package node

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
)

const (
	repairInterval = 50 * time.Millisecond
	reportGrace    = 25 * time.Millisecond // for a report's data to arrive unasked
	restPerStep    = 2 * time.Microsecond  // about twenty times what a step of a search takes

	// What may be asked for at once.
	maxRun         = 1024 // ancestors
	maxParcelCost  = 4096 // four times that in a recovery, when none is on its way unasked
	maxNamesAtOnce = 512
)

// A repairer works out what is missing. It keeps no plan: each pass finds afresh
// what the reports, cuts and peers' tips need. It also serves its peers' repairs.
type repairer struct {
	*env
	peers   *peers
	fetcher *fetcher
	signer  *signer
	lanes   *lanes
	carry   *carry
	closer  *closer
	catchup *catchup

	repairAt time.Time
}

func (r *repairer) repair() {
	if r.fetcher.suspect && r.due(r.repairAt) {
		r.repairAt = r.now.Add(repairInterval)
		r.fetcher.pass(func() {
			r.repairOutcomes() // First, so that no peer gets to be asked by naming a list as a tip.
			r.repairLanes()
		})
		if r.fetcher.suspect {
			r.due(r.repairAt)
		}
	}
	r.fetcher.flush()
}

// A lead is a tip that is not complete here, and a peer that should have it.
type lead struct {
	tip  mtc.Hash
	from *remote // nil if only this operator has named it
}

// repairLanes follows every lead. Whoever comes first is asked for what the
// chains share, so a peer that withholds what it names goes to the back.
func (r *repairer) repairLanes() {
	leads, search, reported := r.rested(r.reportedLeads()), r.lanes.Search(), map[mtc.Hash]bool{}
	for _, l := range leads {
		reported[search(l.tip).Record] = true
	}
	leads, search = append(leads, r.rested(r.gossipedLeads())...), r.lanes.Search()
	slices.SortStableFunc(leads, func(a, b lead) int { return r.failedAt(a.from).Compare(r.failedAt(b.from)) })
	room := maxParcelCost
	if r.peers.recovering() {
		room *= 4
	}
	for _, l := range leads {
		gap := search(l.tip)
		room = r.fill(gap, l.from, reported[gap.Record], room)
		if p := l.from; p != nil {
			p.restsTo = slices.MaxFunc([]time.Time{p.restsTo, r.now}, time.Time.Compare).Add(time.Duration(gap.Steps) * restPerStep)
		}
	}
}

// rested drops the leads of peers whose last ones were long to follow. Far
// behind, a pass must not become the reason for staying there; and a liar's
// endless chain must cost neither the loop nor the other peers their time.
func (r *repairer) rested(leads []lead) []lead {
	return slices.DeleteFunc(leads, func(l lead) bool {
		resting := l.from != nil && r.now.Before(l.from.restsTo)
		r.fetcher.suspect = r.fetcher.suspect || resting
		return resting
	})
}

// failedAt returns when a peer last failed to send what it had named.
func (r *repairer) failedAt(p *remote) time.Time {
	if p == nil || !r.peers.isUp(p) {
		return r.now
	}
	return p.failedAt
}

func (r *repairer) reportedLeads() (leads []lead) {
	add := func(report *lane.Report, since time.Time, from int) {
		if !r.lanes.Admits(report) {
			return
		}
		for _, tip := range report.Tips {
			if r.lanes.Complete(tip) != nil {
				continue
			}
			r.fetcher.suspect = true
			if r.now.Sub(since) >= reportGrace {
				leads = append(leads, lead{tip, r.peers.find(from)})
			}
		}
	}
	for _, c := range slices.Backward(r.closer.candidates) {
		if c.needed.IsZero() || c.result != nil {
			continue
		}
		if c.reports == nil {
			r.fetcher.fetch(c.name, nil, want{})
		}
		for _, report := range c.reports {
			add(report, c.needed, report.Operator)
			add(report, c.needed, c.from) // An honest leader has all that its cut names.
		}
	}
	for _, report := range r.closer.reports {
		add(report.Report, report.came, report.Operator)
	}
	return leads
}

// gossipedLeads starts with another peer each time, to spread the work.
func (r *repairer) gossipedLeads() (leads []lead) {
	for i := range r.peers.all {
		p := r.peers.all[(r.fetcher.passes+i)%len(r.peers.all)]
		tips := p.ripe
		if r.peers.recovering() && p.claim != nil {
			tips = slices.Concat(p.claim.Tips, tips)
		}
		for _, tip := range tips {
			if r.peers.isUp(p) && r.lanes.isLive(tip.Batch) && r.lanes.Complete(tip.Name) == nil {
				leads = append(leads, lead{tip.Name, p})
			}
		}
	}
	return leads
}

// fill asks for the next part of a gap, and returns how much room for parcels is
// left. The room is small because a missing parcel is often just stuck in a
// queue, and asking for many would lengthen every queue.
func (r *repairer) fill(gap lane.Gap, from *remote, reported bool, room int) int {
	if gap.Record != (mtc.Hash{}) {
		r.fetcher.fetch(gap.Record, from, want{ancestors: min(gap.Ancestors, maxRun), reported: reported, above: gap.Above})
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
		if w := r.fetcher.wants[parcel.Name]; w == nil || w.pass != r.fetcher.passes {
			room -= max(parcel.Cost, 1)
		}
		r.fetcher.fetch(parcel.Name, from, want{})
	}
	return room
}

func (r *repairer) repairOutcomes() {
	if c := r.catchup; c.lacksHeaders > 0 {
		r.fetcher.fetch(c.lacksHeader, nil, want{ancestors: min(c.lacksHeaders-1, maxRun), outcomes: true})
	}
	some := func(names []mtc.Hash) []mtc.Hash { return names[:min(len(names), maxNamesAtOnce)] }
	for _, page := range some(r.catchup.lacksPages) {
		r.fetcher.fetch(page, nil, want{outcomes: true})
	}
	for _, parcel := range some(r.carry.missing()) {
		r.fetcher.fetch(parcel, nil, want{})
	}
}

// serve answers a peer's fetch from the disk.
func (r *repairer) serve(p *remote, wanted message.Fetching) {
	for _, w := range wanted {
		for name, left := w.Name, w.Ancestors; left >= 0 && name != (mtc.Hash{}) && p.budget > 0; left-- {
			r.sendStored(p.number, name)
			name = r.parentOf(name, left > 0)
			p.budget--
		}
	}
}

// parentOf returns what comes before a record or an outcome list, or zero.
func (r *repairer) parentOf(name mtc.Hash, wanted bool) mtc.Hash {
	if !wanted {
		return mtc.Hash{}
	}
	if link := r.lanes.Complete(name); link != nil && link.Up != nil {
		return link.Up.Name
	}
	for _, list := range r.signer.history {
		if list.Name == name {
			return list.Previous
		}
	}
	return mtc.Hash{}
}
