package slicer

import (
	"maps"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

// A Summary is where a core stands. It shares nothing that the core changes.
type Summary struct {
	// Policy is the newest that the core knows. Messages are to be decoded under it.
	Policy *policy.Policy
	// Roster are the operators worth talking to, and Up those that have been heard lately, with this one.
	Roster, Up policy.Set

	Recovering bool
	// Forgetful says that the operator would count among the faulty if its disk is an old copy. That
	// ends once it has signed two slices that were proposed after its start, and its log and
	// its index of requests are whole.
	Forgetful bool

	Batch uint64 // the open one
	// The last slice that is decided, that the stores have, and that has a quorum's signatures.
	Applied, Stored, Published uint64
	Round                      int

	// Unsettled has the bytes that each door's parcels count for: see [Budget].
	Unsettled map[int]int
	// OldestSeal is for how long a seal has waited for its slice.
	OldestSeal time.Duration
	Held       Held
}

// Held counts what a core has in memory.
type Held struct {
	Requests, Packs, Parcels, Settled, Unexamined, Candidates, Unstored, Heads, Trail, Wants, Early int
}

// Summary returns where the core stands.
func (c *Core) Summary() Summary {
	s := Summary{
		Policy: c.newest, Roster: c.roster, Up: c.peers.where(func(*message.Pulse) bool { return true }) | only(c.Self),
		Recovering: !c.peers.recovered, Forgetful: c.notary.fresh < 2 || !c.backfill.isDone(),
		Batch: c.state.Batch(), Applied: c.state.Number(), Stored: c.storer.stored.Number(), Published: c.notary.published,
		Round: c.voter.agreement.Round(), Unsettled: maps.Clone(c.pool.charged),
		Held: Held{
			Requests: len(c.door.tickets), Packs: len(c.sealer.packs), Parcels: len(c.pool.all), Settled: len(c.pool.settled),
			Unexamined: len(c.endorser.queue), Candidates: len(c.voter.candidates), Unstored: len(c.storer.queue),
			Heads: len(c.notary.heads), Trail: len(c.catchup.trail), Wants: len(c.fetcher.wants),
		},
	}
	for _, p := range c.peers.all {
		s.Held.Early += len(p.early)
	}
	for _, h := range c.pool.all {
		if h.seal != nil {
			s.OldestSeal = max(s.OldestSeal, c.now.Sub(h.sealedAt))
		}
	}
	return s
}
