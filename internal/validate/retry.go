package validate

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/schedule"
	"github.com/lantern-trust/lantern/request"
)

const (
	// maxFailures is how many attempts at a name may fail before the no is final.
	maxFailures = 4
	// backoff multiplies the wait after each failure.
	backoff = 6
)

// failed decides what follows a failed attempt, and tells the pool how the target behaved.
// A retry begins with the lookups, unless it follows at once or the site only asked for a pause.
func (c *check) failed(r *Result) schedule.Signal {
	f := r.Failure
	if c.looksAgain(r) {
		c.enqueue()
		return schedule.NoSignal
	}
	if f.Cause != challenge.Throttled {
		c.order.delay.host.Store(0)
	}
	if f.Cause != challenge.Throttled || c.refusals.count >= quietThrottles {
		c.records, c.addresses = nil, nil
	}
	switch {
	case r.Ours:
		c.enqueueAfter(c.firstWait()) // it uses up no try
	case f.Cause == challenge.Final:
		if f.FreshAfter == 0 || !c.awaitFresh(f) {
			c.order.fail(c.refusal(f))
		}
		return schedule.Answered
	case f.Cause == challenge.Throttled:
		c.throttled(f)
		if last := len(r.Hops) - 1; f.RetryAfter == 0 && last >= 0 && r.Hops[last].Status == http.StatusServiceUnavailable {
			return schedule.Unavailable
		}
		return schedule.Throttled
	default:
		c.blame(f)
	}
	return schedule.NoSignal
}

// awaitFresh looks a name up once more, when the resolver's cache can no longer hide
// an edit that its owner made before asking. It reports whether it will.
func (c *check) awaitFresh(f *challenge.Failure) bool {
	o, fresh := c.order, &c.freshTXT
	if f.Problem == request.CAA {
		fresh = &c.freshCAA
	}
	wait := min(f.FreshAfter, o.v.policy.Period/2)
	if *fresh || !o.hasTime(wait) {
		return false
	}
	*fresh = true
	c.enqueueAfter(wait)
	return true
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
		c.unheard = c.unheard || f.Problem != request.DNS
	}
	c.retry(f, c.failures < maxFailures, min(wait, c.order.v.policy.Period/2))
}

// retry tries again after at least wait, if that is allowed and there is time.
func (c *check) retry(f *challenge.Failure, allowed bool, wait time.Duration) {
	o := c.order
	wait += rand.N(wait / 4) // so that seven operators do not all come back at once
	if !allowed || !o.hasTime(wait) {
		o.fail(c.refusal(f))
		return
	}
	if o.warn(c.refusal(f)); f.Cause != challenge.Throttled { // A busy host is not its tenant's fault.
		o.awaitLastCall(wait)
	}
	o.v.counters.retries.Add(1)
	c.enqueueAfter(wait)
}

// enqueueAfter lets go of a job that is dropped meanwhile, since nobody pays for its memory any more.
func (c *check) enqueueAfter(wait time.Duration) {
	wanted := cmp.Or(c.order.wanted, context.Background())
	waiting, release := context.WithTimeout(wanted, wait)
	context.AfterFunc(waiting, func() {
		if release(); wanted.Err() != nil {
			c.Drop()
		} else {
			c.enqueue()
		}
	})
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
