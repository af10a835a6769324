package validate

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/base/files"
	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/validate/resolver"
	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/policy"
)

// Config is the [validation] table of an operator's or a worker's configuration. Every
// zero value is the safe default.
type Config struct {
	// Resolver is the IP address and port of the operator's own
	// DNSSEC-validating resolver, on this machine or across a trusted link. A process
	// without one checks no site itself.
	Resolver string `toml:"resolver"`
	// CAAIdentities are the domain names by which CAA records allow this CA.
	// With none, every issue record forbids. If the policy has any, this and
	// ACMEURLs are ignored, so that operators cannot disagree.
	CAAIdentities []string `toml:"caa_identities"`
	// ACMEURLs are the front doors that have another URL than the policy's. A CAA
	// accounturi names an account only under these and the policy's.
	ACMEURLs []string `toml:"acme_urls,omitempty"`
	// BlockedKeys are files that list weak and leaked keys, which are refused.
	BlockedKeys []string `toml:"blocked_keys,omitempty"`
	// PublicSuffixList is a file to use instead of the built-in list.
	PublicSuffixList string `toml:"public_suffix_list,omitempty"`
	// SourceAddress is where queries and connections of its family come from.
	SourceAddress netip.Addr `toml:"source_address,omitempty"`
	// Timeout bounds a name's lookups, and then its visit with all redirects.
	// The default is half a period, at least 2 s and at most 30 s.
	Timeout tomlfile.Duration `toml:"timeout,omitempty"`
	// CanaryZone is a zone whose name servers are always up. If a made-up name
	// in it gets no answer, the fault is this operator's. The default is com,
	// or the policy's first test suffix.
	CanaryZone string `toml:"canary_zone,omitempty"`
	// MaxConnections bounds the checks that are talking to sites. The default is 12,000.
	// It is lowered to what the limit on open files allows.
	MaxConnections int `toml:"max_connections,omitempty"`
	// ObservationsMiB is the disk budget for observations of failed attempts. The
	// default is 16,384. Those on which a yes rests are kept whatever they take.
	ObservationsMiB int `toml:"observations_mib,omitempty"`

	// Operator is the operator's own number, which no file sets. The others' hosts test its network.
	Operator int `toml:"-"`

	// AllowRanges are private or reserved ranges that sites may be in. For labs: anywhere else it lets strangers
	// aim the validator at the operator's own network (journal/decisions/switches.md).
	AllowRanges []netip.Prefix `toml:"allow_ranges,omitempty"`
	// HTTPPort and HTTPSPort stand in for ports 80 and 443. For labs: any user of a host can listen on another port.
	HTTPPort  int `toml:"http_port,omitempty"`
	HTTPSPort int `toml:"https_port,omitempty"`
}

const minConnections = 16

// Check reports the first setting that is wrong, by its key.
func (c Config) Check() error {
	if _, err := c.resolverAddress(); err != nil && c.Resolver != "" {
		return err
	}
	for _, identity := range c.CAAIdentities {
		if err := rules.Syntax(strings.ToLower(identity)); err != nil {
			return fmt.Errorf("caa_identities: %q: %w", identity, err)
		}
	}
	for _, door := range c.ACMEURLs {
		if u, err := url.Parse(door); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return fmt.Errorf("acme_urls: %q is not an http or https URL", door)
		}
	}
	if err := rules.Syntax(c.CanaryZone); err != nil && c.CanaryZone != "" {
		return fmt.Errorf("canary_zone: %w", err)
	}
	switch timeout := c.Timeout.Duration; {
	case timeout != 0 && (timeout < 10*time.Millisecond || timeout > 5*time.Minute):
		return fmt.Errorf("timeout: %v is not between 10ms and 5m", timeout)
	case c.MaxConnections != 0 && c.MaxConnections < minConnections:
		return fmt.Errorf("max_connections: %d is less than %d", c.MaxConnections, minConnections)
	case c.ObservationsMiB < 0:
		return fmt.Errorf("observations_mib: %d is negative", c.ObservationsMiB)
	case c.HTTPPort < 0 || c.HTTPPort > 65535:
		return fmt.Errorf("http_port: %d is not a port", c.HTTPPort)
	case c.HTTPSPort < 0 || c.HTTPSPort > 65535:
		return fmt.Errorf("https_port: %d is not a port", c.HTTPSPort)
	}
	return nil
}

