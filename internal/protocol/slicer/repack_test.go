package slicer

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

func TestARepackDoesNotWaitForOneThatLeftTheEntryShort(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(5).stalls, c.op(6).refuses, c.op(7).refuses = is[*Sign], notYet("not yet"), notYet("not yet")
	id := c.op(1).submit(c.request())
	c.expect(id, time.Second, Included)
	c.op(1).machine.door.tickets[id].seals++ // as for its last entry, which is never sealed early
	c.op(5).stalls = func(t Task) bool { return is[*Sign](t) || is[*Examine](t) }
	c.op(6).refuses = request.Verdict{}
	c.expect(id, c.op(1).machine.shortWait()+patientWait/2, Complete)
}

// Each lying door can make three such entries.
func TestAnEntryThatGainsNothingDoesNotPutOffTheRepack(t *testing.T) {
	c := newCast(t, instant, 7)
	short := &ticket{entries: []Entry{{Index: 256}}, missing: set(5), shortAt: c.clock}
	if short.note(c.founding, Entry{Index: 257, Validators: set(1, 2, 3, 5, 6)}); short.shortAt != c.clock {
		t.Error("the door waits anew for an operator that has not signed")
	}
	if short.note(c.founding, Entry{Index: 258, Validators: set(1, 2, 3, 4, 6)}); !short.shortAt.IsZero() {
		t.Error("the door does not wait for the validators of a new entry")
	}
}

// Operator 5 missed the one head that 3 and 4 signed, and they have gone since. No quorum can do without it.
func TestOneThatSignsAgainMayValidateTheNextEntry(t *testing.T) {
	d := newCast(t, instant, 7).op(1).machine.door
	for number, signers := range [][]int{{1, 2, 3, 4, 6, 7}, {1, 2, 5, 6, 7}} {
		head := &window.SignedSlice{Slice: &window.Slice{Number: uint64(number + 1), Size: 257}}
		for _, operator := range signers {
			head.Signatures = append(head.Signatures, window.Signature{Operator: operator})
		}
		d.headSigner.synced = append(d.headSigner.synced, head)
	}
	short := &ticket{entries: []Entry{{Index: 256, Door: 1, Validators: set(1, 2, 3, 4, 5)}}}
	if d.judge(short, Signatures{synced: d.headSigner.synced}); !short.gains(d.newest, set(1, 2, 5, 6, 7)) {
		t.Errorf("a second entry must do without %v", short.missing)
	}
}

// Only five had passed the order when it was finalized, and one of them signs no more.
func TestASixthPassMendsAShortEntry(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(5).stalls, c.op(6).refuses, c.op(7).refuses = is[*Sign], notYet("not yet"), notYet("not yet")
	id := c.op(1).submit(c.order(), 1, 2, 3, 4, 5)
	c.expect(id, 10*time.Second, Included)
	c.op(6).refuses = request.Verdict{}
	c.op(1).event(func(machine *Machine) { machine.Passed(id, set(6)) })
	answer := c.expect(id, 2*time.Second, Complete)
	if c.op(1).certificate(answer); !answer.Entry.Validators.Has(6) {
		t.Errorf("validated by %v", answer.Entry.Validators)
	}
}

// The same, but the sixth passer answers three seconds after the others.
func TestARepackWaitsForASlowSixthPasser(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(7).crash()
	c.op(5).stalls = is[*Sign]
	c.op(6).stalls = func(t Task) bool {
		e, ok := t.(*Examine)
		return ok && c.clock.Sub(e.Clock) < 3*time.Second
	}
	id := c.op(1).submit(c.order())
	c.expect(id, 10*time.Second, Complete)
	if entries, _ := c.op(1).find(id); len(entries) != 2 {
		t.Errorf("it has the entries %v", entries)
	}
}

func TestAnEntryIsShortAtOnceIfItsValidatorIsDown(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(5).stalls, c.op(6).refuses, c.op(7).refuses = is[*Sign], notYet("not yet"), notYet("not yet")
	id := c.op(1).submit(c.request())
	c.expect(id, time.Second/2, Included)
	c.op(5).crash()
	c.op(6).refuses = request.Verdict{}
	c.expect(id, c.op(1).machine.shortWait()/2, Complete)
}

func TestASecondEntryDoesNotWaitForOneThatNeverAnswers(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(5).stalls, c.op(6).refuses, c.op(7).stalls = is[*Sign], notYet("not yet"), is[*Examine]
	id := c.op(1).submit(c.request())
	c.expect(id, time.Second, Included)
	c.op(6).refuses = request.Verdict{}
	c.expect(id, c.op(1).machine.shortWait()+time.Second, Complete)
}

func TestANotYetCostsLittleBesideTwoThatNeverAnswer(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(5).refuses, c.op(6).stalls, c.op(7).stalls = notYet("not yet"), is[*Examine], is[*Examine]
	id := c.op(1).submit(c.request())
	c.wait(firstWait / 2)
	c.op(5).refuses = request.Verdict{}
	c.expect(id, 2*firstWait, Complete)
}

// A close can void the parcel that only one has answered.
func TestARequestThatOneOfFiveFindsBarredIsShownToTheRest(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(2).stalls, c.op(6).refuses, c.op(7).refuses = is[*Sign], notYet("not yet"), notYet("not yet")
	id := c.op(1).submit(c.request())
	c.expect(id, time.Second, Included)
	c.op(2).crash()
	c.op(7).crash()
	listed := request.Refusal(request.BadPublicKey, 0, "listed")
	c.op(3).refuses = listed
	c.wait(5 * time.Second)
	for _, a := range c.actors {
		a.refuses = listed
	}
	c.expect(id, 10*time.Second, Rejected)
}

func TestARequestThatFindsItsBatchFullWaitsForTheNext(t *testing.T) {
	c := newCast(t, policy.Policy{Instant: true, Period: time.Minute, Capacity: 3}, 4)
	for range 3 {
		c.op(1).issue()
	}
	id := c.op(1).submit(c.request())
	if c.wait(20 * time.Second); c.op(1).summary().Applied > 4 {
		t.Errorf("a batch of three entries has %d slices", c.op(1).summary().Applied)
	}
	c.passClose()
	c.expect(id, 5*time.Second, Complete)
}
