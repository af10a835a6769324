package validate

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/validate/caa"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/resolver"
	"github.com/lantern-trust/lantern/request"
)

// persistLabel goes before a domain to make the name of its dns-persist-01 records.
const persistLabel = "_validation-persist."

// checkPersist settles dns-persist-01. It climbs from the name to its owner's domain, so it needs no word of which has the record.
func (p *Prober) checkPersist(session *resolver.Session, s *Step) (resolver.Answer, *challenge.Failure) {
	host, wildcard := strings.CutPrefix(s.Name, "*.")
	var (
		checker, top = p.caa.Load(), p.rules.Domain(host)
		claim        = caa.Claim{Domain: host, Below: wildcard, Account: s.Account, Thumbprint: s.Thumbprint, Until: time.Now().Add(verdict.MaxAge)}
		unanswered   *challenge.Failure
		nearMiss     string
		cached       time.Duration
	)
	for ; claim.Domain != "" && len(claim.Domain) >= len(top); _, claim.Domain, claim.Below = strings.Cut(claim.Domain, ".") {
		if len(persistLabel+claim.Domain) > request.MaxNameSize {
			continue
		}
		answer, err := session.Get(persistLabel+claim.Domain, dns.TypeTXT)
		if cached = max(cached, answer.Cached); err != nil {
			unanswered = cmp.Or(unanswered, challenge.LookupFailure(err))
		}
		for i, rr := range answer.Records {
			if err := checker.Persists(challenge.TXTValue(rr), claim); err == nil {
				answer.Records = answer.Records[i : i+1]
				return answer, nil
			} else if !errors.Is(err, caa.ErrOthers) {
				nearMiss = cmp.Or(nearMiss, fmt.Sprintf("the TXT record at %.100s does not count: %v", persistLabel+claim.Domain, err))
			}
		}
	}
	// It suggests no value, since the owner would have that on one operator's word.
	const missing = "_validation-persist lacks the TXT record with this CA's identity and the account's accountdigest"
	return resolver.Answer{}, cmp.Or(unanswered, (&challenge.Failure{Problem: request.Unauthorized, Detail: cmp.Or(nearMiss, missing)}).FromCache(cached))
}
