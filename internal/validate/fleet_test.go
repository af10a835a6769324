package validate

import (
	"fmt"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/request"
)

// A faultyFleet fails the visits for which fails says so, given how many the name has had before.
type faultyFleet struct {
	ownHosts
	failure challenge.Failure
	fails   func(name string, earlier int) bool

	mu     sync.Mutex
	visits map[string]int
}

func (f *faultyFleet) Take(s *Step, caller Caller) {
	if s.Kind != Visit {
		answer(caller, &Result{Addresses: []netip.Addr{netip.MustParseAddr(siteAddress)}})
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.visits == nil {
		f.visits = map[string]int{}
	}
	f.visits[s.Name]++
	switch failure := f.failure; {
	case !f.fails(s.Name, f.visits[s.Name]-1):
		answer(caller, new(Result))
	case failure.Cause == challenge.Silent:
		f.oneHost.Take(&Step{Kind: Visit, Name: "as-if.silent.test", Timeout: s.Timeout}, caller)
	default:
		answer(caller, &Result{Failure: &failure})
	}
}

// submitOrder has the names n0.a.test and on checked, as one request or as the challenges of an ACME order.
func (w *world) submitOrder(v *Validator, count int, acme bool) (all []verdicts) {
	var names []string
	for i := range count {
		names = append(names, fmt.Sprintf("n%d.a.test", i))
	}
	r := w.request(request.HTTP01, names...)
	if !acme {
		return []verdicts{w.submit(v, r, urgent)}
	}
	for _, name := range names {
		c := make(verdicts, 1)
		all = append(all, c)
		v.SubmitChallenge(Challenge{
			Order: r.OrderID(w.policy), Name: name, Names: count, Method: r.Method, Thumbprint: w.thumbprint(r),
			Deadline: time.Now().Add(70 * time.Second), Done: func(verdict request.Verdict) { c <- verdict },
		})
	}
	return all
}

func TestRareFaultsOfAFleetCostAnOrderNoOperator(t *testing.T) {
	for name, failure := range map[string]challenge.Failure{
		"404":     {Problem: request.Unauthorized},
		"reset":   {Problem: request.Connection, Cause: challenge.Passing},
		"silence": {Problem: request.Connection, Cause: challenge.Silent},
	} {
		for _, acme := range []bool{false, true} {
			fleet := &faultyFleet{failure: failure, fails: func(name string, earlier int) bool {
				return earlier == 0 && (name == "n41.a.test" || name == "n77.a.test" || name == "n99.a.test") ||
					earlier < 2 && name == "n0.a.test" && failure.Cause == challenge.Final
			}}
			withChecker(t, fleet, func(w *world, v *Validator) {
				began := time.Now()
				if noes := countNoes(w.submitOrder(v, 100, acme)); noes > 0 || time.Since(began) > 3*time.Second {
					t.Errorf("%s, by ACME %v: %d noes, after %v", name, acme, noes, time.Since(began))
				}
				time.Sleep(time.Minute)
			})
		}
	}
}

func TestAWrongSiteHasFewRepeatedVisits(t *testing.T) {
	all := func(string, int) bool { return true }
	for _, c := range []struct {
		names  int
		acme   bool
		fails  func(string, int) bool
		visits int
	}{
		{1, true, all, 1},
		{2, true, all, 3},
		{100, true, all, 102},
		{100, false, all, 3},
		{100, false, func(name string, _ int) bool { return name == "n50.a.test" }, 100 + maxLooks},
	} {
		fleet := &faultyFleet{failure: challenge.Failure{Problem: request.Unauthorized}, fails: c.fails}
		withChecker(t, fleet, func(w *world, v *Validator) {
			began := time.Now()
			for _, name := range w.submitOrder(v, c.names, c.acme) {
				if verdict := <-name; !verdict.Final || verdict.Problem != request.Unauthorized {
					t.Fatalf("got %+v", verdict)
				}
			}
			if visits := v.Stats().Attempts; int(visits) != c.visits || time.Since(began) > 3*time.Second {
				t.Errorf("%d names, by ACME %v: %d visits in %v, want %d", c.names, c.acme, visits, time.Since(began), c.visits)
			}
		})
	}
}
