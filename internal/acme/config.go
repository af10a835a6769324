package acme

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/validate/rules"
)

// Config is the [acme] table of an operator's configuration. The zero value is
// valid, and a zero field takes its default.
type Config struct {
	// URL is where clients reach this front door, if that is not the
	// operator's URL in the policy. The directory is at URL/acme/directory.
	URL string `toml:"url,omitempty"`
	// TermsOfService is the URL of terms that a new account must agree to.
	TermsOfService string `toml:"terms_of_service,omitempty"`
	// LongPolls is how many polls may be held open at once; further ones are
	// answered at once. By default, as many as the listener has room for.
	LongPolls int `toml:"held_polls,omitempty"`

	Limits    Limits     `toml:"limits,omitempty"`
	Overrides []Override `toml:"overrides,omitempty"`
}

// Limits are the settings of [limit.ACME].
type Limits struct {
	Account     int `toml:"account,omitempty"`
	Domain      int `toml:"domain,omitempty"`
	Source      int `toml:"source,omitempty"`
	NewAccounts int `toml:"new_accounts,omitempty"`
	Failures    int `toml:"failures,omitempty"`
}

// of returns a row's rate, in its units.
func (l Limits) of(r *limit.Row) int {
	settings := map[string]int{"account": l.Account, "source": l.Source, "domain": l.Domain, "failures": l.Failures, "new_accounts": l.NewAccounts}
	return cmp.Or(settings[r.Setting], r.Refill/r.Unit)
}

// An Override gives one account, customer, registered domain or range of sources a limit
// of its own. Exactly one of the four is set.
type Override struct {
	// Account is the thumbprint that ends the account's URL. Such an account
	// is not counted against its sources or domains.
	Account string `toml:"account,omitempty"`
	// Customer is like Account, for all the accounts together that have shown an external
	// account binding with it as the key identifier. Key is the binding's MAC key, in base64.
	Customer string `toml:"customer,omitempty"`
	Key      string `toml:"key,omitempty"`
	Domain   string `toml:"domain,omitempty"`
	// Source replaces every limit of each source in the range.
	Source  netip.Prefix `toml:"source,omitempty"`
	PerHour int          `toml:"per_hour"`
}

// holder names the account or the customer.
func (o Override) holder() string {
	if o.Customer != "" {
		return "customer " + o.Customer
	}
	return "account " + o.Account
}

// macKey takes either alphabet, with or without padding. It returns nil for anything else.
func (o Override) macKey() []byte {
	key, err := base64.RawURLEncoding.DecodeString(strings.NewReplacer("+", "-", "/", "_", "=", "").Replace(o.Key))
	if err != nil {
		return nil
	}
	return key
}

// Check reports the first setting that is wrong.
func (c Config) Check() error {
	for _, s := range [][2]string{{"url", c.URL}, {"terms_of_service", c.TermsOfService}} {
		u, err := url.Parse(s[1])
		if s[1] != "" && (err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https") {
			return fmt.Errorf("acme.%s: %q is not an http or https URL", s[0], s[1])
		}
	}
	l := c.Limits
	if min(c.LongPolls, l.Account, l.Domain, l.Source, l.NewAccounts, l.Failures) < 0 {
		return errors.New("acme: held_polls and limits cannot be negative")
	}
	for i, o := range c.Overrides {
		if err := o.check(); err != nil {
			return fmt.Errorf("acme.overrides, entry %d: %w", i+1, err)
		}
	}
	return nil
}

// CheckDomains reports an override for a domain by which no limit is kept. It takes the file of the
// operator's own Public Suffix List, if it has one.
func (c Config) CheckDomains(suffixList string) error {
	load := sync.OnceValues(func() (*rules.Suffixes, error) { return rules.LoadSuffixes(suffixList, []string{"test"}) })
	for i, o := range c.Overrides {
		if o.Domain == "" {
			continue
		}
		suffixes, err := load()
		if err != nil {
			return nil //nolint:nilerr // The validator reports that, and a list that is being replaced must hold up no other setting.
		}
		if registered := suffixes.Domain(o.Domain); registered != o.Domain {
			return fmt.Errorf("acme.overrides, entry %d: limits are kept by registered domain: write %q for %q", i+1, registered, o.Domain)
		}
	}
	return nil
}

var customerName = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9._-]{0,63}$`)

func (o Override) check() error {
	thumbprint, err := base64.RawURLEncoding.DecodeString(o.Account)
	subjects := slices.DeleteFunc([]bool{o.Account != "", o.Customer != "", o.Domain != "", o.Source.IsValid()}, func(set bool) bool { return !set })
	switch {
	case o.PerHour <= 0:
		return errors.New("per_hour must be positive")
	case len(subjects) != 1:
		return errors.New("set exactly one of account, customer, domain and source")
	case o.Account != "" && (err != nil || len(thumbprint) != 32):
		return fmt.Errorf("account %q is not the 43-character thumbprint that ends an account's URL", o.Account)
	case o.Customer != "" && !customerName.MatchString(o.Customer):
		return fmt.Errorf("customer %q must be a letter and up to 63 letters, digits, dots, hyphens or underscores", o.Customer)
	case o.Customer != "" && len(o.macKey()) < 32:
		return errors.New("a customer needs a key of at least 32 bytes in base64, as from: head -c 32 /dev/urandom | basenc --base64url | tr -d =")
	case o.Customer == "" && o.Key != "":
		return errors.New("only a customer has a key")
	case o.Source.Addr().Is4In6():
		return fmt.Errorf("source %v matches no caller: write an IPv4 range as such, as in \"192.0.2.0/24\"", o.Source)
	case o.Domain != "" && rules.Syntax(o.Domain) != nil:
		return fmt.Errorf("domain %q: %w", o.Domain, rules.Syntax(o.Domain))
	}
	return nil
}
