package slicer

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/request"
)

// An actorsDebt has the held requests that lack an entry. Operator 4 holds none.
type actorsDebt struct{ *actor }

func (d actorsDebt) Any() bool { return slices.ContainsFunc(slices.Collect(maps.Keys(d.held)), d.Has) }

func (d actorsDebt) Has(id request.ID) bool {
	entries, _ := d.find(id)
	return d.held[id] && len(entries) == 0 && d.number != 4
}

func (d actorsDebt) Waited(more time.Duration) time.Duration {
	d.lingered += more
	return d.lingered
}

// upgraded starts operators some time after the close of batch 0, in which a request was held.
func upgraded(t *testing.T, late time.Duration) (*cast, *request.Request) {
	c := newIdleCast(t, hourly, 4)
	r := c.request()
	c.held, c.clock = map[request.ID]bool{r.ID(c.founding): true}, c.founding.Close(0).Add(late)
	for _, a := range c.actors {
		a.boot()
	}
	return c, r
}

func TestTheFirstBatchTakesTheHeldRequestsHoweverLateAndNoOthers(t *testing.T) {
	for _, late := range []time.Duration{-time.Second, time.Second, 3 * time.Hour, 100 * time.Hour} {
		c, r := upgraded(t, late)
		c.wait(3 * time.Second)
		other, order := c.request(), c.order()
		other.Batch, order.Batch = 0, 0
		c.op(1).submit(order)
		unheld := c.op(1).submit(other)
		if a := c.expect(c.op(1).submit(r), 20*time.Second, Complete); a.Entry.Batch != 0 {
			t.Errorf("%v late, the entry is in batch %d", late, a.Entry.Batch)
		}
		if stamp, ok := c.op(1).stamps[order.ID(c.founding)]; ok && stamp == 0 || c.last(unheld).Entry != nil && c.last(unheld).Entry.Batch == 0 {
			t.Errorf("%v late, batch 0 takes a request that was not held", late)
		}
		if open := c.op(1).summary().Batch; open != c.founding.OpenBatch(c.clock) {
			t.Errorf("%v late, batch %d is still open", late, open)
		}
	}
}

func TestABatchPastHalfItsLifeTakesNoHeldRequest(t *testing.T) {
	c, _ := upgraded(t, 8*24*time.Hour)
	if c.wait(maxLull / 2); c.op(1).summary().Batch == 0 {
		t.Error("batch 0 is still open")
	}
}

func TestAHopelessHeldRequestDelaysTheCloseOnlyBriefly(t *testing.T) {
	c, _ := upgraded(t, time.Second)
	if c.wait(maxLull + 5*time.Second); c.op(1).summary().Batch != 1 {
		t.Error("batch 0 is still open")
	}
}

func TestASliceThatIsDatedBackGetsNoVoteWithOldSeals(t *testing.T) {
	c, r := upgraded(t, 3*time.Hour)
	c.lose = func(int, int, *message.Message) bool { return c.last(r.ID(c.founding)).Stage == Sealed }
	c.expect(c.op(1).submit(r), 3*time.Second, Sealed)
	v := c.op(1).machine.voter
	body := &apply.Proposal{Rules: seal.CurrentRules, Number: v.next(), Time: v.lingeringDate()}
	if body.Seals, _ = v.listable(); len(body.Seals) == 0 {
		t.Fatal("no seal waits")
	}
	name := body.Name(c.founding)
	v.candidate(name).body = body
	for _, want := range []agree.Timing{agree.Timely, agree.Stale} {
		seals, _ := v.listable()
		if got := v.Timing(&agree.Proposal{Cut: name}); got != want || (len(seals) > 0) != (want == agree.Timely) {
			t.Errorf("the proposal is %v, want %v, and a leader lists %d seals", got, want, len(seals))
		}
		c.op(1).machine.Tick(c.clock.Add(staleAfter))
	}
}

func TestNoLeaderEndsTheLingering(t *testing.T) {
	c, _ := upgraded(t, time.Second)
	c.wait(2 * time.Second)
	v, closes := c.op(1).machine.voter, c.founding.Close(0)
	for _, date := range []time.Time{closes, closes.Add(-time.Millisecond)} { // No slice could follow the second.
		body := &apply.Proposal{Rules: seal.CurrentRules, Number: v.next(), Time: date}
		v.candidate(body.Name(c.founding)).body = body
		if v.Timing(&agree.Proposal{Cut: body.Name(c.founding)}) == agree.Timely {
			t.Errorf("a slice that is dated %v before the close gets a vote", closes.Sub(date))
		}
	}
}

