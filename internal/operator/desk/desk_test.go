package desk

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

func TestRequestIsCheckedOnlyWhileItsOwnerCalls(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		ctx := o.t.Context()
		o.want(o.call(ctx, 4*time.Second, o.entries("senior")), "[in line]", 4*time.Second)
		gone, cancel := context.WithCancel(ctx)
		o.call(gone, time.Minute, o.entries("gone"))
		cancel()
		juniors := o.call(ctx, time.Minute, o.entries("a", "b"))
		o.allow(1)
		o.wantChecked("while the first two are away", "a")

		greetings, _ := o.Recognize(ctx, o.entries("senior", "stranger"))
		if !greetings[0].Known || greetings[1].Known {
			o.t.Errorf("got %+v", greetings)
		}
		senior := o.call(ctx, time.Minute, o.entries("senior", "senior"))
		o.allow(1)
		o.want(senior, "[certificate certificate]", 0)
		o.want(juniors, "[certificate in line]", time.Minute/4)
		o.wantChecked("in the end", "a", "senior")
	})
}

func TestRevocationStandsInNoLine(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		list := o.revocations("a")
		o.want(o.call(o.t.Context(), time.Minute, list), "[certificate]", 0)
	})
}

func (o *office) wantTurnedAway(count int64) {
	o.t.Helper()
	if got := o.turnedAway.Load(); got != count {
		o.t.Errorf("%d are counted as refused, want %d", got, count)
	}
}

func TestClosedDoorSendsItsLineElsewhere(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		waiting := o.call(o.t.Context(), time.Second, o.entries("a"))
		set[error](o, &o.closed, &api.RetryError{Reason: "no quorum"})
		o.Shut()
		o.want(waiting, "[refused]", 0)
		if _, err := o.Recognize(o.t.Context(), o.entries("b")); err == nil {
			o.t.Error("a closed door has proofs checked")
		}
		o.wantTurnedAway(2)
	})
}

func TestHostWithAQueueHoldsUpNobodyElse(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.queued, "crowded")
		crowded := o.call(o.t.Context(), time.Minute, o.entries("crowded"))
		other := o.call(o.t.Context(), time.Minute, o.entries("other"))
		o.allow(1)
		o.want(other, "[certificate]", 0)
		o.allow(1)
		time.Sleep(3 * time.Second)
		set(o, &o.queued, "")
		o.want(crowded, "[certificate]", timerTick)
	})
}

func TestARequestIsNotPutOffForItsCallsOtherCertificates(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.queued, "crowded")
		result := o.call(o.t.Context(), 4*time.Second, o.entries("crowded", "other"))
		o.allow(2)
		time.Sleep(1910 * time.Millisecond) // not at the instant when the host's line is served
		set(o, &o.queued, "")
		o.want(result, "[certificate certificate]", 100*time.Millisecond)
	})
}

func TestOneSourceCannotFillABatch(t *testing.T) {
	inOffice(t, 2, func(o *office) {
		ctx := o.t.Context()
		o.allow(100)
		set(o, &o.stage, slicer.Rejected) // with nobody's no
		o.want(o.call(ctx, time.Minute, o.entries("a", "b")), "[refused refused]", 0)
		set(o, &o.stage, slicer.Complete)
		o.want(o.call(ctx, time.Minute, o.entries("a", "b")), "[certificate certificate]", 0)
		o.want(o.call(ctx, time.Minute, o.entries("c")), "[refused]", 0)
		greetings, _ := o.Recognize(ctx, o.entries("c"))
		if retry, ok := errors.AsType[*api.RetryError](greetings[0].Err); !ok || !time.Now().Add(retry.After).Equal(o.policy.Close(o.policy.OpenBatch(time.Now()))) {
			o.t.Errorf("got %v", greetings[0].Err)
		}
		o.wantTurnedAway(2)
		other := o.entries("c")
		other[0].Source = "there"
		o.want(o.call(ctx, time.Minute, other), "[certificate]", 0)
		time.Sleep(o.policy.Period)
		o.want(o.call(ctx, time.Minute, o.entries("d", "e")), "[certificate certificate]", 0)
	})
}

