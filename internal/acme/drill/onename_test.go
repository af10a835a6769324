//go:build drill

package drill

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/policy"
)

// usualLimit is the names that an account may order in an hour, at each door.
const usualLimit = 30

// A job sets a client up, and returns what it does in each round: get one more certificate at its first try, and verify that.
type job func(*owner) (round func(n int))

// TestOneURL has stock clients order and renew through the name, which the recipe of deploy/gdnsd serves. In round n, operator n has just
// been killed and operator n-1 is still down. Round 0 has all seven. The clients do not wait for the DNS to know.
//
// Traefik looks for renewals once a minute. With -short, no round waits long for that, so it renews only in some.
func TestOneURL(t *testing.T) {
	t.Parallel()
	inOwnNetwork(t, func() {
		// Certificates last for 15 minutes, so all are due at once.
		lab := startLab(t, labtest.Options{Name: sharedName, Scenario: consortium(time.Minute) + "window = 15\ntls = true", Configure: func(n int, c *config.Config) {
			c.Listen.Consortium, c.ACME.Limits.Account = nil, usualLimit
			for _, address := range addressesOf(n) {
				c.Listen.Consortium = append(c.Listen.Consortium, netip.AddrPortFrom(address, 443).String())
			}
		}})
		names := &owner{T: t, lab: lab, dir: t.TempDir()}
		names.serveName()
		names.awaitAnswers(lab.Policy.Members())

		play := prepare(t, lab, map[string]job{
			"certbot-orders": ordering(certbot), "certbot-renews": renewing(certbot), "provider": provider,
			"lego-orders": ordering(lego), "lego-renews": renewing(lego),
			"dehydrated-orders": ordering(dehydrated), "dehydrated-renews": renewing(dehydrated),
			"mod-md-orders": ordering(modMD), "mod-md-renews": renewing(modMD),
			"caddy-orders": caddyOrders, "caddy-renews": caddyRenews, "traefik-orders": traefikOrders,
		})
		traefik := startRenewingTraefik(ownerByName(t, lab, "traefik-renews"))
		play(0, lab.Policy.Members())
		traefik.awaitNew()
		for n := 1; n <= 7 && !t.Failed(); n++ {
			if n > 2 {
				check(t, lab.Operator(n-2).Start())
				check(t, lab.Operator(n-2).AwaitReady(t.Context()))
				names.awaitPort(httpsAt(n - 2)) // It listens there a moment after it says that it is healthy.
			}
			traefik.awaitRenewalDueIn(3 * time.Second) // A crash may cost the orders that are open at its door.
			lab.Operator(n).Kill()
			play(n, lab.Policy.Members()&^policy.Set(0).With(n).With(max(n-1, 1)))
			if !testing.Short() || n == 7 && traefik.renewals == 0 {
				traefik.awaitRenewalDueIn(time.Minute)
			}
		}
		if !t.Failed() {
			names.tryLastAnswers()
		}
	})
}

// httpsAt returns where an operator listens for the name over IPv4.
func httpsAt(number int) string { return netip.AddrPortFrom(addressesOf(number)[0], 443).String() }

func ownerByName(t *testing.T, lab *rig.Rig, label string) *owner {
	o := newOwner(t, lab, 1, label+".test")
	o.directory = lab.Directory()
	return o
}

// prepare sets the jobs up, and returns a function that plays one round of them all at once, given the operators that are up.
func prepare(t *testing.T, lab *rig.Rig, jobs map[string]job) (play func(n int, up policy.Set)) {
	owners, rounds := map[string]*owner{}, map[string]func(int){}
	for label, job := range jobs {
		owners[label] = ownerByName(t, lab, label)
		rounds[label] = job(owners[label])
	}
	return func(n int, up policy.Set) {
		var running sync.WaitGroup
		defer running.Wait()
		for label, round := range rounds {
			running.Go(func() {
				t.Run(fmt.Sprint(n, "-", label), func(t *testing.T) {
					owners[label].T = t
					round(n)
				})
			})
		}
		(&owner{T: t}).awaitAnswers(up)
	}
}

// ordering has a new owner, with a new account, order in each round.
func ordering(client setUp) job {
	return func(first *owner) func(int) {
		return func(n int) {
			o := ownerByName(first.T, first.lab, fmt.Sprint(n, ".", strings.TrimSuffix(first.name, ".test")))
			names, run := client(o)
			o.verify(run(false), names...)
		}
	}
}

