//go:build drill

package validate_test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const signedZone = `$ORIGIN test.
$TTL 60
@          SOA ns admin 1 60 60 600 60
@          NS  ns
ns         A   127.0.0.1
open       A   127.0.0.1
allowed    A   127.0.0.1
allowed    CAA 0 issue "lantern.test"
forbidden  A   127.0.0.1
forbidden  CAA 0 issue "other.example"
rewritten  A   127.0.0.1
rewritten  CAA 0 issue "before.example"
stripped   CAA 0 issue "other.example"
a.stripped A   127.0.0.1
_acme-challenge.wild CNAME delegated
`

// TestDNSSEC runs seven operators, each with its own unbound under the shipped
// configuration, against a signed zone in nsd that was altered after signing.
func TestDNSSEC(t *testing.T) {
	accountKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	thumbprint := must(request.Thumbprint(must(x509.MarshalPKIXPublicKey(accountKey.Public()))))
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, request.KeyAuthorization(path.Base(r.URL.Path), thumbprint))
	}))
	defer site.Close()
	ports := reservePorts(t, 9) // nsd's, each operator's, and one for a resolver that checks nothing
	settings := func(i int) validate.Config {
		return validate.Config{
			Resolver: fmt.Sprint("127.0.0.2:", ports[i]), CAAIdentities: []string{"lantern.test"},
			AllowRanges: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}, HTTPPort: site.Listener.Addr().(*net.TCPAddr).Port,
		}
	}
	zone := newZone(t)
	resolvers := make([]*process.Process, len(ports))
	for i := 1; i < len(ports); i++ {
		resolvers[i] = zone.startUnbound(ports[i], ports[0], i <= 7)
	}
	lab := labtest.Start(t, labtest.Options{
		Scenario:  "[consortium]\nlifetime = 30",
		Configure: func(operator int, c *config.Config) { c.Validation = settings(operator) },
	})
	p := lab.Policy

	cases := []struct{ name, reason string }{
		{"*.wild.test", ""},
		{"open.test", ""},
		{"allowed.test", ""},
		{"forbidden.test", "caa: forbidden.test: CAA records do not allow"},
		{"rewritten.test", "dns: rewritten.test: CAA lookup failed: SERVFAIL"},
		{"a.stripped.test", "dns: a.stripped.test: CAA lookup failed: SERVFAIL"},
	}
	var requests []*request.Request
	for _, c := range cases {
		key := must(x509.MarshalPKIXPublicKey(ed25519.NewKeyFromSeed([]byte(rand.Text() + "padded")).Public()))
		requests = append(requests, &request.Request{Batch: p.OpenBatch(time.Now()), Method: request.HTTP01, Key: key, Names: []string{c.name}})
	}
	wild := requests[0]
	wild.Method = request.DNS01
	must(0, request.Sign(p, accountKey, requests...))
	// Among enough stale values that the answer needs TCP.
	text := signedZone + "delegated TXT " + request.TXTValue(request.KeyAuthorization(request.Token(wild.OrderID(p), "*.wild.test"), thumbprint)) + "\n"
	for i := range 30 {
		text += "delegated TXT " + request.TXTValue(fmt.Sprint(i)) + "\n"
	}
	signed := strings.Replace(zone.sign(text), "before.example", "lantern.test", 1)
	signed = regexp.MustCompile(`(?m)^stripped\.test\.\s+\d+\s+IN\s+(RRSIG\s+)?CAA\s.*\n`).ReplaceAllString(signed, "")
	zone.startNSD(ports[0], signed)

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for i := 1; i <= 7; i++ {
		awaitProbe(ctx, t, p, settings(i), nil)
	}
	awaitProbe(ctx, t, p, settings(8), validate.ErrNoDNSSEC)

	owner, checkers := client.New(p, client.Options{}), make([]*cluster.Node, len(cases))
	for i, outcome := range owner.Submit(ctx, 1, requests...) {
		c := cases[i]
		if outcome.Err == nil {
			outcome.Err = owner.Wait(ctx, requests[i])[0].Err
		}
		t.Logf("%s: %v", c.name, outcome.Err)
		rejection, rejected := errors.AsType[*client.RejectedError](outcome.Err)
		if rejected {
			checkers[i] = lab.Operator(rejection.Status.Verdicts[0].Operator)
		} else if outcome.Err == nil {
			status := must(client.NewOperator(lab.Operator(outcome.Operator).URL, http.DefaultClient).Status(ctx, requests[i].ID(p), 0))
			checkers[i] = lab.Operator(status.Verdicts[0].Operator)
		}
		if rejected != (c.reason != "") || outcome.Err != nil && (!rejected || !strings.Contains(outcome.Err.Error(), c.reason)) {
			t.Fatalf("%s: want the reason %q", c.name, c.reason)
		}
	}

	// Operator 2's resolver comes back without its trust anchor.
	must(0, resolvers[2].Stop(10*time.Second))
	zone.startUnbound(ports[2], ports[0], false)
	for {
		resp, err := http.DefaultClient.Do(must(http.NewRequestWithContext(ctx, http.MethodGet, lab.Operator(2).Admin+"/metrics", nil)))
		must(0, err)
		metrics := string(must(io.ReadAll(resp.Body)))
		resp.Body.Close()
		if strings.Contains(metrics, "lantern_validation_failing 1") && strings.Contains(lab.Operator(2).LogTail(20), "does not validate DNSSEC") {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}

	// An operator need not check what others have settled, so ask one that gave a verdict.
	for _, c := range []struct {
		node *cluster.Node
		key  string
		want []string
	}{
		{checkers[2], requests[2].ID(p).String(), []string{"allowed.test  http-01  passed", `CAA 0 issue "lantern.test"`, "every answer was verified", "status 200"}},
		{checkers[4], "Rewritten.TEST.", []string{"rewritten.test  http-01  dns", "SERVFAIL"}},
	} {
		must(0, c.node.Stop())
		out, err := exec.CommandContext(ctx, lab.Lantern, "observations", "--config", c.node.Config, c.key).CombinedOutput()
		t.Logf("lantern observations %s\n%s", c.key, out)
		for _, phrase := range c.want {
			if err != nil || !strings.Contains(string(out), phrase) {
				t.Errorf("want %q; the command returned %v", phrase, err)
			}
		}
	}

	// The control: with no DNSSEC, both alterations would have worked.
	v := must(validate.New(p, settings(8), nil, t.TempDir(), slog.New(slog.DiscardHandler)))
	running := make(chan error)
	go func() { running <- v.Run(ctx) }()
	for _, r := range requests[4:] {
		verdicts := make(chan request.Verdict, 2)
		v.Submit(validate.Job{ID: r.ID(p), Request: r, Need: urgent, Done: func(verdict request.Verdict) { verdicts <- verdict }})
		if verdict := <-verdicts; !verdict.Yes() {
			t.Errorf("%s, with no DNSSEC: %+v", r.Names[0], verdict)
		}
	}
	cancel()
	must(0, <-running)
}

