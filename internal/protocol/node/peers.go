package node

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// silence is how long a peer may go unheard before it counts as down.
	silence = 2 * time.Second
	// maxEarly is how many of a peer's messages are kept for the next batch.
	maxEarly = 32
)

// peers knows who is up, and how far this operator can trust its own knowledge.
type peers struct {
	*env
	all    []*remote
	serial uint64 // counts the rounds of heartbeats

	quorate bool // a quorum is up, counting this operator
	atWork  bool // so it is without the peers that are recovering
	// confirmed is the last round that 2f peers have answered, such that this
	// operator has everything that their answers spoke of.
	confirmed uint64
	// resumedAt is when the last thing ended that kept verdicts from being given
	// or heard: a recovery, a pause, a lack of peers, a failing resolver, or the
	// wait for the batch before.
	resumedAt time.Time
}

// A remote is what this operator knows of a peer.
type remote struct {
	number    int
	heartbeat *message.Heartbeat // its latest
	heard     time.Time
	arrived   line.Names // Load.Arrived, when it was heard
	early     []*message.Message

	correspondent // to gossip
	supplier      // to the fetcher
}

// seat makes the given operators the peers, and keeps what it knows of those who stay.
func (ps *peers) seat(roster policy.Set) {
	ps.roster = roster
	var all []*remote
	for number := range ps.others().All() {
		all = append(all, cmp.Or(ps.find(number), &remote{number: number, heartbeat: &message.Heartbeat{}}))
	}
	ps.all = all
}

// find returns nil for this operator, for one that has left, and for the 0 that stands for its disk.
func (ps *peers) find(number int) *remote {
	if i := slices.IndexFunc(ps.all, func(p *remote) bool { return p.number == number }); i >= 0 {
		return ps.all[i]
	}
	return nil
}

func (ps *peers) isUp(p *remote) bool { return ps.now.Before(p.heard.Add(silence)) }

// up returns the operators in force that have been heard from lately, and this one.
func (ps *peers) up() policy.Set {
	up := only(ps.Self)
	for _, p := range ps.all {
		if ps.isUp(p) {
			up = up.With(p.number)
		}
	}
	return up & ps.Policy.Members()
}

// absent returns the peers that are down or recovering.
func (ps *peers) absent() (absent policy.Set) {
	for _, p := range ps.all {
		if !ps.isUp(p) || p.heartbeat.Recovering {
			absent = absent.With(p.number)
		}
	}
	return absent
}

// recovering reports whether the operator has yet to catch up after its start.
// Nothing on a disk says that it is not an old copy, so until then it holds,
// votes and signs nothing.
func (ps *peers) recovering() bool { return ps.confirmed == 0 }

func (ps *peers) resume() { ps.resumedAt = ps.now }

func (ps *peers) keepEarly(from int, m *message.Message) {
	if p := ps.find(from); p != nil && len(p.early) < maxEarly {
		p.early = append(p.early, m)
	}
}

// takeEarly yields the messages that came before their batch, with their senders.
func (ps *peers) takeEarly() iter.Seq2[int, *message.Message] {
	return func(yield func(int, *message.Message) bool) {
		for _, p := range ps.all {
			early := p.early
			p.early = nil
			for _, m := range early {
				if !yield(p.number, m) {
					return
				}
			}
		}
	}
}
