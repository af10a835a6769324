package validate

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/validate/caa"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/resolver"
	"github.com/lantern-trust/lantern/internal/validate/schedule"
	"github.com/lantern-trust/lantern/request"
)

// maxRecords is how many records of one answer an observation keeps.
const maxRecords = 8

// A check is the attempts at one name. It is in one pool, timer or goroutine at a time.
type check struct {
	order *order
	index uint8 // in the order's names

	failures  uint8 // attempts that count towards maxFailures
	silences  uint8 // those of them that timed out
	unheard   bool  // one of those was a visit
	throttles uint8
	counted   bool // by the meter
	glanced   bool // in vain
	refreshed bool // it has waited for the resolver's cache

	// What this attempt's lookups found. With addresses, the visit is next.
	dnssec    bool
	records   []string
	addresses []netip.Addr
}

func (c *check) name() string { return c.order.names[c.index] }

// Priority lets a name that has been silent once go before those that stay so.
func (c *check) Priority() schedule.Priority {
	if c.order.over.Load() {
		return schedule.Unwanted
	}
	priority := schedule.Priority(c.order.need())
	if c.silences > 1 && !c.order.isPromising() {
		return max(priority, schedule.Spare)
	}
	return priority
}

func (c *check) Drop() { c.order.abandon() }

// enqueue puts the check in the pool for its next step.
func (c *check) enqueue() {
	o, v := c.order, c.order.v
	ticket := schedule.Ticket{Account: o.turns, Cohort: o.cohort, Weight: 1, Live: o.isChallenge()}
	switch {
	case ticket.Live, c.failures > 0:
	case c.glanced:
		ticket.Cohort = max(o.cohort, cohort(o.chance, putOff))
	case c.index > 0:
		ticket.Cohort = min(o.cohort, cohort(o.chance, begun))
	case !o.spread.Load():
		ticket.Weight = uint8(len(o.names))
	}
	pools := v.prompt
	if c.addresses != nil {
		ticket.Target = v.hostKey(c.addresses)
		if c.unheard && !o.isPromising() {
			pools = v.patient
		}
		pools.visits.Add(c, ticket)
		return
	}
	// Name servers fail for many names at once, and a lookup takes no socket. So its
	// first retry does not queue with the names that are silent for good.
	ticket.Target = v.domainKey(c.name())
	if c.silences > 1 && !o.isPromising() {
		pools = v.patient
	}
	pools.lookups.Add(c, ticket)
}

// Run takes the next step.
func (c *check) Run(ctx context.Context) schedule.Signal {
	var (
		o       = c.order
		step    = step{started: time.Now(), stalled: o.v.meter.stalled()}
		hops    []challenge.Hop
		failure *challenge.Failure
	)
	timeout := c.allowance()
	if c.addresses != nil {
		c.count()
		if timeout == o.timeout && o.pressed() {
			defer time.AfterFunc(o.v.linger(), o.queueOthers).Stop()
		}
		hops, failure = c.visit(ctx, step.started.Add(timeout))
	} else {
		failure = c.lookUp(ctx, timeout)
		if failure == nil && c.addresses != nil {
			c.enqueue()
			return schedule.Answered
		}
		c.count()
	}
	if ctx.Err() != nil {
		return schedule.NoSignal
	}
	if timeout < o.timeout && failure != nil && (failure.Cause == challenge.Silent || failure.Cause == challenge.Passing) {
		c.glanced, c.records, c.addresses = true, nil, nil
		c.enqueue()
		return schedule.GaveUp
	}
	return c.finish(hops, failure, &step)
}

// allowance returns the whole time-out, unless the validator is swamped. A name
// then gets a glance first, so that prompt sites do not miss their last chance
// behind silent ones. A glance that fails is no attempt: it only puts the name off.
func (c *check) allowance() time.Duration {
	o := c.order
	if !o.v.meter.swamped.Load() || c.glanced || c.failures > 0 || o.isPromising() || o.isChallenge() {
		return o.timeout
	}
	return min(o.timeout, o.v.linger())
}

// count tells the meter of a name, once.
func (c *check) count() {
	if !c.counted {
		c.counted = true
		c.order.v.meter.names.Add(1)
		c.order.start()
	}
}

func (c *check) response() (token, keyAuthorization string) {
	token = request.Token(c.order.hash, c.name())
	return token, request.KeyAuthorization(token, c.order.thumbprint)
}

