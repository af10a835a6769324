package agree

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// value returns the value that a letter stands for, or nil for '-'.
func value(letter byte) Value {
	if letter == '-' {
		return Value{}
	}
	return Value{Cut: mtc.Hash{letter}, Window: mtc.Hash{letter, 1}}
}

func letter(cut mtc.Hash) byte { return max(cut[0], '-') }

func votes(step Step, round int, letter byte, operators ...int) (list Votes) {
	for _, operator := range operators {
		list = append(list, &Vote{Operator: operator, Round: round, Step: step, Value: value(letter), Signature: make([]byte, ed25519.SignatureSize)})
	}
	return list
}

// A bench is operator 4 of 4, whose own cut is Z. It is at slice 4, so operator r+1 leads round r.
type bench struct {
	*Instance
	t        *testing.T
	now      time.Time
	progress Progress
	down     policy.Set
	said     []string
}

func newBench(t *testing.T) *bench {
	p, _ := policytest.New(policy.Policy{}, 4)
	return &bench{Instance: New(p, 4, 0, 4, &rhythm{due: true}), t: t, now: p.Start, progress: Done}
}

func (b *bench) Cut() (mtc.Hash, bool)                   { return value('Z').Cut, true }
func (b *bench) Yield(cut mtc.Hash) (mtc.Hash, Progress) { return value(cut[0]).Window, b.progress }
func (b *bench) Reachable(operator int) bool             { return !b.down.Has(operator) }
func (b *bench) Keep(v Votes)                            { b.say("keep %d", len(v)) }
func (b *bench) Propose(c *Proposal)                     { b.say("propose %c from %d", letter(c.Cut), c.ValidRound) }

func (b *bench) Vote(v *Vote) {
	b.say("%s %d %c", []string{"prevote", "precommit"}[v.Step], v.Round, letter(v.Value.Cut))
}

func (b *bench) say(format string, args ...any) {
	b.said = append(b.said, fmt.Sprintf(format, args...))
}

func (b *bench) propose(round int, letter byte, validRound int) {
	b.AddProposal(&Proposal{Operator: b.Leader(round), Round: round, ValidRound: validRound, Cut: value(letter).Cut})
}

// expect lets time pass, and checks all that the operator then says.
func (b *bench) expect(after time.Duration, want ...string) {
	b.t.Helper()
	b.now, b.said = b.now.Add(after), nil
	if b.Advance(b.now, b); !slices.Equal(b.said, want) {
		b.t.Fatalf("said %q, want %q", b.said, want)
	}
}

// lock leaves the operator locked on A, and in round 1.
func (b *bench) lock() {
	b.propose(0, 'A', -1)
	b.AddVotes(votes(Prevote, 0, 'A', 1, 2))
	b.AddVotes(votes(Precommit, 0, '-', 1, 2, 3))
	b.expect(0, "prevote 0 A", "keep 3", "precommit 0 A")
}

func TestDecidesOnAQuorumOfPrecommits(t *testing.T) {
	b := newBench(t)
	b.propose(0, 'A', -1)
	b.AddVotes(votes(Prevote, 0, 'A', 1))
	b.expect(0, "prevote 0 A")
	b.AddVotes(votes(Prevote, 0, 'A', 2))
	b.AddVotes(votes(Precommit, 0, 'A', 1))
	if b.expect(0, "keep 3", "precommit 0 A"); b.Decision() != nil {
		t.Fatal("decided on two precommits")
	}
	b.AddVotes(votes(Precommit, 0, 'A', 3))
	if d := b.Decision(); len(d) != 3 || d[0].Value != value('A') {
		t.Errorf("decided %v", d)
	}
}

func TestLockYieldsOnlyToALaterQuorum(t *testing.T) {
	b := newBench(t)
	b.lock()
	b.propose(1, 'B', -1)
	b.expect(0, "prevote 1 -")

	b.AddVotes(votes(Prevote, 2, 'B', 1))
	b.propose(2, 'B', 1)
	b.expect(0, "precommit 1 -") // No prevote yet: round 1's quorum is only claimed.
	b.AddVotes(votes(Prevote, 1, 'B', 1, 2, 3))
	b.expect(0, "prevote 2 B")
}

func TestLeaderProposesWhatAQuorumPrevoted(t *testing.T) {
	b := newBench(t)
	b.lock()
	b.AddVotes(votes(Prevote, 3, '-', 1))
	b.expect(0) // One operator in round 3 may be a liar.
	b.AddVotes(votes(Precommit, 3, '-', 2))
	b.expect(0, "propose A from 0", "prevote 3 A")
}

func TestRestartFollowsFromOwnVotes(t *testing.T) {
	for want, prevoters := range map[string][]int{"prevote 1 -": {1, 2, 4}, "prevote 1 B": {4}} {
		b := newBench(t)
		b.AddVotes(votes(Prevote, 0, 'A', prevoters...)) // After a lost disk, the quorum may be gone.
		b.AddVotes(votes(Precommit, 0, 'A', 4))
		b.propose(0, 'C', -1)
		b.expect(0)
		b.AddVotes(votes(Precommit, 0, '-', 1, 2, 3))
		b.propose(1, 'B', -1)
		b.expect(0, want)
	}
}

