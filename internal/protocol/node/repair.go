package node

import (
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

const (
	repairInterval = 50 * time.Millisecond
	reportGrace    = 25 * time.Millisecond // for a report's data to arrive unasked
	maxNamesAtOnce = 512

	// Each peer has these to itself, once for what it has reported, once for what its
	// heartbeats name, and once for what others have reported.
	maxSteps = 16384 // records and holds that a pass looks at: about a millisecond's work
	// The room, in cost, for parcels that are on their way. It is small because a missing
	// parcel is often just stuck in a queue, and asking for many would lengthen every queue.
	roomAtClose = 4096 // and in a recovery, when none is on its way unasked
	roomBetween = 1024
)

// A repairer works out what the reports, cuts and peers' tips need, and whom to ask.
// It also serves its peers' repairs.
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
	trails   map[mtc.Hash]*trail // by tip
}

type trail struct {
	*lane.Trail
	movedAt time.Time
	pass    int // the last that followed it
}

// A lead is a tip that is not complete here, and a peer to ask for it.
type lead struct {
	tip      mtc.Hash
	from     *remote
	named    bool // by that peer
	reported bool
}

func (r *repairer) repair() {
	if r.fetcher.suspect && r.due(r.repairAt) {
		r.repairAt = r.now.Add(repairInterval)
		r.fetcher.pass(func() {
			r.repairOutcomes()
			// A peer answers in order, so lanes that a skip will drop would hold up the lists that it needs.
			if !r.catchup.mustSkip() {
				r.repairLanes()
			}
		})
		if r.fetcher.suspect {
			r.due(r.repairAt)
		}
	}
	r.fetcher.flush()
}

// repairLanes follows every lead. Whoever comes first is asked for what the chains
// share. That is another peer each time, and one that withholds what it names goes last.
func (r *repairer) repairLanes() {
	var up []*remote
	for i := range r.peers.all {
		if p := r.peers.all[(r.fetcher.passes+i)%len(r.peers.all)]; r.peers.isUp(p) {
			up = append(up, p)
		}
	}
	slices.SortStableFunc(up, func(p, q *remote) int { return p.failedAt.Compare(q.failedAt) })
	reported, room := r.reportedTips(), roomBetween
	if r.peers.recovering() {
		room = roomAtClose
	}
	for _, p := range up {
		r.follow(reportedLeads(reported, p, true), roomAtClose)
	}
	for _, p := range up {
		r.follow(r.gossipedLeads(p), room)
	}
	for _, p := range up {
		r.follow(reportedLeads(reported, p, false), roomAtClose)
	}
	maps.DeleteFunc(r.trails, func(_ mtc.Hash, t *trail) bool { return t.pass != r.fetcher.passes })
}

// A reportedTip is a tip in a report that is not complete here.
type reportedTip struct {
	name    mtc.Hash
	namers  policy.Set
	overdue bool // so every peer is asked: those who named it may lie, or have gone
}

func (r *repairer) reportedTips() (tips []*reportedTip) {
	byName, up := map[mtc.Hash]*reportedTip{}, r.peers.up()&r.others()
	add := func(report *lane.Report, since time.Time, namers policy.Set) {
		if !r.lanes.Admits(report) {
			return
		}
		for _, name := range report.Tips {
			if r.lanes.Complete(name) != nil {
				continue
			}
			if r.fetcher.suspect = true; r.now.Sub(since) < reportGrace {
				continue
			}
			if byName[name] == nil {
				byName[name] = &reportedTip{name: name}
				tips = append(tips, byName[name])
			}
			tip := byName[name]
			tip.namers, tip.overdue = tip.namers|namers, tip.overdue || namers&up == 0 || r.now.Sub(since) >= firstRetry
		}
	}
	for _, c := range slices.Backward(r.closer.candidates) {
		if c.needed.IsZero() || c.result != nil {
			continue
		}
		if c.reports == nil {
			r.fetcher.fetchFromAny(message.Wanted{Name: c.name}, false)
		}
		for _, report := range c.reports {
			add(report, c.needed, only(report.Operator).With(c.from)) // An honest leader has all that its cut names.
		}
	}
	for _, report := range r.closer.reports {
		add(report.Report, report.came, only(report.Operator))
	}
	return tips
}

