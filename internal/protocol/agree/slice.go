package agree

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A Rhythm says when a slice is expected, and whether a proposal fits the moment.
// Safety rests on none of its answers.
type Rhythm interface {
	// Due reports whether the leader of round 0 should have proposed. Timers start then.
	Due() bool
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

// NewSlice starts the agreement on a slice of a batch, for which p is in force. The
// members lead in turn, whatever is known of them: liars could frame an honest one.
func NewSlice(p *policy.Policy, self int, batch, slice uint64, rhythm Rhythm) *Instance {
	in := New(p, self, batch, 0)
	members := slices.Collect(p.Members().All())
	first := slice % uint64(len(members))
	in.slice, in.rhythm, in.leaders = slice, rhythm, slices.Concat(members[first:], members[:first])
	return in
}

// SliceTimeouts is [TimeoutsOf] for a slice. A round has syncs in it, so even a hasty one allows for slow disks.
func SliceTimeouts(p *policy.Policy, round int) Timeouts {
	unit := max(p.Tick(), 500*time.Millisecond) * time.Duration(1+max(0, round-p.Faults()))
	return Timeouts{Proposal: unit * 3 / 4, Data: unit, Prevotes: unit, Votes: unit / 4}
}

func (in *Instance) timeouts() Timeouts {
	if in.rhythm == nil {
		return TimeoutsOf(in.policy, in.round)
	}
	return SliceTimeouts(in.policy, in.round)
}

// ready reports whether the wait for a proposal has begun.
func (t *turn) ready() bool {
	if t.rhythm == nil {
		_, ok := t.host.Cut()
		return ok
	}
	return t.round > 0 || t.rhythm.Due()
}

// has reports whether a leader can propose a value again. Only a precommit puts a slice's body on
// disk, so one that a quorum prevoted can be lost everywhere. Whoever is locked on it has it.
func (t *turn) has(cut mtc.Hash) bool {
	if t.rhythm == nil {
		return true
	}
	_, progress := t.host.Yield(cut)
	return progress == Done
}

// citesNothing reports whether a slice's proposal cites prevotes that are not here. Until they
// are, a leader could use the claim to have a stale proposal fetched.
func (t *turn) citesNothing(c *Proposal) bool {
	if t.rhythm == nil || c.ValidRound < 0 {
		return false
	}
	r := t.rounds[c.ValidRound]
	return r == nil || r.quorum[Prevote] == nil || r.quorum[Prevote][0].Value.Cut != c.Cut
}

func (t *turn) timing(c *Proposal) Timing {
	if t.rhythm == nil || c.ValidRound >= 0 {
		return Timely
	}
	return t.rhythm.Timing(c)
}

// label keeps what is signed for a slice apart from what is signed for a batch.
func label(kind string, slice uint64) string {
	if slice == 0 {
		return kind
	}
	return "slice " + kind
}

func writeHeight(w *wire.Writer, batch, slice uint64) {
	if w.U64(batch); slice != 0 {
		w.U64(slice)
	}
}

func readSlice(r *wire.Reader, sliced bool) (slice uint64) {
	if !sliced {
		return 0
	}
	if slice = r.Slice(); slice == 0 {
		r.Fail("slices are numbered from 1")
	}
	return slice
}
