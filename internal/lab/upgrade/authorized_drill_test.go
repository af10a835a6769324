//go:build drill

package upgrade

import (
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/request"
)

// revokeByAuthorizations has a name's new owner revoke with an order that the release
// validated. Only this build takes that, so a door must not say yes until five run it.
func (b builds) revokeByAuthorizations(t *testing.T) {
	c := b.found(t, `consortium = { period = "4s", lifetime = 48 }`)
	heir, root, dir := c.register(1), t.TempDir(), filepath.Join(t.TempDir(), "site")
	key, err := x509.MarshalPKIXPublicKey(heir.Key.Public())
	check(t, err)
	thumbprint, err := request.Thumbprint(key)
	check(t, err)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		response, err := os.ReadFile(filepath.Join(root, r.URL.Path))
		if err != nil {
			response = []byte(request.KeyAuthorization(path.Base(r.URL.Path), thumbprint))
		}
		_, _ = w.Write(response)
	}))
	defer site.Close()
	check(t, c.Sites.Point(sites.Host{Name: "sold.test", HTTP: site.Listener.Addr().String()}))
	c.run(b.release, "", "request", "--policy", c.PolicyPath, "--webroot", root, "--out", dir, "sold.test")
	order, err := heir.NewOrder(t.Context(), "sold.test")
	check(t, err)
	check(t, heir.Validate(t.Context(), order, request.HTTP01))

	file := filepath.Join(dir, "cert.pem")
	text, err := os.ReadFile(file)
	check(t, err)
	leaf, _ := pem.Decode(text)
	revoke := func() error {
		_, err := heir.Post(t.Context(), heir.Directory.RevokeCert, map[string]string{"certificate": base64.RawURLEncoding.EncodeToString(leaf.Bytes)}, nil)
		return err
	}
	c.upgrade(1, 2, 3, 4)
	if err := revoke(); !isProblem(err, "serverInternal") {
		t.Fatalf("while three run the release: %v", err)
	}
	c.upgrade(5)
	check(t, revoke())
	c.awaitNextBatch()
	c.run(b.current, "revoked", "verify", "--policy", c.PolicyPath, "--name", "sold.test", file)

	// The two that refused it must still follow the lane that carried it.
	check(t, errors.Join(c.Operator(4).Stop(), c.Operator(5).Stop()))
	c.run(b.current, "", "request", "--policy", c.PolicyPath, "--operator", "1", "--webroot", root, "--out", dir+"2", "sold.test")
}

// upgrade restarts operators one at a time, and waits for a batch after the last.
func (c consortium) upgrade(numbers ...int) {
	for _, number := range numbers {
		n := c.Operator(number)
		check(c.T, errors.Join(n.Stop(), n.Start(), n.AwaitReady(c.Context())))
	}
	c.awaitNextBatch()
}

func (c consortium) awaitNextBatch() {
	if batch := c.Policy.OpenBatch(time.Now()); !c.publishes(batch+1, time.Minute) {
		c.Fatalf("batch %d is not published", batch+1)
	}
}
