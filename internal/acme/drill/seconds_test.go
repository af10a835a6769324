//go:build drill

package drill

import (
	"crypto/tls"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/labtest"
)

// No batch closes in this test, and no client has a time-out changed.
func TestStockClientsNeedNoClose(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{TLS: true, Scenario: consortium(time.Hour)})
	for _, state := range []string{"healthy", "two-dead"} {
		if state == "two-dead" {
			lab.Operator(6).Kill()
			lab.Operator(7).Kill()
		}
		var running sync.WaitGroup
		for i, name := range []string{"certbot", "lego", "dehydrated", "caddy", "on-demand", "traefik"} {
			running.Go(func() {
				t.Run(state+"-"+name, func(t *testing.T) {
					o := newOwner(t, lab, i%5+1, state+"-"+name+".test")
					names, run := []setUp{certbot, lego, dehydrated, caddy, caddyOnDemand, traefik}[i](o)
					began, chain := time.Now(), run(false)
					t.Logf("it took %v", time.Since(began).Round(100*time.Millisecond))
					for _, name := range names {
						o.run(lab.Lantern, "verify", "--offline", "--policy", lab.PolicyPath, "--name", name, chain)
					}
				})
			})
		}
		running.Wait()
	}
}

// caddyOnDemand orders during a visitor's handshake, which must end with that certificate.
func caddyOnDemand(o *owner) ([]string, func(bool) string) {
	https := freeAddress(o.T)
	config := o.write("Caddyfile", o.caddyOptions()+fmt.Sprintf("%s%s {\ntls {\non_demand\n%s}\n}\n", o.name, https[strings.LastIndex(https, ":"):], o.caddyIssuer()))
	return []string{o.name}, func(bool) string {
		o.start("caddy", "run", "--config", config, "--adapter", "caddyfile")
		o.awaitPort(https)
		conn, err := tls.Dial("tcp", https, &tls.Config{ServerName: o.name, InsecureSkipVerify: true}) // The caller verifies it.
		check(o.T, err)
		defer conn.Close()
		return o.write("chain.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: conn.ConnectionState().PeerCertificates[0].Raw})))
	}
}

// traefik uses http-01, and RSA keys of 4,096 bits.
func traefik(o *owner) ([]string, func(bool) string) {
	routes := o.write("routes.toml", fmt.Sprintf("[http.routers.site]\nrule = 'Host(`%s`)'\nservice = 'noop@internal'\ntls.certResolver = 'lantern'\n", o.name))
	return []string{o.name}, func(bool) string {
		const acme = "--certificatesResolvers.lantern.acme."
		o.start("traefik", "--global.checkNewVersion=false", "--global.sendAnonymousUsage=false", "--providers.file.filename="+routes,
			"--entryPoints.web.address="+o.address(), acme+"caServer="+o.directory, acme+"storage="+o.path("acme.json"), acme+"httpChallenge.entryPoint=web")
		var stored struct {
			Lantern struct {
				Certificates []struct{ Certificate []byte }
			}
		}
		o.eventually(func() error {
			text, err := os.ReadFile(o.path("acme.json"))
			if err = errors.Join(err, json.Unmarshal(text, &stored)); err == nil && len(stored.Lantern.Certificates) == 0 {
				err = errors.New("traefik has no certificate")
			}
			return err
		})
		return o.write("chain.pem", string(stored.Lantern.Certificates[0].Certificate))
	}
}