// CheckForWorker is Check, and also refuses the settings that a worker takes from its core.
func (c Config) CheckForWorker() error {
	for key, set := range map[string]bool{
		"caa_identities": c.CAAIdentities != nil, "acme_urls": c.ACMEURLs != nil, "blocked_keys": c.BlockedKeys != nil,
		"timeout": c.Timeout.Duration != 0, "canary_zone": c.CanaryZone != "", "observations_mib": c.ObservationsMiB != 0,
	} {
		if set {
			return errors.New(key + ": set it at the core, and not at a worker")
		}
	}
	return c.Check()
}

func (c Config) resolverAddress() (netip.AddrPort, error) {
	address, err := netip.ParseAddrPort(c.Resolver)
	if err != nil || address.Port() == 0 || address.Addr().Zone() != "" {
		return netip.AddrPort{}, fmt.Errorf(`resolver: %q is not an IP address and port, such as "127.0.0.1:53"`, c.Resolver)
	}
	return address, nil
}

func (c Config) dialResolver() (*resolver.Client, error) {
	address, err := c.resolverAddress()
	if err != nil {
		return nil, err
	}
	return resolver.Dial(address, c.SourceAddress)
}

// Identities returns the CAA identities: the policy's, or else the configuration's.
func (c Config) Identities(p *policy.Policy) []string {
	if len(p.CAAIdentities) > 0 {
		return p.CAAIdentities
	}
	return c.CAAIdentities
}

// Doors returns the URLs of the consortium's front doors and of its shared name, with no slash at the end.
// Former ones are among them: a CAA record that names an account under one still means
// that account's key.
func (c Config) Doors(p *policy.Policy) (urls []string) {
	for q := range p.History() {
		for _, o := range q.Operators {
			urls = append(urls, o.URL, cmp.Or(o.ACMEURL, o.URL))
		}
	}
	urls = slices.AppendSeq(urls, p.SharedURLs())
	if len(p.CAAIdentities) == 0 {
		for _, door := range c.ACMEURLs {
			urls = append(urls, strings.TrimRight(door, "/"))
		}
	}
	slices.Sort(urls)
	return slices.Compact(urls)
}

func (c Config) references(p *policy.Policy) (urls []string) {
	for _, o := range p.Operators {
		if c.Operator != 0 && o.Number != c.Operator {
			urls = append(urls, o.URL)
		}
	}
	return urls
}

// Settings returns what every checker of the operator goes by, under a policy.
func (v *Validator) Settings(p *policy.Policy) Settings {
	c := v.config
	return Settings{
		Timeout: c.Timeout.Duration, TestSuffixes: p.TestSuffixes, CanaryZone: c.CanaryZone,
		Identities: c.Identities(p), Doors: c.Doors(p), References: c.references(p), PerHost: c.MaxConnections / 2,
	}
}

// Allowances describes the settings in force that only a lab should have.
func (c Config) Allowances(p *policy.Policy) []string {
	var list []string
	for _, suffix := range p.TestSuffixes {
		list = append(list, "issues for the test suffix "+suffix)
	}
	for _, prefix := range c.AllowRanges {
		list = append(list, "validates sites in "+prefix.String())
	}
	c = c.withDefaults(p)
	if c.HTTPPort != 80 {
		list = append(list, fmt.Sprintf("uses port %d for port 80", c.HTTPPort))
	}
	if c.HTTPSPort != 443 {
		list = append(list, fmt.Sprintf("uses port %d for port 443", c.HTTPSPort))
	}
	return list
}

func (c Config) withDefaults(p *policy.Policy) Config {
	if c.CanaryZone == "" && len(p.TestSuffixes) > 0 {
		c.CanaryZone = strings.TrimPrefix(p.TestSuffixes[0], ".")
	}
	c.CanaryZone = cmp.Or(c.CanaryZone, "com")
	c.Timeout.Duration = cmp.Or(c.Timeout.Duration, clamp(p.Period/2, 2*time.Second, 30*time.Second))
	c.ObservationsMiB = cmp.Or(c.ObservationsMiB, 16<<10)
	return c.withMachineDefaults()
}

func (c Config) withMachineDefaults() Config {
	c.MaxConnections = min(cmp.Or(c.MaxConnections, 12_000), max(files.OfProcess().ForSites(), minConnections))
	c.HTTPPort = cmp.Or(c.HTTPPort, 80)
	c.HTTPSPort = cmp.Or(c.HTTPSPort, 443)
	return c
}

func clamp(d, low, high time.Duration) time.Duration { return min(max(d, low), high) }