func TestNoRequestIsTooDearForASourceThatHasSentNothing(t *testing.T) {
	inOffice(t, 100, func(o *office) {
		dear, many := o.revocations("a", "b"), new(api.Origin)
		for i := range uint64(100) {
			many.Indexes = append(many.Indexes, 1000*i)
		}
		for i, e := range dear {
			e.Request.Revocation = many.Revocation()
			dear[i].ID = e.Request.ID(o.policy)
		}
		o.allow(100)
		o.want(o.call(o.t.Context(), time.Minute, dear[:1]), "[certificate]", 0)
		o.want(o.call(o.t.Context(), time.Minute, dear[1:]), "[refused]", 0)
	})
}

func TestFullLineTellsThoseThatItDrops(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.mu.Lock()
		o.line = line.New[waiter](3, o.record, func(line.Owner) line.Weights { return line.Weights{Source: 1, Account: 1} })
		o.mu.Unlock()
		greedy := o.call(o.t.Context(), time.Second, o.entries("a", "b", "c"))
		if greetings, _ := o.Recognize(o.t.Context(), o.entries("a", "d")); greetings[0].Err != nil || greetings[1].Err == nil {
			o.t.Errorf("got %+v", greetings)
		}
		modest := o.entries("e")
		modest[0].Source = "there"
		o.call(o.t.Context(), time.Second, modest)
		o.want(greedy, "[in line in line refused]", time.Second)
		o.wantTurnedAway(2)
	})
}

func TestOrdersHaveTurnsAsThereIsRoom(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		turns := make(chan string, 4)
		join := func(name string) func() bool {
			return o.Join(line.Owner{Source: name, Account: name}, []string{name, "www"}, request.HTTP01, func(bool) { turns <- name })
		}
		want := func(when string, want int) {
			o.t.Helper()
			if synctest.Wait(); len(turns) != want {
				o.t.Fatalf("%s: %d have had turns, want %d", when, len(turns), want)
			}
		}
		first, second := join("a"), join("b")
		join("c")
		want("with no room", 0)
		o.allow(2)
		want("with room for two names", 1)
		if first() || !second() {
			o.t.Error("only the second is in time to leave")
		}
		o.Lag(2)
		o.allow(2)
		want("while names lag", 1)
		o.Lag(-2)
		o.allow(0)
		if want("when they have caught up", 2); <-turns+<-turns != "ac" {
			o.t.Error("the wrong orders had turns")
		}
	})
}

func TestBothDoorsShareTheSocketsByStanding(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		turns := make(chan string, 4)
		join := func(name string) {
			o.Join(line.Owner{Source: name, Account: name}, []string{name}, request.HTTP01, func(bool) { turns <- name })
		}
		o.sockets = line.ByStanding{line.Passed: 100}
		o.Note(line.Owner{Account: "regular"}, true)
		o.allow(100)
		join("regular")
		synctest.Wait()
		for _, name := range []string{"a", "b", "c"} {
			join(name)
		}
		defer o.call(context.Background(), time.Minute, o.entries("d", "e", "f"))()
		if o.wantChecked("with no sockets for strangers"); len(turns) != 1 || <-turns != "regular" || !o.Busy() {
			o.t.Fatal("only the account that has passed should have had a turn, and the desk be busy")
		}
		for range 4 {
			o.sockets[line.Unknown] = max(o.sockets[line.Unknown], 1) + 1
			o.allow(0)
		}
		if o.wantChecked("with four, one for each source", "d"); len(turns) != 3 {
			o.t.Errorf("%d orders have had turns", len(turns))
		}
	})
}

func TestStrangersStepAsideSoonerAtABusyHost(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.queued = "elsewhere"
		o.allow(100)
		o.Note(line.Owner{Account: "good"}, true)
		o.Note(line.Owner{Account: "bad"}, false)
		for _, name := range []string{"bad", "new", "good"} {
			o.Join(line.Owner{Source: name, Account: name}, []string{name}, request.HTTP01, func(bool) {})
			synctest.Wait()
		}
		if w := locked(o, &o.withins); len(w) != 3 || w[0] >= w[1] || w[1] >= w[2] {
			o.t.Errorf("they may queue for %v", w)
		}
	})
}

