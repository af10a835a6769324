package worker

import (
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"

	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/validate"
)

// DefaultPath is where `lantern worker` looks for its file unless it is told.
const DefaultPath = "/etc/lantern-worker/worker.toml"

// Config is a worker's configuration. It says only what belongs to the worker's machine:
// the rest comes from the core. A relative path is relative to the file's own directory.
type Config struct {
	Core       string `toml:"core"`       // the host:port of the core's workers.listen
	Credential string `toml:"credential"` // the file from "lantern worker credential"

	Listen struct {
		// Public makes it serve clients. The rest are as an operator's.
		Public         string         `toml:"public"`
		Consortium     []string       `toml:"consortium,omitempty"`
		Admin          string         `toml:"admin"`
		TrustedProxies []netip.Prefix `toml:"trusted_proxies"`
		MemoryMiB      int            `toml:"memory_mib"`
	} `toml:"listen"`
	TLS struct {
		Certificate string `toml:"certificate"`
		Key         string `toml:"key"`
	} `toml:"tls"`
	// Validation makes it check, if it names a resolver.
	Validation validate.Config `toml:"validation"`
}

// Checks reports whether the worker checks sites, keys and signatures.
func (c *Config) Checks() bool { return c.Validation.Resolver != "" }

// Serves reports whether it serves clients.
func (c *Config) Serves() bool { return c.Listen.Public != "" }

// Load reads and checks the file at path, and none of the files that it names.
func Load(path string) (*Config, error) {
	return userfile.Load(path, func(data []byte) (*Config, error) {
		c := new(Config)
		if err := tomlfile.Decode(data, c); err != nil {
			return nil, err
		}
		if err := userfile.Anchor(filepath.Dir(path), &c.Credential, &c.TLS.Certificate, &c.TLS.Key, &c.Validation.PublicSuffixList); err != nil {
			return nil, err
		}
		return c, c.check()
	})
}

func (c *Config) check() error {
	for _, s := range [][2]string{{"core", c.Core}, {"listen.public", c.Listen.Public}, {"listen.admin", c.Listen.Admin}} {
		if err := serve.CheckAddress(s[1]); err != nil && (s[1] != "" || s[0] == "core") {
			return fmt.Errorf("%s: %w", s[0], err)
		}
	}
	switch {
	case c.Credential == "":
		return errors.New("credential: not set")
	case !c.Checks() && !c.Serves():
		return errors.New("there is nothing to do: set validation.resolver to check, listen.public to serve clients, or both")
	case (c.TLS.Certificate == "") != (c.TLS.Key == ""):
		return errors.New("tls: set both certificate and key, or neither")
	}
	if err := serve.CheckShared(c.Listen.Public, c.Listen.Consortium); err != nil {
		return fmt.Errorf("listen.consortium: %w", err)
	}
	if err := serve.CheckMemory(c.Listen.MemoryMiB); err != nil {
		return fmt.Errorf("listen.memory_mib: %w", err)
	}
	if err := c.Validation.CheckForWorker(); err != nil {
		return fmt.Errorf("validation.%w", err)
	}
	return nil
}
