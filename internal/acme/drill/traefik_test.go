//go:build drill

package drill

import (
	"crypto/tls"
	"errors"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/process"
)

// quietTraefik keeps it from calling its makers.
const quietTraefik = "[global]\ncheckNewVersion = false\nsendAnonymousUsage = false\n"

// traefikEdits fit traefik.toml to the server.
func (s *server) traefikEdits() []string {
	return []string{"/etc/traefik", s.dir, recipesDirectory, s.directory, `":80`, `"` + s.address(), `":443`, `"` + s.https}
}

// awaitRouters waits until the site's page is served, with any certificate. Traefik adds all its routers at once.
func (s *server) awaitRouters() {
	transport := &http.Transport{TLSClientConfig: &tls.Config{ServerName: s.name, InsecureSkipVerify: true}, DisableKeepAlives: true}
	s.eventually(func() error {
		req := must(http.NewRequest(http.MethodHead, "https://"+s.https+"/", nil))
		req.Host = s.name
		resp, err := transport.RoundTrip(req)
		if err == nil && resp.Body.Close() == nil && resp.StatusCode != http.StatusOK {
			return errors.New(resp.Status)
		}
		return err
	})
}

// TestTraefikOrdersAndServesTheWorkingCertificate follows Traefik's recipe in docs/owners/acme.md.
func TestTraefikOrdersAndServesTheWorkingCertificate(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{TLS: true, Scenario: consortium(3 * time.Second)})
	s := newServer(newOwner(t, lab, 1, "routed.test"), "traefik-sites.toml")
	s.pair = s.path("site/server.pem")
	static := *s
	static.recipe, static.head = "traefik.toml", quietTraefik
	start := func(edits ...string) (stop func()) {
		cmd := s.command(t.Context(), "traefik", "--configFile", static.configure(true, append(edits, s.traefikEdits()...)...))
		cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
		p := must(process.Start(cmd, nil))
		stop = func() { _ = p.Stop(10 * time.Second) }
		t.Cleanup(stop)
		return stop
	}
	lantern := func(args ...string) error {
		out, err := s.command(t.Context(), lab.Lantern, append(args, "--policy", lab.PolicyPath)...).CombinedOutput()
		if err != nil {
			return errors.New(string(out))
		}
		return nil
	}

	sites := s.configure(false)
	stop := start()
	s.eventually(func() error {
		return lantern("install", "--certificate", "lantern.json", "--out", "site", "--reload", "touch "+sites, s.name)
	})
	first := s.verify(s.pair, s.name)
	stop()
	s.run("sed", "-i", `s/"Store": "default"/"Store": "unserved"/`, "lantern.json")
	s.configure(true)

	// It renews at once, and on a busy machine before its routers can answer the challenge. Its next try is a day later.
	door := lab.Operator(1).PID()
	check(t, syscall.Kill(door, syscall.SIGSTOP))
	defer syscall.Kill(door, syscall.SIGCONT) //nolint:errcheck // in case the test fails first
	start("= 720", "= 2160")
	s.awaitRouters()
	check(t, syscall.Kill(door, syscall.SIGCONT))
	s.awaitWindow(lab.Policy.OpenBatch(time.Now()))
	s.eventually(func() error {
		if err := lantern("renew", "site"); err != nil || s.verify(s.path("site/cert.pem")).Index != first.Index {
			return err
		}
		return errors.New("traefik has not renewed")
	})
	if served := s.verify(s.pair, s.name); served.Index != first.Index || len(served.Signatures) > 0 {
		t.Errorf("server.pem lacks the compact form of entry %d", first.Index)
	}
	s.visit(s.pair)

	// Without the step that sed does, Traefik would choose between the two afresh at each reload.
	check(t, lantern("revoke", "--key", s.pair, s.pair))
	check(t, lantern("renew", "site"))
	s.visit(s.path("site/cert.pem"))
}
