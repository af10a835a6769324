package owner

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/policy"
)

// DefaultDNSWait is the time that records get to reach all name servers, unless the owner says.
const DefaultDNSWait = 30 * time.Second

// A Challenge says how a site shows control of its names: in one of four ways.
type Challenge struct {
	Standalone string             `toml:"standalone,omitempty"` // an address to listen on
	WebRoot    string             `toml:"webroot,omitempty"`
	DNSHook    string             `toml:"dns_hook,omitempty"`
	DNSWait    *tomlfile.Duration `toml:"dns_wait"` // nil for the default
	// DNSParallel is for how many sites the hook may run at once. See [client.DNSHook] for when to set it.
	DNSParallel int  `toml:"dns_parallel,omitempty"`
	DNSPersist  bool `toml:"dns_persist,omitempty"`
}

func (c *Challenge) ways() (count int) {
	for _, way := range []string{c.Standalone, c.WebRoot, c.DNSHook} {
		if way != "" {
			count++
		}
	}
	if c.DNSPersist {
		count++
	}
	return count
}

// pin checks what the user typed, and makes it mean the same to a timer, which
// has another working directory and another PATH.
func (c *Challenge) pin() (err error) {
	switch {
	case c.ways() != 1:
		return errors.New("say how to answer the challenge: --standalone, --webroot, --dns-hook or --dns-persist")
	case c.WebRoot != "":
		if _, err := os.Stat(c.WebRoot); err != nil {
			return fmt.Errorf("web root: %w", err)
		}
		c.WebRoot, err = filepath.Abs(c.WebRoot)
	case c.DNSHook != "":
		if c.DNSHook, err = exec.LookPath(c.DNSHook); err != nil {
			return fmt.Errorf("--dns-hook wants the path of a program, with no arguments: %w", err)
		}
		c.DNSHook, err = filepath.Abs(c.DNSHook)
	}
	return err
}

// from returns c with its relative paths starting from a site's directory. A bare
// program is one in PATH.
func (c Challenge) from(f *folder) (_ Challenge, err error) {
	if c.WebRoot != "" {
		c.WebRoot = f.path(c.WebRoot)
	}
	if strings.Contains(c.DNSHook, "/") {
		c.DNSHook, err = filepath.Abs(f.path(c.DNSHook))
	}
	return c, err
}

// solver returns the means to answer c.
func (s *session) solver(c Challenge) (client.Solver, error) {
	switch {
	case c.DNSPersist:
		return client.DNSPersist{}, nil
	case c.WebRoot != "":
		return client.WebRoot(c.WebRoot), nil
	case c.DNSHook != "":
		wait := min(DefaultDNSWait, s.Policy.Period*3/4) // a lab's requests are too old after a period
		if c.DNSWait != nil {
			wait = c.DNSWait.Duration
		}
		return client.DNSHook{Program: c.DNSHook, Propagation: wait, Parallel: min(c.DNSParallel, s.hooks), Output: s.printer}, nil
	}
	if err := s.server.listen(c.Standalone, s.connections); err != nil {
		return nil, fmt.Errorf("--standalone wants a free address such as :80 (beside a running web server, use --webroot): %w", err)
	}
	return &s.server.responses, nil
}

// persistRecord leaves the owner to fill in the CA's identity, if the policy has none.
func persistRecord(p *policy.Policy, account []byte, id string, names []string) string {
	if len(p.CAAIdentities) == 0 {
		p = &policy.Policy{CAAIdentities: []string{"CAA-IDENTITY"}, Operators: p.Operators}
	}
	value, _ := client.PersistValueOf(p, account, id) // The account has signed the request, so it has a thumbprint.
	record := fmt.Sprintf("Each name needs the record: _validation-persist.NAME TXT %q", value)
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "*.") }) {
		record += fmt.Sprintf("\nFor *.NAME, the value at _validation-persist.NAME must be %q", value+"; policy=wildcard")
	}
	return record
}
