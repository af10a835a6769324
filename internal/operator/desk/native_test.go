package desk

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/day"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/native"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

var noSite = request.Refusal(request.DNS, 0, "no such name")

// pending gives an office whose request "a" has had its turn and no verdict, and has used up its source's allowance.
func pending(t *testing.T, test func(*office)) {
	inOffice(t, 1, func(o *office) {
		set(o, &o.silent, true)
		o.allow(10)
		o.want(o.call(o.t.Context(), time.Second, o.entries("a")), "[pending]", time.Second)
		test(o)
	})
}

// say has some operators give a verdict on the first request that was checked.
func (o *office) say(v request.Verdict, operators ...int) {
	job := locked(o, &o.jobs)[0]
	for _, operator := range operators {
		if operator == 1 {
			job.Done(v)
		} else {
			o.Receive(operator, native.Marshal(native.Answer{ID: job.ID, Verdict: v}))
		}
	}
}

func TestACallWaitsForTheVerdicts(t *testing.T) {
	for want, verdict := range map[string]request.Verdict{"[certificate]": {}, "[rejected]": noSite} {
		pending(t, func(o *office) {
			again := o.call(o.t.Context(), time.Minute, o.entries("a"))
			time.Sleep(30 * time.Second)
			o.say(verdict, 1, 2, 3, 4, 5, 6, 7)
			o.want(again, want, 0)
			if g, err := o.Recognize(o.t.Context(), o.entries("a", "b")); err != nil || g[0].Err != nil || g[1].Err == nil {
				o.t.Fatalf("with no allowance left, got %+v, %v", g, err)
			}
			o.want(o.call(o.t.Context(), time.Minute, o.entries("a")), want, 0)
			if o.wantChecked("after three calls", "a"); len(o.cases)+len(locked(o, &o.issued)) > 0 {
				o.t.Error("the desk or the slicer still has the request")
			}
		})
	}
}

func TestOnlyTheSameBytesAreSparedTheirProof(t *testing.T) {
	pending(t, func(o *office) {
		list := o.entries("a", "a")
		list[1].Ticket[0]++
		if g, _ := o.Recognize(o.t.Context(), list); !g[0].Known || g[1].Known {
			o.t.Errorf("got %+v", g)
		}
	})
}

func TestPassingNoesAreReportedAsProgress(t *testing.T) {
	pending(t, func(o *office) {
		held := o.call(o.t.Context(), time.Minute, o.entries("a"))
		o.say(request.Verdict{Problem: request.Connection, Detail: "refused"}, 1, 2, 3)
		o.want(held, "[pending]", newsPause)
		if s := o.Status(o.entries("a")[0].ID); len(s.Verdicts) != 3 || s.Verdicts[2].Final || s.Verdicts[2].Detail != "refused" {
			o.t.Errorf("got %+v", s)
		}
	})
}

func TestARejectionEndsTheCheck(t *testing.T) {
	pending(t, func(o *office) {
		o.say(noSite, 2, 3, 4)
		time.Sleep(time.Second / 2)
		if locked(o, &o.jobs)[0].Need() != validate.Unwanted || o.load(true, 20)[1].Room != 20 {
			o.t.Error("the check goes on, or takes room")
		}
	})
}

func TestAShortEntryIsAcknowledgedAndMended(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.stage, slicer.Included)
		list := o.entries("a")
		o.reach(list[0].ID, slicer.Included) // through another door, and this one's line stands still
		o.want(o.call(o.t.Context(), time.Minute, list), "[included]", newsPause)
		o.wantChecked("to pack it again", "a")
		again := o.call(o.t.Context(), time.Minute, list)
		o.reach(list[0].ID, slicer.Complete)
		o.want(again, "[certificate]", 0)
	})
}