func TestADoorsWordGetsNoRequestIntoAnOverdueBatch(t *testing.T) {
	c, _ := upgraded(t, 3*time.Hour)
	c.wait(3 * time.Second)
	other, replies := c.request(), 0
	other.Batch = 0
	c.op(1).stalls = func(task Task) bool { // The door packs it all the same.
		if prepare, ok := task.(*Prepare); ok {
			prepare.Items[0].OnlyHeld = false
		}
		return false
	}
	c.lose = func(from, _ int, m *message.Message) bool {
		if reply, ok := m.Body.(*message.Reply); ok {
			if replies++; reply.Endorsement != nil {
				t.Errorf("operator %d endorses it", from)
			}
		}
		return false
	}
	c.op(1).submit(other)
	if c.wait(2 * time.Second); replies == 0 {
		t.Error("nobody was asked")
	}
}

func TestOnlyAHeldRequestsEntryRenewsTheWait(t *testing.T) {
	for _, held := range []bool{false, true} {
		c, _ := upgraded(t, -maxLull-2*time.Second)
		c.wait(maxLull / 2)
		for range 3 {
			r := c.request()
			c.held[r.ID(c.founding)] = held
			c.op(1).submit(r)
			c.wait(2 * time.Second)
		}
		if c.runUntil(c.founding.Close(0).Add(3 * time.Second)); (c.op(1).summary().Batch == 0) != held {
			t.Errorf("held %t: batch %d is open", held, c.op(1).summary().Batch)
		}
	}
}

// inLastBatch begins slices at the close of operator 3's last batch, with one operator down, and a held request at the other doors.
func inLastBatch(t *testing.T, down int, passers ...int) *cast {
	c := newHandover(t, 4, policytest.Evict(3))
	c.runUntil(c.founding.Close(1).Add(-time.Second))
	r := c.request()
	c.held = map[request.ID]bool{r.ID(c.founding): true}
	c.op(down).crash()
	for _, a := range c.actors {
		if a.machine != nil {
			a.machine.Start, a.machine.Owing = a.machine.state, actorsDebt{a}
			a.submit(r, passers...)
		}
	}
	return c
}

func TestTheFirstBatchWaitsForALeaverThatIsLate(t *testing.T) {
	for _, late := range []int{3, 2} { // The leaver's yes is of no use without the other passers'.
		c := inLastBatch(t, late, 1, 2, 3, 4)
		c.op(1).refuses, c.op(4).refuses = notYet("it is checking"), request.Verdict{Problem: request.Connection}
		if c.wait(maxLinger / 2); c.op(1).summary().Batch != 1 {
			t.Errorf("batch 1 has closed without operator %d", late)
		}
		if c.wait(maxLinger); c.op(1).summary().Batch == 1 {
			t.Error("batch 1 is still open")
		}
	}
}

func TestTheFirstBatchWaitsForNoLeaverWhoseYesIsOfNoUse(t *testing.T) {
	for name, passers := range map[string][]int{"it has refused": {1, 2, 4}, "too few others have passed": {1, 3}, "too few others pass": {1, 2, 3, 4}} {
		c := inLastBatch(t, 3, passers...)
		c.op(2).refuses = request.Verdict{Problem: request.Connection}
		c.op(4).refuses = c.op(2).refuses
		if c.wait(maxLull + 5*time.Second); c.op(1).summary().Batch == 1 {
			t.Errorf("%s, and batch 1 is still open", name)
		}
	}
}

func TestTheFirstBatchWaitsOnlyForAPasserThatIsAwayBesideALeaver(t *testing.T) {
	for name, passers := range map[string][]int{"the leaver is no passer": {1, 2, 4}, "no passer is away": {1, 2, 3}} {
		c := inLastBatch(t, 4, passers...)
		c.op(2).refuses = notYet("it is checking")
		if c.wait(maxLull + 5*time.Second); c.op(1).summary().Batch == 1 {
			t.Errorf("%s, and batch 1 is still open", name)
		}
	}
}

func TestRestartsDoNotProlongTheWaitForALeaver(t *testing.T) {
	c := inLastBatch(t, 3, 1, 2, 3)
	for c.clock.Before(c.founding.Close(1).Add(maxLinger + time.Minute)) {
		for _, number := range []int{1, 2, 4} {
			c.op(number).machine.linger = linger{} // as after a restart
		}
		c.wait(time.Minute)
	}
	if c.op(1).summary().Batch == 1 {
		t.Error("batch 1 is still open")
	}
}

func TestKnownBugALeaverThatIsOverFiveMinutesLateMissesItsBatch(t *testing.T) {
	c := inLastBatch(t, 3, 1, 2, 3)
	var failure error
	if c.wait(maxLinger + time.Minute); c.op(1).summary().Batch != 1 {
		failure = errors.New("batch 1 has closed without the leaver")
	}
	knownbug.Shows(t, failure)
}
