package validate

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/request"
)

// TestOverloadedResolverRejectsNothing offers several seconds of work at once to a
// resolver that drops what passes its rate. It answers often enough for the canary.
func TestOverloadedResolverRejectsNothing(t *testing.T) {
	t.Parallel()
	const names, queriesPerSecond = 3000, 3000
	w := newWorld(t)
	w.config.Timeout.Duration = time.Second
	var asked, dropped atomic.Int64
	capacity := rate.NewLimiter(queriesPerSecond, 64)
	w.change(func() {
		w.tamper = func(reply *dns.Msg, _ bool) bool {
			asked.Add(1)
			if strings.HasSuffix(reply.Question[0].Name, "silent.test.") {
				return false
			}
			if !capacity.Allow() {
				dropped.Add(1)
				return false
			}
			return true
		}
	})
	requests := make([]*request.Request, names)
	for i := range requests {
		requests[i] = w.honestSites(fmt.Sprintf("site%d.test", i))
	}
	v, _ := w.start()
	var jobs []verdicts
	for _, r := range requests {
		jobs = append(jobs, w.submit(v, r, urgent))
	}
	rejected := 0
	for _, job := range jobs {
		verdict := w.next(job)
		if !verdict.Yes() && !verdict.Final {
			verdict = w.next(job)
		}
		if !verdict.Yes() {
			rejected++
		}
	}
	t.Logf("the resolver dropped %d of %d queries; %d attempts", dropped.Load(), asked.Load(), v.counters.attempts.Load())
	if rejected > 0 {
		t.Errorf("%d of %d good requests were rejected", rejected, names)
	}
	// Once the overload is over, silence counts against a name again.
	w.expect(w.submit(v, w.honestSites("silent.test"), urgent), outcome{problem: request.DNS, detail: "no answer in time", retried: true})
}