// TestAPermissiveUnboundIsNotBelieved has a TXT record changed after signing.
func TestAPermissiveUnboundIsNotBelieved(t *testing.T) {
	p, _ := policytest.New(policy.Policy{Period: time.Minute}, 7)
	key := func() []byte {
		return must(x509.MarshalPKIXPublicKey(ed25519.NewKeyFromSeed([]byte(rand.Text() + "padded")).Public()))
	}
	r := &request.Request{Batch: p.OpenBatch(time.Now()), Method: request.DNS01, Account: key(), Key: key(), Names: []string{"open.test"}}
	forged := request.TXTValue(request.KeyAuthorization(request.Token(r.OrderID(p), "open.test"), must(request.Thumbprint(r.Account))))
	ports, zone := reservePorts(t, 3), newZone(t)
	zone.startNSD(ports[0], strings.Replace(zone.sign(signedZone+"_acme-challenge.open TXT the.old.value\n"), "the.old.value", forged, 1))
	zone.startUnbound(ports[1], ports[0], true)
	zone.startUnbound(ports[2], ports[0], true, "val-permissive-mode: yes")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	awaitProbe(ctx, t, p, validate.Config{Resolver: fmt.Sprint("127.0.0.2:", ports[1])}, nil)

	v := must(validate.New(p, validate.Config{Resolver: fmt.Sprint("127.0.0.2:", ports[2])}, nil, t.TempDir(), slog.New(slog.DiscardHandler)))
	running, verdicts := make(chan error), make(chan request.Verdict, 2)
	go func() { running <- v.Run(ctx) }()
	for probe := (validate.Config{Resolver: fmt.Sprint("127.0.0.2:", ports[2])}); ; time.Sleep(100 * time.Millisecond) {
		if err := validate.ProbeDNSSEC(ctx, p, probe); err == nil || ctx.Err() != nil {
			t.Fatalf("the probe says %v", err)
		} else if strings.Contains(err.Error(), "val-permissive-mode") {
			break
		}
	}
	for v.Submit(validate.Job{ID: r.ID(p), Request: r, Need: urgent, Done: func(verdict request.Verdict) { verdicts <- verdict }}); v.Stats().Attempts < 3; {
		select {
		case verdict := <-verdicts:
			t.Fatalf("the resolver was believed: %+v", verdict)
		case <-ctx.Done():
			t.Fatal("the name was not tried")
		case <-time.After(10 * time.Millisecond):
		}
	}
	cancel()
	must(0, <-running)
}

