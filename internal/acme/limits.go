package acme

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/protocol/line"
)

// rates are those of one configuration.
type rates struct {
	usual                        map[*limit.Row]int
	accounts, customers, domains map[string]Override
	sources                      []Override // narrowest first
}

func (c Config) rates() *rates {
	l := &rates{usual: map[*limit.Row]int{}, accounts: map[string]Override{}, customers: map[string]Override{}, domains: map[string]Override{}}
	for _, r := range limit.ACME {
		l.usual[r] = c.Limits.of(r)
	}
	for _, o := range c.Overrides {
		switch {
		case o.Account != "":
			l.accounts[o.Account] = o
		case o.Customer != "":
			l.customers[o.Customer] = o
		case o.Domain != "":
			l.domains[o.Domain] = o
		default:
			l.sources = append(l.sources, o)
		}
	}
	slices.SortStableFunc(l.sources, func(a, b Override) int { return b.Source.Bits() - a.Source.Bits() })
	return l
}

// ofSource returns the override of an address, or zero.
func (l *rates) ofSource(address netip.Addr) int {
	if i := slices.IndexFunc(l.sources, func(o Override) bool { return o.Source.Contains(address) }); i >= 0 {
		return l.sources[i].PerHour
	}
	return 0
}

// limits applies the rows. It is safe for concurrent use.
type limits struct {
	rates    atomic.Pointer[rates]
	bindings *bindings
	domain   func(name string) string
	table    *limit.Table
}

// SetLimits takes the Limits and Overrides of a configuration that has passed its Check.
func (s *Server) SetLimits(c Config) {
	rates := c.rates()
	for _, customer := range rates.customers {
		if err := s.limits.bindings.adopt(customer.binding()); err != nil {
			s.Logger.Warn("cannot record which key bound a customer's accounts", "customer", customer.Customer, "error", err)
		}
	}
	s.limits.rates.Store(rates)
}

// Weigh returns the turns and the disk that the overrides give an owner, at either door: its limit over the usual one.
func (s *Server) Weigh(o line.Owner) line.Weights {
	l := s.limits.rates.Load()
	disk := func(own int) float64 { return float64(own) / float64(limit.NamesBySource.Most) }
	if own, special := s.limits.overrideOf(o.Account); special {
		return line.Weights{Account: float64(own.PerHour) / float64(l.usual[limit.NamesByAccount]), Disk: disk(own.PerHour), Customer: own.Customer}
	}
	text, _, _ := strings.Cut(o.Source, "/")
	address, _ := netip.ParseAddr(text) // without one, it is in no range
	own := l.ofSource(address)
	return line.Weights{Source: cmp.Or(float64(own)/float64(l.usual[limit.NamesBySource]), 1), Account: 1, Disk: disk(own)}
}

// overrideOf returns an account's own, or else its customer's.
func (l *limits) overrideOf(account string) (_ Override, found bool) {
	rates := l.rates.Load()
	o, found := rates.accounts[account]
	if !found && len(rates.customers) > 0 {
		to := l.bindings.of(account)
		if customer, known := rates.customers[to.customer]; known && customer.binding() == to {
			return customer, true
		}
	}
	return o, found
}

// prepositions stand in a refusal between what is counted and whose that is.
var prepositions = map[limit.Party]string{limit.Account: "by", limit.Address: "from", limit.Domain: "under", limit.Name: "for"}

// charge returns a cost to somebody, whose own rate may be zero. Its key is also how a refusal names it.
func (l *limits) charge(r *limit.Row, whose string, own, cost int) limit.Charge {
	rate := min(cmp.Or(own, l.rates.Load().usual[r]), math.MaxInt32)
	return limit.Charge{Key: r.Counts + " " + prepositions[r.Each] + " " + whose, Cost: cost, PerHour: rate * r.Unit}
}

