// Package liar turns an honest operator into a lying one, from the outside. A [Liar] stands between
// the real slicer and its peers, and holds the operator's keys, so its lies are properly signed.
//
// It does no I/O, and reads no clock. The simulator draws a liar's [Tricks] from its seed, and
// a [Script] takes them from a scenario, for a real process.
//
//	liar.go     the tricks, and the way of each message
//	witness.go  lies as an endorser, a signer and a source of the past
//	door.go     lies as a front door
//	leader.go   lies as a leader and a voter
//	noise.go    replays and floods
//	script.go   a scenario's lies; forge.go has their requests, and clients.go their answers to owners
package liar

import (
	"math/rand/v2"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/seeded"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// Tricks is a set of ways to lie.
type Tricks uint32

// The tricks. Of those that an endorser has, the first in the set is played.
const (
	YesToAll         Tricks = 1 << iota
	NoToAll                 // with a final no
	YesThatLapses           // from a slice or a time that a door may accept, and a slice does not
	NoEndorsements          // nor any other reply
	OppositeVerdicts        // to its targets

	NoSignatures
	SignsForTargets
	SignsFalseHeads

	PlaysDumb   // tells its targets that nothing has happened, to end their recovery early
	Boasts      // of slices that there are not
	ClaimsSyncs // of every signature
	CriesWolf   // that it waits for a slice
	ClaimsRoom

	Withholds  // parcels, bodies and the past, from all but its targets
	ForgesPast // for those who are catching up
	DropsSeals // its own among them
	TwoSeals   // shows its targets another seal of each of its parcels

	Usurps     // leads with proposals of its own, and votes for whatever each peer does
	Censors    // leads with empty slices
	VotesAmiss // for a head that the proposal does not yield
	Stalls     // sends its proposals, votes and signatures just before the timeout
	Replays    // the messages of the last batches, and packs their requests anew

	DripsPast // one slice of it for each question
)

// A World is what a liar knows, and acts on.
type World interface {
	// Policy returns the newest.
	Policy() *policy.Policy
	Tip() Tip
	Now() time.Time
	After(time.Duration, func())
	Send(to policy.Set, raw []byte)
	// Signer signs with the peer key that an operator has in a policy, if the liar can.
	Signer(keys *policy.Policy, operator int) seal.Signer
	// Cosign signs a head as the liar, unless it cannot.
	Cosign(*window.Slice) (window.Signature, bool)
	// Played says that a trick has just changed something.
	Played(Tricks)
	// Made tells of a message of the liar's making, whether or not it is ever sent.
	Made(raw []byte)
}

// A Tip is where the log stands.
type Tip struct {
	Batch    uint64 // the open one
	Slice    uint64 // the last that is decided
	OpenedBy uint64 // the slice that closed the batch before
	Earliest time.Time
}

// A Liar is one operator's lies. It is for one goroutine at a time, and its fields may change between calls.
type Liar struct {
	Tricks  Tricks
	Targets policy.Set
	// Everyone are the operators that it may talk to, and Ring those whose keys it has.
	Everyone, Ring policy.Set
	// Amendments are for its closes, whether or not they are due.
	Amendments []*policy.Amendment
	// Greedy has it list every seal that it has, and not a sample.
	Greedy bool
	// Forged has the parcels for which the ring has made up endorsements.
	Forged map[mtc.Hash]bool

	world World
	dice
	self int

	door
	leader
	past archive
}

type dice = seeded.Dice

// New returns a liar with no tricks.
func New(self int, w World, source *rand.Rand) *Liar {
	return &Liar{
		Everyone: w.Policy().Everyone(), Ring: only(self), world: w, dice: dice{Rand: source}, self: self,
		door: door{replies: map[mtc.Hash][]*seal.Endorsement{}}, Forged: map[mtc.Hash]bool{},
	}
}

func only(operator int) policy.Set { return policy.Set(0).With(operator) }

func frame(kind message.Kind, body interface{ Marshal() []byte }) []byte {
	return message.Join(kind, body.Marshal())
}

func (l *Liar) has(t Tricks) bool { return l.Tricks&t != 0 }

// plays is has for a trick that is played if the liar has it.
func (l *Liar) plays(t Tricks) bool {
	if l.has(t) {
		l.world.Played(l.Tricks & t)
	}
	return l.has(t)
}

func (l *Liar) signer(batch uint64) seal.Signer {
	return l.world.Signer(l.world.Policy().At(batch), l.self)
}

// Outgoing takes what the liar's slicer means to send to a peer, and sends what the liar likes. It may change m.
func (l *Liar) Outgoing(to int, m *message.Message) {
	l.remember(m)
	raw := l.rewrite(to, m)
	if raw == nil {
		return
	}
	if timeout := l.timeoutFor(m); timeout > 0 && l.plays(Stalls) {
		l.world.After(timeout*9/10, func() { l.world.Send(only(to), raw) })
	} else {
		l.world.Send(only(to), raw)
	}
}

// rewrite returns what a peer gets in place of a message, or nil.
func (l *Liar) rewrite(to int, m *message.Message) []byte {
	keep := true
	switch b := m.Body.(type) {
	case *seal.Parcel:
		keep = b.Door == l.self && l.Targets.Has(to) || !l.plays(Withholds)
	case *message.Reply:
		return l.rewriteReply(to, b)
	case *seal.Seal:
		return l.rewriteSeal(to, b)
	case *apply.Proposal:
		keep = l.Targets.Has(to) || !l.plays(Withholds)
	case *agree.Proposal:
		if keep = b.Operator != l.self || !l.plays(Usurps|Censors); !keep {
			l.usurp(b.Batch, b.Slice, b.Round)
		}
	case agree.Votes:
		return l.rewriteVotes(b)
	case *window.SignedSlice:
		return l.rewriteSignatures(to, b)
	case *message.Pulse:
		return l.rewritePulse(to, b)
	case message.Heads, message.Changes, *message.Opening, *message.Records, *message.Endings:
		if l.plays(ForgesPast) {
			return l.forgePast(m)
		}
		if l.plays(DripsPast) {
			return drip(m)
		}
		keep = !l.plays(Withholds)
	}
	if !keep {
		return nil
	}
	return m.Raw
}

// Incoming lets the liar answer a peer behind the back of its slicer, which gets m unchanged.
func (l *Liar) Incoming(from int, m *message.Message) {
	l.remember(m)
	switch b := m.Body.(type) {
	case *seal.Parcel:
		if from == b.Door {
			l.endorse(b)
		}
	case *message.Reply:
		l.collect(b)
	case *seal.Seal:
		l.Hoard(b)
	case agree.Votes:
		l.echo(from, b)
	case *message.Pulse:
		l.leadUnasked(b)
	}
}
