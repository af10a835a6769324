package slicer

import (
	"maps"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A Summary is where a slicer stands. It shares nothing that the slicer changes.
type Summary struct {
	// Policy is the newest that the slicer knows. Messages are to be decoded under it.
	Policy *policy.Policy
	// Up are the operators that lately hear and are heard, with this one.
	Up policy.Set

	// Doubted are the peers whose passes this door should not count on: they are not signing, or have
	// lately left an entry short, or passed a request and then gave no yes. They may be more than f.
	Doubted policy.Set

	// Peers are the other operators in force. Self is this one, with what its own door is told.
	Peers []Peer
	Self  Peer

	Recovering bool
	// Behind says that the operator has many slices to catch up on, and takes no parcel until then.
	Behind bool
	// Awaits are the operators of an amendment that have not answered, while that keeps
	// a slicer that started with it out of the handover.
	Awaits policy.Set
	// Serves says that the policy in force lists this operator's keys.
	Serves bool
	// Offered is the amendment that the slicer has taken and no window has recorded, or nil.
	Offered *policy.Amendment
	// Forgetful says that the operator would count among the faulty if its disk is an old copy. That
	// ends once it has signed two slices that were proposed after its start, and its log,
	// its index of requests and its endings are whole.
	Forgetful bool
	// Endings are those of the slices that the stores have. LacksEndings says that some are still being copied.
	Endings      ending.Chain
	LacksEndings bool
	// ShareUsed is how much of [apply.EndingsShare] this door has used in the open batch.
	ShareUsed int

	Batch   uint64 // the open one
	Windows uint64 // how many the log serves
	Entries uint64 // how many the open batch has
	// The last slice that is decided, that the stores have, and that has a quorum's signatures.
	Applied, Stored, Published uint64
	Round                      int
	// Head is that of the last decided slice, and Window that of the last close. Either may be nil.
	Head       *window.Slice
	Window     *window.Window
	Signatures Signatures
	Confirmed  uint64 // see [Machine.Barrier]

	// Unsettled has the bytes that each door's parcels count for: see [Budget].
	Unsettled map[int]int
	// OldestSeal is for how long a seal has waited for its slice.
	OldestSeal time.Duration
	Footprint  Footprint
}

// A Peer is what a slicer knows of an operator.
type Peer struct {
	Operator       int
	Up, Recovering bool
	Published      uint64 // its last slice with a quorum's signatures
	Windows        uint64
	ClockOffset    time.Duration // its clock less ours
	Clock          time.Time     // in its last pulse
	// Load is what it last told this front door, and Arrived is [Load.Arrived] when that came.
	Load    message.Load
	Arrived int
	Score
}

// A Score counts an operator's verdicts on the requests that this door has sealed since its start, and the noes among them.
type Score struct{ Verdicts, Disagreements uint64 }

// A Footprint counts what a slicer has in memory.
type Footprint struct {
	Requests, Packs, Parcels, Settled, Unexamined, Candidates, Unstored, Heads, Trail, Wants, Early int
}

// Summary returns where the slicer stands.
func (c *Machine) Summary() Summary {
	s := Summary{
		Policy: c.newest, Up: c.peers.inTouch(),
		Recovering: !c.peers.recovered, Behind: c.peers.isFarBehind(), Forgetful: c.headSigner.fresh < 2 || !c.backfill.isDone() || !c.copier.isDone(),
		Endings: c.storer.stored.Endings(), LacksEndings: !c.copier.isDone(), ShareUsed: c.state.ShareUsed(c.Self),
		Batch: c.state.Batch(), Applied: c.state.Number(), Stored: c.storer.stored.Number(), Published: c.headSigner.published,
		Windows: c.storer.closed, Entries: c.state.Size() - c.state.Frontier().Start(), Awaits: c.peers.awaited(), Serves: c.serves(c.state.Batch()), Offered: c.amender.offered,
		Doubted: c.sealer.suspects(), Round: c.voter.agreement.Round(), Unsettled: maps.Clone(c.pool.charged),
		Head: c.state.Head(), Window: c.state.Window(), Signatures: c.headSigner.signatures(), Confirmed: c.peers.confirmed,
		Footprint: Footprint{
			Requests: len(c.door.tickets), Packs: len(c.sealer.packs), Parcels: len(c.pool.all), Settled: len(c.pool.settled),
			Unexamined: len(c.endorser.queue), Candidates: len(c.voter.candidates), Unstored: len(c.storer.queue),
			Heads: len(c.headSigner.heads), Trail: len(c.catchup.trail), Wants: len(c.fetcher.wants),
		},
	}
	for _, p := range c.peers.all {
		s.Footprint.Early += len(p.early)
	}
	s.Self = Peer{Operator: c.Self, Up: true, Recovering: s.Recovering, Published: s.Published, Windows: s.Windows, Load: c.peers.load.For[c.Self], Arrived: c.peers.load.Arrived}
	for number := range (c.inForce().Members() &^ only(c.Self)).All() {
		s.Peers = append(s.Peers, c.peers.describe(number))
	}
	for _, h := range c.pool.all {
		if h.seal != nil {
			s.OldestSeal = max(s.OldestSeal, c.now.Sub(h.sealedAt))
		}
	}
	return s
}

func (ps *peers) describe(number int) Peer {
	p := ps.find(number)
	if p == nil {
		return Peer{Operator: number}
	}
	peer := Peer{
		Operator: number, Up: ps.isInTouch(p), Recovering: p.pulse.Recovering, Published: p.pulse.Published, Windows: p.pulse.Windows,
		Clock: p.pulse.Clock, Load: p.pulse.Load, Arrived: p.arrived, Score: p.score,
	}
	if p.pulse.Echo.Boot == ps.Boot {
		peer.ClockOffset = (p.lag - p.pulse.Lag) / 2 // The two trips cancel.
	}
	return peer
}
