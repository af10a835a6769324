//go:build drill

package drill

import (
	"cmp"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/crypto/acme"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/policy"
)

// A setUp sets a stock client up with the settings of docs/owners/acme.md. It returns
// the names that the certificate must cover, and a function that obtains or
// renews it and returns the chain's file.
type setUp func(*owner) (names []string, run func(renew bool) string)

// Every order waits for its close.
func TestStockClientsWithoutInstant(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{TLS: true, Scenario: consortium(5*time.Second) + "instant = false"})
	tryClients(t, lab, 0)
}

// A third operator can see no site, so every certificate needs the slow one.
func TestStockClientsWithOneDownAndOneSlow(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{TLS: true, Hooks: true, Scenario: consortium(10 * time.Minute)})
	must(lab.Strike(scenario.Event{Action: scenario.Kill, Operators: []int{7}}))
	must(lab.Strike(scenario.Event{Action: scenario.SlowValidation, Operators: []int{6}, Delay: tomlfile.Duration{Duration: 3 * time.Second}}))
	check(t, lab.Sites.BreakResolver(5, true))
	tryClients(t, lab, policy.Set(0).With(6))
}

// keyFiles says where each client keeps its key, from its chain's folder. NAME is the site's.
var keyFiles = map[string]string{"certbot": "privkey.pem", "lego": "NAME.key", "dehydrated": "privkey.pem", "acme-tiny": "site.key", "caddy": "NAME.key"}

// install follows "Serving the certificate" of docs/owners/acme.md, for a client that has a key
// file. It returns a function that runs the timer, once the client has renewed.
func (o *owner) install(chain, key string) func() {
	if key == "" {
		return func() {}
	}
	key, site := filepath.Join(filepath.Dir(chain), strings.ReplaceAll(key, "NAME", o.name)), o.path("site")
	o.run(o.lab.Lantern, "install", "--policy", o.lab.PolicyPath, "--out", site, "--certificate", chain, "--key", key, o.name)
	working := o.verify(filepath.Join(site, "server.pem"), o.name)
	return func() {
		o.run(o.lab.Lantern, "renew", "--policy", o.lab.PolicyPath, site)
		newest, served := o.verify(filepath.Join(site, "cert.pem"), o.name), o.verify(filepath.Join(site, "server.pem"), o.name)
		day := newest.NotAfter.Sub(newest.NotBefore) / 14
		if newest.Index == working.Index || served.Index != working.Index && time.Since(newest.NotBefore) < day {
			o.Errorf("entry %d worked; after the renewal the newest is %d, and %d is served", working.Index, newest.Index, served.Index)
		}
	}
}

// tryClients has each client, at one of the first six front doors, obtain and renew a
// certificate whose validators include the given ones.
func tryClients(t *testing.T, lab *rig.Rig, validators policy.Set) {
	var running sync.WaitGroup // and not t.Parallel, since they only wait
	defer running.Wait()
	for i, c := range []struct {
		name  string
		setUp setUp
	}{
		{"certbot", certbot}, {"lego", lego}, {"dehydrated", dehydrated}, {"certmagic", certmagic}, {"xcrypto", xcrypto},
		{"caddy", caddy}, {"acme-tiny", acmeTiny},
	} {
		running.Go(func() {
			t.Run(c.name, func(t *testing.T) {
				o := newOwner(t, lab, i%6+1, c.name+".test")
				names, run := c.setUp(o)
				chain := run(false)
				first, moveOn := o.verify(chain, names...), o.install(chain, keyFiles[c.name])
				second := o.verify(run(true), names...)
				moveOn()
				if second.Index <= first.Index {
					t.Errorf("entry %d was renewed as entry %d", first.Index, second.Index)
				}
				if policy.Set(first.Validators&second.Validators)&validators != validators {
					t.Errorf("validated by %v and then by %v", policy.Set(first.Validators), policy.Set(second.Validators))
				}
			})
		})
	}
}

func (o *owner) certbot(verb string, args ...string) []string {
	return append([]string{
		verb, "--server", o.directory, "--non-interactive",
		"--config-dir", o.path("etc"), "--work-dir", o.path("lib"), "--logs-dir", o.path("log"),
	}, args...)
}

func (o *owner) certonly(names ...string) []string {
	return o.certbot("certonly", "--agree-tos", "--register-unsafely-without-email", "-d", strings.Join(names, ","),
		"--standalone", "--http-01-address", o.host, "--http-01-port", o.port)
}

