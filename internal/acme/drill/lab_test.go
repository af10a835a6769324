//go:build drill

package drill

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
)

// consortium returns a scenario in which a stock client has time for its order. In
// production an order lasts an hour or more, and the lab's default would give it one period.
func consortium(period time.Duration) string {
	return fmt.Sprintf("[consortium]\nperiod = %q\nlifetime = %d\n", period, min(12, 3*time.Hour/period))
}

// startLab returns a cluster whose first batch has just closed, so that verifiers can have a view.
func startLab(t *testing.T, o labtest.Options) *rig.Rig {
	o.Elapsed = must(scenario.Parse([]byte(o.Scenario))).Consortium.Period.Duration
	lab := labtest.Start(t, o)
	(&owner{T: t, lab: lab}).awaitWindow(0)
	return lab
}

// awaitWindow returns once operator 2 has published a batch.
func (o *owner) awaitWindow(batch uint64) {
	o.eventually(func() error {
		view, err := must(logclient.New(o.lab.Operator(2).URL, o.lab.Policy, o.trustingClient())).View(o.Context())
		if err == nil && view[0].Number < batch {
			err = fmt.Errorf("batch %d is not published", batch)
		}
		return err
	})
}

// An owner has a folder, a name and a loopback address that stands for the name's
// ports 80 and 443.
type owner struct {
	*testing.T
	lab        *rig.Rig
	directory  string // the URL of the ACME directory
	dir, name  string
	host, port string
}

func newOwner(t *testing.T, lab *rig.Rig, door int, name string) *owner {
	o := &owner{T: t, lab: lab, directory: lab.Operator(door).ACME, dir: t.TempDir(), name: name}
	o.host, o.port, _ = net.SplitHostPort(freeAddress(t))
	check(t, lab.Sites.Point(sites.Host{Name: name, HTTP: o.address(), TLS: o.address()}))
	return o
}

func (o *owner) address() string { return net.JoinHostPort(o.host, o.port) }

func (o *owner) path(parts ...string) string { return filepath.Join(o.dir, filepath.Join(parts...)) }

func (o *owner) write(name, text string) string {
	check(o.T, os.WriteFile(o.path(name), []byte(text), 0o700))
	return o.path(name)
}

// command returns a program that trusts the lab's HTTPS root, and uses no proxy.
func (o *owner) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir = o.dir
	cmd.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + o.dir,
		"REQUESTS_CA_BUNDLE=" + o.lab.TLSRoot, "LEGO_CA_CERTIFICATES=" + o.lab.TLSRoot, "CURL_CA_BUNDLE=" + o.lab.TLSRoot,
		"SSL_CERT_FILE=" + o.lab.TLSRoot,
	}
	return cmd
}

// trustingClient returns a client that trusts the lab's HTTPS root, if it has one.
func (o *owner) trustingClient() *http.Client {
	roots := x509.NewCertPool()
	if o.lab.TLSRoot != "" {
		roots.AppendCertsFromPEM(must(os.ReadFile(o.lab.TLSRoot)))
	}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
}

// awaitHealth returns once the operator with that admin URL takes part in issuance.
func (o *owner) awaitHealth(admin string) {
	o.eventually(func() error {
		health, err := client.NewOperator(admin, nil).Health(o.Context())
		if err == nil && health.Recovering {
			err = errors.New("the operator is recovering")
		}
		return err
	})
}

// build compiles the client in a folder beside these tests, and returns its path.
func (o *owner) build(folder string) string {
	if out, err := exec.Command("go", "build", "-C", folder, "-o", o.path(folder)).CombinedOutput(); err != nil {
		o.Fatalf("building %s: %v\n%s", folder, err, out)
	}
	return o.path(folder)
}

// run returns a program's standard output, and fails the test if it does.
func (o *owner) run(program string, args ...string) []byte {
	o.Helper()
	var stderr bytes.Buffer
	cmd := o.command(o.Context(), program, args...)
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	if err != nil {
		o.Fatalf("%s: %v\n%s%s", cmd, err, stdout, &stderr)
	}
	return stdout
}

// verify has `lantern verify` check a chain for each name, and returns its leaf.
func (o *owner) verify(chain string, names ...string) *mtc.Certificate {
	o.Helper()
	for _, name := range names {
		o.run(o.lab.Lantern, "verify", "--policy", o.lab.PolicyPath, "--name", name, chain)
	}
	block, _ := pem.Decode(must(os.ReadFile(chain)))
	return must(mtc.ParseCertificate(block.Bytes))
}

func freeAddress(t *testing.T) string {
	var ports process.Ports
	t.Cleanup(ports.Close)
	return must(ports.Reserve())
}

func newKey() *ecdsa.PrivateKey { return must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
