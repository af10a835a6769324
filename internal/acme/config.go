package acme

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"strings"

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
	// HeldPolls is how many polls may be held open at once; further ones are
	// answered at once. By default, as many as the listener has room for.
	HeldPolls int `toml:"held_polls,omitempty"`

	Limits    Limits     `toml:"limits,omitempty"`
	Overrides []Override `toml:"overrides,omitempty"`
}

// Limits are rates an hour at this front door. A whole hour's allowance may be
// spent at once.
type Limits struct {
	// Account is names ordered by one account. The default is 1,000.
	Account int `toml:"account,omitempty"`
	// Domain is certificates finalized under one registered domain. The
	// default is 500.
	Domain int `toml:"domain,omitempty"`
	// Source is names ordered from one IPv4 address or IPv6 /48. The default
	// is 5,000.
	Source int `toml:"source,omitempty"`
	// NewAccounts is accounts created from one source. The default is 100.
	NewAccounts int `toml:"new_accounts,omitempty"`
	// Failures is failed challenges by one account for one name. The default
	// is 5.
	Failures int `toml:"failures,omitempty"`
}

// An Override gives one account, registered domain or range of sources a limit
// of its own. Exactly one of the three is set.
type Override struct {
	// Account is the thumbprint that ends the account's URL. Such an account
	// is not counted against its sources or domains.
	Account string `toml:"account,omitempty"`
	Domain  string `toml:"domain,omitempty"`
	// Source replaces both the Source and NewAccounts limits of each source
	// in the range.
	Source  netip.Prefix `toml:"source,omitempty"`
	PerHour int          `toml:"per_hour"`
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
	if min(c.HeldPolls, l.Account, l.Domain, l.Source, l.NewAccounts, l.Failures) < 0 {
		return errors.New("acme: held_polls and limits cannot be negative")
	}
	suffixes := rules.BuiltInSuffixes(nil)
	for i, o := range c.Overrides {
		if err := o.check(suffixes); err != nil {
			return fmt.Errorf("acme.overrides, entry %d: %w", i+1, err)
		}
	}
	return nil
}

func (o Override) check(suffixes *rules.Suffixes) error {
	switch {
	case o.PerHour <= 0:
		return errors.New("per_hour must be positive")
	case o.Account != "" && o.Domain == "" && !o.Source.IsValid():
		if b, err := base64.RawURLEncoding.DecodeString(o.Account); err != nil || len(b) != 32 {
			return fmt.Errorf("account %q is not the 43-character thumbprint that ends an account's URL", o.Account)
		}
	case o.Account == "" && o.Domain != "" && !o.Source.IsValid():
		if d := suffixes.Domain(strings.ToLower(o.Domain)); d != o.Domain {
			return fmt.Errorf("limits are kept by registered domain: write %q for %q", d, o.Domain)
		}
	case o.Account != "" || o.Domain != "" || !o.Source.IsValid():
		return errors.New("set exactly one of account, domain and source")
	}
	return nil
}