// certbot uses http-01, several names and an RSA account key.
func certbot(o *owner) ([]string, func(bool) string) {
	names := []string{o.name, "www." + o.name, "shop." + o.name}
	return names, func(renew bool) string {
		if !renew {
			o.run("certbot", o.certonly(names...)...)
			return o.path("etc/live", o.name, "fullchain.pem")
		}
		// The lab's certificates last for minutes, so one second holds renewal
		// off as a week does in production.
		const weekly = "renew_before_expiry = 7 days\n"
		file := filepath.Join("etc/renewal", o.name+".conf")
		settings := strings.TrimPrefix(string(must(os.ReadFile(o.path(file)))), weekly)
		o.write(file, "renew_before_expiry = 1 second\n"+settings)
		if out := o.run("certbot", o.certbot("renew")...); !strings.Contains(string(out), "not due for renewal") {
			o.Errorf("certbot ignored renew_before_expiry:\n%s", out)
		}
		o.write(file, weekly+settings)
		o.run("certbot", o.certbot("renew", "--no-random-sleep-on-renew")...)
		return o.path("etc/live", o.name, "fullchain.pem")
	}
}

// lego uses tls-alpn-01.
func lego(o *owner) ([]string, func(bool) string) {
	return []string{o.name}, func(renew bool) string {
		verb := []string{"run"}
		if renew {
			verb = []string{"renew", "--days", "6", "--no-random-sleep"}
		}
		if !o.lab.Policy.Instant {
			verb = append([]string{"--cert.timeout", "240"}, verb...)
		}
		o.run("lego", append([]string{
			"--server", o.directory, "--accept-tos", "--email", "owner@" + o.name,
			"--path", o.dir, "--domains", o.name, "--tls", "--tls.port", o.address(),
		}, verb...)...)
		return o.path("certificates", o.name+".crt")
	}
}

// dehydrated uses dns-01, for a wildcard and its base name, and a P-384 key.
func dehydrated(o *owner) ([]string, func(bool) string) {
	hook := o.write("hook", fmt.Sprintf(`#!/bin/sh
case $1 in
deploy_challenge) verb=add ;;
clean_challenge) verb=remove ;;
*) exit 0 ;;
esac
curl -sSf -d "\"_acme-challenge.$2. TXT $4\"" %s/v1/$verb-record >/dev/null
`, o.lab.Sites.URL()))
	o.write("domains.txt", o.name+" *."+o.name+"\n")
	config := o.write("config", fmt.Sprintf("CA=%q\nRENEW_DAYS=7\nCHALLENGETYPE=dns-01\nHOOK=%q\nBASEDIR=%q\n", o.directory, hook, o.dir))
	return []string{o.name, "any." + o.name}, func(bool) string {
		o.run("dehydrated", "--config", config, "--cron", "--accept-terms")
		return o.path("certs", o.name, "fullchain.pem")
	}
}

// certmagic uses http-01, and reads renewal information.
func certmagic(o *owner) ([]string, func(bool) string) {
	program := o.build("certmagic")
	return []string{o.name}, func(renew bool) string {
		return o.write("chain.pem", string(o.run(program, "-directory", o.directory, "-root", o.lab.TLSRoot,
			"-storage", o.path("storage"), "-name", o.name, "-host", o.host, "-port", o.port, fmt.Sprint("-renew=", renew))))
	}
}

// xcrypto is golang.org/x/crypto/acme, with dns-01.
func xcrypto(o *owner) ([]string, func(bool) string) {
	ctx, c := o.Context(), &acme.Client{Key: newKey(), DirectoryURL: o.directory, HTTPClient: o.trustingClient()}
	must(c.Register(ctx, &acme.Account{}, acme.AcceptTOS))
	return []string{o.name}, func(bool) string {
		order := must(c.AuthorizeOrder(ctx, acme.DomainIDs(o.name)))
		for _, challenge := range must(c.GetAuthorization(ctx, order.AuthzURLs[0])).Challenges {
			if challenge.Type == "dns-01" {
				record := txtRecord(o.name, must(c.DNS01ChallengeRecord(challenge.Token)))
				check(o.T, o.lab.Sites.AddRecord(record))
				must(c.Accept(ctx, challenge))
				_, err := c.WaitAuthorization(ctx, order.AuthzURLs[0])
				check(o.T, cmp.Or(err, o.lab.Sites.RemoveRecord(record)))
			}
		}
		csr := must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: []string{o.name}}, newKey()))
		chain, _, err := c.CreateOrderCert(ctx, order.FinalizeURL, csr, true)
		check(o.T, err)
		return o.write("chain.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: chain[0]})))
	}
}

func txtRecord(name, value string) string {
	return fmt.Sprintf("_acme-challenge.%s. TXT %q", name, value)
}

func TestCertbotShowsWhatEachOperatorSaw(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{TLS: true, Scenario: consortium(time.Hour)})
	o := newOwner(t, lab, 1, "blocked.test")
	check(t, lab.Sites.Point(sites.Host{Name: o.name, HTTP: o.address(), LieTo: policy.Set(0).With(2).With(4).With(6)}))
	out, err := o.command(t.Context(), "certbot", o.certonly(o.name)...).CombinedOutput()
	t.Logf("%s", out)
	for _, want := range []string{"4 of 7 operators", "Failed at 2 (", "404", "Passed at 1 (", "get different answers"} {
		if err == nil || !strings.Contains(string(out), want) {
			t.Errorf("certbot ended with %v, and must fail saying %q", err, want)
		}
	}
}
