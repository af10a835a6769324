//go:build drill

package operator_test

import (
	"context"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/big"
	mathrand "math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

var timedProgram = flag.String("lantern", "", "the program that BenchmarkInterfaces times; by default it is built")

// BenchmarkInterfaces times what users call beside an ACME order, against real operators. It reports the callers' waits,
// and the CPU that operator 1, which they all call, spends on each. Give it -benchtime 1x. The large log needs 6 GB of disk,
// and a program that can read its made-up history.
func BenchmarkInterfaces(b *testing.B) {
	for _, log := range []struct {
		name               string
		operators, entries int
	}{{"small", 7, 0}, {"large", 4, 250_000}} {
		b.Run(log.name, func(b *testing.B) {
			u := newUsers(b, log.operators, log.entries)
			for _, names := range []int{1, 100} {
				b.Run(fmt.Sprintf("names=%d", names), func(b *testing.B) {
					u.time(b, "command", 10, 1, func() error { return u.command(b, names) })
					u.time(b, "native", 10, 1, func() error { _, err := u.obtain(issuertest.NewKey(), names); return err })
					u.time(b, "native-crowd", 1000/min(names, 20), 1000, func() error { _, err := u.obtain(issuertest.NewKey(), names); return err })
					download := u.downloader(b, names)
					u.time(b, "download", 1000, 1, download)
					u.time(b, "download-crowd", 5000, 100, download)
				})
			}
			u.time(b, "old-download", 10, 1, u.oldDownload)
			u.time(b, "old-download-crowd", 3000, 100, u.oldDownload)
			for _, keys := range []string{"no-key-listed", "a-key-listed"} {
				b.Run(keys, func(b *testing.B) {
					if keys == "a-key-listed" {
						u.listKey(b)
					}
					u.time(b, "renewal", 10, 1, u.renewalInfo)
					u.time(b, "renewal-crowd", 30_000, 2000, u.renewalInfo)
				})
			}
			if log.entries > 0 {
				u.time(b, "mirror", 1, 1, func() error { return u.mirror(b) })
			}
		})
	}
}

// users are all the callers of one consortium.
type users struct {
	*rig.Rig
	ctx        context.Context
	http       *http.Client
	native     *client.Client
	account    crypto.Signer // may have any name under owner.test
	acme       *acmeclient.Account
	batches    []mtc.Subtree
	thumbprint string
}

func newUsers(b *testing.B, operators, entries int) *users {
	text := fmt.Appendf(nil, "[consortium]\nperiod = '1h'\noperators = %d\n", operators)
	if entries > 0 {
		const keys = "['p256', 'p256', 'p256', 'p256', 'rsa2048', 'rsa2048', 'ml-dsa-44', 'ml-dsa-44', 'ml-dsa-44']"
		text = fmt.Appendf(text, "history = 8\nhistory_entries = %d\nhistory_keys = %s", entries, keys)
	}
	s, err := scenario.Parse(text)
	logtest.Must(b, err)
	u := &users{ctx: b.Context(), http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4096}}, account: issuertest.NewKey()}
	u.Rig, err = rig.Start(u.ctx, s, rig.Options{Options: cluster.Options{Dir: b.TempDir(), Start: time.Now().Truncate(time.Second), Lantern: *timedProgram}})
	logtest.Must(b, err)
	b.Cleanup(func() { logtest.Must(b, u.Close()) })
	u.native = client.New(u.Policy, client.Options{HTTP: u.http})
	u.thumbprint, err = request.Thumbprint(issuertest.SPKI(u.account))
	logtest.Must(b, err)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, request.KeyAuthorization(path.Base(r.URL.Path), u.thumbprint))
	}))
	b.Cleanup(site.Close)
	logtest.Must(b, u.Sites.Point(sites.Host{Name: "owner.test", HTTP: site.Listener.Addr().String()}))
	door, err := acmeclient.Dial(u.ctx, u.http, u.Operator(1).ACME)
	logtest.Must(b, err)
	u.acme, err = door.Register(u.ctx, u.account)
	logtest.Must(b, err)
	if entries == 0 { // The crowd of the first benchmarks fills these.
		u.batches = []mtc.Subtree{{Start: mtc.DenseStart(0), End: mtc.DenseStart(0) + 1000}}
		return u
	}
	log, err := logclient.New(u.Operator(1).URL, u.Policy, u.http)
	logtest.Must(b, err)
	newest, err := log.Window(u.ctx, u.FirstBatch-1)
	logtest.Must(b, err)
	u.batches = newest.Batches
	return u
}

