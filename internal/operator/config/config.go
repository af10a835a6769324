// Package config reads an operator's configuration: one TOML file, in which an
// unknown key is an error. deploy/config.toml shows every setting.
//
// Nothing here can change what a batch contains or when it counts as signed.
// All that operators must agree on is in the policy file.
package config

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/log/logserver"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/internal/worker/hub"
)

const (
	// DefaultPath is where commands look for the file unless they are told.
	DefaultPath = "/etc/lantern/config.toml"
	// DefaultAdmin is the default of Listen.Admin.
	DefaultAdmin = "127.0.0.1:7002"
)

// Config is an operator's configuration. In the file, a relative path is
// relative to the file's own directory.
type Config struct {
	Policy string `toml:"policy"` // the consortium's policy file
	Keys   string `toml:"keys"`   // the key file from "lantern keygen"
	Data   string `toml:"data"`   // the directory that "lantern init" creates
	// NextKeys is a second key file, whose keys an amendment is to put in place of the first's.
	NextKeys string `toml:"next_keys,omitempty"`
	// Witnesses is a policy file of outside witnesses, which are asked to cosign the log's checkpoints.
	// Readers who demand them cannot be shown a fork. It is off since each witness must first agree to
	// follow the log: set it once some have (journal/decisions/outside-witnesses.md).
	Witnesses string `toml:"witnesses,omitempty"`

	Listen Listen `toml:"listen"`
	TLS    TLS    `toml:"tls,omitempty"`
	Peers  []Peer `toml:"peer,omitempty"`
	Intake Intake `toml:"intake,omitempty"`
	Page   Page   `toml:"status_page,omitempty"`

	Workers    hub.Config       `toml:"workers,omitempty"`
	Validation validate.Config  `toml:"validation"`
	ACME       acme.Config      `toml:"acme,omitempty"`
	Log        logstore.Config  `toml:"log,omitempty"`
	Reads      logserver.Limits `toml:"reads,omitempty"`

	Refuse []validate.Refusal `toml:"refuse,omitempty"`

	path string
	text []byte
}

// File returns where Load read c, and what was there. The path is empty if c has no file.
func (c *Config) File() (path string, text []byte) { return c.path, c.text }

// Listen holds the host:port of each listener.
type Listen struct {
	// Public serves the API, ACME, the log and the status page. An operator with workers may leave it to them.
	Public string `toml:"public"`
	// Consortium serves what Public does, at addresses to which only the consortium's name leads. They refuse
	// connections while the operator has stepped aside.
	// Stock clients then move to another door. It is off since it needs addresses of its own: set it if the
	// policy has a shared URL (journal/decisions/stepping-aside.md).
	Consortium []string `toml:"consortium,omitempty"`
	// Peer serves the other operators.
	Peer string `toml:"peer"`
	// Admin serves metrics, status and profiles to anyone who can connect.
	// So it is off until it is given a private address, which every operator should do (journal/decisions/switches.md).
	Admin string `toml:"admin,omitempty"`
	// TrustedProxies are the reverse proxies before Public whose X-Forwarded-For
	// header names a request's source.
	// Without it all their clients share one source's limits. It is off since anyone can write that
	// header: set it behind a proxy (journal/decisions/switches.md).
	TrustedProxies []netip.Prefix `toml:"trusted_proxies,omitempty"`
	// MemoryMiB is Public's budget for connections, bodies and answers. Zero
	// takes the operator's default.
	MemoryMiB int `toml:"memory_mib,omitempty"`
}

// TLS is the public listener's certificate chain and key, as PEM files.
// Without them it speaks plain HTTP, for a reverse proxy.
type TLS struct {
	Certificate string `toml:"certificate,omitempty"`
	Key         string `toml:"key,omitempty"`
}

// A Peer is an operator that is dialed at another address than the policy's.
type Peer struct {
	Number  int    `toml:"number"`
	Address string `toml:"address"`
}

// Intake limits what the operator's front door takes.
type Intake struct {
	// Rate is accepted and has no effect: an operator takes work as it gets work done.
	Rate int `toml:"rate,omitempty"`
	// PerSource is the requests that one source may submit through this
	// operator's API in a batch. Zero takes a sixteenth of what is left of the batch.
	PerSource int `toml:"per_source,omitempty"`
}

// Page holds the status page's settings.
type Page struct {
	// NameIndex keeps an index of the live entries' names, unless it is false.
	NameIndex *bool `toml:"name_index,omitempty"`
}

// Load reads and checks the file at path, and none of the files that it names.
func Load(path string) (*Config, error) {
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	return userfile.Load(path, func(data []byte) (*Config, error) {
		c, err := parse(data, dir)
		if info, _ := os.Stat(path); err == nil && info != nil && info.Mode().IsRegular() { // A pipe cannot be read again.
			c.path, c.text = path, data
		}
		return c, err
	})
}

