package validate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/validate/caa"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/resolver"
	"github.com/lantern-trust/lantern/request"
)

const (
	// persistLabel goes before a domain to make the name of its dns-persist-01 records.
	persistLabel = "_validation-persist."
	// persistAhead is how long after its check a certificate may be issued: [verdict.MaxAge], and the way into a slice.
	persistAhead = verdict.MaxAge + 15*time.Minute
)

// checkPersist settles dns-persist-01. It asks at every level from the name to its owner's domain, so it needs no word of which has the record.
func (p *Prober) checkPersist(session *resolver.Session, s *Step) (resolver.Answer, *challenge.Failure) {
	host, wildcard := strings.CutPrefix(s.Name, "*.")
	var (
		checker            = p.caa.Load()
		claim              = caa.Claim{Account: s.Account, Thumbprint: s.Thumbprint, Until: time.Now().Add(persistAhead)}
		unanswered         *challenge.Failure
		ownMiss, otherMiss string
		target             string // of an alias at one of the levels
		cached             time.Duration
	)
	for owner := range session.AsAnswered(persistOwners(host, cmp.Or(s.Domain, host)), dns.TypeTXT) {
		answer, err := session.Get(owner, dns.TypeTXT)
		if cached = max(cached, answer.Cached); err != nil {
			unanswered = cmp.Or(unanswered, challenge.LookupFailure(err))
		}
		target = max(target, answer.Target())
		claim.Domain = strings.TrimPrefix(owner, persistLabel)
		claim.Below = wildcard || claim.Domain != host
		for i, rr := range answer.Records {
			err := checker.Persists(challenge.TXTValue(rr), claim)
			if err == nil {
				answer.Records = answer.Records[i : i+1]
				return answer, nil
			}
			where := owner
			if answer.Target() != "" {
				where = "that name"
			}
			if miss := persistFailure(answer.Target(), fmt.Sprintf("the TXT record at %.100s does not count: %v", where, err)).Detail; errors.Is(err, caa.ErrNoDigest) {
				otherMiss = max(otherMiss, miss)
			} else if !errors.Is(err, caa.ErrOthers) {
				ownMiss = max(ownMiss, miss) // All operators then give one reason, in whatever order the answers came.
			}
		}
	}
	// It suggests no value, since the owner would have that on one operator's word.
	missing := persistFailure(target, "_validation-persist lacks the TXT record with this CA's identity and the account's accountdigest")
	missing.Detail = cmp.Or(ownMiss, otherMiss, missing.Detail)
	return resolver.Answer{}, cmp.Or(unanswered, missing.FromCache(cached))
}

func persistFailure(target, detail string) *challenge.Failure {
	return (&challenge.Failure{Problem: request.Unauthorized, Detail: detail}).AtTarget(target)
}

// persistOwners returns where a host's records may be. The top comes first, since a silent zone takes those below it along.
func persistOwners(host, top string) (owners []string) {
	for ; host != "" && len(host) >= len(top); _, host, _ = strings.Cut(host, ".") {
		if len(persistLabel+host) <= request.MaxNameSize {
			owners = append(owners, persistLabel+host)
		}
	}
	slices.Reverse(owners)
	return owners
}
