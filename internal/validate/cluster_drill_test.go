//go:build drill

package validate_test

import (
	"cmp"
	"compress/gzip"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

// TestRulesOnACluster shows what seven operators refuse at the door, what
// they reject, and which odd sites they certify.
func TestRulesOnACluster(t *testing.T) {
	spki := func(key any) []byte { return must(x509.MarshalPKIXPublicKey(key)) }
	newKey := func() ed25519.PrivateKey { return ed25519.NewKeyFromSeed([]byte(rand.Text() + "padded")) }
	account, leaked := newKey(), spki(newKey().Public())
	thumbprint := must(request.Thumbprint(spki(account.Public())))
	blocked := filepath.Join(t.TempDir(), "blocked")
	must(0, os.WriteFile(blocked, fmt.Appendf(nil, "%x\n", sha256.Sum256(leaked)), 0o600))

	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Host == "moved.site.test" {
			http.Redirect(w, r, "http://my_bucket.site.test/a b"+r.URL.Path, http.StatusFound)
			return
		}
		w.Header().Set("Content-Encoding", "gzip")
		body := gzip.NewWriter(w)
		fmt.Fprint(body, request.KeyAuthorization(path.Base(r.URL.Path), thumbprint))
		body.Close()
	}))
	defer site.Close()
	lab := labtest.Start(t, labtest.Options{
		Scenario: "consortium.period='1h'", TLS: true,
		Configure: func(_ int, c *config.Config) { c.Validation.BlockedKeys = []string{blocked} },
	})
	p := lab.Policy
	must(0, lab.Sites.Point(sites.Host{Name: "site.test", HTTP: site.Listener.Addr().String()}))
	acme := strings.TrimSuffix(lab.Operator(2).ACME, "/acme/directory")
	for name, door := range map[string]string{"ours": p.Operator(4).URL, "acme": acme, "theirs": "https://other-ca.example"} {
		must(0, lab.Sites.AddRecord(fmt.Sprintf(`%s.site.test. CAA 0 issue "%s; accounturi=%s"`, name, sites.CAAIdentity, door+validate.AccountPath+thumbprint)))
	}

	const mldsa44 = "\x30\x82\x05\x32\x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x11\x03\x82\x05\x21\x00"
	cases := []struct {
		name              string
		key               []byte
		refusal, rejected string
	}{
		{name: "moved.site.test"},
		{name: "ours.site.test"},
		{name: "acme.site.test"},
		{name: "theirs.site.test", rejected: "accounturi"},
		{name: "site.test", key: []byte(mldsa44 + strings.Repeat("k", 1312))},
		{name: "site.test", key: leaked, refusal: "weak or leaked"},
		{name: "site.test", key: spki(make(ed25519.PublicKey, 32)), refusal: "small order"},
		{name: "site.test", key: spki(&rsa.PublicKey{N: must(rand.Prime(rand.Reader, 2048)), E: 65537}), rejected: "a prime"},
		{name: "*.sch.uk", refusal: "public suffix"},
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	owner := client.New(p, client.Options{})
	var requests []*request.Request
	for _, c := range cases {
		r := &request.Request{Batch: p.OpenBatch(time.Now()), Method: request.HTTP01, Key: c.key, Names: []string{c.name}}
		if c.key == nil {
			r.Key = spki(newKey().Public())
		}
		requests = append(requests, r)
	}
	must(0, request.Sign(p, account, requests...))
	for i, ack := range owner.Submit(ctx, 0, requests...) {
		c, err := cases[i], ack.Err
		if errors.As(err, new(*client.RefusedError)) != (c.refusal != "") {
			t.Fatalf("%s: the door answered %v, want %q", c.name, err, c.refusal)
		}
		if err == nil {
			err = owner.Wait(ctx, requests[i])[0].Err
		}
		if want := cmp.Or(c.refusal, c.rejected); (err != nil) != (want != "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v, want %q", c.name, err, want)
		}
	}
}
