package acme

import (
	"crypto/elliptic"
	"encoding/base64"
	"encoding/json"
	"math/big"
	"net/http"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/request"
)

// A replay is one signed call, which can be sent any number of times.
type replay struct {
	w      *world
	client *acmeclient.Client
	url    string
	signed []byte
}

func (w *world) record(a *acmeclient.Account, url string, payload any) replay {
	return replay{w, a.Client, url, must(a.Sign(w.ctx, url, payload))}
}

func (r replay) send() (*acmeclient.Response, error) {
	return r.client.Send(r.w.ctx, http.MethodPost, r.url, r.signed)
}

// sendAtOnce sends it several times, and returns the one Location that all must get with the given status.
func (r replay) sendAtOnce(status int) string {
	r.w.t.Helper()
	var (
		calls   sync.WaitGroup
		answers [5]*acmeclient.Response
		errs    [5]error
	)
	for i := range answers {
		calls.Go(func() { answers[i], errs[i] = r.send() })
	}
	calls.Wait()
	for i, a := range answers {
		if r.w.ok(errs[i]); a.Status != status || a.Header.Get("Location") != answers[0].Header.Get("Location") {
			r.w.t.Fatalf("one try got %d at %s, and another %+v", answers[0].Status, answers[0].Header.Get("Location"), a)
		}
	}
	return answers[0].Header.Get("Location")
}

// respelled returns the call with the other signature that ECDSA allows, and in another layout.
func (r replay) respelled() replay {
	var parts map[string]string
	r.w.ok(json.Unmarshal(r.signed, &parts))
	signature := must(base64.RawURLEncoding.DecodeString(parts["signature"]))
	new(big.Int).Sub(elliptic.P256().Params().N, new(big.Int).SetBytes(signature[32:])).FillBytes(signature[32:])
	parts["signature"] = base64.RawURLEncoding.EncodeToString(signature)
	r.signed = must(json.MarshalIndent(parts, "", " "))
	return r
}

func orderOf(name string) any { return map[string]any{"identifiers": []identifier{{"dns", name}}} }

func TestANonceIsGoodAtAnyDoorForTenMinutesEitherSide(t *testing.T) {
	byName(t, Config{}, func(w *world, dns *sharedDNS) {
		w.ctx = acmeclient.With(w.ctx, acmeclient.Manner{FreshNonces: true})
		a := dns.owner()
		for skew, good := range map[time.Duration]bool{-nonceLife - 2*time.Second: false, -nonceLife + 2*time.Second: true, nonceLife - 2*time.Second: true, nonceLife + 2*time.Second: false} {
			w.skew.Store(int64(skew))
			dns.door = 1
			read := w.record(a, a.URL, nil)
			w.skew.Store(0)
			if dns.door = 2; good {
				read.sendAtOnce(http.StatusOK)
			} else {
				w.refused(errorOf(read.send()), 400, typeBadNonce)
			}
		}
		read := w.record(a, a.URL, nil)
		w.stop(2)
		w.start(2)
		must(read.send())
	})
}

func TestARepeatedNewOrderGetsTheSameOrderAndCostsNothing(t *testing.T) {
	inWorld(t, Config{Limits: Limits{Account: 2}}, func(w *world) {
		a := w.owner()
		time.Sleep(time.Until(w.policy.Close(2)) - time.Minute)
		w.ctx = acmeclient.With(w.ctx, acmeclient.Manner{FreshNonces: true})
		call := w.record(a, a.Directory.NewOrder, orderOf("a.test"))
		o := &acmeclient.Order{URL: call.sendAtOnce(http.StatusCreated)}
		w.ok(a.Poll(w.ctx, o))
		w.ok(a.Validate(w.ctx, o, request.DNS01))
		w.nextBatch()
		if url := call.respelled().sendAtOnce(http.StatusCreated); url != o.URL {
			t.Errorf("the repeat made %s", url)
		}
		w.ok(a.Finalize(w.ctx, o, newKey()))
		if second := must(a.NewOrder(w.ctx, "a.test")); second.URL == o.URL {
			t.Error("another call for the same name got the same order")
		}
	})
}

