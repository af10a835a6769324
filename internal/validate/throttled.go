package validate

import (
	"math/rand/v2"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/schedule"
)

const (
	// maxThrottles is larger than maxFailures, since a host that asks for a pause is alive and has many good names.
	maxThrottles = 24
	// quietThrottles are not reported: a busy host refuses a few names in a hundred, at random.
	quietThrottles = 3
	// maxPause is how long, in all, a site may ask a challenge to stay away. Its client then still hears the reason.
	maxPause = 2 * time.Minute
)

// refusals are the times that a name's host has asked for a pause.
type refusals struct {
	count  int
	first  time.Time
	paused time.Duration // as the site asked
}

// throttled waits as long as the site asked. The host's other names do not, since
// any tenant can speak for it: the pool finds their pace.
//
// A host that passes names which it has refused before is only at its limit. So that is not held against the name.
func (c *check) throttled(f *challenge.Failure) {
	o, v, r := c.order, c.order.v, &c.refusals
	v.counters.throttled.Add(1)
	if r.count++; r.count == 1 {
		r.first = time.Now()
	}
	asked, service := min(f.RetryAfter, v.policy.Period/2), v.service(c.host)
	excused := service == schedule.Recovering && time.Since(r.first) < line.HostPatience
	wait := max(c.firstWait()*time.Duration(min(r.count, maxThrottles))/8, asked)
	if r.count == maxThrottles-1 && !excused { // A site that says 503 while it is down has as long as one that fails otherwise.
		wait = max(wait, 2*backoff*c.firstWait())
	}
	if r.paused += asked; excused || r.paused <= maxPause && (service == schedule.Serving || asked > time.Second) {
		o.postpone(wait + wait/4)
	}
	if o.isChallenge() || !excused && r.count > quietThrottles || asked > c.firstWait()+time.Second {
		c.retry(f, excused || r.count < maxThrottles, wait)
		return
	}
	v.counters.retries.Add(1)
	c.enqueueAfter(wait + rand.N(wait/4))
}