// Its owner has sent it again, and the site no longer answers.
func TestNoesToARequestThatTheLogHasAreNoRejection(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		figures := day.Open(filepath.Join(o.t.TempDir(), day.File), o.policy, time.Now)
		o.step(func() { o.CountIn(figures) })
		set(o, &o.verdict, noSite)
		o.allow(1)
		o.reach(o.entries("short")[0].ID, slicer.Included)
		for range 2 {
			o.want(o.call(o.t.Context(), time.Minute, o.entries("short", "new")), "[included rejected]", 0)
		}
		o.wantChecked("in the end", "short", "new")
		ended, end := context.WithCancel(o.t.Context())
		end()
		figures.Run(ended, nil) // It only saves the report.
		served := httptest.NewRecorder()
		figures.ServeHTTP(served, nil)
		var report day.Report
		if err := json.Unmarshal(served.Body.Bytes(), &report); err != nil || report[0].Rejected != 1 {
			o.t.Errorf("the status page is given %s: %v", served.Body, err)
		}
	})
}

func TestACertificateOfAnotherDoorNeedsNoTurnAndNoCheck(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.reach(o.entries("a")[0].ID, slicer.Complete)
		o.want(o.call(o.t.Context(), time.Minute, o.entries("a")), "[certificate]", 0)
		o.wantChecked("in the end")
	})
}

func TestACallDoesNotWaitForTheClose(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		p, _ := policytest.New(policy.Policy{Start: time.Now()}, 7)
		set(o, &o.policy, p)
		set(o, &o.stage, slicer.Included)
		o.allow(1)
		for range 2 {
			o.want(o.call(o.t.Context(), time.Minute, o.entries("a")), "[included]", 0)
		}
	})
}

// A silent site would keep its calls open for minutes, in the room of ACME's polls.
func TestCallThatOnlyWaitsForVerdictsLeavesTheRoomToPolls(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		relay := serve.NewRelay("test", serve.NewMonitor(slog.New(slog.DiscardHandler), prometheus.NewRegistry()))
		relay.Resize(1 << 30)
		letter, _ := relay.Accept(o.t.Context(), "192.0.2.1:4000", 0, serve.Fair, nil)
		crowded := letter.Context(o.t.Context())
		set(o, &o.silent, true)
		o.want(o.call(crowded, 20*time.Second, o.entries("a")), "[in line]", 20*time.Second)
		o.allow(1)
		o.want(o.call(crowded, 20*time.Second, o.entries("a")), "[pending]", newsPause)

		began := time.Now()
		results, _ := o.Enter(crowded, o.entries("a"), 4*time.Second)
		if held, s := time.Since(began), results[0].Status; held != crowdedHold || s.State != api.Pending || held.Seconds()+s.RetryAfter != 4 {
			o.t.Errorf("after %v it gets %+v", held, s)
		}
		o.say(request.Verdict{}, 1, 2, 3, 4, 5, 6, 7)
		o.want(o.call(crowded, 20*time.Second, o.entries("a")), "[certificate]", 0)
	})
}

func TestARequestOutlivesACallThatIsCancelled(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.allow(1)
		gone, cancel := context.WithCancel(o.t.Context())
		o.call(gone, time.Minute, o.entries("a", "in line"))
		cancel()
		o.wantChecked("in the first call", "a")
		o.want(o.call(o.t.Context(), time.Minute, o.entries("a")), "[certificate]", 0)
	})
}

func TestADoorThatIsCutOffSendsItsCallersElsewhere(t *testing.T) {
	pending(t, func(o *office) {
		held := o.call(o.t.Context(), time.Minute, o.entries("a"))
		set[error](o, &o.closed, &api.RetryError{Reason: "no quorum"})
		o.Shut()
		o.want(held, "[refused]", 0)
	})
}

