package slicer

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// missSlices has operator 4 start after that many, and returns their signed heads.
func (c *cast) missSlices(count int) (heads []*window.SignedSlice) {
	c.op(4).crash()
	for range count {
		heads = append(heads, c.op(1).issue().Signed)
	}
	c.op(4).boot()
	return heads
}

func TestALiarThatGivesOneHeadAtATimeIsNotAskedAgain(t *testing.T) {
	c, asks := newCast(t, hourly, 4), 0
	c.missSlices(8)
	c.lose = func(from, _ int, m *message.Message) bool {
		heads, ok := m.Body.(message.Heads)
		if ok && from == 1 {
			m.Body, asks = heads[:1], asks+1
		}
		return ok && asks == 0
	}
	if c.wait(3 * time.Second); asks != 1 || c.op(4).summary().Applied != 8 {
		t.Errorf("it has asked the liar %d times, and has %d slices", asks, c.op(4).summary().Applied)
	}
}

func TestALiarCannotSetThePaceByShowingOneSignedHeadAtATime(t *testing.T) {
	c := newCast(t, hourly, 4)
	for _, head := range c.missSlices(12)[:6] {
		c.forge(1, 4, message.SliceSigned, head)
		c.wait(200 * time.Millisecond)
	}
	if got := c.op(4).summary().Applied; got != 12 {
		t.Errorf("it has %d slices", got)
	}
}

// accuses checks that an operator keeps one proof, and against whom.
func (a *actor) accuses(want policy.Set) {
	if a.Helper(); len(a.proofs) != 1 {
		a.Fatalf("operator %d keeps %d proofs", a.number, len(a.proofs))
	}
	if f, err := evidence.Check(a.newest, message.NewVerifier(), a.proofs[0]); err != nil || f.Operators != want {
		a.Errorf("the proof shows %v, %v", f, err)
	}
}

func TestTwoHeadsAreEvidenceThoughTheFalseOneComesFirst(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.op(4).stalls = is[*Sign]
	rival := *c.op(1).issue().Signed.Slice
	rival.Proposal[0]++
	c.forge(4, 1, message.SliceSigned, c.signedBy(rival, 4))
	c.settle()
	c.op(4).stalls = nil
	c.settle()
	c.op(1).accuses(set(4))
}

func TestTwoVotesAreEvidenceThoughOneComesAfterTheDecision(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.op(1).issue()
	vote := &agree.Vote{Operator: 4, Slice: 1, Step: agree.Prevote}
	vote.Signature = sealtest.Signer(c.founding, 4)(vote.Message(c.founding))
	c.forge(4, 1, message.SliceVotes, agree.Votes{vote})
	c.settle()
	c.op(1).accuses(set(4))
}

// Operator 4 lies, and has the keys that 1 and 2 have retired.
func TestAFalseHeadOfRetiredKeysIsNotTaken(t *testing.T) {
	c := newCast(t, instant, 4)
	for operator := 1; operator <= 2; operator++ {
		c.op(1).amend(policytest.Rotate(operator))
		c.passClose()
		c.passClose()
	}
	for range lateSlices {
		c.op(1).issue()
	}
	forged := *c.op(1).windows[1].SignedSlice().Slice
	forged.Number++
	forged.Proposal[0]++
	c.forge(4, 3, message.SliceSigned, c.signedBy(forged, 1, 2, 4))
	c.settle()
	for _, h := range c.op(3).machine.headSigner.heads {
		if h.hash == forged.Hash() {
			t.Fatal("it has taken the head")
		}
	}
	c.op(3).accuses(set(1, 2, 4))
}

// Each parcel has the same one good request, to which its door denies its own yes, so that a slice settles it with no entry.
func TestADoorCannotHaveJunkWrittenWithoutEnd(t *testing.T) {
	c := newCast(t, hourly, 4)
	items := []seal.Item{sealtest.Wrap(c.founding, c.request())}
	for range 30 {
		r := c.request()
		r.Proof, r.Batch = make([]byte, 32<<10), 9
		items = append(items, sealtest.Wrap(c.founding, r))
	}
	a, serial := c.op(1), uint64(0)
	parcel := seal.Pack(c.founding, 4, 0, 0, items, sealtest.Signer(c.founding, 4))
	writes := func() bool {
		next := *parcel
		serial++
		next.Name[0], next.Name[1] = byte(serial), byte(serial>>8)
		a.wal = nil
		a.event(func(machine *Machine) { machine.Receive(4, &message.Message{Body: &next}) })
		c.settle()
		a.machine.pool.drop(func(*pooled) bool { return true })
		return len(a.wal) > 0
	}
	for writes() {
		if serial > 100 {
			t.Fatal("it has written 100 MB for one request")
		}
	}
	if got := c.op(4).issue().Entry.Validators; !got.Has(1) { // Others can leave an honest door large orders that get no entry.
		t.Errorf("the same door's small parcel is validated by %v", got)
	}
	if got := c.op(2).issue().Entry.Validators; !got.Has(1) {
		t.Errorf("another door's request is validated by %v", got)
	}
	if c.wait(10 * time.Second); !writes() {
		t.Error("the door is refused for good")
	}
}

// No timer runs in an idle log.
func TestALeaderCannotAgeAProposalByHoldingItsBodyBack(t *testing.T) {
	c := newCast(t, hourly, 7)
	c.op(2).crash()
	item := sealtest.Wrap(c.founding, c.request())
	body := &apply.Proposal{Rules: seal.CurrentRules, Number: 1, Time: c.clock, Seals: []*seal.Seal{c.sealAs(2, set(1, 3, 4, 5), item)}}
	c.lose = dropping(set(2), everyone, message.SliceBody)
	c.propose(body)
	c.wait(staleAfter + time.Second)
	c.lose = nil
	c.propose(body)
	c.wait(time.Second)
	if entries, _ := c.op(1).find(item.ID); len(entries) > 0 {
		t.Errorf("it has the entries %v", entries)
	}
}