func awaitProbe(ctx context.Context, t *testing.T, p *policy.Policy, settings validate.Config, want error) {
	for {
		err := validate.ProbeDNSSEC(ctx, p, settings)
		if errors.Is(err, want) {
			return
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-ctx.Done():
			t.Fatalf("probing %s: got %v, want %v", settings.Resolver, err, want)
		}
	}
}

// reservePorts returns ports for 127.0.0.2. At 127.0.0.1, their locks are in the way of UDP.
func reservePorts(t testing.TB, n int) (ports []int) {
	var reserved process.Ports
	t.Cleanup(reserved.Close)
	for range n {
		ports = append(ports, int(netip.MustParseAddrPort(must(reserved.Reserve())).Port()))
	}
	return ports
}

// A zone is the key of the zone test, and the servers that run in its directory.
type zone struct {
	testing.TB
	dir, key string
}

func newZone(t testing.TB) *zone {
	z := &zone{TB: t, dir: t.TempDir()}
	z.key = strings.TrimSpace(string(must(z.command("ldns-keygen", "-a", "ECDSAP256SHA256", "-k", "test.").Output())))
	return z
}

func (z *zone) command(name string, args ...string) *exec.Cmd {
	if _, err := exec.LookPath(name); err != nil {
		name = filepath.Join("/usr/sbin", name)
	}
	cmd := exec.Command(name, args...)
	cmd.Dir = z.dir
	return cmd
}

func (z *zone) write(name, format string, args ...any) string {
	name = filepath.Join(z.dir, name)
	must(0, os.WriteFile(name, fmt.Appendf(nil, format, args...), 0o600))
	return name
}

func (z *zone) sign(text string) string {
	return string(must(z.command("ldns-signzone", "-f", "-", z.write("unsigned", "%s", text), z.key).Output()))
}

func (z *zone) serve(program, configuration string) *process.Process {
	cmd := z.command(program, "-d", "-c", configuration)
	cmd.Stderr = z.Output()
	server := must(process.Start(cmd, nil))
	z.Cleanup(func() {
		if err := server.Stop(10 * time.Second); err != nil {
			z.Errorf("%s: %v", program, err)
		}
	})
	return server
}

func (z *zone) startNSD(port int, signed string) {
	z.serve("nsd", z.write("nsd.conf", `server:
  ip-address: 127.0.0.2@%d
  username: ""
  database: ""
  pidfile: ""
  zonelistfile: "zones"
  xfrdfile: ""
  xfrdir: "."
  zonesdir: %q
  rrl-ratelimit: 0
remote-control:
  control-enable: no
zone:
  name: test
  zonefile: %q
`, port, z.dir, z.write("signed", "%s", signed)))
}

// startUnbound stubs the root too, and sends from loopback, so nothing can leave the machine.
func (z *zone) startUnbound(port, nsdPort int, validating bool, settings ...string) *process.Process {
	trust := `module-config: "iterator"`
	if validating {
		trust = fmt.Sprintf("trust-anchor-file: %q", filepath.Join(z.dir, z.key+".key"))
	}
	bogus := strings.Replace(string(must(os.ReadFile("../../deploy/unbound-bogus.conf"))), "/etc/unbound/lantern-bogus.zone", must(filepath.Abs("../../deploy/unbound-bogus.zone")), 1)
	shipped := strings.Replace(string(must(os.ReadFile("../../deploy/unbound.conf"))), "interface: 127.0.0.1", "interface: 127.0.0.2", 1)
	return z.serve("unbound", z.write(fmt.Sprint(port, ".conf"), `%[1]s
  port: %[2]d
  %[3]s
  username: ""
  chroot: ""
  pidfile: ""
  directory: ""
  use-syslog: no
  verbosity: 0
  do-ip6: no
  outgoing-interface: 127.0.0.1
  do-not-query-localhost: no
  local-zone: "test." nodefault
  infra-host-ttl: 1
  %[5]s
stub-zone:
  name: "test."
  stub-addr: 127.0.0.2@%[4]d
stub-zone:
  name: "."
  stub-addr: 127.0.0.2@%[4]d
%[6]s
`, shipped, port, trust, nsdPort, strings.Join(settings, "\n"), bogus))
}