func TestAbstainsInARoundThatAPeerIsStillIn(t *testing.T) {
	b := newBench(t)
	b.AddVotes(votes(Prevote, 2, '-', 4)) // All that the peers have left of our votes.
	b.expect(0)
	b.AddVotes(votes(Precommit, 0, '-', 1, 2))
	b.expect(0, "prevote 0 -", "precommit 0 -")
	if _, gossip := b.Gossip(1); !slices.ContainsFunc(gossip, func(v Votes) bool { return v[0].Round == 0 && len(v) == 3 }) {
		t.Error("the votes that end round 0 are not passed on to a peer in it")
	}
}

func TestMakesUpForALostPrevote(t *testing.T) {
	b := newBench(t)
	b.propose(0, 'A', -1)
	b.AddVotes(votes(Precommit, 0, 'A', 4))
	b.expect(0, "prevote 0 -")
}

func TestTimeouts(t *testing.T) {
	b := newBench(t)
	b.round = 1 // the first that is not hasty
	wait := TimeoutsOf(b.policy, 1, 0)
	b.propose(1, 'A', -1)
	b.progress = Missing
	b.expect(0)
	b.expect(wait.Data - 1)
	b.expect(1, "prevote 1 -")

	b.AddVotes(votes(Prevote, 1, 'A', 1, 2))
	b.expect(0)
	b.expect(wait.Votes, "precommit 1 -")

	b.down = b.down.With(3)
	b.expect(time.Hour)
	b.AddVotes(votes(Precommit, 1, '-', 1, 3))
	b.expect(0, "prevote 2 -")
}

func TestHastyRoundIsLeftAtTheFirstSignOfFailure(t *testing.T) {
	b := newBench(t)
	b.AddVotes(votes(Prevote, 0, '-', 1))
	b.expect(0) // That may be a liar.
	b.AddVotes(votes(Prevote, 0, '-', 2))
	b.propose(1, 'B', -1)
	b.expect(0, "prevote 0 -", "precommit 0 -", "prevote 1 B")

	b = newBench(t)
	b.propose(0, 'A', -1)
	b.AddVotes(votes(Prevote, 0, 'A', 1))
	b.AddVotes(votes(Prevote, 0, '-', 2))
	b.expect(0, "prevote 0 A")
	b.expect(TimeoutsOf(b.policy, 0, 0).Prevotes - 1) // A quick liar must not outrun a far operator.
	b.expect(1, "precommit 0 -")
}

func TestTimeoutsGrowOnceFaultyLeadersCannotExplainThem(t *testing.T) {
	b := newBench(t)
	b.progress = Missing
	for round, wait := range []time.Duration{time.Second, time.Second, 2 * time.Second, 3 * time.Second, 4 * time.Second} {
		b.propose(round, 'A', -1)
		b.expect(0)
		b.expect(wait - 1)
		b.expect(1, fmt.Sprintf("prevote %d -", round))
		b.AddVotes(votes(Prevote, round, '-', 1, 2, 3))
		b.expect(0, fmt.Sprintf("precommit %d -", round))
		b.AddVotes(votes(Precommit, round, '-', 1, 2, 3))
	}
}

func TestNoPrecommitForAnotherWindow(t *testing.T) {
	b := newBench(t)
	others := votes(Prevote, 0, 'A', 1, 2, 3)
	for _, v := range others {
		v.Value.Window = mtc.Hash{9}
	}
	b.propose(0, 'A', -1)
	b.AddVotes(others)
	b.expect(0, "prevote 0 A")
	b.expect(TimeoutsOf(b.policy, 0, 0).Prevotes, "precommit 0 -")
}

func TestLiars(t *testing.T) {
	b := newBench(t)
	if news, _ := b.AddProposal(&Proposal{Operator: 2, ValidRound: -1}); news {
		t.Error("took a proposal from one that does not lead")
	}
	b.propose(0, 'A', -1)
	if _, rival := b.AddProposal(&Proposal{Operator: 1, ValidRound: -1, Cut: value('B').Cut}); rival == nil {
		t.Error("missed a second proposal")
	}
	if news, _ := b.AddVotes(votes(Prevote, roundsAhead+1, 'A', 1)); news {
		t.Error("kept a lone vote for a distant round")
	}
	b.AddVotes(votes(Precommit, 0, 'B', 1))
	if _, conflicts := b.AddVotes(votes(Precommit, 0, 'A', 1, 2, 3)); len(conflicts) != 1 || b.Decision() == nil {
		t.Errorf("a whole quorum with a double voter gave %d conflicts and the decision %v", len(conflicts), b.Decision())
	}
}

func FuzzParse(f *testing.F) {
	p, _ := policytest.New(policy.Policy{}, 4)
	f.Add(votes(Precommit, 2, 'A', 1, 2, 4).Marshal())
	f.Add(votes(Prevote, 0, '-', 3, 3).Marshal())
	f.Add((&Proposal{Operator: 1, Round: 4, ValidRound: 3, Signature: make([]byte, ed25519.SignatureSize)}).Marshal())
	f.Fuzz(func(t *testing.T, b []byte) {
		if c, err := ParseProposal(p, b); err == nil && (!bytes.Equal(c.Marshal(), b) || c.ValidRound >= c.Round) {
			t.Errorf("accepted %+v", c)
		}
		list, err := ParseVotes(p, b)
		if err != nil {
			return
		}
		var voters policy.Set
		for _, v := range list {
			voters = voters.With(v.Operator)
		}
		if !bytes.Equal(list.Marshal(), b) || voters.Len() != len(list) {
			t.Errorf("accepted %d votes of %v", len(list), voters)
		}
	})
}