// time makes so many calls, with so many at once.
func (u *users) time(b *testing.B, name string, calls, atOnce int, call func() error) {
	b.Run(name, func(b *testing.B) {
		defer u.http.CloseIdleConnections()
		few := 1 < calls && calls <= 10
		var callers errgroup.Group
		callers.SetLimit(atOnce)
		waits, began, used := make([]time.Duration, calls*b.N), time.Now(), u.Operator(1).Usage().CPU
		for i := range waits {
			callers.Go(func() error {
				if few { // Otherwise each would come just after a tick or a pulse.
					time.Sleep(mathrand.N(time.Second))
				}
				defer func(asked time.Time) { waits[i] = time.Since(asked) }(time.Now())
				return call()
			})
		}
		logtest.Must(b, callers.Wait())
		slices.Sort(waits)
		b.ReportMetric(0, "ns/op")
		if !few { // Otherwise it is mostly idle.
			b.ReportMetric(float64(len(waits))/time.Since(began).Seconds(), "calls/s")
			b.ReportMetric(float64((u.Operator(1).Usage().CPU-used).Microseconds())/float64(len(waits)), "cpu-µs")
		}
		b.ReportMetric(waits[len(waits)/2].Seconds()*1e3, "p50-ms")
		b.ReportMetric(waits[len(waits)*99/100].Seconds()*1e3, "p99-ms")
	})
}

// stateless is the solver of a site that answers every challenge of its owner's.
type stateless struct{ client.DNSPersist }

func (stateless) Method() request.Method { return request.HTTP01 }

func newNames(count int) (names []string) {
	for range count {
		names = append(names, strings.ToLower(rand.Text()[:12])+".owner.test")
	}
	return names
}

