package cluster

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/operator/config"
)

// workerConfig is the file of a worker.
type workerConfig struct {
	Core       string `toml:"core"`
	Credential string `toml:"credential"`
	Listen     struct {
		Public         string         `toml:"public,omitempty"`
		Consortium     []string       `toml:"consortium,omitempty"`
		Admin          string         `toml:"admin"`
		TrustedProxies []netip.Prefix `toml:"trusted_proxies,omitempty"`
	} `toml:"listen"`
	TLS        config.TLS `toml:"tls,omitempty"`
	Validation struct {
		Resolver       string         `toml:"resolver"`
		AllowRanges    []netip.Prefix `toml:"allow_ranges"`
		HTTPPort       int            `toml:"http_port"`
		HTTPSPort      int            `toml:"https_port"`
		MaxConnections int            `toml:"max_connections,omitempty"`
	} `toml:"validation"`
}

// addWorkers gives each founder its workers.
func (c *Cluster) addWorkers() error {
	table := c.options.Consortium
	for i := range table.Operators * table.Workers {
		core := c.Operators[i/table.Workers]
		at, err := c.placeWorker(i)
		if err != nil {
			return err
		}
		n := c.newNode(fmt.Sprintf("%s-worker-%d", core.Name, 1+i%table.Workers), at.public)
		n.Number, n.Worker, n.at = core.Number, 1+i%table.Workers, at
		n.Admin, n.Data, n.Config = at.admin.url(), "", filepath.Join(c.Dir, n.Name, "worker.toml")
		n.Command = []string{c.Lantern, "worker", "--config", n.Config}
		n.env, n.URL = core.env, c.publicURL(at)
		if table.WorkersOnlyCheck {
			n.URL = ""
		}
		c.Workers = append(c.Workers, n)
	}
	return nil
}

// Doors returns the addresses of the workers behind each operator's.
func (c *Cluster) Doors() map[string][]string {
	doors := make(map[string][]string)
	for _, n := range c.Workers {
		if door := n.core().at.public.dial; n.serves() {
			doors[door] = append(doors[door], n.at.public.dial)
		}
	}
	return doors
}

// Admins returns the address of each worker's admin listener, by that of its public one.
func (c *Cluster) Admins() map[string]string {
	admins := make(map[string]string)
	for _, n := range c.Workers {
		if n.serves() {
			admins[n.at.public.dial] = n.at.admin.dial
		}
	}
	return admins
}

func (n *Node) serves() bool { return n.URL != "" }

// may returns what a worker's credential allows.
func (n *Node) may() string {
	if n.serves() {
		return "check,serve"
	}
	return "check"
}

func (n *Node) core() *Node { return n.cluster.Operator(n.Number) }

func (n *Node) credentialFile() string {
	return filepath.Join(filepath.Dir(n.Config), "credential.pem")
}

// marshal returns an operator's configuration, which leaves all checks to its workers if it has any.
func (n *Node) marshal(cfg *config.Config) ([]byte, error) {
	if n.cluster.options.Consortium.Workers > 0 {
		cfg.Workers.Listen, cfg.Validation.Resolver = n.at.workers.listen, ""
	}
	return cfg.Marshal()
}

// installWorkers makes the credentials for this machine's operators' workers, and
// configures this machine's workers.
func (c *Cluster) installWorkers() error {
	return atOnce(c.Workers, func(_ int, n *Node) error {
		if !n.local && !n.core().local {
			return nil
		}
		if err := os.MkdirAll(filepath.Dir(n.Config), 0o755); err != nil {
			return err
		}
		if _, err := os.Stat(n.credentialFile()); err != nil && n.core().local {
			output, err := exec.Command(c.Lantern, "worker", "credential", "--config", n.core().Config,
				"--name", "worker-"+strconv.Itoa(n.Worker), "--may", n.may(), "--out", n.credentialFile()).CombinedOutput()
			if err != nil {
				return fmt.Errorf("lantern worker credential for %s: %w: %s", n.Name, err, output)
			}
		}
		if !n.local {
			return nil
		}
		return c.configureWorker(n)
	})
}

func (c *Cluster) configureWorker(n *Node) (err error) {
	o := c.options
	sites := o.Validation(n.Number)
	if o.WorkerValidation != nil {
		sites = o.WorkerValidation(n.Number, n.at.public.host())
	}
	if o.Unbound.Config != "" {
		if sites.Resolver, err = c.addResolver(n); err != nil {
			return err
		}
	}
	cfg := workerConfig{Core: n.core().at.workers.dial, Credential: n.credentialFile()}
	if cfg.Listen.Admin = n.at.admin.listen; n.serves() {
		cfg.Listen.Public, cfg.Listen.TrustedProxies, cfg.TLS = n.at.public.listen, o.Proxies, c.tls
	}
	cfg.Listen.Consortium = n.sharedListeners()
	v := &cfg.Validation
	v.Resolver, v.AllowRanges, v.HTTPPort, v.HTTPSPort = sites.Resolver, sites.AllowRanges, sites.HTTPPort, sites.HTTPSPort
	v.MaxConnections = o.Consortium.MaxConnections
	text, err := toml.Marshal(cfg)
	if err != nil {
		return err
	}
	return ReplaceFile(n.Config, text)
}

// serveCredentials lets the machines of an operator's workers fetch theirs.
func (c *Cluster) serveCredentials(mux *http.ServeMux, core *Node) {
	for _, n := range c.Workers {
		if n.core() == core {
			mux.HandleFunc("GET /"+n.Name, func(w http.ResponseWriter, r *http.Request) {
				credential, err := os.ReadFile(n.credentialFile())
				if err != nil {
					http.NotFound(w, r)
					return
				}
				writeJSON(w, credential)
			})
		}
	}
}

// launch starts a node. A worker on another machine than its core first waits for its credential.
func (n *Node) launch() error {
	if n.Worker == 0 || n.core().local {
		return n.Start()
	}
	c := n.cluster
	ctx, cancel := context.WithTimeout(c.alive, readyTimeout)
	defer cancel()
	var credential []byte
	var err error
	pace.Poll(ctx, 10*pollInterval, func() bool {
		err = GetJSON(ctx, n.core().at.account.url()+"/"+n.Name, &credential)
		return err == nil
	})
	if err = cmp.Or(err, renameio.WriteFile(n.credentialFile(), credential, 0o600)); err != nil {
		return fmt.Errorf("the credential of %s: %w", n.Name, err)
	}
	return n.Start()
}
