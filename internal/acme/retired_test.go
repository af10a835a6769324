package acme

import (
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
)

func TestRenewalComesSoonerOnceASignersKeyIsRetired(t *testing.T) {
	under(t, policy.Policy{Instant: true}, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		o.RetryAfter = 0
		leaf := must(x509.ParseCertificate(must(a.Collect(w.ctx, o))[0]))
		id := base64.RawURLEncoding.EncodeToString(leaf.AuthorityKeyId) + "." + base64.RawURLEncoding.EncodeToString(leaf.SerialNumber.Bytes())
		w.amend(policytest.Rotate(7))
		var info renewalInfo
		w.ok(json.Unmarshal(must(a.Send(w.ctx, http.MethodGet, a.Directory.RenewalInfo+"/"+id, nil)).Body, &info))
		from := w.policy.Opening(w.ca.Policy.First())
		if got := info.SuggestedWindow; got.Start != timestamp(from) || got.End != timestamp(from.AddDate(0, 0, 2)) {
			t.Errorf("got %+v, want two days from %v", got, from)
		}
	})
}
