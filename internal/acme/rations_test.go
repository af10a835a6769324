package acme

import (
	"encoding/base64"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
)

// A till remembers the last claim, and refuses all once it is shut.
type till struct {
	sync.Mutex
	last ration.Claim
	shut bool
}

func (w *world) Charge(c ration.Claim) (func(), error) {
	w.till.Lock()
	defer w.till.Unlock()
	if w.till.last = c; w.till.shut {
		return nil, &api.RetryError{Reason: "no more disk", After: time.Minute}
	}
	return func() {}, nil
}

func (w *world) shutTill(shut bool) (last ration.Claim) {
	w.till.Lock()
	defer w.till.Unlock()
	w.till.shut = shut
	return w.till.last
}

func TestACMEPaysForWhatItLeavesOnTheDisk(t *testing.T) {
	inWorld(t, Config{Limits: Limits{Source: 3 * limit.NamesBySource.Most}}, func(w *world) {
		a, key, name := w.owner(), newKey(), strings.Repeat(strings.Repeat("a", 60)+".", 4)+"test"
		other, o := w.ready(a, "a.test"), w.ready(a, name)
		if c := w.shutTill(true); c.Bytes < 3*len(name)+usualKeySize || !c.Issues || c.Weight != 3 || c.Payer == "" {
			t.Errorf("an order makes the claim %+v", c)
		}
		w.refused(errorOf(a.NewOrder(w.ctx, "b.test")), http.StatusTooManyRequests, typeRateLimited, "no more disk")
		w.ok(a.Finalize(w.ctx, o, key))
		large, _ := mldsaCSR(mldsa44.Scheme(), 17, "a.test")
		csr := map[string]string{"csr": base64.RawURLEncoding.EncodeToString(large)}
		w.refused(errorOf(a.Post(w.ctx, other.Finalize, csr, nil)), http.StatusTooManyRequests, typeRateLimited, "no more disk")

		w.nextBatch()
		payload := map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, o))[0]), "reason": order.KeyCompromise}
		holder := &acmeclient.Account{Client: a.Client, Key: key}
		w.refused(errorOf(holder.Post(w.ctx, a.Directory.RevokeCert, payload, nil)), http.StatusTooManyRequests, typeRateLimited, "no more disk")
		if c := w.shutTill(false); c.Issues || c.Keys == 0 || c.Name != name {
			t.Errorf("a revocation makes the claim %+v", c)
		}
	})
}