// lookUp asks all of an attempt's questions at once. It settles CAA, and then
// either the dns-01 challenge or where the site is.
func (c *check) lookUp(ctx context.Context, timeout time.Duration) (failure *challenge.Failure) {
	v := c.order.v
	host, wildcard := strings.CutPrefix(c.name(), "*.")
	s := v.resolver.Begin(ctx, timeout)
	defer func() {
		c.dnssec = s.Secure()
		s.Close()
	}()
	if c.order.caaOnly {
		return c.checkCAA(s, host, wildcard)
	}
	byDNS := c.order.method == request.DNS01
	if byDNS {
		s.Ask(challenge.TXTLabel+host, dns.TypeTXT)
	} else {
		s.AskAddresses(host)
	}
	if failure = c.checkCAA(s, host, wildcard); failure != nil {
		return failure
	}
	if !byDNS {
		c.addresses, failure = v.sites.Locate(s, host, int(c.failures))
		return failure
	}
	_, keyAuthorization := c.response()
	answer, failure := challenge.DNS01(s, challenge.TXTLabel+host, keyAuthorization)
	for _, alias := range answer.Aliases {
		c.records = append(c.records, "CNAME "+alias)
	}
	c.records = appendRecords(c.records, answer.Records)
	return failure
}

func (c *check) checkCAA(s *resolver.Session, host string, wildcard bool) *challenge.Failure {
	o := c.order
	if o.revokes {
		return nil
	}
	var first *caa.Set
	if c.index > 0 && !c.refreshed {
		first = o.firstCAA.Load()
	}
	set, err := o.v.caa.Load().Find(s, host, first)
	if err != nil {
		return challenge.LookupFailure(err)
	}
	if c.index == 0 && len(o.names) > 1 {
		o.firstCAA.Store(set)
	}
	c.records = appendRecords(c.records, set.Records)
	err = o.v.caa.Load().Permit(set, caa.Applicant{Wildcard: wildcard, Method: o.methodOf(c.index).String(), Thumbprint: o.account})
	if err == nil {
		return nil
	}
	if set.Owner != host {
		err = fmt.Errorf("at %.80s: %w", set.Owner, err)
	}
	return (&challenge.Failure{Problem: request.CAA, Detail: err.Error()}).FromCache(time.Until(set.Expires))
}

// appendRecords adds records as a zone file has them, cut short.
func appendRecords[R dns.RR](texts []string, records []R) []string {
	for _, rr := range records[:min(len(records), maxRecords)] {
		text := rr.String()
		texts = append(texts, strings.ReplaceAll(text[:min(len(text), 512)], "\t", " "))
	}
	return texts
}

func (c *check) visit(ctx context.Context, deadline time.Time) ([]challenge.Hop, *challenge.Failure) {
	v := c.order.v
	visit := challenge.Visit{Name: c.name(), Addresses: c.addresses, Deadline: deadline, Attempt: int(c.failures)}
	visit.Token, visit.KeyAuthorization = c.response()
	var failure *challenge.Failure
	if c.order.method == request.HTTP01 {
		failure = v.sites.HTTP01(ctx, &visit)
	} else {
		failure = v.sites.TLSALPN01(ctx, &visit)
	}
	if failure == nil {
		v.canary.reached(visit.Hops[len(visit.Hops)-1].Address)
	}
	return visit.Hops, failure
}

// finish ends an attempt, and stores what it saw. A retry looks again, unless the
// site only asked for a pause.
func (c *check) finish(hops []challenge.Hop, failure *challenge.Failure, s *step) schedule.Signal {
	o := c.order
	seen := o.observation(c.index)
	seen.Records, seen.DNSSEC, seen.Addresses, seen.Hops = c.records, c.dnssec, c.addresses, hops
	o.v.counters.attempts.Add(1)
	if failure == nil {
		o.passed(seen)
		return schedule.Answered
	}
	seen.Problem, seen.Detail = failure.Problem.String(), c.refusal(failure).Detail
	o.v.observations.Note(o.batch, seen)
	if failure.Cause != challenge.Throttled || c.throttles >= quietThrottles {
		c.records, c.addresses = nil, nil
	}
	return c.failed(failure, s)
}

func (c *check) refusal(failure *challenge.Failure) request.Verdict {
	return request.Refusal(failure.Problem, int(c.index), failure.Detail)
}
