// Package apply turns a decided proposal into a slice: which requests get an entry, which
// revocations are granted, and the head that operators sign.
//
// [Slice] is a pure function. It reads no clock and no index of the log, and has no rule
// about names or keys. An endorser answers for all that the log had when it endorsed, so a
// [State] needs only the few slices for which an endorsement lasts.
//
// What a slice did is a [Change], from which [State.Next] makes the same head. An operator that
// restarts or catches up needs only those, and no parcel.
package apply

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// MaxSkew is how far from a slice's time the clock of an endorsement may be.
const MaxSkew = 5 * time.Minute

// A State is all that agreement needs after a slice. It is immutable.
type State struct {
	opening
	head     *window.Slice // nil at slice 0
	rules    seal.Rules    // of that slice
	frontier mtc.Frontier
	entries  [][]byte // of the last slice
	endings  ending.Chain

	// The rest is of the open batch.
	requests    mtc.Hash // the chain of its records
	entered     mtc.Hash // the chain of its entries' records alone
	revocations mtc.Hash // the chain of what its slices have revoked
	grants      GrantChain
	revoked     pile
	recent      recent
	shares      shares
}

// An opening is what stays the same through a batch.
type opening struct {
	policy   *policy.Policy // with every amendment that a window has recorded, and no other
	window   *window.Window // the last; nil in batch 0
	unproven policy.Set
	closed   mtc.Hash // the chain of the records of the last batch's entries

	// The rest is zero unless the window was made under [seal.Rules1] or later.
	closedUnder  seal.Rules
	closedGrants GrantChain   // those of the last batch
	endedBefore  ending.Chain // all the endings up to the window
}

func (o opening) state(edge mtc.Edge) *State {
	s := &State{opening: o, rules: o.closedUnder, endings: o.endedBefore, frontier: edge.Open()}
	if o.window != nil {
		s.head = o.window.Slice()
	}
	return s
}

// Found returns slice 0 of a new log.
func Found(p *policy.Policy) *State { return opening{policy: p.Founding()}.state(mtc.Edge{}) }

// After returns slice 0 of a log whose last window is w, in format 1 or 2. The edge is the
// log's at w, and unproven are the newcomers that have yet to sign.
func After(p *policy.Policy, w *window.Window, edge mtc.Edge, unproven policy.Set) *State {
	return opening{policy: p.At(w.Number + policy.Delay), window: w, unproven: unproven}.state(edge)
}

// Policy returns the newest policy that a window has recorded. It may not be in force yet.
func (s *State) Policy() *policy.Policy { return s.policy }

// Head returns the head of the last slice, or nil at slice 0.
func (s *State) Head() *window.Slice { return s.head }

// Rules returns the version that the last slice named. No later one can name an earlier version.
func (s *State) Rules() seal.Rules { return s.rules }

// Window returns the last window, or nil in batch 0.
func (s *State) Window() *window.Window { return s.window }

// Frontier returns the log's right edge, with the null entries that open the batch.
func (s *State) Frontier() mtc.Frontier { return s.frontier }

// Size returns the index that the next entry will have.
func (s *State) Size() uint64 { return s.frontier.Size() }

// Entries returns those that the last slice added, if [Slice] or [State.Next] made s.
func (s *State) Entries() [][]byte { return s.entries }

// Unproven returns the newcomers of whose signatures the log has no proof.
func (s *State) Unproven() policy.Set { return s.unproven }

// Revocations returns all that the open batch has revoked. It takes time in proportion to that.
func (s *State) Revocations() *revocation.List { return s.revoked.merged() }

// Number returns that of the last slice.
func (s *State) Number() uint64 {
	if s.head == nil {
		return 0
	}
	return s.head.Number
}

// Batch returns the number of the open batch.
func (s *State) Batch() uint64 {
	if s.window == nil {
		return 0
	}
	return s.window.Number + 1
}

// Time returns that of the last slice. Slice 0 has the opening of its batch.
func (s *State) Time() time.Time {
	if s.head == nil {
		return s.policy.Opening(s.Batch())
	}
	return time.UnixMilli(s.head.Time).UTC()
}

// Earliest returns the least time that the next slice can have, unless it closes the batch.
func (s *State) Earliest() time.Time { return s.Time().Add(s.policy.Tick()) }

// Closes reports whether the next slice closes the batch if it has that time.
func (s *State) Closes(t time.Time) bool { return !t.Before(s.policy.Close(s.Batch())) }

// Lapsed reports whether an endorsement can count in no later slice.
func (s *State) Lapsed(e *seal.Endorsement) bool {
	return e.Parcel.Batch < s.Batch() || e.Slice+s.policy.Lapse() <= s.Number() || s.Time().Sub(e.Clock) > MaxSkew
}

// counts reports whether an endorsement of the open batch counts in the next slice, at time t.
func (s *State) counts(e *seal.Endorsement, t time.Time) bool {
	return !s.Lapsed(e) && s.opened() <= e.Slice && e.Slice <= s.Number() && t.Sub(e.Clock).Abs() <= MaxSkew
}

// opened returns the number of the slice that closed the last batch.
func (s *State) opened() uint64 {
	if s.window == nil {
		return 0
	}
	return s.window.Closing.Number
}
