package validate

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// oneHost is a Checker that finds every name at one address. There, names
// under silent.test never answer, and those under slow.test only just in time. Those under shaky.test fail once.
type oneHost struct{}

func (oneHost) Room() Room { return Room{Sockets: 100, Ahead: 64} }

func (oneHost) Take(s *Step, caller Caller) {
	r, took := new(Result), 100*time.Millisecond
	switch {
	case s.Kind == LookUp:
		r.Addresses = []netip.Addr{netip.MustParseAddr(siteAddress)}
	case strings.HasSuffix(s.Name, ".silent.test"), strings.HasSuffix(s.Name, ".slow.test") && s.Timeout < 2*time.Second: // a glance
		r.Failure, took = &challenge.Failure{Problem: request.Connection, Cause: challenge.Silent}, s.Timeout
	case strings.HasSuffix(s.Name, ".shaky.test") && s.Attempt == 0:
		r.Failure = &challenge.Failure{Problem: request.Connection, Cause: challenge.Passing}
	case strings.HasSuffix(s.Name, ".slow.test"):
		took = s.Timeout * 9 / 10
	}
	go func() {
		caller.Begun()
		time.AfterFunc(took, func() { caller.Done(r) })
	}()
}

// atOneHost runs a test in a bubble. submit queues a job of a door's, with so many names under a domain.
func atOneHost(t *testing.T, test func(w *world, v *Validator, submit func(domain string, names, door int) verdicts)) {
	inBubble(t, func(t *testing.T) {
		p, _ := policytest.New(policy.Policy{Start: time.Now(), Period: 10 * time.Second}, 7)
		w := &world{TB: t, policy: p}
		v, err := New(p, Config{MaxConnections: 100}, nil, t.TempDir(), slog.New(slog.DiscardHandler))
		w.must(err)
		v.Hire(oneHost{})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { _ = v.Run(ctx) })
		defer running.Wait()
		defer cancel()
		test(w, v, func(domain string, count, door int) verdicts {
			names, c := make([]string, count), make(verdicts, 8)
			for i := range names {
				names[i] = fmt.Sprintf("n%d.%s", i, domain)
			}
			job := w.job(w.request(request.HTTP01, names...), c)
			job.Door = door
			v.Submit(job)
			return c
		})
	})
}

func TestSilentRequestOfManyNamesDoesNotKeepItsHostFromOthers(t *testing.T) {
	atOneHost(t, func(w *world, v *Validator, submit func(string, int, int) verdicts) {
		submit("silent.test", 100, 1)
		time.Sleep(2 * time.Second)
		if started := int(v.Stats().Started); started > v.Sockets()/16 {
			w.Errorf("%d of its names have begun", started)
		}
		began := time.Now()
		for _, job := range []verdicts{submit("a.test", 2, 1), submit("b.test", 2, 2)} {
			w.expect(job, outcome{})
		}
		if took := time.Since(began); took > 2*time.Second {
			w.Errorf("its neighbours waited %v for its time-outs", took)
		}
	})
}

func TestASlowRequestTakesTwoTimeOutsHoweverManyItsNames(t *testing.T) {
	atOneHost(t, func(w *world, v *Validator, submit func(string, int, int) verdicts) {
		began := time.Now()
		w.expect(submit("slow.test", 4, 1), outcome{})
		if took := time.Since(began); took > 2*v.Timeout() {
			w.Errorf("it took %v, so the other names waited for each other", took)
		}
	})
}

func TestALyingDoorsJobsDoNotKeepAnothersFromItsTurn(t *testing.T) {
	atOneHost(t, func(w *world, v *Validator, submit func(string, int, int) verdicts) {
		for i := range 1000 { // each of another account
			submit(fmt.Sprintf("r%d.silent.test", i), 1, 7)
		}
		time.Sleep(time.Second)
		began := time.Now()
		if verdict := <-submit("a.test", 1, 1); !verdict.Yes() || time.Since(began) > v.Timeout() {
			w.Errorf("got %+v after %v", verdict, time.Since(began))
		}
	})
}

func TestFreshNamesDoNotKeepARetryFromItsTurn(t *testing.T) {
	atOneHost(t, func(w *world, v *Validator, submit func(string, int, int) verdicts) {
		job := submit("shaky.test", 1, 1)
		<-job
		for i := range 1000 {
			submit(fmt.Sprintf("r%d.slow.test", i), 1, 1)
		}
		began := time.Now()
		if verdict := <-job; !verdict.Yes() || time.Since(began) > 2*v.Timeout() {
			w.Errorf("got %+v after %v", verdict, time.Since(began))
		}
	})
}

func TestAPassingNoBecomesFinalAtTheLastCall(t *testing.T) {
	for _, c := range []struct {
		names          []string
		lastCall, ends time.Duration
		yes            bool
	}{
		{[]string{"n.silent.test"}, 8 * time.Second, 8 * time.Second, false},
		{[]string{"n.silent.test"}, 0, 6 * time.Second, false},                      // after its time-out, and time for a retry
		{[]string{"a.shaky.test", "b.slow.test"}, 0, 5500 * time.Millisecond, true}, // its no no longer stands
	} {
		atOneHost(t, func(w *world, v *Validator, _ func(string, int, int) verdicts) {
			began, said := time.Now(), make(verdicts, 8)
			job := w.job(w.request(request.HTTP01, c.names...), said)
			job.LastCall = began.Add(c.lastCall)
			v.Submit(job)
			<-said
			if last := <-said; last.Yes() != c.yes || last.Final == c.yes || (time.Since(began)-c.ends).Abs() > 300*time.Millisecond {
				t.Errorf("%+v: got %+v after %v", c, last, time.Since(began))
			}
		})
	}
}

func TestAJobThatALyingDoorAskedForFirstRunsOnceInAnothersTurn(t *testing.T) {
	for _, wait := range []time.Duration{0, time.Second} { // The other asks before its lookup, and while its visit waits.
		atOneHost(t, func(w *world, v *Validator, submit func(string, int, int) verdicts) {
			for i := range 1000 {
				submit(fmt.Sprintf("r%d.silent.test", i), 1, 7)
			}
			time.Sleep(time.Second)
			said := make(verdicts, 8)
			job := w.job(w.request(request.HTTP01, "a.slow.test", "b.slow.test"), said)
			var started atomic.Int32
			job.Door, job.Askers, job.Started = 7, new(Askers), func() { started.Add(1) }
			v.Submit(job)
			time.Sleep(wait)
			began := time.Now()
			job.Askers.Set(policy.Set(0).With(1).With(2))
			if verdict := <-said; !verdict.Yes() || time.Since(began) > 4*v.Timeout() || started.Load() != 2 {
				w.Errorf("got %+v after %v, and %d names began", verdict, time.Since(began), started.Load())
			}
		})
	}
}

func TestASilentSiteHasOneVisitAtATimeHoweverManyDoorsAsk(t *testing.T) {
	atOneHost(t, func(w *world, v *Validator, _ func(string, int, int) verdicts) {
		job := w.job(w.request(request.HTTP01, "a.silent.test"), make(verdicts, 8))
		job.Door, job.Askers = 7, new(Askers)
		job.Askers.Set(w.policy.Members())
		v.Submit(job)
		if time.Sleep(v.Timeout() / 2); v.Visits().Wanted != 1 {
			w.Errorf("its visits are %+v", v.Visits())
		}
	})
}
