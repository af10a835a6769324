package validate

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// oneHost is a Checker that finds every name at one address. There, names
// under silent.test never answer, and those under slow.test only just in time.
type oneHost struct{}

func (oneHost) Room() Room { return Room{Sockets: 100, Ahead: 64} }

func (oneHost) Take(s *Step, caller Caller) {
	r, took := new(Result), 100*time.Millisecond
	switch {
	case s.Kind == LookUp:
		r.Addresses = []netip.Addr{netip.MustParseAddr(siteAddress)}
	case strings.HasSuffix(s.Name, ".silent.test"):
		r.Failure, took = &challenge.Failure{Problem: request.Connection, Cause: challenge.Silent}, s.Timeout
	case strings.HasSuffix(s.Name, ".slow.test"):
		took = s.Timeout * 9 / 10
	}
	go func() {
		caller.Begun()
		time.AfterFunc(took, func() { caller.Done(r) })
	}()
}

// lateInABatch runs a test in a bubble, with a validator whose jobs have
// under three time-outs left. submit queues one with so many names under a domain.
func lateInABatch(t *testing.T, test func(w *world, v *Validator, submit func(domain string, names int, reserve bool) verdicts)) {
	synctest.Test(t, func(t *testing.T) {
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
		batch := p.OpenBatch(time.Now()) + 1
		time.Sleep(time.Until(p.Close(batch)) - 3*time.Second)
		test(w, v, func(domain string, count int, reserve bool) verdicts {
			names, c := make([]string, count), make(verdicts, 8)
			for i := range names {
				names[i] = fmt.Sprintf("n%d.%s", i, domain)
			}
			job := w.job(w.request(request.HTTP01, names...), c)
			job.Batch, job.Reserve = batch, reserve
			v.Submit(job)
			return c
		})
	})
}

func TestSilentRequestOfManyNamesDoesNotKeepItsHostFromOthers(t *testing.T) {
	lateInABatch(t, func(w *world, v *Validator, submit func(string, int, bool) verdicts) {
		submit("silent.test", 100, false)
		time.Sleep(2 * time.Second)
		if started := int(v.Stats().Started); started > v.Sockets()/16 {
			w.Errorf("%d of its names have begun", started)
		}
		began := time.Now()
		for _, job := range []verdicts{submit("a.test", 2, false), submit("b.test", 2, true)} {
			w.expect(job, outcome{})
		}
		if took := time.Since(began); took > 2*time.Second {
			w.Errorf("its neighbours waited %v for its time-outs", took)
		}
	})
}

func TestSlowRequestNearItsEndHasItsNamesCheckedTogether(t *testing.T) {
	lateInABatch(t, func(w *world, _ *Validator, submit func(string, int, bool) verdicts) {
		began := time.Now()
		w.expect(submit("slow.test", 4, false), outcome{})
		if took := time.Since(began); took > 7*time.Second {
			w.Errorf("it took %v, so the other names waited for the first", took)
		}
	})
}
