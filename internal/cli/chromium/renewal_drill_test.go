//go:build drill

package chromium_test

import (
	"crypto/tls"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

// TestStockRenewalKeepsTheSiteUp has certbot renew two sites. One follows the recipe
// of docs/owners/acme.md, and the other serves certbot's own files, which no browser takes.
func TestStockRenewalKeepsTheSiteUp(t *testing.T) {
	requireVersion(t)
	const naiveSite, day = "naive.example.com", 26 * time.Second
	lab := labtest.Start(t, labtest.Options{TLS: true, Scenario: "[consortium]\nperiod = \"2s\"\nlifetime = 12\nwindow = 168"})
	var good, naive string
	var orders sync.WaitGroup
	orders.Go(func() { good = order(t, lab, sites.Host{Name: goodSite}, 1) })
	orders.Go(func() { naive = order(t, lab, sites.Host{Name: naiveSite}, 1) })
	orders.Wait()
	site := t.TempDir()
	served := filepath.Join(site, "server.pem")
	install(t, lab, good, goodSite, site)
	compact(t, lab, site)
	server := serve(t, lab.Policy, func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if hello.ServerName == naiveSite {
			return new(load(t, naive, naiveSite)), nil
		}
		c, err := tls.LoadX509KeyPair(served, served)
		return &c, err
	})
	snapshot, following := t.TempDir(), t.TempDir()
	heads(t, lab, snapshot, "The profile trusts")
	follower := exec.Command(lab.Lantern, "heads", "--policy", lab.PolicyPath, "--chromium", following, "--follow")
	follower.Stderr = os.Stderr
	running, err := process.Start(follower, nil)
	logtest.Must(t, err)
	defer func() { logtest.Must(t, running.Stop(10*time.Second)) }()
	browse(t, snapshot, server, map[string]string{naiveSite: "ERR_CERT_AUTHORITY_INVALID"})

	for _, live := range []string{good, naive} {
		orders.Go(func() { certbot(t, lab, filepath.Dir(live), "renew", "--no-random-sleep-on-renew", "--new-key") })
	}
	orders.Wait()
	run(t, lab, "1 renewed", "renew", site)
	renewed, arrived := compact(t, lab, site), time.Now()
	browse(t, snapshot, server, map[string]string{naiveSite: "ERR_CERT_AUTHORITY_INVALID"})

	pace.Until(t.Context(), arrived.Add(day))
	run(t, lab, "1 not due", "renew", site)
	if now, err := tls.LoadX509KeyPair(served, served); err != nil || string(now.Certificate[0]) != string(renewed) {
		t.Fatalf("after a day, server.pem is not the new certificate: %v", err)
	}
	browse(t, following, server, map[string]string{naiveSite: "ERR_CERT_AUTHORITY_INVALID"})
}