// reportedLeads returns a peer's leads to the tips that it has named, or to the others.
func reportedLeads(tips []*reportedTip, p *remote, named bool) (leads []lead) {
	for _, tip := range tips {
		if tip.namers.Has(p.number) == named && (named || tip.overdue) {
			leads = append(leads, lead{tip.name, p, named, true})
		}
	}
	return leads
}

// gossipedLeads has a lead for each lane in a peer's heartbeats. It stays with a tip
// while that gets further, since a newer one would start the walk again.
func (r *repairer) gossipedLeads(p *remote) (leads []lead) {
	lacks := func(tip message.Tip) bool { return r.lanes.isLive(tip.Batch) && r.lanes.Complete(tip.Name) == nil }
	if r.peers.recovering() && p.claim != nil {
		for _, tip := range p.claim.Tips {
			if lacks(tip) {
				leads = append(leads, lead{tip.Name, p, true, false})
			}
		}
	}
	before := p.following
	p.following = map[laneID]mtc.Hash{}
	for _, tip := range p.ripe {
		id := laneID{tip.Operator, tip.Batch}
		if _, repeated := p.following[id]; repeated || !lacks(tip) {
			continue
		}
		if t := r.trails[before[id]]; t != nil && r.lanes.Complete(before[id]) == nil && r.now.Sub(t.movedAt) < firstRetry+r.pace.ripen {
			tip.Name = before[id]
		}
		p.following[id], leads = tip.Name, append(leads, lead{tip.Name, p, true, false})
	}
	return leads
}

// follow asks a peer for the next part of what its leads lack. They have equal
// shares, since an honest peer names a liar's lane beside its own.
func (r *repairer) follow(leads []lead, room int) {
	lacking := 0
	for _, l := range leads {
		if r.trails[l.tip] == nil {
			put(&r.trails, l.tip, &trail{Trail: r.lanes.Trail(l.tip), movedAt: r.now})
		}
		t := r.trails[l.tip]
		t.pass, r.fetcher.suspect = r.fetcher.passes, true
		if gap, found := t.Walk(maxSteps/len(leads) + 1); found {
			r.fetcher.fetchRecords(l, gap)
		}
		if t.MayLackParcels() {
			lacking++
		}
	}
	for _, l := range leads {
		t, share := r.trails[l.tip], room/max(lacking, 1)
		for parcel := range t.Parcels(maxSteps/max(lacking, 1) + 1) {
			if r.fetcher.fetchParcel(l, parcel.Name) {
				if share -= max(parcel.Cost, 1); share <= 0 {
					break
				}
			}
		}
		if t.Moved() {
			t.movedAt = r.now
		}
	}
}

// saw ends the trails that a parcel shows to be lies. It is not taken for those, and
// would be fetched for them again and again.
func (r *repairer) saw(parcel lane.ParcelRef) {
	for _, t := range r.trails {
		t.Saw(parcel)
	}
}

// sawOther is saw for what is no parcel. A peer serves whatever it has stored under a name.
func (r *repairer) sawOther(name mtc.Hash) {
	for _, t := range r.trails {
		t.SawOther(name)
	}
}

func (r *repairer) repairOutcomes() {
	if c := r.catchup; c.lacksHeaders > 0 {
		r.fetcher.fetchFromAny(message.Wanted{Name: c.lacksHeader, Ancestors: min(c.lacksHeaders-1, maxRun)}, true)
	}
	some := func(names []mtc.Hash) []mtc.Hash { return names[:min(len(names), maxNamesAtOnce)] }
	for _, page := range some(r.catchup.lacksPages) {
		r.fetcher.fetchFromAny(message.Wanted{Name: page}, true)
	}
	for _, parcel := range some(r.carry.missing()) {
		r.fetcher.fetchFromAny(message.Wanted{Name: parcel}, false)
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