func parse(data []byte, dir string) (*Config, error) {
	c := new(Config)
	if err := tomlfile.Decode(data, c); err != nil {
		return nil, err
	}
	c.Listen.Admin = cmp.Or(c.Listen.Admin, DefaultAdmin)
	c.Workers.Credentials = cmp.Or(c.Workers.Credentials, "workers")
	paths := []*string{&c.Workers.Credentials, &c.Policy, &c.Keys, &c.NextKeys, &c.Witnesses, &c.Data, &c.TLS.Certificate, &c.TLS.Key, &c.Validation.PublicSuffixList}
	for i := range c.Validation.BlockedKeys {
		paths = append(paths, &c.Validation.BlockedKeys[i])
	}
	if err := userfile.Anchor(dir, paths...); err != nil {
		return nil, err
	}
	return c, c.check()
}

// Marshal returns a file that Load reads back as c.
func (c *Config) Marshal() ([]byte, error) { return toml.Marshal(c) }

// ForAudit returns the settings as a JSON object, with a hash in place of each secret.
func (c *Config) ForAudit() (json.RawMessage, error) {
	shown := *c
	shown.ACME.Overrides = slices.Clone(c.ACME.Overrides)
	for i, o := range shown.ACME.Overrides {
		if o.Key != "" {
			shown.ACME.Overrides[i].Key = fmt.Sprintf("hidden: %.4x", sha256.Sum256([]byte(o.Key)))
		}
	}
	var settings map[string]any
	text, err := shown.Marshal()
	if err := cmp.Or(err, toml.Unmarshal(text, &settings)); err != nil {
		return nil, err
	}
	return json.Marshal(settings)
}

// PeerAddresses returns Peers as a map from number to address.
func (c *Config) PeerAddresses() map[int]string {
	addresses := make(map[int]string)
	for _, p := range c.Peers {
		addresses[p.Number] = p.Address
	}
	return addresses
}

// Refusals returns those of a configuration that Load has accepted.
func (c *Config) Refusals() *validate.Refusals {
	all, _ := validate.NewRefusals(c.Refuse)
	return all
}

// check reports the first setting that is wrong, by its key.
func (c *Config) check() error {
	for _, s := range [][2]string{{"policy", c.Policy}, {"keys", c.Keys}, {"data", c.Data}} {
		if s[1] == "" {
			return fmt.Errorf("%s: not set", s[0])
		}
	}
	addresses := [][2]string{{"listen.peer", c.Listen.Peer}, {"listen.admin", c.Listen.Admin}}
	if c.Workers.Listen != "" {
		addresses = append(addresses, [2]string{"workers.listen", c.Workers.Listen})
	}
	if c.Workers.Listen == "" || c.Listen.Public != "" {
		addresses = append(addresses, [2]string{"listen.public", c.Listen.Public})
	}
	for i, s := range addresses {
		for _, earlier := range addresses[:i] {
			if s[1] == earlier[1] && s[1] != "" && !strings.HasSuffix(s[1], ":0") {
				return fmt.Errorf("%s: %s has that address too", s[0], earlier[0])
			}
		}
	}
	for _, p := range c.Peers {
		addresses = append(addresses, [2]string{fmt.Sprintf("peer %d: address", p.Number), p.Address})
	}
	for _, s := range addresses {
		if err := serve.CheckAddress(s[1]); err != nil {
			return fmt.Errorf("%s: %w", s[0], err)
		}
	}
	if err := serve.CheckShared(c.Listen.Public, c.Listen.Consortium); err != nil {
		return fmt.Errorf("listen.consortium: %w", err)
	}
	if err := serve.CheckMemory(c.Listen.MemoryMiB); err != nil {
		return fmt.Errorf("listen.memory_mib: %w", err)
	}
	switch {
	case len(c.PeerAddresses()) < len(c.Peers):
		return errors.New("peer: a number appears twice")
	case (c.TLS.Certificate == "") != (c.TLS.Key == ""):
		return errors.New("tls: set both certificate and key, or neither")
	case c.Validation.Resolver == "" && c.Workers.Listen == "":
		return errors.New(`validation.resolver: not set; name your own validating resolver, such as "127.0.0.1:53"`)
	case c.Intake.PerSource < 0:
		return fmt.Errorf("intake.per_source: %d is negative", c.Intake.PerSource)
	}
	if err := c.Validation.Check(); err != nil {
		return fmt.Errorf("validation.%w", err)
	}
	if _, err := validate.NewRefusals(c.Refuse); err != nil {
		return err
	}
	if err := c.Reads.Check(); err != nil {
		return fmt.Errorf("reads: %w", err)
	}
	if err := c.ACME.Check(); err != nil {
		return err
	}
	return c.ACME.CheckDomains(c.Validation.PublicSuffixList)
}
