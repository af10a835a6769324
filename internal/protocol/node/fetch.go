package node

import (
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
)

const (
	firstRetry  = 500 * time.Millisecond // doubles, up to eight times as long
	fetchBudget = 8192                   // names served to a peer in a round of gossip
	maxRun      = 1024                   // ancestors that are asked for at once
	maxUnneeded = 10 * time.Second       // that a want which nothing needs is kept for a peer that is still answering
)

// A fetcher asks peers for records, parcels, cuts and outcome lists by their hashes.
//
// Nothing that one peer sends may put off asking another. So each peer has its own
// wants, and a message touches only its sender's. What the peers share saves duplicates,
// and has a limit that no liar can move:
//
//   - A record is left to f+1 peers that have named it, of whom one is honest.
//   - A parcel is left to the first that was asked, for one wait. The others get other parcels.
//   - What no peer has named is asked of each in turn, for one wait.
type fetcher struct {
	*env
	peers *peers

	suspect    bool // something may be missing
	passes     int  // of the repairer, over all that is
	claims     map[mtc.Hash]*claim
	rounds     map[mtc.Hash]*round
	retrievals []retrieval
}

// A supplier is a peer as the fetcher and the repairer know it.
type supplier struct {
	budget  int // names that it may still fetch in this round
	fetches message.Fetching

	runs       map[mtc.Hash]*run // by the record that is to come next
	parcels    map[mtc.Hash]*want
	answeredAt time.Time           // when something last came that it was asked for
	failedAt   time.Time           // when it last left unsent a parcel that it had named
	following  map[laneID]mtc.Hash // for each lane, the tip of its heartbeats that is being completed

	asks      int       // how many it has been sent
	reached   int       // the place of the last want of its own that it answered
	reachedAt time.Time // when that was

	lost   map[mtc.Hash]bool // the parcels of its front door that were asked for again
	lostAt time.Time         // when the first of them was
}

type laneID struct {
	operator int
	batch    uint64
}

// A want is a name that one peer has been asked for.
type want struct {
	named   bool // the peer has said that it has it
	tries   int
	place   int // among the peer's asks
	askedAt time.Time
	retryAt time.Time
	pass    int // the last that needed it
}

// A run is a want of a record, and of its ancestors.
type run struct {
	want
	lane.Gap
	tip      mtc.Hash // that led to it
	reported bool     // a report leads to it
}

// A claim says who was asked first for a parcel.
type claim struct {
	want
	by *remote
}

// A round is a name that the peers are asked for in turn.
type round struct {
	want
	seat      int // in peers.all, of the one that was asked last
	asked     *remote
	ancestors int  // that were asked for with it
	outcomes  bool // it is part of an outcome list
}

// A retrieval is an old parcel that an owner's question needs.
type retrieval struct {
	name  mtc.Hash
	until time.Time
}

func newFetcher(e *env, ps *peers) *fetcher {
	return &fetcher{env: e, peers: ps, claims: map[mtc.Hash]*claim{}, rounds: map[mtc.Hash]*round{}}
}

// put adds to a map that may be nil.
func put[V any](m *map[mtc.Hash]V, name mtc.Hash, v V) {
	if *m == nil {
		*m = map[mtc.Hash]V{}
	}
	(*m)[name] = v
}

// awaits reports whether a peer's answer may still be on its way. One that is busy
// sending what else it was asked for gets longer, but a liar could drag that out.
func (f *fetcher) awaits(p *remote, w *want) bool {
	return f.now.Before(w.retryAt) || f.now.Sub(p.answeredAt) < firstRetry/2 && f.now.Sub(w.askedAt) < f.pace.ripen
}

// owes reports whether a peer's answer may be on its way, or in line behind what it is
// sending. A peer answers in order, so asking it again would only lengthen that line. A
// liar can drag this out, so it must not be all that keeps another peer from being asked.
func (f *fetcher) owes(p *remote, w *want) bool {
	return f.awaits(p, w) || p.reached <= w.place && f.now.Sub(p.reachedAt) < firstRetry
}

// need notes that a pass needs a want. If the peer has only now named it, what it
// could not send before says nothing.
func (f *fetcher) need(w *want, named bool) {
	if named && !w.named {
		*w = want{named: true}
	}
	w.pass = f.passes
}

// ask asks a peer. The wait doubles after each few tries.
func (f *fetcher) ask(p *remote, w *want, wanted message.Wanted, few int) {
	p.fetches = append(p.fetches, wanted)
	w.askedAt, w.retryAt = f.now, f.now.Add(firstRetry<<min(w.tries/few, 3))
	w.tries++
	p.asks++
	w.place = p.asks
}

