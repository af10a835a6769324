package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

const (
	firstRetry  = 500 * time.Millisecond // doubles, up to eight times as long
	fetchBudget = 8192                   // names served to a peer in a round of gossip
)

// A fetcher asks peers for records, parcels, cuts and outcome lists by their
// hashes. It remembers only when each name was last asked for.
type fetcher struct {
	*env
	peers *peers

	suspect    bool // something may be missing
	passes     int  // of the repairer, over all that is
	wants      map[mtc.Hash]*want
	retrievals []retrieval
}

// A supplier is a peer as the fetcher knows it.
type supplier struct {
	budget     int // names that it may still fetch in this round
	fetches    message.Fetching
	answeredAt time.Time // when something last came that it was asked for
	failedAt   time.Time // when it last left unanswered a fetch of what it had named
	restsTo    time.Time // until when what it names is not followed

	lost   map[mtc.Hash]bool // the parcels of its front door that were asked for again
	lostAt time.Time         // when the first of them was
}

// A retrieval is an old parcel that an owner's question needs.
type retrieval struct {
	name  mtc.Hash
	until time.Time
}

func newFetcher(e *env, ps *peers) *fetcher {
	return &fetcher{env: e, peers: ps, wants: map[mtc.Hash]*want{}}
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

// fetch asks for a name, unless it has done so lately. Each peer that should
// have it is asked once without a long wait; later tries go round the others too.
func (f *fetcher) fetch(name mtc.Hash, from *remote, as want) {
	if from != nil && !f.peers.isUp(from) {
		from = nil
	}
	old := cmp.Or(f.wants[name], &want{})
	old.outcomes = old.outcomes || as.outcomes
	untried := from != nil && !old.tried.Has(from.number)
	waiting := f.now.Before(old.retryAt) && (!untried || f.now.Sub(old.askedAt) < firstRetry)
	old.pass, f.suspect = f.passes, true
	if waiting || f.isComing(old) {
		old.reported = old.reported || as.reported
		return
	}
	p := from
	if from == nil || !untried && old.tries%2 == 1 {
		up := slices.DeleteFunc(slices.Clone(f.peers.all), func(p *remote) bool { return !f.peers.isUp(p) })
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
	as.tries, as.tried, as.outcomes, as.pass = old.tries+1, old.tried, old.outcomes, f.passes
	if p == from {
		as.owed, as.tried = p, as.tried.With(p.number)
	}
	as.asked, as.askedAt, as.retryAt = p, f.now, f.now.Add(firstRetry<<min(old.tries/2, 3))
	f.wants[name] = &as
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

// isComing reports whether the peer that was asked is busy sending what else it
// was asked for. A liar could drag that out, so it is believed only for a while.
func (f *fetcher) isComing(w *want) bool {
	return w.asked != nil && f.now.Sub(w.asked.answeredAt) < firstRetry/2 && f.now.Sub(w.askedAt) < f.pace.ripen
}

// arrived returns how a name was wanted, if it was.
func (f *fetcher) arrived(name mtc.Hash) want {
	w := f.wants[name]
	if w == nil {
		return want{}
	}
	if w.asked != nil {
		w.asked.answeredAt = f.now
	}
	delete(f.wants, name)
	return *w
}

// expect notes that the parent of what has just arrived is coming behind it.
func (f *fetcher) expect(parent mtc.Hash, child want) {
	if child.ancestors > 0 {
		child.ancestors--
		child.askedAt, child.retryAt = f.now, f.now.Add(firstRetry)
		f.wants[parent] = &child
	}
}

// blame notes who has named something and then not sent it.
func (f *fetcher) blame() {
	for _, w := range f.wants {
		if w.owed != nil && f.now.Sub(w.askedAt) >= firstRetry && !f.isComing(w) {
			w.owed.failedAt, w.owed = f.now, nil
		}
	}
}

// decline notes that what has arrived was not taken, or the next pass would
// fetch it again at once.
func (f *fetcher) decline(name mtc.Hash, w want) {
	if w.asked != nil {
		f.wants[name] = &w
	}
}

// pass runs find, which calls fetch for all that is missing, and forgets the rest.
func (f *fetcher) pass(find func()) {
	f.suspect = false
	f.passes++
	f.blame()
	f.retrievals = slices.DeleteFunc(f.retrievals, func(r retrieval) bool { return f.now.After(r.until) })
	for _, r := range f.retrievals {
		f.fetch(r.name, nil, want{})
	}
	find()
	maps.DeleteFunc(f.wants, func(_ mtc.Hash, w *want) bool { return w.pass != f.passes && f.now.After(w.retryAt) })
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