func TestSubmitStandsInNoLineAndEndsAtTheAcknowledgement(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		submit := func(names ...string) ([]*request.Receipt, error) {
			var requests []*request.Request
			for _, e := range o.entries(names...) {
				requests = append(requests, e.Request)
			}
			ctx, cancel := context.WithTimeout(o.t.Context(), time.Minute)
			defer cancel()
			return o.Submit(ctx, requests)
		}
		began := time.Now()
		set(o, &o.stage, slicer.Included)
		if receipts, err := submit("a", "b"); err != nil || len(receipts) != 2 || receipts[1].Index != 9 {
			o.t.Errorf("got %v, %v", receipts, err)
		}
		set(o, &o.verdict, noSite)
		_, err := submit("a", "c")
		if rejected, ok := errors.AsType[*api.RejectedError](err); !ok || len(rejected.Status.Verdicts) < 3 || time.Since(began) > time.Second {
			o.t.Errorf("after %v: %v", time.Since(began), err)
		}
		set(o, &o.silent, true)
		if _, err := submit("d"); !errors.As(err, new(*api.RetryError)) {
			o.t.Errorf("with no verdicts: %v", err)
		}
	})
}

func TestAnEndorsementHasOnlyThisOperatorsOwnPass(t *testing.T) {
	pending(t, func(o *office) {
		item := seal.Item{ID: o.entries("a")[0].ID}
		if o.say(request.Verdict{}, 2, 3, 4, 5, 6, 7); o.Facts(o.policy, item).Pass.Known {
			o.t.Error("the others' passes count as its own")
		}
		if o.say(request.Verdict{Checked: 77}, 1); o.Facts(o.policy, item).Pass.Verdict.Checked != 77 {
			o.t.Error("its own pass is missing, or has no date")
		}
	})
}

func TestALyingDoorCannotSpoilAnAccountsStanding(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.silent, true)
		e := o.entries("a")[0]
		o.Receive(7, native.Marshal(native.Ask{Request: e.Request}))
		o.wantChecked("for the liar", "a")
		if o.say(noSite, 1); o.Standing(e.Owner) != line.Unknown {
			o.t.Error("a request with no proof counts against its account")
		}
	})
	pending(t, func(o *office) {
		if o.say(noSite, 1); o.Standing(o.entries("a")[0].Owner) != line.Failed {
			o.t.Error("a failure at this door does not count")
		}
	})
	pending(t, func(o *office) {
		if o.say(noSite, 2, 3, 4); o.Standing(o.entries("a")[0].Owner) != line.Failed {
			o.t.Error("a rejection that came before this operator's verdict does not count")
		}
	})
}

func TestTheRoomDoesNotDependOnThePeriod(t *testing.T) {
	for _, period := range []time.Duration{2 * time.Second, time.Hour} {
		inOffice(t, 0, func(o *office) {
			p, _ := policytest.New(policy.Policy{Start: time.Now(), Period: period}, 7)
			if set(o, &o.policy, p); o.load(false, 1000)[2].Room != 480 {
				o.t.Errorf("at %v there is room for %d", period, o.load(false, 1000)[2].Room)
			}
		})
	}
}

func TestACheckEndsWhileItsOwnerCanStillCall(t *testing.T) {
	pending(t, func(o *office) {
		job := locked(o, &o.jobs)[0]
		expiredAfter := func(d time.Duration) bool {
			return !job.ID.CountsIn(o.policy, o.policy.OpenBatch(job.LastCall.Add(d)))
		}
		if expiredAfter(o.policy.Period/5) || !expiredAfter(o.policy.Period/3) {
			o.t.Errorf("its last call is at %v", job.LastCall)
		}
	})
}

// The log may have the request, whose key has since been listed or whose site has taken its response down.
func TestADoorThatIsFetchingTheLogCallsNothingRejected(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.verdict, noSite)
		set(o, &o.fetching, true)
		if _, err := o.Submit(o.t.Context(), []*request.Request{o.entries("a")[0].Request}); !errors.As(err, new(*api.RetryError)) {
			o.t.Errorf("got %v", err)
		}
	})
}

