//go:build drill

package drill

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/labtest"
)

// TestCaddyOrdersAndServesTheWorkingCertificate follows Caddy's recipe in docs/owners/acme.md.
func TestCaddyOrdersAndServesTheWorkingCertificate(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{TLS: true, Scenario: consortium(time.Hour)})
	s := newServer(newOwner(t, lab, 1, "ordering.test"), "")
	_, order := caddy(s.owner)
	chain := order(false)
	moveOn, served := s.install(chain, keyFiles["caddy"]), s.path("site/server.pem")

	check(t, os.RemoveAll(filepath.Dir(chain))) // so that Caddy orders again when it starts
	options := strings.Replace(s.caddyOptions(), "{\n", "{\nauto_https ignore_loaded_certs\n", 1)
	config := s.write("Caddyfile", options+fmt.Sprintf(
		"%[1]s%[2]s {\ntls %[3]s %[3]s {\n%[4]s}\nrespond hello\n}\n", s.name, s.https[strings.LastIndex(s.https, ":"):], served, s.caddyIssuer()))
	s.start("caddy", "run", "--config", config, "--adapter", "caddyfile")
	s.eventually(func() error {
		if written := must(filepath.Glob(filepath.Join(filepath.Dir(chain), "*.json"))); len(written) == 0 {
			return errors.New("caddy has not ordered a certificate")
		}
		return nil
	})
	moveOn()
	s.visit(served)
}
