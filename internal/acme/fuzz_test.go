package acme

import (
	"encoding/json"
	"errors"
	"net/http"
	"path"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/order"
)

func FuzzCSR(f *testing.F) {
	names := []string{"a.test"}
	f.Add([]byte(`{"csr":"` + must(acmeclient.CSR(newKey(), names...))["csr"] + `"}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if csr, err := order.ReadCSR(payload, names); err == nil && checkCSR(csr, names) == nil && len(csr.RawSubjectPublicKeyInfo) == 0 {
			t.Error("a CSR without a key was taken")
		}
	})
}

// FuzzClientCall sends what an account can: any payload, well signed, to any path.
func FuzzClientCall(f *testing.F) {
	f.Add(pathNewOrder, []byte(`{"identifiers":[{"type":"dns","value":"*.a.test"}],"replaces":".AQ","notAfter":""}`))
	f.Add(pathNewAccount, []byte(`{"contact":["mailto:a@a.test"],"onlyReturnExisting":false}`))
	f.Add(pathAccount+"ACCOUNT", []byte(`{"contact":[],"status":"valid"}`))
	f.Add(pathAccount+"ACCOUNT/orders/0", []byte{})
	f.Add(pathAuthz+"ORDER/0", []byte(`{"status":"deactivated"}`))
	f.Add(pathChallenge+"ORDER/0/dns-01", []byte(`{}`))
	f.Add(pathFinalize+"ORDER", []byte(`{"csr":"AA"}`))
	f.Add(pathKeyChange, []byte(`{"protected":"e30","payload":"","signature":""}`))
	f.Add(pathRenewalInfo+"/.AQAAAAAAAA", []byte{})
	f.Fuzz(func(t *testing.T, resource string, payload []byte) {
		if len(payload) > 0 && !json.Valid(payload) {
			return
		}
		onFakeTime(t, Config{}, func(w *world) {
			a := w.owner()
			o := must(a.NewOrder(w.ctx, "a.test"))
			url := doorURL(1) + "/" + strings.NewReplacer("ACCOUNT", path.Base(a.URL), "ORDER", path.Base(o.URL)).Replace(strings.TrimPrefix(resource, "/"))
			var body any
			if len(payload) > 0 {
				body = json.RawMessage(payload)
			}
			if resource == pathNewAccount {
				a.Key, a.URL = newKey(), ""
			}
			for _, err := range []error{errorOf(a.Post(w.ctx, url, body, nil)), errorOf(a.Send(w.ctx, http.MethodGet, url, nil))} {
				if p, ok := errors.AsType[*acmeclient.Problem](err); ok && p.Status == http.StatusInternalServerError {
					t.Error(p)
				}
			}
		})
	})
}