// Its owner has its certificate from another door, and has taken the response down.
func TestADoorThatIsBehindCallsNothingRejected(t *testing.T) {
	// Another call's barrier does for pending, but the noes may have come after it.
	for _, confirmed := range []time.Duration{0, time.Hour} {
		inOffice(t, 0, func(o *office) {
			o.confirmed.Store(int64(confirmed))
			set(o, &o.verdict, noSite)
			set(o, &o.behind, true)
			o.allow(1)
			o.want(o.call(o.t.Context(), time.Minute, o.entries("a")), "[certificate]", 0)
		})
	}
}

func TestAHeldRequestThatIsSentAgainIsAskedAbout(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		list := o.entries("a")
		set(o, &o.log, map[request.ID]*api.Status{list[0].ID: {ID: list[0].ID, State: api.Pending}})
		o.want(o.call(o.t.Context(), time.Minute, list), "[certificate]", 0)
		o.wantChecked("in the end", "a")
	})
}

// The log may have the request, and this door may have said so already.
func TestADoorThatIsFetchingTheLogCallsNothingPending(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.silent, true)
		set(o, &o.fetching, true)
		o.allow(1)
		results, err := o.Enter(o.t.Context(), o.entries("a"), time.Second)
		if err != nil || results[0].Status != nil || !errors.As(results[0].Err, new(*api.RetryError)) {
			o.t.Errorf("got %+v, %v", results, err)
		}
	})
}

// A late signature has given it a certificate elsewhere.
func TestADoorThatIsBehindSendsNoOwnerOfAShortEntryAway(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		list := o.entries("a")
		set(o, &o.log, map[request.ID]*api.Status{list[0].ID: {State: api.Included, MissingSigners: 2, LastChancePassed: true}})
		set(o, &o.behind, true)
		o.want(o.call(o.t.Context(), time.Minute, list), "[certificate]", 0)
	})
}

func TestDoorsThatAskForASlowCheckShareItsJob(t *testing.T) {
	for arrives, want := range map[bool][]int{true: {7}, false: {7, 2, 3}} { // One that is held up before the validator is sent for each.
		inOffice(t, 0, func(o *office) {
			set(o, &o.silent, true)
			v, err := validate.New(o.policy, validate.Config{}, nil, o.t.TempDir(), slog.New(slog.DiscardHandler))
			if err != nil {
				o.t.Fatal(err)
			}
			ask := native.Marshal(native.Ask{Request: o.entries("a")[0].Request})
			for range 3 {
				for _, door := range []int{7, 2, 3} {
					o.Receive(door, ask)
				}
				if time.Sleep(5 * time.Second); arrives {
					v.Submit(locked(o, &o.jobs)[0])
				}
			}
			var doors []int
			for _, job := range locked(o, &o.jobs) {
				doors = append(doors, job.Door)
				v.Submit(job)
			}
			if got := locked(o, &o.jobs)[0].Askers.Doors(); !slices.Equal(doors, want) || got != policy.Set(0).With(2).With(3).With(7) || v.Stats().Pending != 1 {
				o.t.Errorf("it has jobs for %v, of which %d run, in the turns of %v", doors, v.Stats().Pending, got)
			}
		})
	}
}

func TestWithASeatEmptyTwoNoesAnswerTheOwnerAndSpoilNoStanding(t *testing.T) {
	pending(t, func(o *office) {
		ca := policytest.NewCA(policy.Policy{Instant: true})
		ca.Amend([]policytest.Change{policytest.Evict(7)})
		others := ca.Policy.Members() &^ policy.Set(0).With(1) // Its own verdict would count for the standing.
		o.step(func() {
			o.machine.World = native.World{Policy: ca.Policy, Batch: ca.Policy.First(), Up: others, Able: others}
		})
		o.say(noSite, 5, 6)
		o.say(request.Verdict{}, 2, 3, 4)
		e := o.entries("a")[0]
		if s := o.Status(e.ID); s == nil || s.State != api.Rejected || !s.SoFar || o.Standing(e.Owner) == line.Failed {
			o.t.Errorf("its owner is told %+v, and stands as %v", s, o.Standing(e.Owner))
		}
	})
}
