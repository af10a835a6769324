package validate

import (
	"context"
	"encoding/binary"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/validate/caa"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/resolver"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// maxRecords is how many records of one answer an observation keeps.
const maxRecords = 8

// do takes one step.
func (p *Prober) do(ctx context.Context, s *Step) *Result {
	r := new(Result)
	began, stalled := time.Now(), p.stalls.total()
	switch s.Kind {
	case LookUp:
		r.Failure = p.lookUp(ctx, s, r)
	case Visit:
		r.Failure = p.visit(ctx, s, r)
		p.stuck.note(r.Failure)
	case TestKeys:
		r.Failure = p.testKeys(s)
	case Locate:
		session := p.resolver.Begin(ctx, s.Timeout)
		defer session.Close()
		session.AskAddresses(s.Name)
		r.Addresses, r.Failure = p.sites.Locate(session, s.Name, 0)
		return r // it blames nobody
	default:
		r.Failure = &challenge.Failure{Problem: request.ServerInternal, Cause: challenge.Local, Detail: "a step of an unknown kind; upgrade this worker"}
	}
	r.Ours = r.Failure != nil && p.isOurs(ctx, r.Failure, began, p.stalls.total()-stalled > s.Timeout/10)
	if f := r.Failure; f != nil && f.Lookup != nil && !r.Ours && s.Attempt > 0 && p.large.lostByResolver(ctx, f.Lookup, min(s.Timeout/8, maxProbeTime)) {
		// It still uses up a try, since a name's own server can feign this.
		f.Problem, f.Detail = request.ServerInternal, verdict.LostAnswer
		p.canary.warn(&p.canary.lastLost, verdict.LostAnswer, "name", f.Lookup.Name)
	}
	return r
}

// isOurs reports whether a failure may be this machine's. After a stall, the answer
// may have come unread, or the site have tired of waiting.
func (p *Prober) isOurs(ctx context.Context, f *challenge.Failure, began time.Time, stalled bool) bool {
	switch {
	case f.Crowded:
		return true
	case f.Cause == challenge.Local:
		if p.canary.shortOf(f.Detail); f.Problem == request.Connection {
			p.canary.excuses(ctx, f, began) // so that it looks whether any host has a route
		}
		return true
	case f.Cause == challenge.Final, f.Cause == challenge.Throttled, f.Problem == request.Unauthorized:
		return false // the site itself said so
	}
	return stalled || p.canary.excuses(ctx, f, began)
}

func (p *Prober) testKeys(s *Step) *challenge.Failure {
	if err := p.rules.primes.Check(s.Key); err != nil {
		return &challenge.Failure{Problem: request.BadPublicKey, Detail: err.Error()}
	}
	if err := p.rules.primes.Check(s.AccountKey); err != nil {
		return &challenge.Failure{Problem: request.BadPublicKey, Detail: ofAccount + err.Error()}
	}
	return nil
}

func (s *Step) response() (token, keyAuthorization string) {
	token = request.Token(s.Order, s.Name)
	return token, request.KeyAuthorization(token, s.Thumbprint)
}

// lookUp asks all of an attempt's questions at once. It settles CAA, and then
// either a DNS challenge or where the site is.
func (p *Prober) lookUp(ctx context.Context, s *Step, r *Result) (failure *challenge.Failure) {
	host := strings.TrimPrefix(s.Name, "*.")
	session := p.resolver.Begin(ctx, s.Timeout)
	defer func() {
		r.DNSSEC = session.Secure()
		session.Close()
	}()
	switch s.Method {
	case request.DNS01:
		session.Ask(challenge.TXTLabel+host, dns.TypeTXT)
	case request.DNSPersist01:
		session.Ask(persistLabel+host, dns.TypeTXT)
	default:
		session.AskAddresses(host)
	}
	if failure = p.checkCAA(session, s, r); failure != nil {
		return failure
	}
	var answer resolver.Answer
	switch s.Method {
	case request.DNS01:
		_, keyAuthorization := s.response()
		answer, failure = challenge.DNS01(session, challenge.TXTLabel+host, keyAuthorization)
	case request.DNSPersist01:
		answer, failure = p.checkPersist(session, s)
	default:
		r.Addresses, failure = p.sites.Locate(session, host, s.Attempt)
	}
	for _, alias := range answer.Aliases {
		r.Records = append(r.Records, "CNAME "+alias)
	}
	r.Records = appendRecords(r.Records, answer.Records)
	return failure
}

func (p *Prober) checkCAA(session *resolver.Session, s *Step, r *Result) *challenge.Failure {
	if s.NoCAA {
		return nil
	}
	var first *caa.Set
	if s.Follows {
		first = p.firsts.get(s.Order)
	}
	host, wildcard := strings.CutPrefix(s.Name, "*.")
	set, err := p.caa.Load().Find(session, host, first)
	if err != nil {
		return challenge.LookupFailure(err)
	}
	if s.First {
		p.firsts.put(s.Order, set.ForSiblings())
	}
	r.Records = appendRecords(r.Records, set.Records)
	err = p.caa.Load().Permit(set, caa.Applicant{Wildcard: wildcard, Method: s.Method.String(), Thumbprint: s.Account})
	if err == nil {
		return nil
	}
	failure := &challenge.Failure{Problem: request.CAA, Detail: err.Error()}
	if holder := strings.TrimSuffix(set.Records[0].Hdr.Name, "."); holder != set.Owner {
		failure = failure.AtTarget(holder)
	} else if holder != host {
		failure.Detail = fmt.Sprintf("at %.80s: %v", holder, err)
	}
	return failure.FromCache(time.Until(set.Expires))
}

// firsts has the CAA answers of some recent requests' first names, whose parents
// the other names mostly share. A miss costs only queries.
type firsts [1 << 10]atomic.Pointer[first]

type first struct {
	order mtc.Hash
	set   *caa.Set
}

func (f *firsts) place(order mtc.Hash) *atomic.Pointer[first] {
	return &f[int(binary.BigEndian.Uint16(order[:]))%len(f)]
}

func (f *firsts) put(order mtc.Hash, set *caa.Set) { f.place(order).Store(&first{order, set}) }

func (f *firsts) get(order mtc.Hash) *caa.Set {
	if found := f.place(order).Load(); found != nil && found.order == order {
		return found.set
	}
	return nil
}

// appendRecords adds records as a zone file has them, cut short.
func appendRecords[R dns.RR](texts []string, records []R) []string {
	for _, rr := range records[:min(len(records), maxRecords)] {
		text := rr.String()
		texts = append(texts, strings.ReplaceAll(text[:min(len(text), 512)], "\t", " "))
	}
	return texts
}

func (p *Prober) visit(ctx context.Context, s *Step, r *Result) *challenge.Failure {
	visit := challenge.Visit{Name: s.Name, Addresses: s.Addresses, Deadline: time.Now().Add(s.Timeout), Attempt: s.Attempt}
	visit.Token, visit.KeyAuthorization = s.response()
	var failure *challenge.Failure
	if s.Method == request.HTTP01 {
		failure = p.sites.HTTP01(ctx, &visit)
	} else {
		failure = p.sites.TLSALPN01(ctx, &visit)
	}
	if failure == nil {
		p.canary.hosts.passed(visit.Hops[len(visit.Hops)-1].Address)
	}
	r.Hops, r.Unreached = visit.Hops, failure != nil && failure.Cause == challenge.Silent && !visit.Connected
	return failure
}