func TestCallsInAnOrderActOnce(t *testing.T) {
	inWorld(t, Config{Limits: Limits{Domain: 2, Failures: 2}}, func(w *world) {
		a := w.owner()
		start := func(o *acmeclient.Order) replay {
			call := w.record(a, must(a.Challenge(w.ctx, o.Authorizations[0], request.DNS01)).URL, struct{}{})
			call.sendAtOnce(http.StatusOK)
			time.Sleep(time.Second)
			call.sendAtOnce(http.StatusOK)
			return call
		}
		w.sitesShow(w.policy.Members(), request.Refusal(request.Unauthorized, 0, "wrong"), 0)
		start(must(a.NewOrder(w.ctx, "a.test"))) // Two failures would bar the name.
		w.sitesShow(0, request.Verdict{}, 0)
		o := must(a.NewOrder(w.ctx, "a.test"))
		if start(o); with(&w.desk, func() int { return w.tried }) != 2*7 {
			t.Errorf("two challenges were tried %d times", w.tried)
		}
		finalize := w.record(a, o.Finalize, must(acmeclient.CSR(newKey(), "a.test")))
		must(finalize.send())
		if finalize.respelled().sendAtOnce(http.StatusOK); len(w.requests) != 1 {
			t.Errorf("there are %d requests", len(w.requests))
		}

		o = must(a.NewOrder(w.ctx, "a.test")) // The domain has been charged once.
		challenge := start(o)
		w.record(a, o.Authorizations[0], map[string]string{"status": statusDeactivated}).sendAtOnce(http.StatusOK)
		must(challenge.send())
		if w.ok(a.Poll(w.ctx, o)); o.Status != statusInvalid {
			t.Errorf("a repeated challenge has made a deactivated order %s", o.Status)
		}
	})
}

func TestARepeatedRegistrationIsCreatedAndCountedOnce(t *testing.T) {
	byName(t, Config{Limits: Limits{NewAccounts: 2}}, func(w *world, dns *sharedDNS) {
		a := &acmeclient.Account{Client: dns.client(w.ctx), Key: newKey()}
		w.record(a, a.Directory.NewAccount, struct{}{}).sendAtOnce(http.StatusCreated)
		w.record(a, a.Directory.NewAccount, struct{}{}).sendAtOnce(http.StatusOK)

		a.Key = newKey()
		call := w.record(a, a.Directory.NewAccount, map[string]any{"contact": []string{"mailto:first@a.test"}})
		a.URL = call.sendAtOnce(http.StatusCreated)
		dns.door = 2
		call.sendAtOnce(http.StatusCreated)
		w.ok(w.setContacts(a, "mailto:second@a.test"))
		must(call.send())
		w.wantContacts(a, "mailto:second@a.test")
	})
}

func TestARepeatUndoesNoLaterChangeOfAnAccount(t *testing.T) {
	byName(t, Config{}, func(w *world, dns *sharedDNS) {
		a, second, third := dns.owner(), newKey(), newKey()
		contacts := w.record(a, a.URL, map[string]any{"contact": []string{"mailto:early@a.test"}})
		must(contacts.send())
		must(contacts.send())
		w.ok(w.setContacts(a, "mailto:late@a.test"))
		dns.door = 2
		w.refused(errorOf(contacts.send()), 400, typeBadNonce)
		w.wantContacts(a, "mailto:late@a.test")

		change := w.record(a, a.Directory.KeyChange, keyChange(a, second))
		must(change.send())
		dns.door, a.Key = 3, second
		change.respelled().sendAtOnce(http.StatusOK)
		w.ok(w.changeKey(a, third))
		w.refused(errorOf(change.send()), 400, typeMalformed, "not signed")

		a.Key = third
		end := w.record(a, a.URL, map[string]string{"status": statusDeactivated})
		must(end.send())
		end.sendAtOnce(http.StatusOK)
		w.refused(w.deactivate(a), 401, typeUnauthorized)
	})
}

