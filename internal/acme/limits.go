package acme

import (
	"cmp"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/acme/limit"
	"github.com/lantern-trust/lantern/internal/base/source"
)

// seeksPerHour is how often one source may make this operator ask its peers
// for an order or an account.
const seeksPerHour = 1000

const defaultPerSource = 5000

// rates are the configured ones, with their defaults and overrides.
type rates struct {
	Limits
	accounts, domains map[string]int
	sources           []Override // narrowest first
}

func (c Config) rates() *rates {
	l := &rates{
		Limits: Limits{
			Account:     cmp.Or(c.Limits.Account, 1000),
			Domain:      cmp.Or(c.Limits.Domain, 500),
			Source:      cmp.Or(c.Limits.Source, defaultPerSource),
			NewAccounts: cmp.Or(c.Limits.NewAccounts, 100),
			Failures:    cmp.Or(c.Limits.Failures, 5),
		},
		accounts: make(map[string]int), domains: make(map[string]int),
	}
	for _, o := range c.Overrides {
		switch {
		case o.Account != "":
			l.accounts[o.Account] = o.PerHour
		case o.Domain != "":
			l.domains[o.Domain] = o.PerHour
		default:
			l.sources = append(l.sources, o)
		}
	}
	slices.SortStableFunc(l.sources, func(a, b Override) int { return b.Source.Bits() - a.Source.Bits() })
	return l
}

// ofSource returns the rate of an address, which is the usual one unless it has an override.
func (l *rates) ofSource(address netip.Addr, usual int) int {
	if i := slices.IndexFunc(l.sources, func(o Override) bool { return o.Source.Contains(address) }); i >= 0 {
		return l.sources[i].PerHour
	}
	return usual
}

// limits applies the rates. It is safe for concurrent use.
//
// A charge's key is also how an error names it.
type limits struct {
	*rates
	domain func(name string) string
	table  *limit.Table
}

func newLimits(c Config, domain func(name string) string) *limits {
	return &limits{c.rates(), domain, limit.NewTable()}
}

// newAccount charges for an account.
func (l *limits) newAccount(r *http.Request) error {
	return l.take(l.bySource(r, "new accounts from ", 1, l.NewAccounts))
}

// change charges for new contacts or a new key, which every operator must store.
func (l *limits) change(r *http.Request) error {
	return l.take(l.bySource(r, "changes to accounts from ", 1, l.NewAccounts))
}

// seek charges for asking the other operators about an order or an account.
func (l *limits) seek(r *http.Request) error { return l.take(l.bySeek(r)) }

// found undoes a seek. What was found is stored, and is not sought again.
func (l *limits) found(r *http.Request) { l.table.Refund(l.bySeek(r)) }

func (l *limits) bySeek(r *http.Request) limit.Charge {
	return l.bySource(r, "requests for unknown orders or accounts from ", 1, seeksPerHour)
}

// newOrder charges for an order. It also refuses one that has failed too often,
// or that could not be finalized. Each name counts scarcity times against its source.
func (l *limits) newOrder(r *http.Request, account string, names []string, scarcity int) error {
	ahead := l.byDomain(account, names)
	for _, name := range names {
		ahead = append(ahead, l.byFailure(account, name))
	}
	own, special := l.accounts[account]
	charges := []limit.Charge{{Key: "names ordered by account " + account, Cost: len(names), PerHour: cmp.Or(own, l.Account)}}
	if !special {
		charges = append(charges, l.bySource(r, "names ordered from ", scarcity*len(names), l.Source))
	}
	all := append(ahead, charges...) // Retry-After must outlast every limit (RFC 8555, section 6.6)
	if i, wait := l.table.Check(all...); wait > 0 {
		p := overLimit(all[i], wait)
		if all[i].Cost > len(names) {
			p.Detail += fmt.Sprintf("; this front door is nearly full, and counts each name %d times", scarcity)
		}
		return p
	}
	return l.take(charges...)
}

// finalize charges the registered domains. Only here has the account shown that
// it controls the names, so nobody can use up a stranger's allowance.
func (l *limits) finalize(account string, names []string) error {
	return l.take(l.byDomain(account, names)...)
}

// failed counts a failed challenge.
func (l *limits) failed(account, name string) {
	l.table.Take(l.byFailure(account, name))
}

func (l *limits) take(charges ...limit.Charge) error {
	if i, wait := l.table.Take(charges...); wait > 0 {
		return overLimit(charges[i], wait)
	}
	return nil
}

func overLimit(c limit.Charge, wait time.Duration) *problem {
	wait += time.Second // Retry-After has whole seconds
	p := newProblem(http.StatusTooManyRequests, typeRateLimited, "too many %s: the limit is %d an hour; retry after %s",
		c.Key, c.PerHour, time.Now().Add(wait).UTC().Format(time.RFC3339))
	p.retryAfter = wait
	return p
}

func (l *limits) byFailure(account, name string) limit.Charge {
	return limit.Charge{Key: "failed challenges for " + name + " by account " + account, Cost: 1, PerHour: l.Failures}
}

func (l *limits) byDomain(account string, names []string) []limit.Charge {
	if _, special := l.accounts[account]; special {
		return nil
	}
	var charges []limit.Charge
	for _, name := range names {
		domain := l.domain(name)
		c := limit.Charge{Key: "certificates under " + domain, Cost: 1, PerHour: cmp.Or(l.domains[domain], l.Domain)}
		if !slices.Contains(charges, c) {
			charges = append(charges, c)
		}
	}
	return charges
}

func (l *limits) bySource(r *http.Request, what string, cost, perHour int) limit.Charge {
	perHour = l.ofSource(source.Address(r.RemoteAddr), perHour)
	return limit.Charge{Key: what + source.Of(r.RemoteAddr).String(), Cost: cost, PerHour: perHour}
}
