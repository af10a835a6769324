package decision

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A Condition picks entries. One must meet each field that is set, by any of its values.
type Condition struct {
	Accounts   []string // URLs or IDs of ACME accounts, or files with account keys
	Domains    []string // each with its subdomains, and the wildcard that covers it; or "*." and a domain, for only its subdomains
	Methods    []string
	KeyTypes   []string
	Validators []int
	Doors      []int
	From, To   time.Time // of issuance: at From or later, and before To
}

// Methods lists the values of [Condition.Methods].
func Methods() (names []string) {
	for _, m := range []request.Method{request.HTTP01, request.DNS01, request.TLSALPN01, request.DNSPersist01, request.ACME} {
		names = append(names, m.String())
	}
	return names
}

// A matcher is a Condition that has been checked. It leaves ACME's challenges, and the times, to its user.
type matcher struct {
	Condition
	keys               map[string]bool // the thumbprints of all that the accounts have had
	domains, wildcards map[string]bool
	above              map[string]bool // the domains of which only the subdomains count
	validators         policy.Set
}

func (c Condition) matcher(p *policy.Policy, accounts *accountBook) (*matcher, error) {
	m := &matcher{Condition: c, keys: map[string]bool{}, domains: map[string]bool{}, wildcards: map[string]bool{}, above: map[string]bool{}}
	for _, typed := range c.Domains {
		domain, err := userfile.Name(typed)
		if err != nil {
			return nil, fmt.Errorf("--domain: %w", err)
		}
		if label, parent, _ := strings.Cut(domain, "."); label == "*" {
			m.above[parent] = true
		} else {
			m.domains[domain], m.wildcards["*."+parent] = true, true
		}
	}
	for _, method := range c.Methods {
		if !slices.Contains(Methods(), method) {
			return nil, fmt.Errorf("--method: %.40q is not one of %v", method, Methods())
		}
	}
	for _, kind := range c.KeyTypes {
		if !slices.Contains(rules.KeyTypes(), kind) {
			return nil, fmt.Errorf("--key-type: %.40q is not one of %v", kind, rules.KeyTypes())
		}
	}
	for _, number := range slices.Concat(c.Validators, c.Doors) {
		if number < 1 || number > policy.MaxOperator || !p.Everyone().Has(number) {
			return nil, fmt.Errorf("the log has never had an operator %d: its operators have been %v", number, p.Everyone())
		}
	}
	for _, number := range c.Validators {
		m.validators = m.validators.With(number)
	}
	if !c.To.IsZero() && !c.From.Before(c.To) {
		return nil, fmt.Errorf("--to %s is not after --from", c.To.Format(time.RFC3339))
	}
	for _, typed := range c.Accounts {
		thumbprints, err := accounts.keysOf(typed)
		if err != nil {
			return nil, fmt.Errorf("--account: %w", err)
		}
		for _, thumbprint := range thumbprints {
			m.keys[thumbprint] = true
		}
	}
	return m, nil
}

// matches takes every ACME order to have any method.
func (m *matcher) matches(r *apply.Record) bool {
	q := r.Request
	switch {
	case m.validators != 0 && m.validators&r.Validators == 0,
		m.Doors != nil && !slices.Contains(m.Doors, r.Door),
		m.Methods != nil && q.Method != request.ACME && !slices.Contains(m.Methods, q.Method.String()),
		m.KeyTypes != nil && !slices.Contains(m.KeyTypes, rules.KeyType(q.Key)),
		m.Domains != nil && !slices.ContainsFunc(q.Names, m.covers):
		return false
	}
	return m.Accounts == nil || m.keys[thumbprintOf(q)]
}

func (m *matcher) covers(name string) bool {
	for rest := name; rest != ""; _, rest, _ = strings.Cut(rest, ".") {
		if m.domains[rest] || rest != name && m.above[rest] {
			return true
		}
	}
	return m.wildcards[name]
}

func thumbprintOf(q *request.Request) string {
	thumbprint, _ := request.Thumbprint(q.Account) // Five operators have checked a signature by the key.
	return thumbprint
}
