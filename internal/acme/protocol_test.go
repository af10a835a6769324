package acme

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
	"github.com/lantern-trust/lantern/request"
)

func TestTransportRules(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		send := func(method, url string, body []byte) error { return errorOf(a.Send(w.ctx, method, url, body)) }
		for method, status := range map[string]int{http.MethodHead: 200, http.MethodGet: 204} {
			resp := must(a.Send(w.ctx, method, a.Directory.NewNonce, nil))
			if resp.Status != status || resp.Header.Get("Replay-Nonce") == "" || resp.Header.Get("Cache-Control") != "no-store" {
				t.Errorf("%s of a nonce: %+v", method, resp)
			}
		}
		must(a.Post(w.ctx, doorURL(1)+PathDirectory, nil, nil))

		signed := must(a.Sign(w.ctx, a.URL, nil))
		w.refused(send(http.MethodPost, a.Directory.NewOrder, signed), 401, typeUnauthorized, `"url"`)
		w.ok(send(http.MethodPost, a.URL, signed))
		time.Sleep(nonceLife + time.Second)
		w.refused(send(http.MethodPost, a.URL, signed), 400, typeBadNonce, "JWS has an invalid anti-replay nonce")
		w.refused(send(http.MethodGet, a.URL, nil), 405, typeMalformed)
		w.refused(send(http.MethodGet, doorURL(1)+Prefix+"other", nil), 404, typeMalformed, PathDirectory)
		w.refused(send(http.MethodPost, a.URL, bytes.Repeat([]byte(" "), jws.MaxSize+1)), 413, typeMalformed)
		none := []byte(`{"protected":"eyJhbGciOiJub25lIiwidXJsIjoieCIsImtpZCI6IngifQ","payload":"","signature":""}`)
		if p := w.refused(send(http.MethodPost, a.URL, none), 400, typeBadSignatureAlgorithm); !slices.Contains(p.Algorithms, "ES256") {
			t.Errorf("the algorithms on offer are %v", p.Algorithms)
		}

		recorder := httptest.NewRecorder()
		w.operator(1).server.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, a.URL, bytes.NewReader(signed)))
		if recorder.Code != 415 || recorder.Header().Get("Replay-Nonce") == "" {
			t.Errorf("without a Content-Type: %d, %v", recorder.Code, recorder.Header())
		}
		w.refused(errorOf(a.Post(w.ctx, a.Directory.KeyChange, struct{}{}, nil)), 400, typeMalformed, "inner JWS")
		w.refused(errorOf(a.Post(w.ctx, a.Directory.RevokeCert, struct{}{}, nil)), 400, typeMalformed, "certificate")
	})
}

func TestAccounts(t *testing.T) {
	inWorld(t, Config{TermsOfService: "https://ca.test/terms"}, func(w *world) {
		a := &acmeclient.Account{Client: w.client(1), Key: newKey()}
		var got accountObject
		create := func(agree bool, contacts ...string) (*acmeclient.Response, error) {
			return a.Post(w.ctx, a.Directory.NewAccount, map[string]any{"termsOfServiceAgreed": agree, "contact": contacts}, &got)
		}
		w.refused(errorOf(a.Post(w.ctx, a.Directory.NewAccount, map[string]bool{"onlyReturnExisting": true}, nil)), 400, typeAccountDoesNotExist)
		w.refused(errorOf(a.Post(w.ctx, a.Directory.NewOrder, struct{}{}, nil)), 400, typeMalformed, `"kid"`)
		w.refused(errorOf(create(false)), 400, typeMalformed, "https://ca.test/terms")
		w.refused(errorOf(create(true, "tel:555")), 400, typeUnsupportedContact)
		for _, bad := range []string{"mailto:a@a.test,b@a.test", "mailto:a@a.test?cc=b", "mailto:A <a@a.test>", "mailto:"} {
			w.refused(errorOf(create(true, bad)), 400, typeInvalidContact)
		}
		w.refused(errorOf(a.Post(w.ctx, a.Directory.NewAccount, map[string]any{"termsOfServiceAgreed": true, "externalAccountBinding": struct{}{}}, nil)),
			400, typeMalformed, "external account")
		weak := must(rsa.GenerateKey(rand.Reader, 1024))
		w.refused(errorOf(a.Register(w.ctx, weak)), 400, typeBadPublicKey, "2048")

		first, again := must(create(true, "mailto:a@a.test")), must(create(true, "mailto:ignored@a.test"))
		a.URL = again.Header.Get("Location")
		if first.Status != 201 || again.Status != 200 || !slices.Equal(got.Contact, []string{"mailto:a@a.test"}) ||
			!strings.HasSuffix(a.URL, "/"+must(request.Thumbprint(spki(a.Key)))) {
			t.Errorf("got %d then %d, with %+v at %s", first.Status, again.Status, got, a.URL)
		}
		must(a.Post(w.ctx, a.URL, map[string]any{"contact": []string{"mailto:b@a.test"}, "status": "revoked"}, nil))
		if must(a.Post(w.ctx, a.URL, nil, &got)); got.Status != statusValid || !slices.Equal(got.Contact, []string{"mailto:b@a.test"}) {
			t.Errorf("after an update: %+v", got)
		}
	})
}