// renewing has one owner order in round 0, and renew in all the others.
func renewing(client setUp) job {
	return func(o *owner) func(int) {
		names, run := client(o)
		var last uint64
		return func(n int) {
			index := o.verify(run(n > 0), names...).Index
			if n > 0 && index <= last {
				o.Errorf("entry %d was renewed as entry %d", last, index)
			}
			last = index
		}
	}
}

// provider has lego renew with an account that all seven have been given. Just before, that account
// orders twice the usual limit at each door that is up.
func provider(o *owner) func(int) {
	renew := renewing(lego)(o)
	return func(n int) {
		if n == 0 {
			renew(n)
			o.raiseLimit()
		}
		for _, door := range o.lab.Operators {
			if door.PID() != 0 {
				_, err := o.exceedLimit(door.Number)
				check(o.T, err)
			}
		}
		if n > 0 {
			renew(n)
		}
	}
}

// exceedLimit has lego's account make two large orders through the name, at one operator's address. It returns the account's URL.
func (o *owner) exceedLimit(door int) (url string, err error) {
	block, _ := pem.Decode(must(os.ReadFile(o.path("accounts", sharedName, "owner@"+o.name, "keys", "owner@"+o.name+".key"))))
	client := o.trustingClient()
	defer client.CloseIdleConnections()
	client.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, httpsAt(door))
	}
	server, err := acmeclient.Dial(o.Context(), client, o.directory)
	check(o.T, err)
	account, err := server.Register(o.Context(), must(x509.ParseECPrivateKey(block.Bytes)))
	check(o.T, err)
	for try := 0; try < 2 && err == nil; try++ {
		var names []string
		for range usualLimit {
			names = append(names, strings.ToLower(rand.Text())+"."+o.name)
		}
		_, err = account.NewOrder(o.Context(), names...)
	}
	return account.URL, err
}

// raiseLimit sees that the usual limit holds, and then gives the account an override at every door.
func (o *owner) raiseLimit() {
	account, err := o.exceedLimit(1)
	if problem, ok := errors.AsType[*acmeclient.Problem](err); !ok || problem.Kind() != "rateLimited" {
		o.Fatalf("with the usual limit, its orders ended with %v", err)
	}
	for _, door := range o.lab.Operators {
		text := fmt.Sprintf("%s\n[[acme.overrides]]\naccount = %q\nper_hour = 10000\n", must(os.ReadFile(door.Config)), path.Base(account))
		check(o.T, os.WriteFile(door.Config, []byte(text), 0o600))
	}
	time.Sleep(3 * time.Second) // The manual says two.
}

// modMD runs one Apache. As always, it needs a reload to take up a certificate, which it then finds due.
func modMD(o *owner) ([]string, func(bool) string) {
	s, door := newManagedApache(o)
	config, staging := s.configure(false, append(door, "MDRenewWindow 50%", "MDRenewWindow 30d")...), 0
	s.startApache(config)
	return []string{o.name}, func(renew bool) string {
		if renew {
			s.run("sh", "-c", s.reload)
		}
		staging++
		s.awaitLog(staged, staging)
		if log := string(must(os.ReadFile(s.path("apache.log")))); strings.Contains(log, "[md:error]") {
			o.Errorf("it did not succeed at its first try:\n%s", log)
		}
		return s.path("md/staging", o.name, "pubcert.pem")
	}
}

// awaitChange waits until read returns a chain that is not the one in a file, and verifies it.
// Caddy and Traefik would try again after a minute, which is too late.
func (o *owner) awaitChange(name string, read func() []byte) {
	o.Helper()
	old, _ := os.ReadFile(o.path(name + ".pem")) // There is none at first.
	o.eventually(func() error {
		chain := read()
		if !strings.HasSuffix(string(chain), "-----END CERTIFICATE-----\n") || string(chain) == string(old) {
			return fmt.Errorf("%s has no new certificate", name)
		}
		o.write(name+".pem", string(chain))
		return nil
	})
	o.verify(o.path(name+".pem"), name)
}

