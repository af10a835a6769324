package slicer

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

var hourly = policy.Policy{Instant: true, Period: time.Hour}

// propose has the leader of round 0 propose a body. That of slice 1 is operator 2.
func (c *cast) propose(body *apply.Proposal) {
	leader := int(body.Number)%len(c.actors) + 1
	proposal := &agree.Proposal{Operator: leader, Slice: body.Number, ValidRound: -1, Cut: body.Name(c.founding)}
	proposal.Signature = sealtest.Signer(c.founding, leader)(proposal.Message(c.founding))
	for to := range (c.founding.Members() &^ set(leader)).All() {
		c.forge(leader, to, message.SliceBody, body)
		c.forge(leader, to, message.SliceProposal, proposal)
	}
}

func TestWhichTimesAVoterTakes(t *testing.T) {
	for name, test := range map[string]struct {
		at, dated time.Duration // from the start
		taken     bool
	}{
		"now":                   {10 * time.Minute, 10 * time.Minute, true},
		"four minutes ago":      {10 * time.Minute, 6 * time.Minute, true},
		"six minutes ago":       {10 * time.Minute, 4 * time.Minute, false},
		"within the timeout":    {time.Minute, time.Minute + 1500*time.Millisecond, true},
		"ahead":                 {time.Minute, time.Minute + 10*time.Second, false},
		"a close that is early": {time.Hour - 10*time.Second, time.Hour, false},
		"before the first tick": {time.Minute, time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newIdleCast(t, hourly, 4)
			c.clock = c.founding.Start.Add(test.at - time.Second)
			for _, a := range c.actors {
				a.boot()
			}
			c.wait(time.Second)
			c.op(2).machine = nil
			dated := c.founding.Start.Add(test.dated)
			c.propose(&apply.Proposal{Rules: seal.CurrentRules, Number: 1, Time: dated})
			c.op(1).submit(c.request())
			c.wait(5 * time.Second)
			if first := c.op(1).steps[1].Change; first == nil || first.Time.Equal(dated) != test.taken {
				t.Errorf("slice 1 is %+v", first)
			}
		})
	}
}

// burst submits at once more requests than one parcel has bytes for.
func (a *actor) burst() {
	a.event(func(c *Machine) {
		for range 2 * seal.MaxParcelSize / request.MaxProofSize {
			r := a.request()
			r.Proof = make([]byte, request.MaxProofSize)
			c.Submit(r, a.newest.Everyone())
		}
	})
}

func TestALeaderCannotHaveAllFetchSettledParcelsAgain(t *testing.T) {
	c := newCast(t, hourly, 4)
	seals, fetched := map[mtc.Hash]*seal.Seal{}, 0
	c.lose = func(_, _ int, m *message.Message) bool {
		if s, ok := m.Body.(*seal.Seal); ok {
			seals[s.Parcel.Name] = s
		} else if m.Kind == message.SliceWant {
			fetched++
		}
		return false
	}
	c.op(1).burst()
	c.wait(3 * time.Second)
	next := c.op(1).summary().Applied + 1
	c.op(int(next)%4 + 1).machine = nil
	c.propose(&apply.Proposal{Rules: seal.CurrentRules, Number: next, Time: c.clock, Seals: slices.Collect(maps.Values(seals))})
	if c.wait(3 * time.Second); len(seals) < 2 || fetched > 0 {
		t.Errorf("%d seals were listed again, and caused %d fetches", len(seals), fetched)
	}
}

// A replay does not say which parcels its slices settled.
func TestAnOperatorThatHasReplayedListsNoOldSeals(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.lose = dropping(everyone, set(4), message.SliceProposal, message.SliceVotes, message.SlicePulse)
	c.op(1).issue()
	c.op(1).issue()
	c.lose = nil
	if c.wait(10 * time.Second); c.op(4).summary().Applied != 2 || c.op(4).summary().OldestSeal != 0 {
		t.Errorf("got %+v", c.op(4).summary())
	}
}

func TestALeaderWithASlowClockStillLeads(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.op(3).skew = -30 * time.Second
	c.op(1).issue()
	if c.op(1).issue(); c.op(1).machine.voter.last[0].Round != 0 {
		t.Error("its round failed")
	}
}

// All stop with a lock and no decision, for longer than any endorsement or proposal lasts by a clock.
func TestALockOutlastsAnOutage(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.op(4).refuses = notYet("not yet")
	c.lose = func(_, _ int, m *message.Message) bool {
		votes, ok := m.Body.(agree.Votes)
		return ok && votes[0].Step == agree.Precommit
	}
	r := c.request()
	c.op(2).submit(r)
	c.wait(c.founding.Tick() * 6 / 10)
	for _, a := range c.actors {
		if a.summary().Applied != 0 {
			t.Fatal("decided too soon")
		}
		a.crash()
	}
	c.wait(2 * time.Hour)
	c.lose = nil
	for _, number := range []int{1, 3, 4} { // The door, which also led, stays down.
		c.op(number).boot()
	}
	c.wait(10 * time.Second)
	if entries, _ := c.op(4).find(r.ID(c.founding)); len(entries) != 1 || c.op(4).summary().Batch != 2 {
		t.Errorf("the request has the entries %v, and batch %d is open", entries, c.op(4).summary().Batch)
	}
}

