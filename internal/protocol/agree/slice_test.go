package agree

import (
	"bytes"
	"testing"
	"time"
)

type rhythm struct {
	due    bool
	timing Timing
	step   time.Duration
}

func (r *rhythm) Due() bool               { return r.due }
func (r *rhythm) Step() time.Duration     { return r.step }
func (r *rhythm) Timing(*Proposal) Timing { return r.timing }

// newSliceBench is at slice 4, so operator r+1 leads round r here too.
func newSliceBench(t *testing.T, r *rhythm) *bench {
	b := newBench(t)
	b.Instance = New(b.policy, 4, 0, 4, r)
	return b
}

func TestTheLeaderOfASliceFollowsFromItsNumber(t *testing.T) {
	p := newBench(t).policy
	if in := New(p, 4, 9, 6, &rhythm{}); in.Leader(0) != 3 || in.Leader(1) != 4 || in.Leader(2) != 1 {
		t.Errorf("the leaders are %v", in.leaders)
	}
}

func TestNoTimerRunsUntilASliceIsDue(t *testing.T) {
	r := &rhythm{}
	b := newSliceBench(t, r)
	b.expect(0)
	b.expect(time.Hour)
	r.due = true
	b.expect(0)
	b.expect(TimeoutsOf(b.policy, 0, 0).Proposal, "prevote 0 -")
}

func TestAnEarlyProposalWaitsUntilTheTimeout(t *testing.T) {
	for timing, want := range map[Timing]string{Early: "prevote 0 -", Timely: "prevote 0 A"} {
		r := &rhythm{due: true, timing: Early}
		b := newSliceBench(t, r)
		b.propose(0, 'A', -1)
		b.expect(0)
		r.timing = timing
		b.expect(TimeoutsOf(b.policy, 0, 0).Data, want)
	}
}

func TestOnlyAFreshProposalCanBeStale(t *testing.T) {
	b := newSliceBench(t, &rhythm{timing: Stale})
	b.propose(0, 'A', -1)
	b.expect(0, "prevote 0 -")
	b.AddVotes(votes(Prevote, 0, 'A', 1, 2, 3))
	b.AddVotes(votes(Precommit, 0, '-', 1, 2, 3))
	b.propose(1, 'A', 0)
	b.expect(0, "keep 3", "precommit 0 A", "prevote 1 A")
}

func TestAProposalIsNotEvaluatedOnAMereClaimOfPrevotes(t *testing.T) {
	b := newSliceBench(t, &rhythm{})
	b.progress = Invalid // which would show at once
	b.AddVotes(votes(Precommit, 0, '-', 1, 2, 3))
	b.propose(1, 'A', 0)
	b.expect(0, "prevote 0 -", "precommit 0 -")
	b.AddVotes(votes(Prevote, 0, 'A', 1, 2, 3))
	b.expect(0, "prevote 1 -")
}

func TestAnInvalidProposalCostsNoTimeout(t *testing.T) {
	b := newSliceBench(t, &rhythm{})
	b.progress = Invalid
	b.propose(0, 'A', -1)
	b.expect(0, "prevote 0 -")
}

func TestAVoteOnASliceIsNoVoteOnABatch(t *testing.T) {
	p, batch, slice := newBench(t).policy, votes(Prevote, 0, 'A', 1), votes(Prevote, 0, 'A', 1)
	slice[0].Slice = 1
	if bytes.Equal(batch[0].Message(p), slice[0].Message(p)) {
		t.Error("one signature would do for both")
	}
	_, asBatch := ParseVotes(p, slice.Marshal())
	_, asSlice := ParseSliceVotes(p, batch.Marshal())
	if parsed, err := ParseSliceVotes(p, slice.Marshal()); err != nil || parsed[0].Slice != 1 || asBatch == nil || asSlice == nil {
		t.Errorf("as itself: %v; as a batch's: %v; a batch's as a slice's: %v", err, asBatch, asSlice)
	}
}

// Voters do not sync a body, so after a power cut nobody may have the one that they prevoted.
func TestALeaderDoesNotProposeAgainWhatItLacks(t *testing.T) {
	b := newSliceBench(t, &rhythm{})
	b.progress = Missing
	b.AddVotes(votes(Prevote, 0, 'A', 1, 2, 3))
	b.AddVotes(votes(Prevote, 3, '-', 1, 2))
	b.Advance(time.Time{}.Add(time.Hour), b)
	if c := b.rounds[3].proposal; c == nil || c.ValidRound >= 0 {
		t.Errorf("it proposes %+v, and not a body of its own", c)
	}
}

func TestPrevotesForAnotherHeadOpenNoLock(t *testing.T) {
	b := newBench(t)
	b.lock()
	others := votes(Prevote, 1, 'B', 1, 2, 3)
	for _, v := range others {
		v.Value.Window[0]++
	}
	b.round = 2
	b.AddVotes(others)
	b.AddVotes(votes(Prevote, 2, 'B', 1, 2))
	b.propose(2, 'B', 1)
	b.expect(0)
}

func TestTimeoutsAllowForSlowSteps(t *testing.T) {
	b := newSliceBench(t, &rhythm{due: true, step: time.Second / 2})
	b.expect(0)
	b.expect(time.Second)
	b.expect(time.Second/2, "prevote 0 -")
}

// A wrong clock can make a close fail round after round, for days.
func TestADeadLeaderCostsLittleHoweverManyRoundsHaveFailed(t *testing.T) {
	b := newBench(t)
	b.round, b.down = 400, b.down.With(1)
	b.expect(0)
	b.expect(30*time.Second, "prevote 400 -")
}