func TestLineThatHasJustStoppedIsNotTakenToBeLong(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		owner := line.Owner{Source: "a", Account: "a"}
		for range 100 {
			o.Join(owner, []string{"a"}, request.HTTP01, func(bool) {})
		}
		time.Sleep(30 * time.Second)
		early := o.Expect(owner)
		if time.Sleep(90 * time.Second); early != time.Minute || o.Expect(owner) != 4*time.Minute {
			t.Errorf("an owner is told to expect %v, and later %v", early, o.Expect(owner))
		}
	})
}

func TestDeskIsBusyForAWhileAfterWorkHasHadToWait(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		want := func(when string, want bool) {
			o.t.Helper()
			if synctest.Wait(); o.Busy() != want {
				o.t.Errorf("%s: busy is %v", when, !want)
			}
		}
		join := func() { o.Join(line.Owner{}, []string{"a.test"}, request.HTTP01, func(bool) {}) }
		o.allow(1)
		join()
		want("with room", false)
		join()
		want("with none", true)
		o.allow(1)
		time.Sleep(time.Minute)
		for range 21 {
			o.Watch(validate.Challenge{})
		}
		o.load(false, 20)
		want("while names wait for their own sites", false)
		o.load(true, 20)
		want("while they wait for the validator", true)
	})
}

func TestRoomForChallengesFollowsTheirStarts(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		want := func(when string, want int) {
			o.t.Helper()
			if room := o.load(true, 20)[1].Room; room != want {
				o.t.Errorf("%s: room for %d, want %d", when, room, want)
			}
		}
		watch := func() validate.Challenge { return o.Watch(validate.Challenge{Door: 1, Done: func(request.Verdict) {}}) }
		starts, expires, _ := watch(), watch(), watch()
		want("with three waiting", 17)
		starts.Started()
		starts.Done(request.Verdict{})
		expires.Done(request.Verdict{})
		expires.Started()
		if want("with one waiting and one started", 20); o.checks.trying[1] != 1 {
			o.t.Errorf("%d are being tried", o.checks.trying[1])
		}
		time.Sleep(line.Span)
		want("a span later", 19)
	})
}

// The door has taken the orders because it expected a short wait. Then the operators have no room.
func TestAnOrderHasItsTurnBeforeItsClientGivesUp(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		turns := make(chan string, 1000)
		join := func(name string) {
			o.Join(line.Owner{Source: name, Account: name}, []string{name}, request.HTTP01, func(bool) { turns <- name })
			time.Sleep(time.Millisecond)
		}
		want := func(when string, after time.Duration, want int) {
			t.Helper()
			time.Sleep(after)
			if o.allow(0); len(turns) != want {
				t.Fatalf("%s: %d have had turns, want %d", when, len(turns), want)
			}
		}
		o.Note(line.Owner{Account: "junk"}, false)
		join("junk")
		join("first")
		time.Sleep(time.Second)
		for range 500 {
			join("later")
		}
		crawl := line.Crawl(line.Span) / 7
		want("while their clients have time", line.Patience-2*time.Second, 0)
		want("when the first is overdue", time.Second, 1)
		want("when all are", 2*time.Second, crawl)
		if want("a span later", line.Span, 2*crawl); <-turns != "first" {
			t.Error("the oldest good order was not the first")
		}
	})
}

func TestAPayerIsHeldBackOnlyBeforeItsOrderIsTaken(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		order, err := ration.Claim{Cost: ration.Cost{Bytes: 4000, Issues: true}, Payer: "provider"}, error(nil)
		for err == nil {
			_, err = o.Charge(order)
		}
		order.Owed = true
		if _, err := o.Charge(order); err != nil {
			t.Errorf("a large key is refused at its finalize: %v", err)
		}
	})
}

func TestAnOrderThatFallsDueWhileItsTurnIsClaimedIsStillOverdue(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.queued, "crowded")
		set(o, &o.claimTakes, 2*time.Second)
		turns := make(chan bool, 1)
		o.Join(line.Owner{}, []string{"crowded"}, request.HTTP01, func(granted bool) { turns <- granted })
		time.Sleep(line.Patience - time.Second)
		o.allow(1)
		if time.Sleep(10 * time.Second); len(turns) == 0 || !<-turns {
			t.Error("it is not let in")
		}
	})
}
