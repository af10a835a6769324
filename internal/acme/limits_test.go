package acme

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

var bighost = Override{Customer: "bighost", Key: strings.Repeat("k", 44), PerHour: 3}

// bind registers a's key with a binding that is for another, or for that one.
func (w *world) bind(a, payload *acmeclient.Account, customer Override, url string) error {
	binding := bindingOf(payload, customer, cmp.Or(url, a.Directory.NewAccount))
	byKey := &acmeclient.Account{Client: a.Client, Key: a.Key}
	resp, err := byKey.Post(w.ctx, a.Directory.NewAccount, map[string]any{"externalAccountBinding": json.RawMessage(binding)}, nil)
	if err == nil {
		if a.URL = resp.Header.Get("Location"); !strings.Contains(string(resp.Body), binding) {
			w.t.Errorf("the account lacks its binding: %s", resp.Body)
		}
	}
	return err
}

func bindingOf(a *acmeclient.Account, customer Override, url string) string {
	options := new(jose.SignerOptions).WithHeader("kid", customer.Customer).WithHeader("url", url)
	signer := must(jose.NewSigner(jose.SigningKey{Algorithm: jose.HS256, Key: customer.macKey()}, options))
	return must(signer.Sign(must(json.Marshal(jose.JSONWebKey{Key: a.Key.Public()})))).FullSerialize()
}

func TestACustomersAccountsShareItsLimit(t *testing.T) {
	inWorld(t, Config{Limits: Limits{Account: 1, Source: 1, NewAccounts: 1}, Overrides: []Override{bighost}}, func(w *world) {
		old, fresh := w.owner(), &acmeclient.Account{Client: w.client(1), Key: newKey()}
		w.refused(w.bind(fresh, fresh, Override{Customer: "bighost", Key: strings.Repeat("x", 44)}, ""), 403, typeUnauthorized, "with that key")
		w.refused(w.bind(fresh, fresh, Override{Customer: "nobody", Key: bighost.Key}, ""), 403, typeUnauthorized, `"nobody"`)
		w.refused(w.bind(fresh, old, bighost, ""), 400, typeMalformed, "the account's key")
		w.refused(w.bind(fresh, fresh, bighost, doorURL(2)+pathNewAccount), 400, typeMalformed, "url")
		w.ok(w.bind(old, old, bighost, ""))

		w.stop(1)
		path := filepath.Join(w.dirs[1], "customers")
		w.ok(os.WriteFile(path, append(must(os.ReadFile(path)), strings.Repeat("torn", 20)...), 0o600))
		w.start(1)
		w.owner() // The address has had its one account.
		w.ok(w.bind(fresh, fresh, bighost, ""))
		w.stop(1)
		w.start(1)

		must(old.NewOrder(w.ctx, "a.test", "b.test"))
		must(fresh.NewOrder(w.ctx, "c.test"))
		w.refused(errorOf(old.NewOrder(w.ctx, "d.test")), 429, typeRateLimited, "by customer bighost", "3 an hour")
		w.operator(1).server.SetLimits(Config{})
		must(old.NewOrder(w.ctx, "d.test"))
	})
}

func TestAnOverrideSaysWhatIsWrongWithIt(t *testing.T) {
	for want, o := range map[string]Override{
		"needs a key":      {Customer: "a", Key: "c2hvcnQ"},
		"must be a letter": {Customer: "a\nb", Key: bighost.Key},
		"only a customer":  {Domain: "example.com", Key: bighost.Key},
		"exactly one":      {Customer: "a", Domain: "example.com"},
	} {
		o.PerHour = 1
		if err := (Config{Overrides: []Override{o}}).Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: %v", o, err)
		}
	}
}

func TestAClosedDoorSendsTheConsortiumsClientsToAnother(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		want := func(door int) {
			t.Helper()
			if got := must(acmeclient.Dial(w.ctx, &http.Client{Transport: w}, doorURL(1)+PathConsortium)).Directory.NewOrder; got != doorURL(door)+pathNewOrder {
				t.Errorf("orders go to %s", got)
			}
		}
		want(1)
		for n := 3; n <= 7; n++ {
			w.stop(n)
		}
		time.Sleep(3 * time.Second)
		w.desk.set(func() { w.desk.closed = &api.RetryError{Reason: "catching up"} })
		want(2)
	})
}

func TestARefusalAtFinalizeDoesNotBlameTheCSR(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		w.operator(1).server.Rules.(*validate.Rules).Refuse(must(validate.NewRefusals([]validate.Refusal{{Domains: []string{"a.test"}, Reason: "a court order"}})))
		w.refused(a.Finalize(w.ctx, o, newKey()), 400, typeRejectedIdentifier, "a court order")
	})
}

func TestCallsThatAnOutageRefusesSpendNoLimit(t *testing.T) {
	contact := map[string]any{"contact": []string{"mailto:a@a.test"}}
	for name, c := range map[string]struct {
		tries int
		call  func(w *world, a *acmeclient.Account, revoke func() error) error
	}{
		"new account": {3, func(w *world, a *acmeclient.Account, _ func() error) error {
			return errorOf(a.Register(w.ctx, newKey()))
		}},
		"contacts": {3, func(w *world, a *acmeclient.Account, _ func() error) error {
			return errorOf(a.Post(w.ctx, a.URL, contact, nil))
		}},
		"key change":   {3, func(w *world, a *acmeclient.Account, _ func() error) error { return w.changeKey(a, newKey()) }},
		"deactivation": {10, func(w *world, a *acmeclient.Account, _ func() error) error { return w.deactivate(a) }},
		"revoked key":  {limit.KeysRevoked.Most, func(_ *world, _ *acmeclient.Account, revoke func() error) error { return revoke() }},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, Config{Limits: Limits{NewAccounts: 2}}, func(w *world) {
				a, key := w.owner(), newKey()
				o := w.ready(a, "a.test")
				w.ok(a.Finalize(w.ctx, o, key))
				w.nextBatch()
				payload := map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, o))[0]), "reason": order.KeyCompromise}
				holder := &acmeclient.Account{Client: a.Client, Key: key}
				revoke := func() error { return errorOf(holder.Post(w.ctx, a.Directory.RevokeCert, payload, nil)) }

				w.desk.set(func() { w.desk.closed = &api.RetryError{Reason: "cut off"} })
				for n := 5; n <= 7; n++ {
					w.stop(n)
				}
				var calls sync.WaitGroup
				for range 2 * c.tries {
					calls.Go(func() { w.refused(c.call(w, a, revoke), 503, typeServerInternal) })
				}
				calls.Wait()
				for n := 5; n <= 7; n++ {
					w.start(n)
				}
				w.desk.set(func() { w.desk.closed = nil })
				w.ok(c.call(w, a, revoke))
			})
		})
	}
}

func TestOnlyRevocationsByControlThatFailCountAsSearches(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, mender, stranger := w.owner(), w.owner(), w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		payload := map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, o))[0])}
		revoke := func(by *acmeclient.Account) error {
			return errorOf(by.Post(w.ctx, by.Directory.RevokeCert, payload, nil))
		}
		w.revoker.verdict = request.Refusal(request.Unauthorized, 0, "not yours")
		w.ready(mender, "a.test")
		for range limit.Seeks.Most - 1 {
			w.ok(w.operator(1).server.limits.seek(&http.Request{RemoteAddr: "192.0.2.1:4000"}))
		}
		w.ok(revoke(mender))
		w.ok(revoke(mender))
		w.refused(revoke(stranger), 403, typeUnauthorized)
		w.refused(revoke(stranger), 429, typeRateLimited)
	})
}
