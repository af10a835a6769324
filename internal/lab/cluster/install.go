package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/operator/config"
)

// providersHour is the names that a provider may order in an hour.
const providersHour = 10_000_000

// install gives each operator on this machine its key file, its configuration
// and, unless it has one from an earlier run, its data directory.
func (c *Cluster) install() error {
	var fresh []*Node
	for _, n := range c.Operators {
		if !n.local {
			continue
		}
		if err := c.configure(n); err != nil {
			return fmt.Errorf("configuring %s: %w", n.Name, err)
		}
		if _, err := os.Stat(n.Data); errors.Is(err, fs.ErrNotExist) && !n.isNewcomer() {
			fresh = append(fresh, n)
		}
	}
	if err := atOnce(fresh, func(_ int, n *Node) error { return n.initData() }); err != nil {
		return err
	}
	// A machine that is replaced in the middle of a run has a truly empty disk.
	if c.FirstBatch == 0 || len(fresh) == 0 || time.Now().After(c.Policy.Close(c.FirstBatch)) {
		return nil
	}
	return c.plantHistory(fresh)
}

func (c *Cluster) configure(n *Node) error {
	dir, at := filepath.Dir(n.Config), n.at
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	peers, err := c.startRelays(n.Number)
	if err != nil {
		return err
	}
	cfg := &config.Config{
		Policy: c.PolicyPath, Keys: n.keyFile(), Data: n.Data,
		Listen:     config.Listen{Public: at.public.listen, Peer: at.peer.listen, Admin: at.admin.listen},
		Peers:      peers,
		TLS:        c.tls,
		Intake:     config.Intake{PerSource: math.MaxInt32}, // one host plays every client
		Validation: c.options.Validation(n.Number),
	}
	cfg.Listen.Consortium = n.sharedListeners()
	cfg.Validation.MaxConnections = c.options.Consortium.MaxConnections
	cfg.Validation.Timeout = c.options.Consortium.Timeout
	if c.options.Unbound.Config != "" {
		if cfg.Validation.Resolver, err = c.addResolver(n); err != nil {
			return err
		}
	}
	if len(c.options.Proxies) > 0 {
		cfg.Listen.TrustedProxies, cfg.Intake.PerSource = c.options.Proxies, 0
	}
	const unlimited = 1 << 30
	if limits := &cfg.ACME.Limits; !c.options.Consortium.RateLimits { // Most scenarios' hour is over in minutes.
		limits.Account, limits.Domain, limits.Source, limits.NewAccounts = unlimited, unlimited, unlimited, unlimited
	}
	for _, account := range c.options.Providers {
		cfg.ACME.Overrides = append(cfg.ACME.Overrides, acme.Override{Account: account, PerHour: providersHour})
	}
	if c.options.Configure != nil {
		c.options.Configure(n.Number, cfg)
	}
	if err := c.Keys[n.Number-1].Save(cfg.Keys); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if c.options.Rotates(n.Number) {
		cfg.NextKeys = n.nextKeyFile()
		if err := c.nextKeys(n.Number).Save(cfg.NextKeys); err != nil {
			return err
		}
	}
	text, err := n.marshal(cfg)
	if err != nil {
		return err
	}
	return ReplaceFile(n.Config, text)
}

// initData runs the command that a person would run on a new disk.
func (n *Node) initData() error {
	if err := n.givePolicy(); err != nil {
		return err
	}
	output, err := exec.Command(n.cluster.Lantern, "init", "--config", n.Config).CombinedOutput()
	if err != nil {
		return fmt.Errorf("lantern init for %s: %w: %s", n.Name, err, output)
	}
	return nil
}