func TestNobodyVotesUntilAQuorumHasSignedTheLastSlice(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.op(3).stalls, c.op(4).stalls = is[*Sign], is[*Sign]
	c.expect(c.op(1).submit(c.request()), 2*time.Second, Sealed)
	id := c.op(1).submit(c.request())
	if c.expect(id, 5*time.Second, Sealed); c.op(1).summary().Applied != 1 {
		t.Errorf("slice %d is decided", c.op(1).summary().Applied)
	}
	c.op(3).stalls = nil
	c.expect(id, 2*time.Second, Complete)
}

func TestASealThatOnlyItsDoorHasIsListed(t *testing.T) {
	c := newCast(t, hourly, 7)
	c.lose = dropping(set(1), everyone, message.SliceSeal)
	c.expect(c.op(1).submit(c.request()), 15*time.Second, Complete)
}

func TestOneDoorsParcelsTakeABudgetAndLapse(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.op(4).crash()
	flood := func(count int) {
		for range count {
			item := sealtest.Wrap(c.founding, c.request())
			c.forge(4, 1, message.SliceParcel, seal.Pack(c.founding, 4, 0, 0, []seal.Item{item}, sealtest.Signer(c.founding, 4)))
		}
		c.settle()
	}
	flood(Budget/leastCost + 10)
	if s := c.op(1).summary(); s.Unsettled[4] != Budget {
		t.Fatalf("operator 1 holds %d bytes of the door's", s.Unsettled[4])
	}
	c.op(2).issue()
	c.wait(2 * time.Minute)
	if s := c.op(1).summary(); s.Unsettled[4] != 0 || s.Applied != c.founding.Lapse() {
		t.Errorf("after %d slices it holds %d bytes", s.Applied, s.Unsettled[4])
	}
}

func TestAParcelThatIsGivenUpCostsNoSlices(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.op(3).refuses, c.op(4).refuses = notYet("not yet"), notYet("not yet")
	c.op(1).submit(c.request())
	if c.wait(2 * time.Minute); c.op(2).summary().Applied != 0 || c.op(2).summary().Footprint.Parcels == 0 {
		t.Errorf("got %+v", c.op(2).summary())
	}
}

func TestAParcelWithNoYesIsNotStored(t *testing.T) {
	c := newCast(t, hourly, 7)
	c.op(7).refuses = notYet("not yet")
	c.lose = dropping(everyone, set(1), message.SliceReply)
	c.op(1).submit(c.request())
	c.wait(500 * time.Millisecond)
	if six, seven := len(c.op(6).wal), len(c.op(7).wal); six != 1 || seven != 0 || c.op(7).summary().Footprint.Parcels != 0 {
		t.Errorf("one that said yes has %d writes, and one that said no has %d", six, seven)
	}
}

func TestTwoHeadsForOneNumberAreEvidence(t *testing.T) {
	c := newCast(t, hourly, 4)
	rival := *c.op(1).issue().Signed.Slice
	rival.Proposal[0]++
	_, key := policytest.Keys(4, 0).Signers()
	signature, err := window.SignSlice(c.founding, &rival, 4, key, c.clock)
	c.check(err)
	for range 2 {
		c.forge(4, 1, message.SliceSigned, &window.SignedSlice{Slice: &rival, Signatures: []window.Signature{signature}})
	}
	if c.settle(); len(c.op(1).proofs) != 1 {
		t.Fatalf("%d proofs are kept", len(c.op(1).proofs))
	}
	if f, err := evidence.Check(c.founding, message.NewVerifier(), c.op(1).proofs[0]); err != nil || f.Operators != set(4) {
		t.Errorf("the proof shows %v, %v", f, err)
	}
}

// With two down, the last to precommit has a quorum with its own. A power cut can take that one back.
func TestNoStoreTakesASliceBeforeItsLastPrecommitIsSynced(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(6).crash()
	c.op(7).crash()
	var precommitted policy.Set
	c.lose = func(from, to int, m *message.Message) bool {
		votes, _ := m.Body.(agree.Votes)
		if to == 5 && votes != nil && votes[0].Step == agree.Precommit {
			precommitted = precommitted.With(from)
			return false
		}
		return to == 5 && votes != nil && precommitted.Len() < 4 // Pulses bring it the prevotes.
	}
	staged := false
	c.op(5).sees = func(r Ready) {
		precommits := slices.ContainsFunc(r.Writes, func(w Write) bool {
			kind, body, _ := message.Split(w.Raw)
			votes, err := agree.ParseSliceVotes(c.founding, body)
			return kind == message.SliceVotes && err == nil && votes[0].Operator == 5 && votes[0].Step == agree.Precommit
		})
		if i := slices.IndexFunc(r.Tasks, is[*Append]); i >= 0 && precommits {
			if staged = true; IsEarly(r.Tasks[i]) {
				t.Error("the slice is appended beside the write of the precommit that decides it")
			}
		}
	}
	if c.expect(c.op(1).submit(c.request()), 5*time.Second, Complete); !staged {
		t.Error("operator 5 did not decide by its own precommit")
	}
}
