package slicer

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

func TestNothingIsSaidBeforeRecoveryEnds(t *testing.T) {
	c := newCast(t, hourly, 7)
	c.op(7).crash()
	c.op(7).boot()
	c.lose = func(from, to int, m *message.Message) bool {
		if from == 7 && (m.Kind == message.SliceReply || m.Kind == message.SliceSigned) {
			t.Errorf("it sends a message of kind %d", m.Kind)
		}
		if votes, ok := m.Body.(agree.Votes); ok && votes[len(votes)-1].Operator == 7 {
			t.Error("it votes")
		}
		return to == 7 && from > 3 && m.Kind == message.SlicePulse // Three answers are one too few.
	}
	c.op(1).issue()
	c.lose = nil
	if c.wait(time.Second); c.op(7).summary().Recovering || !c.op(1).machine.headSigner.tip().Signers().Has(7) {
		t.Error("it has not recovered, and signed")
	}
}

func TestALostDiskGetsItsVotesBack(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.op(4).crash()
	c.lose = func(from, _ int, m *message.Message) bool {
		votes, ok := m.Body.(agree.Votes)
		return ok && from != 2 && votes[0].Step == agree.Precommit
	}
	id := c.op(1).submit(c.request())
	c.settle()
	c.op(2).crash() // It has led, prevoted and precommitted.
	c.op(2).disk = newDisk()
	c.op(2).boot()
	for c.op(2).summary().Recovering {
		c.wait(time.Millisecond)
	}
	if proposals, votes := c.op(2).machine.voter.agreement.Gossip(2); c.op(2).summary().Applied == 0 && (len(proposals) != 1 || len(votes) < 2) {
		t.Errorf("it has recovered with the proposals %v and the votes %v", proposals, votes)
	}
	c.lose = nil
	c.expect(id, 5*time.Second, Complete)
	for _, a := range c.actors {
		if len(a.proofs) > 0 {
			t.Errorf("operator %d has seen it contradict itself", a.number)
		}
	}
}

func TestAnOperatorIsForgetfulUntilItHasSignedTwoNewSlices(t *testing.T) {
	c := newCast(t, hourly, 4)
	for range 3 { // The first may have been proposed before its start.
		if !c.op(4).summary().Forgetful {
			t.Fatalf("it is trusted after %d slices", c.op(4).summary().Applied)
		}
		c.op(1).issue()
	}
	if c.op(4).summary().Forgetful {
		t.Error("it is still forgetful")
	}
}

func TestNothingGrowsWithTheNumberOfSlices(t *testing.T) {
	c := newCast(t, instant, 4)
	old := c.op(4).backup()
	var sizes [3]int // the greatest of each, since the log shrinks with every snapshot
	for i := range sizes {
		for range 2 * snapshotEvery {
			c.op(1).issue()
			sizes[i] = max(sizes[i], len(c.op(2).wal))
		}
	}
	if held := c.op(2).summary().Footprint; sizes[2] > sizes[1]*11/10 || held.Heads > lateSlices+2 || held.Settled > int(c.founding.Lapse()) {
		t.Errorf("the write-ahead log had %v writes, and the slicer holds %+v", sizes, held)
	}

	for _, d := range []*disk{c.op(4).disk, old} {
		c.op(4).crash()
		c.op(4).disk = d
		c.op(4).boot()
		c.wait(2 * time.Second)
		if got := c.op(4).issue().Entry.Validators; got != c.founding.Members() {
			t.Errorf("after a restart, validated by %v", got)
		}
	}
}

// A start reads the whole write-ahead log, which is mostly parcels.
func TestASnapshotLeavesNoLapsedParcelAndEverySettledOnesName(t *testing.T) {
	c := newCast(t, policy.Policy{Instant: true, Period: time.Hour}, 4)
	for range 4*snapshotEvery + 2 {
		c.op(1).issue()
	}
	a := c.op(2)
	for _, w := range a.wal {
		if kind, _, _ := message.Split(w.Raw); kind == message.SliceParcel && w.Until < a.machine.snapshot {
			t.Fatalf("it has a parcel that lapsed with slice %d, and a snapshot of slice %d", w.Until, a.machine.snapshot)
		}
	}
	settled := a.summary().Footprint.Settled
	a.crash()
	if a.boot(); a.summary().Footprint.Settled != settled || settled != int(c.founding.Lapse()) {
		t.Errorf("it knew of %d settled parcels, and now of %d", settled, a.summary().Footprint.Settled)
	}
}

func TestARestartTakesUpOnlyTheHeadsThatAreStillOfUse(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.op(2).stalls = is[*Prune] // A real log drops only whole files.
	for range snapshotEvery + 1 {
		c.op(1).issue()
	}
	c.op(2).crash()
	if c.op(2).boot(); c.op(2).summary().Footprint.Heads > lateSlices+3 {
		t.Errorf("it holds %+v", c.op(2).summary().Footprint)
	}
}

