//go:build drill

package upgrade

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/sites"
)

// revokeOldCertificate has the release issue a certificate, and this build revoke it.
func (b builds) revokeOldCertificate(t *testing.T) {
	c := b.found(t, `consortium = { operators = 4, period = "3s" }`)
	root, dir := t.TempDir(), filepath.Join(t.TempDir(), "site")
	server := httptest.NewServer(http.FileServer(http.Dir(root)))
	defer server.Close()
	check(t, c.Sites.Point(sites.Host{Name: "old.test", HTTP: server.Listener.Addr().String()}))
	c.run(c.release, "", "request", "--policy", c.PolicyPath, "--webroot", root, "--out", dir, "old.test")
	for number := range c.Policy.Members().All() {
		check(t, errors.Join(c.Operator(number).Stop(), c.Operator(number).Start()))
	}
	c.run(c.current, "", "request", "--policy", c.PolicyPath, "--webroot", root, "--out", dir+"2", "old.test")

	cert := filepath.Join(dir, "cert.pem")
	c.run(c.current, "no account is on record", "revoke", "--policy", c.PolicyPath, "--key", filepath.Join(dir, "account.key"), cert)
	c.run(c.current, "", "revoke", "--policy", c.PolicyPath, "--key", filepath.Join(dir, "key.pem"), cert)
	c.run(c.current, "revoked", "verify", "--policy", c.PolicyPath, "--name", "old.test", cert)
}