func (l *limits) bySource(r *limit.Row, from *http.Request, cost int) limit.Charge {
	return l.charge(r, sourceOf(from), l.rates.Load().ofSource(source.Address(from.RemoteAddr)), cost)
}

// seek charges for asking the other operators about an order or an account.
func (l *limits) seek(r *http.Request) error { return l.take(l.bySource(limit.Seeks, r, 1)) }

// found undoes a seek. What was found is stored, and is not sought again.
func (l *limits) found(r *http.Request) { l.table.Refund(l.bySource(limit.Seeks, r, 1)) }

// newOrder charges for an order. It also refuses one that has failed too often,
// or that could not be finalized. Each name counts scarcity times against its source.
func (l *limits) newOrder(c *call, names []string, scarcity int) (refund func(), _ error) {
	account := c.account.ID
	ahead := append(l.byDomain(account, names), l.byFinalized(account, names))
	for _, name := range names {
		ahead = append(ahead, l.byFailure(account, name))
	}
	var charges []limit.Charge
	if own, special := l.overrideOf(account); special {
		charges = append(charges, l.charge(limit.NamesByAccount, c.payer(own.holder()), own.PerHour, len(names)))
	} else {
		charges = append(charges, l.charge(limit.NamesByAccount, c.payer("account "+account), 0, len(names)), l.bySource(limit.NamesBySource, c.Request, scarcity*len(names)))
	}
	all := append(ahead, charges...) // Retry-After must outlast every limit (RFC 8555, section 6.6)
	if i, wait := l.table.Check(all...); wait > 0 {
		p := overLimit(all[i], wait)
		if all[i].Cost > len(names) {
			p.Detail += fmt.Sprintf("; this front door is nearly full, and counts each name %d times", scarcity)
		}
		return nil, p
	}
	return l.borrow(charges...)
}

// payer returns who is charged for a call of an account or a customer. A door that repeats at the others what it
// has been sent must not use up the signer's allowance there, so such a call counts only with those from the same source.
func (c *call) payer(holder string) string {
	if c.portable {
		return holder + " from " + sourceOf(c.Request)
	}
	return holder
}

// finalize charges the registered domains, and the account for all its sources together. Only here has the
// account shown that it controls the names and wants this order, so nobody can use up a stranger's allowance.
func (l *limits) finalize(account string, names []string) (refund func(), _ error) {
	return l.borrow(append(l.byDomain(account, names), l.byFinalized(account, names))...)
}

func (l *limits) byFinalized(account string, names []string) limit.Charge {
	own, special := l.overrideOf(account)
	if !special {
		own = Override{Account: account}
	}
	c := l.charge(limit.NamesByAccount, own.holder(), own.PerHour, len(names))
	c.Key = "finalized " + c.Key
	return c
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

// borrow is take for a call that may yet fail by no fault of its client's.
func (l *limits) borrow(charges ...limit.Charge) (refund func(), _ error) {
	return func() {
		for _, c := range charges {
			l.table.Refund(c)
		}
	}, l.take(charges...)
}

func overLimit(c limit.Charge, wait time.Duration) *problem {
	wait += time.Second // Retry-After has whole seconds
	p := newProblem(http.StatusTooManyRequests, typeRateLimited, "too many %s: the limit is %d an hour; retry after %s",
		c.Key, c.PerHour, time.Now().Add(wait).UTC().Format(time.RFC3339))
	p.retryAfter = wait
	return p
}

func (l *limits) byFailure(account, name string) limit.Charge {
	return l.charge(limit.Failures, name+" by account "+account, 0, 1)
}

func (l *limits) byDomain(account string, names []string) (charges []limit.Charge) {
	if _, special := l.overrideOf(account); special {
		return nil
	}
	for _, name := range names {
		domain := l.domain(name)
		if c := l.charge(limit.Certificates, domain, l.rates.Load().domains[domain].PerHour, 1); !slices.Contains(charges, c) {
			charges = append(charges, c)
		}
	}
	return charges
}