func TestAnEmptyOperatorReplaysOnlyALifetimeAndCanTeachAnother(t *testing.T) {
	c := newCast(t, policy.Policy{Instant: true, Period: 10 * time.Second}, 4)
	var last Answer
	for range 12 {
		last = c.op(1).issue()
		c.passClose()
	}
	for _, test := range []struct{ pupil, teacher int }{{4, 1}, {3, 4}} {
		a := c.op(test.pupil)
		a.crash()
		a.disk = newDisk()
		a.boot()
		c.lose = dropping(set(a.number), everyone&^set(test.teacher), message.SliceRecall)
		c.wait(4 * time.Second)
		entries, _ := a.find(last.ID)
		if s := a.summary(); s.Recovering || s.Stored != c.op(1).summary().Stored || a.leaps != 1 || len(entries) != 1 || len(a.steps) > 2*int(c.founding.Lifetime+2) {
			t.Fatalf("operator %d has leapt %d times, and replayed %d slices: %+v", a.number, a.leaps, len(a.steps), s)
		}
	}
}

// It is near enough to replay, but the only peers left have leapt over its batch, and need it for their quorum.
func TestAnOperatorLeapsOverWhatNoPeerCanReplay(t *testing.T) {
	c := newCast(t, policy.Policy{Instant: true, Period: 10 * time.Second}, 4)
	c.passClose()
	c.passClose()
	c.op(4).crash()
	for range c.founding.Lifetime + 3 {
		c.passClose()
	}
	for _, a := range c.actors[1:3] {
		a.crash()
		a.disk = newDisk()
		a.boot()
	}
	c.lose = dropping(set(4), everyone, message.SliceRecall)
	c.op(4).boot()
	c.wait(2 * time.Second)
	c.op(1).crash()
	c.lose = nil
	c.wait(3 * c.founding.Period)
	if c.op(4).issue(); c.op(2).leaps != 1 || c.op(4).leaps != 1 {
		t.Errorf("they have leapt %d and %d times", c.op(2).leaps, c.op(4).leaps)
	}
}

// Its entry is in a batch that the door leaps over.
func TestARequestIsNotRejectedByAnIndexWithAGap(t *testing.T) {
	c := newCast(t, policy.Policy{Instant: true, Period: 10 * time.Second}, 4)
	id := c.op(1).submit(c.order())
	c.lose = func(_, to int, m *message.Message) bool { return to == 1 && m.Kind != message.SliceReply }
	c.wait(8 * c.founding.Period)
	c.lose = nil
	c.expect(id, 2*c.founding.Period, Forgotten)
	if entries := c.op(2).windows[0].Head().Size(); entries != 1 || c.op(1).leaps != 1 {
		t.Errorf("batch 0 has %d entries, and the door has leapt %d times", entries, c.op(1).leaps)
	}
}

func TestALiarsPastIsNotTaken(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.op(4).crash()
	for range 3 {
		c.op(1).issue()
	}
	lies := 0
	c.lose = func(from, _ int, m *message.Message) bool {
		if links, ok := m.Body.(message.Changes); ok && lies < 2 {
			links[0].Change.Records[0].Validators = set(1, 2, 4)
			lies++
		}
		return false
	}
	c.op(4).boot()
	if c.wait(3 * time.Second); lies != 2 || *c.op(4).machine.state.Head() != *c.op(1).machine.state.Head() {
		t.Errorf("after %d lies it is at slice %d", lies, c.op(4).summary().Applied)
	}
}

// Keys that have been retired one by one can come to be a quorum of a past batch.
func TestAHeadOfAPastBatchIsNoTarget(t *testing.T) {
	c := newCast(t, instant, 4)
	head := *c.op(1).issue().Signed.Slice
	c.passClose()
	head.Number = c.op(1).summary().Applied + 1
	c.forge(4, 1, message.SliceSigned, c.signedBy(head, 2, 3, 4))
	c.op(1).issue()
}

func TestAWindowThatWasMissedIsPublishedWithItsSignatures(t *testing.T) {
	c := newCast(t, instant, 4)
	c.lose = dropping(everyone, set(4), message.SliceSigned)
	c.passClose()
	c.op(4).crash()
	c.lose = nil
	c.passClose()
	c.op(1).issue()
	c.op(4).boot()
	c.wait(2 * time.Second)
	for batch := range uint64(2) {
		if w := c.op(4).windows[batch]; w == nil || w.Verify(c.founding) != nil {
			t.Errorf("window %d is not published", batch)
		}
	}
}

func TestTheFirstSliceFollowsAWindowOfAnEarlierFormat(t *testing.T) {
	for _, format := range []window.Format{window.Format1, window.Format2} {
		ca := policytest.NewCA(policy.Policy{Period: time.Minute})
		ca.Format = format
		ca.Issue()
		ca.Issue()
		c := newIdleCast(t, policy.Policy{}, 7)
		c.start, c.clock = apply.After(c.founding, ca.Window, ca.Frontier().Before(), 0), c.founding.Close(1)
		for _, a := range c.actors {
			a.boot()
		}
		id := c.op(1).submit(c.request())
		c.passClose()
		c.expect(id, 0, Complete)
		c.check(c.op(2).windows[2].Extends(ca.Window))
	}
}
