package validate

import (
	"math/rand/v2"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/schedule"
	"github.com/lantern-trust/lantern/request"
)

const (
	// maxFailures is how many attempts at a name may fail before the no is final.
	maxFailures = 4
	// maxThrottles is larger, since a host that asks for a pause is alive and has many good names.
	maxThrottles = 24
	// backoff multiplies the wait after each failure.
	backoff = 6
)

// failed decides what follows a failed attempt, and tells the pool how the target behaved.
func (c *check) failed(f *challenge.Failure, started time.Time) schedule.Outcome {
	v := c.order.v
	switch f.Cause {
	case challenge.Final:
		c.order.settle(c.refusal(f))
		return schedule.Outcome{Signal: schedule.Answered}
	case challenge.Local:
		v.canary.shortOf(f.Detail)
		time.AfterFunc(c.firstWait(), c.enqueue)
		return schedule.Outcome{}
	case challenge.Throttled:
		v.counters.throttled.Add(1)
		c.throttles++
		least := c.firstWait() * time.Duration(c.throttles) / 8
		wait := max(least, min(f.RetryAfter, v.policy.Period/2))
		c.retry(f, c.throttles < maxThrottles, wait)
		// The name waits as long as it was told. Its neighbours wait less, since
		// any tenant of a host can speak for it.
		return schedule.Outcome{Signal: schedule.Throttled, Pause: min(wait, c.firstWait())}
	}
	if f.Problem == request.Unauthorized {
		c.blame(f) // the site itself reported an error
	} else {
		v.canary.doubt(doubt{
			failure: f, since: started,
			wanted: func() bool { return c.Priority() != schedule.Unwanted },
			rule:   func(r ruling) { c.ruled(r, f) },
		})
	}
	if f.Cause == challenge.Silent {
		return schedule.Outcome{Signal: schedule.Silent}
	}
	return schedule.Outcome{}
}

func (c *check) ruled(r ruling, f *challenge.Failure) {
	switch r {
	case sitesFault:
		c.blame(f)
	case ourFault:
		c.enqueue()
	case unsure:
		c.excuse()
	case unwanted:
		c.Drop()
	}
}

// blame counts a passing failure against the name.
func (c *check) blame(f *challenge.Failure) {
	wait := c.firstWait()
	for range c.failures {
		wait *= backoff
	}
	c.failures++
	if f.Cause == challenge.Silent {
		c.silences++
	}
	c.retry(f, c.failures < maxFailures, min(wait, c.order.v.policy.Period/2))
}

// excuse tries again after a silence that may be the resolver's. It counts no
// failure, but the name may be silent as well, so it joins those that are.
func (c *check) excuse() {
	c.silences = max(c.silences, 1)
	time.AfterFunc(c.firstWait(), c.enqueue)
}

// retry tries again after at least wait, if that is allowed and there is time.
func (c *check) retry(f *challenge.Failure, allowed bool, wait time.Duration) {
	o := c.order
	wait += rand.N(wait / 4) // so that seven operators do not all come back at once
	if !allowed || o.isChallenge() && time.Until(o.deadline) < wait+minHurry {
		o.settle(c.refusal(f))
		return
	}
	o.warn(c.refusal(f))
	o.v.counters.retries.Add(1)
	time.AfterFunc(wait, c.enqueue)
}

// firstWait is set so that all attempts fit in the period that every request is
// sure of. An ACME client is waiting, so its challenge cannot take as long.
func (c *check) firstWait() time.Duration {
	longest := 15 * time.Second
	if c.order.isChallenge() {
		longest = time.Second
	}
	return min(c.order.v.policy.Period/32, longest)
}
