//go:build drill

package upgrade

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/request"
)

// An owner has one account key, and a server for all names under own.test. That
// answers every challenge, from its web root or for that key, unless the name begins with "bad".
type owner struct {
	consortium
	key    crypto.Signer
	root   string
	serial atomic.Int64
}

func (c consortium) newKey() crypto.Signer {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	check(c.T, err)
	return key
}

func (c consortium) newOwner() *owner {
	o := &owner{consortium: c, key: c.newKey(), root: c.TempDir()}
	thumbprint, err := request.Thumbprint(issuertest.SPKI(o.key))
	check(c.T, err)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		response, err := os.ReadFile(filepath.Join(o.root, r.URL.Path))
		if err != nil {
			response = []byte(request.KeyAuthorization(path.Base(r.URL.Path), thumbprint))
		}
		if strings.HasPrefix(r.Host, "bad") {
			response = []byte("another's")
		}
		_, _ = w.Write(response)
	}))
	c.Cleanup(site.Close)
	check(c.T, c.Sites.Point(sites.Host{Name: "own.test", HTTP: site.Listener.Addr().String()}))
	return o
}

func (o *owner) name(kind string) string { return fmt.Sprintf("%s%d.own.test", kind, o.serial.Add(1)) }

// A receipt is for a request that a release has acknowledged.
type receipt struct {
	request.ID
	name string
}

func (r receipt) isGood() bool { return !strings.HasPrefix(r.name, "bad") }

// submit sends good and bad requests to an operator of the release, until the good ones have receipts.
func (o *owner) submit(door *cluster.Node) (receipts []receipt) {
	o.await(func() error {
		var call api.Submission
		var sent []receipt
		for _, kind := range []string{"good", "good", "good", "bad"} {
			r := &request.Request{Batch: o.Policy.OpenBatch(time.Now()), Method: request.HTTP01, Key: issuertest.SPKI(o.newKey()), Names: []string{o.name(kind)}}
			check(o.T, request.Sign(o.Policy, o.key, r))
			call.Requests, sent = append(call.Requests, r.Append(nil)), append(sent, receipt{r.ID(o.Policy), r.Names[0]})
		}
		body, err := json.Marshal(call)
		check(o.T, err)
		resp, err := http.Post(door.URL+api.PathRequests, "application/json", bytes.NewReader(body))
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		var answer struct {
			Results []struct{ Place, Problem any }
		}
		if err := json.NewDecoder(resp.Body).Decode(&answer); len(answer.Results) != len(sent) {
			return fmt.Errorf("%s: %w", resp.Status, err)
		}
		for i, result := range answer.Results {
			if result.Place != nil {
				receipts = append(receipts, sent[i])
			} else if sent[i].isGood() {
				err = fmt.Errorf("no receipt: %v", result.Problem)
			}
		}
		return err
	})
	return receipts
}

// wantOutcomes waits until each operator gives a certificate for each good request, and rejects each
// other. One that came too late to check a site may have no reason, but a quorum must.
func (o *owner) wantOutcomes(nodes []*cluster.Node, receipts []receipt) (certificates map[string][]byte) {
	o.Helper()
	certificates = map[string][]byte{}
	for _, r := range receipts {
		reasons := 0
		for _, n := range nodes {
			var s *api.Status
			o.await(func() (err error) {
				if s, err = client.NewOperator(n.URL, http.DefaultClient).Status(o.Context(), r.ID, 0); err != nil || !s.Settled() {
					return fmt.Errorf("%s has no outcome for %s: %+v, %w", n.Name, r.name, s, err)
				}
				return nil
			})
			if slices.ContainsFunc(s.Verdicts, func(v api.Verdict) bool { return v.Problem != "" }) {
				reasons++
			}
			if r.isGood() != (s.Certificate != nil) || r.isGood() == (s.State == api.Rejected) {
				o.Fatalf("%s says of %s: %+v", n.Name, r.name, s)
			}
			if r.isGood() {
				certificates[r.name] = s.Certificate
			}
		}
		if !r.isGood() && reasons < o.Policy.Quorum {
			o.Errorf("only %d operators say why %s was rejected", reasons, r.name)
		}
	}
	return certificates
}

func (o *owner) verify(certificates map[string][]byte) {
	o.Helper()
	for name, der := range certificates {
		o.awaitRun("verify", "--policy", o.PolicyPath, "--name", name, o.save(der))
	}
}

func (o *owner) save(der []byte) (file string) {
	file = filepath.Join(o.TempDir(), "cert.pem")
	check(o.T, os.WriteFile(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
	return file
}

// awaitRun runs this build's lantern until it succeeds. Its sources may be a moment behind.
func (c consortium) awaitRun(args ...string) {
	c.Helper()
	c.await(func() error {
		if output, err := c.try(c.current, args...); err != nil {
			return fmt.Errorf("lantern %v: %w:\n%s", args, err, output)
		}
		return nil
	})
}

func (c consortium) register(door *cluster.Node, key crypto.Signer) *acmeclient.Account {
	server, err := acmeclient.Dial(c.Context(), http.DefaultClient, door.ACME)
	check(c.T, err)
	account, err := server.Register(c.Context(), key)
	check(c.T, err)
	return account
}

type order struct {
	*acmeclient.Order
	account *acmeclient.Account
	name    string
}

// validate returns an order that is ready. A release fails one whose checks a stall has outlasted.
func (o *owner) validate(a *acmeclient.Account) order {
	ready := order{account: a}
	o.await(func() (err error) {
		ready.name = o.name("acme")
		if ready.Order, err = a.NewOrder(o.Context(), ready.name); err != nil {
			return err
		}
		return a.Validate(o.Context(), ready.Order, request.HTTP01)
	})
	return ready
}

func (o *owner) finalize(ready order) order {
	check(o.T, ready.account.Finalize(o.Context(), ready.Order, o.newKey()))
	return ready
}

func (o *owner) collect(orders ...order) map[string][]byte {
	o.Helper()
	certificates := map[string][]byte{}
	for _, finalized := range orders {
		o.await(func() error {
			if err := finalized.account.Poll(o.Context(), finalized.Order); err != nil || finalized.Status == "processing" {
				return fmt.Errorf("the order for %s is %s: %w", finalized.name, finalized.Status, err)
			}
			return nil
		})
		chain, err := finalized.account.Collect(o.Context(), finalized.Order)
		check(o.T, err)
		certificates[finalized.name] = chain[0]
	}
	return certificates
}
