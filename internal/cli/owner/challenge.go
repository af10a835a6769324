package owner

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/tomlfile"
)

// A Challenge says how a site shows control of its names: in one of three ways.
type Challenge struct {
	Standalone string            `toml:"standalone,omitempty"` // an address to listen on
	WebRoot    string            `toml:"webroot,omitempty"`
	DNSHook    string            `toml:"dns_hook,omitempty"`
	DNSWait    tomlfile.Duration `toml:"dns_wait,omitempty"`
}

func (c *Challenge) ways() (count int) {
	for _, way := range []string{c.Standalone, c.WebRoot, c.DNSHook} {
		if way != "" {
			count++
		}
	}
	return count
}

// pin checks what the user typed, and makes it mean the same to a timer, which
// has another working directory and another PATH.
func (c *Challenge) pin() (err error) {
	switch {
	case c.ways() != 1:
		return errors.New("say how to answer the challenge: --standalone, --webroot or --dns-hook")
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

// solver returns the means to answer c. Sites with one address share its server.
func (s *session) solver(c Challenge) (client.Solver, error) {
	switch {
	case c.WebRoot != "":
		return client.WebRoot(c.WebRoot), nil
	case c.DNSHook != "":
		return client.DNSHook{Program: c.DNSHook, Propagation: c.DNSWait.Duration, Output: s.printer}, nil
	case s.servers[c.Standalone] == nil:
		listener, err := net.Listen("tcp", c.Standalone)
		if err != nil {
			return nil, fmt.Errorf("--standalone wants a free address such as :80 (beside a running web server, use --webroot): %w", err)
		}
		server := &http.Server{Handler: new(client.Standalone), ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, MaxHeaderBytes: 16 << 10}
		go func() { _ = server.Serve(listener) }() // until the session is closed
		s.servers[c.Standalone] = server
	}
	return s.servers[c.Standalone].Handler.(client.Solver), nil
}