// fetchRecords asks a peer for the gap behind a lead, unless it is on its way.
func (f *fetcher) fetchRecords(l lead, gap lane.Gap) {
	p, r := l.from, l.from.runs[gap.Record]
	if r == nil {
		if f.isRunning(l, gap) {
			return
		}
		r = &run{}
		put(&p.runs, gap.Record, r)
	}
	f.need(&r.want, l.named)
	if l.reported && !r.reported {
		r.reported, r.Above = true, gap.Above
	}
	if !f.owes(p, &r.want) {
		gap.Ancestors = min(gap.Ancestors, maxRun)
		r.Gap, r.tip = gap, l.tip
		f.ask(p, &r.want, message.Wanted{Name: gap.Record, Ancestors: gap.Ancestors}, 2)
	}
}

// isRunning reports whether a lead's peer is still sending an earlier part of the
// chain, which another has overtaken, or f+1 others who have named the gap are sending it.
func (f *fetcher) isRunning(l lead, gap lane.Gap) bool {
	others := 0
	for _, p := range f.peers.all {
		covers := false
		for name, r := range p.runs {
			if r.tries > 1 || l.reported && !r.reported || !f.owes(p, &r.want) {
				continue
			}
			inLane := r.named && r.Child != nil && gap.Child != nil && r.Child.Operator == gap.Child.Operator && r.Child.Batch == gap.Child.Batch
			if p == l.from && (inLane || r.tip == l.tip && r.named == l.named) {
				return true
			}
			covers = covers || r.named && name == gap.Record || inLane && gap.Child.Seq <= r.Child.Seq && gap.Child.Seq >= r.Child.Seq-r.Ancestors
		}
		if covers {
			others++
		}
	}
	return others > f.Policy.Faults()
}

// runOf returns the run that a record from a peer belongs to, or nil.
func (f *fetcher) runOf(from int, name mtc.Hash) *run {
	if p := f.peers.find(from); p != nil {
		return p.runs[name]
	}
	return nil
}

// advance notes that a record of a peer's run is here, and its parent is coming behind it.
func (f *fetcher) advance(from int, c *lane.Record) {
	r := f.runOf(from, c.Name)
	if r == nil {
		return
	}
	p := f.peers.find(from)
	delete(p.runs, c.Name)
	p.reached, p.reachedAt = r.place, f.now
	p.answeredAt, r.Above = f.now, r.Above.Plus(c.Load())
	if r.Ancestors > 0 && c.Seq > 0 && r.Above.Fits(f.newest.At(c.Batch)) && p.runs[c.Parent] == nil {
		r.Record, r.Child, r.Ancestors = c.Parent, &lane.Link{Operator: c.Operator, Batch: c.Batch, Seq: c.Seq}, r.Ancestors-1
		r.tries, r.askedAt, r.retryAt = 1, f.now, f.now.Add(firstRetry)
		p.runs[c.Parent] = r
	}
}

// fetchParcel asks a lead's peer for a parcel, unless it is on its way. It reports whether
// the parcel takes some of the lead's room: not if it is left to another lead or peer.
func (f *fetcher) fetchParcel(l lead, name mtc.Hash) bool {
	p, w, first := l.from, l.from.parcels[name], f.claims[name]
	if first == nil {
		first = &claim{want{named: l.named, askedAt: f.now, retryAt: f.now.Add(firstRetry)}, p}
		f.claims[name] = first
	}
	first.pass = f.passes
	switch {
	case w != nil && w.pass == f.passes:
		return false
	case w != nil || first.by == p:
	case f.awaits(first.by, &first.want):
		return false
	case first.named:
		first.by.failedAt = f.now
	}
	if w == nil {
		w = &want{}
		put(&p.parcels, name, w)
	}
	if f.need(w, l.named); !f.owes(p, w) {
		f.ask(p, w, message.Wanted{Name: name}, 2)
	}
	return true
}

// fetchFromAny asks the next peer for a name, once the last has had its time.
func (f *fetcher) fetchFromAny(wanted message.Wanted, outcomes bool) {
	r := f.rounds[wanted.Name]
	if r == nil || outcomes && !r.outcomes {
		r = &round{seat: int(wanted.Name[0]), outcomes: outcomes}
		f.rounds[wanted.Name] = r
	}
	r.pass, f.suspect = f.passes, true
	if r.asked != nil && f.awaits(r.asked, &r.want) {
		return
	}
	// The seats are those of all peers, or a liar could take every turn by coming and going.
	for range f.peers.all {
		r.seat = (r.seat + 1) % len(f.peers.all)
		if p := f.peers.all[r.seat]; f.peers.isUp(p) {
			r.asked, r.ancestors = p, wanted.Ancestors
			f.ask(p, &r.want, wanted, len(f.peers.all))
			return
		}
	}
}