func TestDeactivationReachesEveryOperator(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		var got accountObject
		if must(a.Post(w.ctx, a.URL, map[string]string{"status": statusDeactivated}, &got)); got.Status != statusDeactivated {
			t.Errorf("got %+v", got)
		}
		w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 401, typeUnauthorized, "deactivated")
		time.Sleep(time.Second)
		w.refused(errorOf(w.client(4).Register(w.ctx, a.Key)), 401, typeUnauthorized, "deactivated")
		a.Client = w.client(4)
		w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 401, typeUnauthorized, "deactivated")
	})
}

func TestOneAccountCannotTouchAnother(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, other := w.owner(), w.owner()
		o := must(a.NewOrder(w.ctx, "a.test"))
		impostor := &acmeclient.Account{Client: a.Client, Key: other.Key, URL: a.URL}
		challenge := must(a.Challenge(w.ctx, o.Authorizations[0], request.HTTP01))
		for _, url := range []string{a.URL, a.URL + "/orders/0", o.URL, o.Authorizations[0], challenge.URL, o.Finalize} {
			w.refused(errorOf(other.Post(w.ctx, url, nil, nil)), 403, typeUnauthorized, "another account's")
			w.refused(errorOf(impostor.Post(w.ctx, url, nil, nil)), 400, typeMalformed, "not signed by")
		}
	})
}

func TestBadOrders(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		order := func(payload any) error { return errorOf(a.Post(w.ctx, a.Directory.NewOrder, payload, nil)) }
		good := []identifier{{"dns", "a.test"}}
		w.refused(order(nil), 400, typeMalformed, "JSON object")
		w.refused(order(struct{}{}), 400, typeMalformed, "1 to 100")
		w.refused(order(map[string]any{"identifiers": slices.Repeat(good, 101)}), 400, typeMalformed, "1 to 100")
		w.refused(order(map[string]any{"identifiers": []identifier{{"ip", "192.0.2.1"}}}), 400, typeUnsupportedIdentifier)
		w.refused(order(map[string]any{"identifiers": good, "notAfter": "2030-01-01T00:00:00Z"}), 400, typeMalformed, "notAfter")
		w.refused(order(map[string]any{"identifiers": good, "replaces": "x"}), 400, typeMalformed, "serial number")
		w.refused(order(map[string]any{"identifiers": good, "profile": "shortlived"}), 400, typeInvalidProfile, `"shortlived"`, `"default"`)
		var listed directory
		must(a.Post(w.ctx, doorURL(1)+PathDirectory, nil, &listed))
		if len(listed.Meta.Profiles) != 2 {
			t.Errorf("the directory lists the profiles %v", listed.Meta.Profiles)
		}
		for name := range listed.Meta.Profiles {
			w.ok(order(map[string]any{"identifiers": good, "profile": name}))
		}
		p := w.refused(errorOf(a.NewOrder(w.ctx, "a.test", "a_b.test", "\u212a.test", "com")), 400, typeRejectedIdentifier)
		if len(p.Subproblems) != 3 {
			t.Errorf("got the subproblems %+v, want one for each bad name", p.Subproblems)
		}
	})
}

