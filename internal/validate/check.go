package validate

import (
	"context"
	"fmt"
	"hash/maphash"
	"net/netip"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/validate/caa"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/observe"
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
	throttles uint8

	// What this attempt's lookups found. With addresses, the visit is next.
	dnssec    bool
	records   []string
	addresses []netip.Addr
}

func (c *check) name() string { return c.order.names[c.index] }

func (c *check) Cohort() uint32 { return c.order.cohort }

// Priority lets a name that has failed once go before those that keep failing.
func (c *check) Priority() schedule.Priority {
	if c.order.over.Load() {
		return schedule.Unwanted
	}
	priority := schedule.Priority(c.order.need())
	if c.failures > 1 {
		return max(priority, schedule.Spare)
	}
	return priority
}

func (c *check) Drop() { c.order.abandon() }

// enqueue puts the check in the pool for its next step.
func (c *check) enqueue() {
	v := c.order.v
	pools := v.prompt
	if c.silences > 0 {
		pools = v.patient
	}
	if c.addresses == nil {
		pools.lookups.Add(c, v.domainKey(c.name()), c.order.account)
		return
	}
	// IPv4 comes last, and is the better sign of a shared host.
	pools.visits.Add(c, maphash.Comparable(v.seed, hostOf(c.addresses[len(c.addresses)-1])), c.order.account)
}

// hostOf takes a /64 for one host, since one may answer at all of its addresses.
func hostOf(addr netip.Addr) netip.Addr {
	prefix, _ := addr.Prefix(min(64, addr.BitLen())) // the length is in range
	return prefix.Addr()
}

// Run takes the next step.
func (c *check) Run(ctx context.Context, hurry time.Duration) schedule.Outcome {
	var (
		started = time.Now()
		hops    []challenge.Hop
		failure *challenge.Failure
	)
	if c.addresses != nil {
		hops, failure = c.visit(ctx, started.Add(c.timeout(hurry)))
	} else if failure = c.lookUp(ctx, c.timeout(hurry)); failure == nil && c.addresses != nil {
		c.enqueue()
		return schedule.Outcome{Signal: schedule.Answered}
	}
	if ctx.Err() != nil {
		return schedule.Outcome{}
	}
	c.finishAttempt(hops, failure)
	if failure == nil {
		c.order.passed(c.index)
		return schedule.Outcome{Signal: schedule.Answered}
	}
	return c.failed(failure, started)
}

// timeout doubles a hurried step's time after each silence, so that a slow site
// passes in the end. It leaves a challenge time to give its reason.
func (c *check) timeout(hurry time.Duration) time.Duration {
	timeout := c.order.v.config.Timeout.Duration
	if hurry > 0 {
		timeout = min(timeout, hurry<<c.silences)
	}
	if c.order.isChallenge() {
		timeout = min(timeout, time.Until(c.order.deadline)*3/4)
	}
	return timeout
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
	o.v.caa.Ask(s, host)
	set, err := o.v.caa.Find(s, host)
	if err != nil {
		return challenge.LookupFailure(err)
	}
	c.records = appendRecords(c.records, set.Records)
	err = o.v.caa.Permit(set, caa.Applicant{Wildcard: wildcard, Method: o.method.String(), Thumbprint: o.thumbprint})
	if err == nil {
		return nil
	}
	if set.Owner != host {
		err = fmt.Errorf("at %.80s: %w", set.Owner, err)
	}
	return &challenge.Failure{Problem: request.CAA, Detail: err.Error()}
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

// finishAttempt stores what the attempt saw and forgets it: a retry looks again.
func (c *check) finishAttempt(hops []challenge.Hop, failure *challenge.Failure) {
	seen := observe.Observation{Records: c.records, DNSSEC: c.dnssec, Addresses: c.addresses, Hops: hops}
	if failure != nil {
		seen.Problem, seen.Detail = failure.Problem.String(), c.refusal(failure).Detail
	}
	c.order.observe(c.index, &seen)
	c.order.v.counters.attempts.Add(1)
	c.records, c.addresses = nil, nil
}

func (c *check) refusal(failure *challenge.Failure) request.Verdict {
	return request.Refusal(failure.Problem, int(c.index), failure.Detail)
}