func (u *users) command(b *testing.B, names int) error {
	dir := b.TempDir()
	key, err := x509.MarshalPKCS8PrivateKey(u.account)
	if err = errors.Join(err, os.WriteFile(filepath.Join(dir, "account.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600)); err != nil {
		return err
	}
	arguments := append([]string{"request", "--policy", u.PolicyPath, "--operator", "1", "--webroot", b.TempDir(), "--out", dir}, newNames(names)...)
	if said, err := exec.CommandContext(u.ctx, u.Lantern, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, said)
	}
	return nil
}

func (u *users) obtain(key crypto.Signer, names int) ([]byte, error) {
	r, err := u.native.NewRequest(u.account.Public(), issuertest.SPKI(key), request.HTTP01, newNames(names)...)
	if err != nil {
		return nil, err
	}
	if err := request.Sign(u.Policy, u.account, r); err != nil {
		return nil, err
	}
	return u.native.Obtain(u.ctx, client.Order{Request: r, Solver: stateless{}, Operator: 1})
}

// downloader orders a certificate by ACME, and returns a call that fetches it again.
func (u *users) downloader(b *testing.B, names int) func() error {
	o, err := u.acme.NewOrder(u.ctx, newNames(names)...)
	logtest.Must(b, err)
	logtest.Must(b, u.acme.Validate(u.ctx, o, request.HTTP01))
	logtest.Must(b, u.acme.Finalize(u.ctx, o, issuertest.NewKey()))
	chain, err := u.acme.Collect(u.ctx, o)
	logtest.Must(b, err)
	issued, err := mtc.ParseCertificate(chain[0])
	logtest.Must(b, err)
	return func() error {
		answer, err := u.acme.Post(u.ctx, o.Certificate, nil, nil)
		if err != nil {
			return err
		}
		leaf, _ := pem.Decode(answer.Body)
		if leaf == nil {
			return fmt.Errorf("no certificate: %.100q", answer.Body)
		}
		return isCertificateOf(leaf.Bytes, issued.Index)
	}
}

func isCertificateOf(der []byte, index uint64) error {
	c, err := mtc.ParseCertificate(der)
	if err == nil && c.Index != index {
		err = fmt.Errorf("asked for entry %d, and got %d", index, c.Index)
	}
	return err
}

func (u *users) anyEntry() uint64 {
	batch := u.batches[mathrand.N(len(u.batches))]
	return batch.Start + mathrand.N(batch.Size())
}

func (u *users) get(url string, into any) error {
	answer, err := u.acme.Send(u.ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(answer.Body, into)
}

// oldDownload fetches the certificate of any entry by the native API. That takes two calls.
func (u *users) oldDownload() error {
	var origin api.Origin
	var status api.Status
	index, door := u.anyEntry(), u.Operator(1).URL
	if err := u.get(fmt.Sprintf("%s%s/%d", door, api.PathOrigins, index), &origin); err != nil {
		return err
	}
	if err := u.get(door+api.PathRequests+"/"+origin.Request.String(), &status); err != nil {
		return err
	}
	return isCertificateOf(status.Certificate, index)
}

func (u *users) renewalInfo() error { return u.checkRenewal(u.anyEntry(), false) }

func (u *users) checkRenewal(index uint64, due bool) error {
	var info struct{ SuggestedWindow struct{ Start time.Time } }
	text := base64.RawURLEncoding.EncodeToString
	err := u.get(u.acme.Directory.RenewalInfo+"/"+text(mtc.KeyID(u.Policy.CAID))+"."+text(new(big.Int).SetUint64(mtc.Serial(index)).Bytes()), &info)
	if start := info.SuggestedWindow.Start; err == nil && start.Before(time.Now()) != due {
		err = fmt.Errorf("entry %d is to be renewed from %v", index, start)
	}
	return err
}

// listKey reports a key as compromised. A real CA always has some, and must look up the key of each certificate that it is asked about.
func (u *users) listKey(b *testing.B) {
	key := issuertest.NewKey()
	reported, err := u.obtain(key, 1)
	logtest.Must(b, err)
	other, err := u.obtain(key, 1)
	logtest.Must(b, err)
	r, err := u.native.NewRevocation(u.ctx, client.Revocation{Certificate: reported, Signer: key, Compromised: true})
	logtest.Must(b, err)
	logtest.Must(b, u.native.Submit(u.ctx, 1, r)[0].Err)
	c, err := mtc.ParseCertificate(other)
	logtest.Must(b, err)
	logtest.Must(b, u.checkRenewal(c.Index, true))
}

// mirror copies the whole log from operator 1.
func (u *users) mirror(b *testing.B) error {
	var ports process.Ports
	defer ports.Close()
	address, err := ports.Reserve()
	if err != nil {
		return err
	}
	ctx, stop := context.WithTimeout(u.ctx, time.Minute)
	defer stop()
	m := exec.CommandContext(ctx, u.Lantern, "mirror", "--policy", u.PolicyPath, "--data", b.TempDir(), "--listen", address, "--source", u.Operator(1).URL)
	if err := m.Start(); err != nil {
		return err
	}
	pace.Poll(ctx, 10*time.Millisecond, func() bool { return u.get("http://"+address+api.PathHealth, new(any)) == nil })
	err = ctx.Err()
	stop()
	_ = m.Wait() // It was killed.
	b.Logf("the mirror took %v of CPU", m.ProcessState.UserTime()+m.ProcessState.SystemTime())
	return err
}