func TestDeactivatedAuthorizationEndsItsOrder(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		var authz acmeclient.Authorization
		if must(a.Post(w.ctx, o.Authorizations[0], map[string]string{"status": statusDeactivated}, &authz)); authz.Status != statusDeactivated {
			t.Errorf("got %+v", authz)
		}
		w.refused(a.Finalize(w.ctx, o, newKey()), 403, typeOrderNotReady)
	})
}

func TestOrderListIsPaged(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		for i := range ordersPerPage + 1 {
			must(a.NewOrder(w.ctx, fmt.Sprintf("n%d.test", i)))
		}
		var first, second struct{ Orders []string }
		links := must(a.Post(w.ctx, a.URL+"/orders/0", nil, &first)).Header.Values("Link")
		must(a.Post(w.ctx, a.URL+"/orders/1", nil, &second))
		if len(first.Orders) != ordersPerPage || len(second.Orders) != 1 || !slices.Contains(links, link(a.URL+"/orders/1", "next")) {
			t.Errorf("pages of %d and %d, with the links %v", len(first.Orders), len(second.Orders), links)
		}
	})
}

func TestLimits(t *testing.T) {
	provider := newKey()
	config := Config{
		Limits:    Limits{Account: 4, Domain: 1, Source: 7, NewAccounts: 3, Failures: 1},
		Overrides: []Override{{Account: must(request.Thumbprint(spki(provider))), PerHour: 1_000_000}},
	}
	inWorld(t, config, func(w *world) {
		a, b, big := w.owner(), w.owner(), must(w.client(1).Register(w.ctx, provider))
		w.refused(errorOf(w.client(1).Register(w.ctx, newKey())), 429, typeRateLimited, "new accounts from 192.0.2.1")

		w.sitesShow(w.policy.Members(), timedOut, 0)
		w.refused(b.Validate(w.ctx, must(b.NewOrder(w.ctx, "x.a.test")), request.HTTP01), 400, "connection", "all operators")
		w.refused(errorOf(b.NewOrder(w.ctx, "x.a.test")), 429, typeRateLimited, "failed challenges for x.a.test")
		w.sitesShow(0, request.Verdict{}, 0)

		w.finalized(a, "x.a.test", "y.a.test") // the stranger's failure cost its owner nothing
		w.refused(errorOf(a.NewOrder(w.ctx, "z.a.test")), 429, typeRateLimited, "certificates under a.test")
		must(a.NewOrder(w.ctx, "b.test", "c.test"))
		byAccount := w.refused(errorOf(a.NewOrder(w.ctx, "d.test")), 429, typeRateLimited, "names ordered by account", "4 an hour")
		w.refused(errorOf(b.NewOrder(w.ctx, "d.test", "e.test", "f.test")), 429, typeRateLimited, "names ordered from 192.0.2.1")

		w.finalized(big, "1.a.test", "2.a.test", "3.a.test", "4.a.test", "5.a.test")
		time.Sleep(byAccount.RetryAfter)
		must(a.NewOrder(w.ctx, "d.test"))
	})
}

func TestConfigCheck(t *testing.T) {
	for want, c := range map[string]Config{
		"not an http": {URL: "ca.test"},
		"negative":    {Limits: Limits{Domain: -1}},
		"per_hour":    {Overrides: []Override{{Domain: "example.com"}}},
		"thumbprint":  {Overrides: []Override{{Account: "x", PerHour: 1}}},
		"IPv4 range":  {Overrides: []Override{{Source: netip.MustParsePrefix("::ffff:192.0.2.0/120"), PerHour: 1}}},
		"exactly one": {Overrides: []Override{{PerHour: 1}}},
	} {
		if err := c.Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want an error with %s", c, err, want)
		}
	}
}

func link(url, relation string) string { return "<" + url + `>;rel="` + relation + `"` }
