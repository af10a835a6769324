package agree

import (
	"time"

	"github.com/lantern-trust/lantern/mtc"
)

// A Rhythm says when a slice is expected, and whether a proposal fits the moment.
// Safety rests on none of its answers.
type Rhythm interface {
	// Due reports whether the leader of round 0 should have proposed. Timers start then.
	Due() bool
	// Step returns how long a quorum has lately taken to sync a statement and bring it here.
	Step() time.Duration
	// Timing judges a fresh proposal. A value that a quorum has prevoted for is never judged again.
	Timing(*Proposal) Timing
}

// Timing is what a voter makes of a proposal's moment.
type Timing int

const (
	Timely Timing = iota
	Early         // wait, but only until the timeout
	Stale         // vote nil, and fetch nothing
)

// has reports whether a leader can propose a value again. Only a precommit puts a slice's body on
// disk, so one that a quorum prevoted can be lost everywhere. Whoever is locked on it has it.
func (t *turn) has(cut mtc.Hash) bool {
	_, progress := t.host.Yield(cut)
	return progress == Done
}

// citesNothing reports whether a slice's proposal cites prevotes that are not here. Until they
// are, a leader could use the claim to have a stale proposal fetched.
func (t *turn) citesNothing(c *Proposal) bool {
	if c.ValidRound < 0 {
		return false
	}
	r := t.rounds[c.ValidRound]
	return r == nil || r.quorum[Prevote] == nil || r.quorum[Prevote][0].Value.Cut != c.Cut
}

func (t *turn) timing(c *Proposal) Timing {
	if c.ValidRound >= 0 {
		return Timely
	}
	return t.rhythm.Timing(c)
}
