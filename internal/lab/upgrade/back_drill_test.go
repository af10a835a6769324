//go:build drill

package upgrade

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/request"
)

// goBack has this build take orders, and every operator go back to the release before their
// owners look again. One order is left unfinalized.
func (b builds) goBack(t *testing.T, downgrade bool) {
	c := b.found(t, `consortium = { operators = 4, period = "4s", lifetime = 48 }`)
	for _, n := range c.Operators {
		check(t, errors.Join(n.Stop(), n.Start(), n.AwaitReady(t.Context())))
	}
	c.awaitNextBatch()
	accounts, orders := make([]*acmeclient.Account, 5), make([]*acmeclient.Order, 5)
	for i := range orders {
		accounts[i] = c.register(1 + i%4)
		orders[i] = c.validate(accounts[i], fmt.Sprintf("back%d.test", i))
		if i > 0 {
			check(t, accounts[i].Finalize(t.Context(), orders[i], issuertest.NewKey()))
		}
	}
	c.run(b.current, "in use by another process", "downgrade", "--config", c.Operator(1).Config)
	shipped, err := filepath.Abs("../../../deploy/config.toml")
	check(t, err)
	c.run(b.release, "ok    config", "doctor", "--quick", "--config", shipped) // It fails on the policy, which is not beside it.
	c.install(b.release)
	for _, n := range c.Operators {
		check(t, n.Stop())
		if downgrade {
			c.run(b.current, "", "downgrade", "--config", n.Config)
		}
		check(t, errors.Join(n.Start(), n.AwaitReady(t.Context())))
	}
	c.awaitNextBatch()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	check(t, accounts[0].Finalize(ctx, orders[0], issuertest.NewKey()))
	for i, o := range orders {
		if _, err := accounts[i].Collect(ctx, o); err != nil {
			t.Errorf("order %d: %v", i, err)
		}
	}
}

// validate returns an order that is ready, for a site of its own.
func (c consortium) validate(a *acmeclient.Account, name string) *acmeclient.Order {
	key, err := x509.MarshalPKIXPublicKey(a.Key.Public())
	check(c.T, err)
	thumbprint, err := request.Thumbprint(key)
	check(c.T, err)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = w.Write([]byte(request.KeyAuthorization(path.Base(r.URL.Path), thumbprint)))
	}))
	c.Cleanup(site.Close)
	check(c.T, c.Sites.Point(sites.Host{Name: name, HTTP: site.Listener.Addr().String()}))
	order, err := a.NewOrder(c.Context(), name)
	check(c.T, err)
	check(c.T, a.Validate(c.Context(), order, request.HTTP01))
	return order
}
