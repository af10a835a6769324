package slicer

import (
	"errors"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/ending/endingtest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func (a *actor) end(e *ending.Ending) request.ID {
	return a.submit(e.Request(a.founding.OpenBatch(a.clock)))
}

func (c *cast) requestBy(key int) *request.Request {
	r := c.request()
	r.Account = sealtest.Account(key).SPKI
	return r
}

func (c *cast) expectObstacle(id request.ID, after time.Duration, want error) {
	c.Helper()
	if got := c.expect(id, after, Rejected).Obstacle; !errors.Is(got, want) {
		c.Fatalf("the ending is rejected for %v, want %v", got, want)
	}
}

func TestOfTwoEndingsAtOnceOneWins(t *testing.T) {
	for _, instant := range []bool{true, false} {
		for want, rival := range map[error]*ending.Ending{ending.ErrEnded: sealtest.Change(1, 1, 3), ending.ErrTaken: sealtest.Change(3, 3, 2)} {
			c := newCast(t, policy.Policy{Instant: instant, Period: time.Hour}, 7)
			c.op(7).crash() // No wait for it, or for the close, may hold an ending up.
			c.wait(5 * time.Second)
			first, second := c.op(1).end(sealtest.Change(1, 1, 2)), c.op(2).end(rival)
			if c.wait(2 * time.Second); c.last(first).Stage != Granted {
				first, second = second, first
			}
			c.expect(first, 0, Granted)
			c.expectObstacle(second, 0, want)
			if count := c.op(3).summary().Endings.Count; count != 1 {
				t.Errorf("the log has %d endings", count)
			}
		}
	}
}

func TestARepeatedEndingIsGrantedAtAnyDoorAndAnyTime(t *testing.T) {
	c, e := newCast(t, policy.Policy{Instant: true}, 4), sealtest.Deactivation(1, 1)
	for door := 1; door <= 4; door++ {
		c.expect(c.op(door).end(e), 5*time.Second, Granted)
		c.passClose()
		c.passClose()
	}
	if count := c.op(1).summary().Endings.Count; count != 1 {
		t.Errorf("the log has %d endings", count)
	}
}

func TestOnlyASignedSliceAnswersAnEnding(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.op(1).issue()
	c.op(3).stalls, c.op(4).stalls = is[*Sign], is[*Sign]
	first := c.op(1).end(sealtest.Change(1, 1, 2))
	c.wait(3 * time.Second)
	second := c.op(2).end(sealtest.Deactivation(1, 1))
	if c.wait(3 * time.Second); c.op(2).summary().Endings.Count != 1 || c.last(first).Stage.Final() || c.last(second).Stage.Final() {
		t.Fatalf("before a quorum has signed, the endings are %v and %v", c.last(first).Stage, c.last(second).Stage)
	}
	c.op(3).stalls = nil
	c.expect(first, time.Second, Granted)
	c.expectObstacle(second, 0, ending.ErrEnded)
}

func TestAnEndingWaitsForTheChangeBeforeIt(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.lose = func(_, _ int, m *message.Message) bool {
		if m.Kind == message.SliceParcel {
			t.Fatal("an ending is packed that no endorser could take")
		}
		return false
	}
	last := c.op(1).end(sealtest.Deactivation(1, 2))
	c.expect(last, time.Minute, 0)
	c.lose = nil
	c.op(2).end(sealtest.Change(1, 1, 2))
	c.expect(last, 4*time.Second, Granted)
}

func TestAnEndingThatOldRecordsRefuseCastsNoDoubt(t *testing.T) {
	c := newCast(t, hourly, 7)
	for _, operator := range []int{5, 6} {
		c.op(operator).refuses = request.Refusal(request.Unauthorized, 0, "the key was deactivated")
	}
	c.op(7).crash()
	c.wait(5 * time.Second)
	id := c.op(1).end(sealtest.Change(1, 1, 2))
	if c.expect(id, 10*time.Second, 0); c.op(1).summary().Doubted&set(5, 6) != 0 {
		t.Errorf("the door doubts the passes of %v", c.op(1).summary().Doubted)
	}
	c.op(7).refuses = c.op(5).refuses
	c.op(7).boot()
	c.expectObstacle(id, time.Minute, ending.ErrRefused)
}

func TestADoorWhoseShareIsSpentSaysSo(t *testing.T) {
	c := newCast(t, policy.Policy{Instant: true, Period: time.Hour, Capacity: 3}, 4)
	for range 3 {
		c.op(1).issue()
	}
	large := func(key int) *ending.Ending { // The cast checks no signature.
		e := sealtest.Change(2*key, 2*key, 2*key+1)
		e.Signed = make([]byte, ending.MaxSigned)
		return e
	}
	fit := apply.ChangesShare / large(0).Record(1).Size()
	for key := range fit {
		c.op(1).end(large(key))
	}
	c.wait(8 * time.Second)
	c.expectObstacle(c.op(1).end(large(fit)), time.Second, ending.ErrNoRoom)
	c.expect(c.op(1).end(large(0)), time.Second, Granted)
	c.expect(c.op(1).end(sealtest.Deactivation(-1, -1)), 2*time.Second, Granted)
	c.expect(c.op(2).end(large(fit)), 2*time.Second, Granted)
}

func TestAnOperatorCopiesAllEndingsBeforeItSaysYes(t *testing.T) {
	for name, lose := range map[string]func(*actor){
		"its disk":  func(a *actor) { a.disk = newDisk() },
		"its table": func(a *actor) { a.endings = new(endingtest.Store) },
		"nothing":   func(*actor) {},
	} {
		t.Run("having lost "+name, func(t *testing.T) {
			c := newCast(t, policy.Policy{Instant: true, Period: 20 * time.Second}, 4)
			c.expect(c.op(1).end(sealtest.Change(1, 1, 2)), 3*time.Second, Granted)
			c.op(4).crash()
			c.expect(c.op(1).end(sealtest.Deactivation(1, 2)), 5*time.Second, Granted)
			for range 2*c.founding.Lifetime + keepBehind {
				c.passClose()
			}
			lose(c.op(4))
			c.lose = func(from, to int, m *message.Message) bool {
				page, ok := m.Body.(*message.Endings)
				if ok && from == 1 { // It lies, and the others are cut off.
					page.Page.Records[len(page.Page.Records)-1] = sealtest.Deactivation(3, 3).Record(1)
				}
				return ok && from != 1
			}
			c.op(4).boot()
			c.wait(10 * time.Second)
			for range 2 {
				if a := c.op(1).issue(); a.Entry.Validators.Has(4) {
					t.Fatal("it says yes without the endings")
				}
			}
			if s := c.op(4).summary(); c.op(4).leaps == 0 || !s.LacksEndings || !s.Forgetful {
				t.Fatalf("after %d leaps it stands at %+v", c.op(4).leaps, s)
			}
			c.lose = nil
			c.wait(10 * time.Second)
			c.op(3).crash()
			c.wait(2 * time.Second)
			c.expect(c.op(4).submit(c.requestBy(3)), 5*time.Second, Complete)
			c.expectObstacle(c.op(4).end(sealtest.Change(1, 1, 5)), time.Second, ending.ErrEnded)
			if history, err := ending.History(c.op(4).table().At(2), sealtest.Account(1).Thumbprint); len(history) != 2 || c.op(4).summary().Forgetful {
				t.Errorf("it has %d endings, or is forgetful: %v", len(history), err)
			}
		})
	}
}

func TestANewcomerCopiesTheEndings(t *testing.T) {
	c := newCast(t, policy.Policy{Instant: true, Period: 20 * time.Second}, 4)
	c.expect(c.op(1).end(sealtest.Change(1, 1, 2)), 3*time.Second, Granted)
	for range 2*c.founding.Lifetime + keepBehind {
		c.passClose()
	}
	c.op(1).amend(policytest.Evict(4), policytest.Admit(5))
	c.passClose()
	c.wait(time.Second)
	c.hire().boot()
	c.passClose()
	c.wait(3 * time.Second)
	c.op(4).crash()
	c.op(3).crash()
	c.wait(3 * time.Second)
	c.expect(c.op(5).end(sealtest.Change(1, 2, 3)), 8*time.Second, Granted)
	c.expectObstacle(c.op(5).end(sealtest.Deactivation(1, 1)), time.Second, ending.ErrEnded)
	if c.op(5).leaps == 0 {
		t.Error("it has replayed the first change, and not copied it")
	}
}

// With an empty seat, the door's own note of the expiry would be objection enough.
func TestAnEndingThatExpiresIsNotCalledRefused(t *testing.T) {
	c := newCast(t, policy.Policy{Instant: true, Period: 20 * time.Second}, 4)
	c.op(1).amend(policytest.Evict(4))
	for range 3 {
		c.passClose()
	}
	id := c.op(1).end(sealtest.Deactivation(1, 2))
	if a := c.expect(id, 5*c.founding.Period, Rejected); a.Obstacle != nil {
		t.Errorf("it is rejected for %v", a.Obstacle)
	}
}

func TestAnOrderWhoseSealAnEndingHasVoidedIsOpposed(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.expect(c.op(1).submit(c.request()), c.founding.Tick()/2, Complete)
	r := c.order()
	r.Account = sealtest.Account(1).SPKI
	c.op(2).end(sealtest.Deactivation(1, 1))
	c.wait(time.Millisecond) // Both seals then wait for the next slice.
	id := c.op(1).submit(r)
	if c.expect(id, 3*time.Second, Opposed); c.answers[id][0].Stage != Sealed {
		t.Errorf("it was never sealed: %+v", c.answers[id])
	}
}
