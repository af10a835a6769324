package desk

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/request"
)

// held returns an office that has the receipt of "a", whose owner has been told that it is being checked.
func held(t *testing.T, test func(*office)) {
	inOffice(t, 1, func(o *office) {
		set(o, &o.backing, node.Unheld)
		o.allow(10, 0)
		o.want(o.call(o.t.Context(), time.Minute, entries("a")), "[checking]", newsPause)
		set(o, &o.backing, node.Undecided)
		test(o)
	})
}

func (o *office) wantSoon(result func() string, want string) {
	o.t.Helper()
	began := time.Now()
	if got := result(); got != want || time.Since(began) > lookPause {
		o.t.Fatalf("got %s after %v, want %s at the next look", got, time.Since(began), want)
	}
}

func TestReceiptWaitsForTheVerdicts(t *testing.T) {
	for backing, want := range map[node.Backing]string{node.Decided: "[receipt]", node.Lapsed: "[lapsed]"} {
		held(t, func(o *office) {
			o.want(o.call(o.t.Context(), 4*time.Second, entries("a")), "[checking]", 4*time.Second)
			again := o.call(o.t.Context(), time.Minute, entries("a"))
			time.Sleep(30 * time.Second)
			set(o, &o.backing, backing)
			o.wantSoon(again, want)
			o.wantPacked("after three calls", "a")
			if r := &o.receipts; len(r.awaited)+len(r.kept) > 0 {
				o.t.Error("the desk still has the request")
			}
		})
	}
}

// A silent site would keep its calls open for minutes, in the room of ACME's polls.
func TestCallThatOnlyWaitsForVerdictsLeavesTheRoomToPolls(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		relay := serve.NewRelay("test", serve.NewMonitor(slog.New(slog.DiscardHandler), prometheus.NewRegistry()))
		relay.Resize(1 << 30)
		letter, _ := relay.Accept(o.t.Context(), "192.0.2.1:4000", 0, serve.Fair, nil)
		crowded := letter.Context(o.t.Context())
		set(o, &o.backing, node.Unheld)
		o.want(o.call(crowded, 20*time.Second, entries("a")), "[in line]", 20*time.Second)
		o.allow(1, 0)
		o.want(o.call(crowded, 20*time.Second, entries("a")), "[checking]", newsPause)

		began := time.Now()
		results, _ := o.Enter(crowded, entries("a"), 20*time.Second)
		retry, _ := errors.AsType[*api.RetryError](results[0].Err)
		if held := time.Since(began); held != crowdedHold || retry == nil || !retry.Checking || held+retry.After != 20*time.Second {
			o.t.Errorf("after %v it gets %+v", held, retry)
		}
		set(o, &o.backing, node.Decided)
		o.want(o.call(crowded, 20*time.Second, entries("a")), "[receipt]", 0)
	})
}

func TestRevocationsReceiptWaitsToo(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.backing, node.Unheld)
		list := entries("a")
		list[0].Request.Method = request.Approval
		o.want(o.call(o.t.Context(), time.Minute, list), "[checking]", newsPause)
	})
}

// The request has used up its source's allowance, and may have filled the door's share.
func TestWithheldReceiptIsGivenByADoorThatTakesNoMore(t *testing.T) {
	held(t, func(o *office) {
		set[error](o, &o.closed, &api.RetryError{Reason: "the share is full"})
		greetings, err := o.Recognize(o.t.Context(), entries("a", "b"))
		if err != nil || !greetings[0].Known || greetings[0].Err != nil || greetings[1].Err == nil {
			o.t.Fatalf("got %+v, %v", greetings, err)
		}
		set(o, &o.backing, node.Decided)
		o.want(o.call(o.t.Context(), time.Minute, entries("a")), "[receipt]", 0)
	})
}

func TestReceiptOutlivesACallThatIsCancelled(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.allow(1, 0)
		gone, cancel := context.WithCancel(o.t.Context())
		o.call(gone, time.Minute, entries("a", "in line"))
		cancel()
		o.wantPacked("in the first call", "a")
		o.want(o.call(o.t.Context(), time.Minute, entries("a")), "[receipt]", 0)
	})
}

// Clients that know no line go from door to door.
func TestRequestThatIsBeingCheckedGetsNoSecondParcel(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.backing, node.Undecided)
		o.allow(10, 0)
		o.want(o.call(o.t.Context(), 4*time.Second, entries("a")), "[checking]", 4*time.Second)
		again := o.call(o.t.Context(), time.Minute, entries("a"))
		set(o, &o.backing, node.Decided)
		o.wantSoon(again, "[checking]")
		o.wantPacked("while it is checked")
		// Its first door has died.
		o.want(o.call(o.t.Context(), time.Minute, entries("a")), "[receipt]", 0)
	})
}

func TestReceiptsThatNobodyCollectsAreBounded(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		keep := func(name string) int {
			e := entries(name)[0]
			e.ID[3] = byte(o.policy.OpenBatch(time.Now()))
			o.mu.Lock()
			defer o.mu.Unlock()
			o.withhold(e.Ticket, e.ID, &request.HeldReceipt{})
			return len(o.receipts.kept)
		}
		for i := range maxWithheld {
			keep(fmt.Sprint(i))
		}
		if kept := keep("one more"); kept != maxWithheld {
			o.t.Errorf("%d are kept", kept)
		}
		time.Sleep(time.Duration(o.policy.Lifetime) * o.policy.Period)
		if kept := keep("a new one"); kept != 1 {
			o.t.Errorf("%d are kept after their lifetime", kept)
		}
	})
}

// A door that is cut off hears no verdicts. One whose share is full does.
func TestOnlyADoorThatHearsVerdictsKeepsItsCallers(t *testing.T) {
	for reason, want := range map[string]string{"this operator cannot reach a quorum": "[refused]", node.ShareFull: "[checking]"} {
		held(t, func(o *office) {
			set[error](o, &o.closed, &api.RetryError{Reason: reason})
			o.want(o.call(o.t.Context(), time.Minute, entries("a")), want, 0)
			set(o, &o.backing, node.Decided)
			o.want(o.call(o.t.Context(), time.Minute, entries("a")), "[receipt]", 0)
			o.wantPacked("after three calls", "a")
		})
	}
}