// startOnDemandCaddy returns a function that visits a name, so that Caddy orders or renews its certificate, and waits for that.
func startOnDemandCaddy(o *owner, renewalWindow float64) (visit func(name string)) {
	https := freeAddress(o.T)
	o.start("caddy", "run", "--config", o.write("caddy.json", fmt.Sprintf(`{"admin": {"disabled": true}, "apps": {
		"http": {"http_port": %s, "servers": {"sites": {
			"listen": [%q], "protocols": ["h1"], "tls_connection_policies": [{}], "automatic_https": {"disable": true}}}},
		"tls": {"automation": {"policies": [{"on_demand": true, "renewal_window_ratio": %v, "issuers": [{
			"module": "acme", "ca": %[4]q, "test_ca": %[4]q, "challenges": {"bind_host": %q, "tls-alpn": {"disabled": true}}}]}]}}}}`,
		o.port, https, renewalWindow, o.directory, o.host)))
	o.awaitPort(https)
	return func(name string) {
		stored := func() (chain []byte) {
			for _, file := range must(filepath.Glob(o.path(".local/share/caddy/certificates/*", name, name+".crt"))) {
				chain, _ = os.ReadFile(file) // It is read again.
			}
			return chain
		}
		o.write(name+".pem", string(stored())) // It may have renewed its first at once.
		visitor := tls.Client(must(net.Dial("tcp", https)), &tls.Config{ServerName: name, InsecureSkipVerify: true})
		defer visitor.Close()
		go visitor.Handshake() //nolint:errcheck // Its hello is enough.
		o.awaitChange(name, stored)
	}
}

// caddyOrders has one running Caddy meet a new site in each round.
func caddyOrders(o *owner) func(int) {
	visit := startOnDemandCaddy(o, 0.01)
	return func(n int) { visit(fmt.Sprint(n, ".", o.name)) }
}

// caddyRenews has one running Caddy, to which every certificate is due at the next visit.
func caddyRenews(o *owner) func(int) {
	visit := startOnDemandCaddy(o, 1)
	return func(int) { visit(o.name) }
}

// A runningTraefik orders for the sites that it is given.
type runningTraefik struct {
	*server
	sites    string    // the text of their file
	due      time.Time // when it next looks for renewals
	renewals int
}

func startTraefik(o *owner, edits ...string) *runningTraefik {
	s := newServer(o, "traefik.toml")
	s.head = quietTraefik
	o.write("traefik-sites.toml", "")
	o.start("traefik", "--configFile", s.configure(true, append(edits, s.traefikEdits()...)...))
	o.awaitPort(s.https)
	return &runningTraefik{server: s}
}

func (t *runningTraefik) addSite(name string) {
	t.sites += fmt.Sprintf("[http.routers.%q]\nrule = 'Host(`%s`)'\nentryPoints = ['websecure']\nservice = 'noop@internal'\ntls.certResolver = 'lantern'\n",
		strings.ReplaceAll(name, ".", "-"), name)
	t.write("traefik-sites.toml", t.sites)
}

// awaitCertificate waits until Traefik's store has a new certificate for a name.
func (t *runningTraefik) awaitCertificate(name string) {
	t.Helper()
	t.awaitChange(name, func() []byte {
		var store map[string]struct {
			Certificates []struct {
				Domain      struct{ Main string }
				Certificate []byte
			}
		}
		text, err := os.ReadFile(t.path("lantern.json"))
		if errors.Join(err, json.Unmarshal(text, &store)) != nil {
			return nil
		}
		for _, c := range store["lantern"].Certificates {
			if c.Domain.Main == name {
				return c.Certificate
			}
		}
		return nil
	})
}

// traefikOrders has one running Traefik get a new site in each round.
func traefikOrders(o *owner) func(int) {
	t := startTraefik(o)
	return func(n int) {
		name := fmt.Sprint(n, ".", o.name)
		t.addSite(name)
		t.awaitCertificate(name)
	}
}

// startRenewingTraefik returns one with a single site, which it renews once a minute.
func startRenewingTraefik(o *owner) *runningTraefik {
	t := startTraefik(o, "= 720", "= 1")
	t.due = time.Now().Add(time.Minute)
	t.addSite(o.name)
	return t
}

func (t *runningTraefik) awaitNew() { t.awaitCertificate(t.name) }

// awaitRenewalDueIn waits for the next renewal, if that has begun or will begin within the given time.
func (t *runningTraefik) awaitRenewalDueIn(d time.Duration) {
	if time.Until(t.due) < d {
		pace.Until(t.Context(), t.due)
		t.awaitNew()
		t.due = t.due.Add(time.Minute)
		t.renewals++
		t.Logf("Traefik has renewed %d times", t.renewals)
	}
}