func TestARepeatedRevocationSucceedsAsTheFirstDid(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		payload := map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, o))[0])}
		call := w.record(a, a.Directory.RevokeCert, payload)
		must(call.send())
		w.revoker.verdict = request.Refusal(request.AlreadyRevoked, 0, "")
		call.sendAtOnce(http.StatusOK)
		w.refused(errorOf(a.Post(w.ctx, a.Directory.RevokeCert, payload, nil)), 400, typeAlreadyRevoked)
	})
}

// A lying door can have a client sign many orders, by refusing each, and send them all to every other door.
func TestALiarsRepeatsUseUpNoLimitOfTheirSigner(t *testing.T) {
	byName(t, Config{Limits: Limits{Account: 2}}, func(w *world, dns *sharedDNS) {
		small, provider := dns.owner(), dns.owner()
		w.operator(2).server.SetLimits(Config{Limits: Limits{Account: 2}, Overrides: []Override{{Account: path.Base(provider.URL), PerHour: 2}}})
		for _, a := range []*acmeclient.Account{small, provider} {
			dns.door, dns.from = 2, "198.51.100.7"
			for range 2 {
				must(w.record(a, a.Directory.NewOrder, orderOf("a.test")).send())
			}
			w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 429, typeRateLimited, "from 198.51.100.7")
			dns.from = ""
			w.finalized(a, "a.test")
			w.finalized(a, "a.test")
			dns.from = "198.51.100.8" // Nor do more addresses get the signer more certificates.
			w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 429, typeRateLimited, "finalized names")
		}
		if payer := w.shutTill(false).Payer; !strings.HasSuffix(payer, path.Base(provider.URL)+" from 192.0.2.1") {
			t.Errorf("the provider's disk is charged to %s", payer)
		}
	})
}

func TestARefusedRegistrationCostsItsCustomerOnce(t *testing.T) {
	customer := bighost
	customer.PerHour = 2
	byName(t, Config{Overrides: []Override{customer}}, func(w *world, dns *sharedDNS) {
		a := &acmeclient.Account{Client: dns.client(w.ctx), Key: newKey()}
		w.revoker.listed = spki(a.Key)
		call := w.record(a, a.Directory.NewAccount, map[string]any{"externalAccountBinding": json.RawMessage(bindingOf(a, customer, a.Directory.NewAccount))})
		for range 3 {
			w.refused(errorOf(call.send()), 400, typeBadPublicKey)
			time.Sleep(2 * retryTime)
			dns.owner() // which sweeps the retryStates
		}
		a.Key = newKey()
		w.ok(w.bind(a, a, customer, ""))
	})
}

// Every door takes the calls for a URL in validation.acme_urls.
func TestRepeatsUnderAURLThatThePolicyLacksUseUpNoLimitEither(t *testing.T) {
	inWorld(t, Config{Limits: Limits{Account: 1}}, func(w *world) {
		const liars = "https://07.ca.test"
		w.operator(1).server.URLs = []string{liars}
		a, dns := w.owner(), &sharedDNS{w: w, door: 1, taken: liars, from: "198.51.100.7"}
		call := w.record(a, liars+pathNewOrder, orderOf("a.test"))
		call.client = dns.client(w.ctx)
		must(call.send())
		w.finalized(a, "a.test")
	})
}

// certbot exits if the key that it has just made has an account.
func TestCertbotsRegistrationWithoutContactsIsCreatedAtItsSecondDoorToo(t *testing.T) {
	byName(t, Config{}, func(w *world, dns *sharedDNS) {
		ctx := acmeclient.With(w.ctx, acmeclient.Manner{Agent: "CertbotACMEClient/2.1.0"})
		a := &acmeclient.Account{Client: dns.client(ctx), Key: newKey()}
		signed := must(a.Sign(ctx, a.Directory.NewAccount, struct{}{}))
		for dns.door = 1; dns.door <= 2; dns.door++ {
			if got := must(a.Send(ctx, http.MethodPost, a.Directory.NewAccount, signed)).Status; got != http.StatusCreated {
				t.Errorf("door %d answers %d", dns.door, got)
			}
		}
		if got := must(a.Post(ctx, a.Directory.NewAccount, map[string]bool{"onlyReturnExisting": true}, nil)).Status; got != http.StatusOK {
			t.Errorf("its look-up gets %d", got)
		}
	})
}