// fetchLost asks a front door for a parcel that it has reminded this operator
// of. Only the door says that there is such a parcel, so it makes no want.
func (f *fetcher) fetchLost(from int, name mtc.Hash) {
	door := f.peers.find(from)
	if f.now.Sub(door.lostAt) >= firstRetry {
		door.lost, door.lostAt = map[mtc.Hash]bool{}, f.now
	}
	if !door.lost[name] && len(door.lost) < message.MaxNames {
		door.lost[name], door.fetches = true, append(door.fetches, message.Wanted{Name: name})
	}
}

// answered notes that a peer has sent something. Its want stays until no pass needs it,
// or what arrives and is not taken would be fetched again at once.
func (f *fetcher) answered(from int, name mtc.Hash) {
	p, r := f.peers.find(from), f.rounds[name]
	if p != nil && (p.parcels[name] != nil || r != nil && r.asked == p) {
		p.answeredAt = f.now
	}
	if p != nil && p.parcels[name] != nil {
		p.reached, p.reachedAt = p.parcels[name].place, f.now
	}
}

// mayAnswer reports whether a peer has been asked for a name that it has not offered.
func (f *fetcher) mayAnswer(from int, name mtc.Hash) bool {
	p := f.peers.find(from)
	return p != nil && !p.lost[name] && (p.parcels[name] != nil || p.runs[name] != nil || f.rounds[name] != nil)
}

// wantsOutcomes reports whether a name was asked for as part of an outcome list.
func (f *fetcher) wantsOutcomes(name mtc.Hash) bool {
	return f.rounds[name] != nil && f.rounds[name].outcomes
}

// expectList notes that an outcome list's header is coming behind that of the next,
// in what is left of the same turn.
func (f *fetcher) expectList(previous, next mtc.Hash) {
	if r := *f.rounds[next]; r.ancestors > 0 && !f.wantsOutcomes(previous) {
		r.ancestors--
		f.rounds[previous] = &r
	}
}

// pass runs find, which fetches all that is missing, and forgets the rest.
func (f *fetcher) pass(find func()) {
	f.suspect = false
	f.passes++
	f.retrievals = slices.DeleteFunc(f.retrievals, func(r retrieval) bool { return f.now.After(r.until) })
	for _, r := range f.retrievals {
		f.fetchFromAny(message.Wanted{Name: r.name}, false)
	}
	find()
	isOver := func(w *want) bool { return w.pass != f.passes && f.now.After(w.retryAt) }
	maps.DeleteFunc(f.claims, func(_ mtc.Hash, c *claim) bool { return isOver(&c.want) })
	maps.DeleteFunc(f.rounds, func(_ mtc.Hash, r *round) bool { return isOver(&r.want) })
	for _, p := range f.peers.all {
		isDone := func(w *want) bool { return isOver(w) && (!f.owes(p, w) || f.now.Sub(w.askedAt) > maxUnneeded) }
		maps.DeleteFunc(p.runs, func(_ mtc.Hash, r *run) bool { return isDone(&r.want) })
		maps.DeleteFunc(p.parcels, func(_ mtc.Hash, w *want) bool { return isDone(w) })
	}
}

// flush sends the fetches.
func (f *fetcher) flush() {
	for _, p := range f.peers.all {
		for names := range slices.Chunk(p.fetches, message.MaxNames) {
			f.mention(only(p.number), message.Join(message.Fetch, names.Marshal()))
		}
		p.fetches = nil
	}
}

func (f *fetcher) retrieve(parcel mtc.Hash) {
	if len(f.retrievals) < maxNamesAtOnce && !slices.ContainsFunc(f.retrievals, func(r retrieval) bool { return r.name == parcel }) {
		f.retrievals, f.suspect = append(f.retrievals, retrieval{parcel, f.now.Add(10 * time.Second)}), true
	}
}

// retrieved reports whether a parcel that has arrived was being retrieved.
func (f *fetcher) retrieved(parcel mtc.Hash) bool {
	before := len(f.retrievals)
	f.retrievals = slices.DeleteFunc(f.retrievals, func(r retrieval) bool { return r.name == parcel })
	return len(f.retrievals) < before
}
