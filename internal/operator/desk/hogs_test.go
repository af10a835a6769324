package desk

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/native"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func (o *office) roomForChallenges(queued bool) (room line.ByDoor) {
	for door, load := range o.load(queued, 1000) {
		room[door] = load.Room
	}
	return room
}

func TestLyingDoorTakesOnlyItsOwnRoomForChallenges(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		for range 60_000 {
			o.Watch(validate.Challenge{Door: 7})
		}
		o.Watch(validate.Challenge{Door: 1})
		if room := o.roomForChallenges(true); room[7] > 0 || room[1] < 400 || room[2] < 400 {
			o.t.Errorf("the doors have room for %v", room[1:8])
		}
	})
}

func TestNamesThatWaitForTheirOwnSitesTakeNoRoom(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		for i := range 5000 {
			o.Watch(validate.Challenge{Door: 1 + i%7})
		}
		if room := o.roomForChallenges(false)[1]; room > 0 {
			o.t.Errorf("when they have just come there is room for %d", room)
		}
		time.Sleep(line.Span)
		if idle, busy := o.roomForChallenges(false)[1], o.roomForChallenges(true)[1]; idle < 400 || busy > 0 {
			o.t.Errorf("a span later there is room for %d at an idle validator, and %d at one with a queue", idle, busy)
		}
	})
}

func TestLagLeavesAnOrderASecond(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		var turns atomic.Int32
		for i := range 100 {
			o.Join(line.Owner{Account: fmt.Sprint(i)}, []string{"a"}, request.HTTP01, func(bool) { turns.Add(1) })
		}
		o.Lag(1000)
		o.allow(8)
		for _, want := range []int32{6, 8} { // and then the quorum has no more room
			for range 50 {
				time.Sleep(probeEvery / 10)
				o.allow(0)
			}
			if turns.Load() != want {
				o.t.Errorf("%d orders have had turns, want %d", turns.Load(), want)
			}
		}
	})
}

func TestCallForARestingPlaceIsAnswered(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.queued, "crowded")
		o.allow(1)
		o.want(o.call(o.t.Context(), time.Second, o.entries("crowded")), "[in line]", time.Second)
		time.Sleep(50 * time.Second) // late, but within the grace
		late := o.call(o.t.Context(), 20*time.Second, o.entries("crowded"))
		time.Sleep(19 * time.Second)
		o.allow(0)
		synctest.Wait()
		o.want(late, "[in line]", time.Second)
	})
}

func TestLyingDoorsSilentSitesCloseNoOtherDoor(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.visits, o.checks.trying = line.Sockets{All: 11_200, Wanted: 60_000}, line.ByDoor{3: 500, 7: 60_000}
		for door, want := range map[int]line.ByStanding{2: {800, 1000, 400}, 3: {300, 500, 0}, 7: {}} {
			if got := o.load(true, 1000)[door].Fit; got != want {
				t.Errorf("door %d is told of sockets for %v, want %v", door, got, want)
			}
		}
	})
}

func TestAnOperatorTellsOfRoomOnlyForWhatItCanPass(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		if o.with.DiskFull = func() bool { return true }; o.load(false, 1000)[2].Room != revokingRoom {
			t.Error("a full disk is not kept for revocations")
		}
		o.with.DiskFull, o.with.Rations = func() bool { return false }, ration.Open(nil)
		if o.load(false, 1000)[2].Room != revokingRoom {
			t.Error("a door with no share has room for more than revocations")
		}
		o.with.Unable = func() bool { return true }
		if load := o.load(false, 1000)[2]; load.Room != 0 || !load.Unable {
			t.Errorf("one that can store no yes says %+v", load)
		}
	})
}

func TestAFullBatchGivesNoTurns(t *testing.T) {
	inOffice(t, 100, func(o *office) {
		o.entered = o.policy.Capacity - 14
		set(o, &o.silent, true)
		o.allow(10)
		o.want(o.call(o.t.Context(), time.Second/4, o.entries("a", "b", "c")), "[pending pending in line]", time.Second/4)
		time.Sleep(line.Span)
		o.entered = o.policy.Capacity
		o.allow(0)
		o.want(o.call(o.t.Context(), time.Second, o.entries("c")), "[in line]", time.Second)
	})
}

func TestADoorThatHasHeardOfNoSharesYetRefusesNobody(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.Update(slicer.Summary{Policy: o.policy, Self: slicer.Peer{Up: true}, Peers: slices.Repeat([]slicer.Peer{{Up: true}}, 6)})
		if g, _ := o.Recognize(o.t.Context(), o.entries("a")); g[0].Err != nil {
			t.Error(g[0].Err)
		}
	})
}

func TestShortLivedRequestsHaveTurnsAsOthersFinish(t *testing.T) {
	for stage, want := range map[slicer.Stage]int{slicer.Sealed: 22, slicer.Complete: 1000} {
		inOffice(t, 0, func(o *office) {
			p, _ := policytest.New(policy.Policy{Start: time.Now(), Period: 2 * time.Second, Instant: true}, 7)
			set(o, &o.policy, p)
			set(o, &o.stage, stage)
			names := make([]string, 1000)
			for i := range names {
				names[i] = fmt.Sprint("n", i)
			}
			o.call(o.t.Context(), time.Second, o.entries(names...))
			for range 10 {
				o.allow(1000)
				time.Sleep(100 * time.Millisecond)
			}
			if got := len(locked(o, &o.checked)); got != want {
				t.Errorf("if the slicer gets them %v, %d have turns in a second", stage, got)
			}
		})
	}
}

func TestNoFirstTurnJustBeforeARequestExpires(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		entries := o.entries("early", "late", "begun")
		time.Sleep(time.Until(o.policy.Close(o.policy.Lifetime-1)) - lastTurn - time.Second)
		o.allow(10)
		o.call(o.t.Context(), time.Second, entries[:1])
		time.Sleep(2 * time.Second)
		set(o, &o.silent, true)
		o.Receive(2, native.Marshal(native.Ask{ID: entries[2].ID, Request: entries[2].Request}))
		results, _ := o.Enter(o.t.Context(), entries[1:], time.Second)
		if results[0].Err == nil || results[1].Status == nil {
			t.Errorf("only the one that another door has begun may have a turn: %+v", results)
		}
		o.wantChecked("at the end", "early", "begun")
	})
}
