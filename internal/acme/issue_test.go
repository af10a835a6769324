package acme

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/request"
)

var timedOut = request.Verdict{Problem: request.Connection, Detail: "timed out"}

func TestEveryKindOfAccountGetsACertificate(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		_, ed, _ := ed25519.GenerateKey(nil)
		for _, accountKey := range []crypto.Signer{
			newKey(), ed, must(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)), must(rsa.GenerateKey(rand.Reader, 2048)),
		} {
			a, key := must(w.client(1).Register(w.ctx, accountKey)), newKey()
			o := w.ready(a, "B.test", "*.a.test", "a.test", "b.test")
			w.ok(a.Finalize(w.ctx, o, key))
			if o.Status != statusProcessing || w.validators(o.Request) != w.policy.Members() {
				t.Fatalf("after finalize: %+v, validated by %v", o, w.validators(o.Request))
			}
			w.nextBatch()
			chain := must(a.Collect(w.ctx, o))
			leaf, issuer := must(x509.ParseCertificate(chain[0])), must(x509.ParseCertificate(chain[1]))
			if !slices.Equal(leaf.DNSNames, []string{"*.a.test", "a.test", "b.test"}) || !bytes.Equal(leaf.RawSubjectPublicKeyInfo, spki(key)) {
				t.Errorf("the certificate is for %v, or another key", leaf.DNSNames)
			}
			if !bytes.Equal(issuer.RawSubject, leaf.RawIssuer) || !bytes.Equal(issuer.SubjectKeyId, leaf.AuthorityKeyId) || !issuer.IsCA || len(issuer.Signature) != 0 {
				t.Errorf("the second certificate does not stand for the CA: %+v", issuer)
			}
		}
	})
}

func TestWildcardIsOfferedOnlyDNS(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := must(a.NewOrder(w.ctx, "*.a.test"))
		var authz acmeclient.Authorization
		must(a.Post(w.ctx, o.Authorizations[0], nil, &authz))
		if !authz.Wildcard || authz.Identifier.Value != "a.test" || len(authz.Challenges) != 2 ||
			authz.Challenges[0].Type != "dns-01" || authz.Challenges[1].Type != "dns-persist-01" {
			t.Fatalf("got %+v", authz)
		}
		byHTTP := strings.Replace(authz.Challenges[0].URL, "dns-01", "http-01", 1)
		w.refused(errorOf(a.Post(w.ctx, byHTTP, struct{}{}, nil)), 404, typeMalformed)
	})
}

func TestValidWaitsForTheRestWhileAClientWould(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		const longest = 20 * time.Second
		a := w.owner()
		for _, slow := range []time.Duration{0, 1500 * time.Millisecond, longest - time.Second, 2 * longest} {
			w.sitesShow(operators(6, 7), request.Verdict{}, slow)
			start := time.Now()
			o := w.ready(a, "a.test")
			if took, want := time.Since(start), min(slow, longest); took < want || took > want+time.Second/2 {
				t.Errorf("with two that take %v it took %v", slow, took)
			}
			if w.ok(a.Finalize(w.ctx, o, newKey())); (w.validators(o.Request) == w.policy.Members()) != (slow < longest) {
				t.Errorf("with two that take %v it is validated by %v", slow, w.validators(o.Request))
			}
		}
	})
}

func TestOperatorThatMissesTheDeadlineStillGivesItsVerdict(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.sitesShow(operators(7), request.Verdict{}, 5*time.Minute)
		o := w.finalized(w.owner(), "a.test")
		if got := w.validators(o.Request); got.Len() != 6 {
			t.Fatalf("at first, validated by %v", got)
		}
		time.Sleep(5 * time.Minute)
		if v := w.verdictOf(7, w.requests[o.Request]); !v.Yes() {
			t.Errorf("to a second parcel it says %+v", v)
		}
	})
}

func TestFailedChallengeSaysWhatEachOperatorSaw(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.sitesShow(operators(2, 5), timedOut, time.Second)
		if o := w.finalized(a, "two.test"); w.validators(o.Request) != operators(1, 3, 4, 6, 7) {
			t.Errorf("with two blocked, validated by %v", w.validators(o.Request))
		}

		w.sitesShow(operators(2, 5, 6), timedOut, time.Second)
		o := must(a.NewOrder(w.ctx, "three.test"))
		w.refused(a.Validate(w.ctx, o, request.HTTP01), 400, "connection",
			"three.test: 4 of 7 operators passed it, and 5 must", "timed out", "geo-blocking",
			"Failed at "+nameOperators(w.policy, operators(2, 5, 6)), w.policy.Operator(5).Name)
		w.ok(a.Poll(w.ctx, o))
		w.refused(errorOf(a.Collect(w.ctx, o)), 400, "connection")
		w.refused(a.Finalize(w.ctx, o, newKey()), 403, typeOrderNotReady, statusInvalid)
	})
}

func TestARefusalIsNotBlamedOnTheSite(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.sitesShow(operators(2, 5, 6), request.Verdict{Problem: request.RejectedIdentifier, Detail: "case 7"}, time.Second)
		o := must(a.NewOrder(w.ctx, "a.test"))
		w.refused(a.Validate(w.ctx, o, request.HTTP01), 400, "rejectedIdentifier", "case 7", "Passed at", "no fault of the site's")
	})
}

func TestOutageIsNotBlamedOnTheOwner(t *testing.T) {
	inWorld(t, Config{Limits: Limits{Failures: 1}}, func(w *world) {
		a := w.owner()
		w.stop(6)
		w.stop(7)
		w.sitesShow(operators(5), request.Verdict{Problem: request.ServerInternal, Detail: "my resolver is down"}, 0)
		o := must(a.NewOrder(w.ctx, "a.test"))
		w.refused(a.Validate(w.ctx, o, request.HTTP01), 500, typeServerInternal, "the CA's fault", "No result from 5")

		// An operator that returns in time makes up the quorum.
		time.AfterFunc(40*time.Second, func() { w.start(6) })
		w.ready(a, "a.test")
	})
}

func TestOrdersAndResultsSurviveRestarts(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		restartAll := func() {
			for n := range w.policy.Members().All() {
				w.stop(n)
				w.start(n)
			}
		}
		a := w.owner()
		o := must(a.NewOrder(w.ctx, "a.test"))
		restartAll()
		w.sitesShow(w.policy.Members(), request.Verdict{}, 10*time.Second)
		must(a.Post(w.ctx, must(a.Challenge(w.ctx, o.Authorizations[0], request.DNS01)).URL, struct{}{}, nil))
		restartAll() // with every check in flight
		w.ok(a.Validate(w.ctx, o, request.DNS01))
		w.sitesShow(w.policy.Members(), timedOut, 0) // the client has taken its response down
		restartAll()
		w.ok(a.Finalize(w.ctx, o, newKey()))
		if got := w.validators(o.Request); got != w.policy.Members() {
			t.Errorf("validated by %v", got)
		}
		restartAll()
		w.nextBatch()
		must(a.Collect(w.ctx, o))
		var list struct{ Orders []string }
		if must(a.Post(w.ctx, a.URL+"/orders/0", nil, &list)); !slices.Equal(list.Orders, []string{o.URL}) {
			t.Errorf("the account's orders are %v", list.Orders)
		}
	})
}

func TestAnyOperatorServesAFinalizedOrder(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.stop(7) // it will have to ask the others
		a := w.owner()
		at := func(door int, o *acmeclient.Order) (*acmeclient.Account, *acmeclient.Order) {
			return &acmeclient.Account{Client: w.client(door), Key: a.Key, URL: a.URL},
				&acmeclient.Order{Status: statusProcessing, URL: strings.Replace(o.URL, doorURL(1), doorURL(door), 1)}
		}
		o := w.ready(a, "a.test")
		elsewhere, early := at(2, o)
		w.refused(elsewhere.Poll(w.ctx, early), 404, typeUnauthorized, "not finalized")
		w.ok(a.Finalize(w.ctx, o, newKey()))
		w.nextBatch()
		want := must(a.Collect(w.ctx, o))

		w.stop(1)
		w.start(7)
		for door := 2; door <= 7; door++ {
			elsewhere, there := at(door, o)
			if got := must(elsewhere.Collect(w.ctx, there)); !slices.EqualFunc(got, want, bytes.Equal) {
				t.Errorf("operator %d serves another chain", door)
			}
			var authz struct{ Status string }
			url := strings.Replace(o.Authorizations[0], doorURL(1), doorURL(door), 1)
			w.refused(errorOf(elsewhere.Post(w.ctx, url, nil, nil)), 404, typeMalformed, "kept only by")
			must(elsewhere.Post(acmeclient.With(w.ctx, acmeclient.Manner{Agent: "Apache/2.4.62 mod_md/2.6.10"}), url, nil, &authz))
			if authz.Status != statusValid {
				t.Errorf("operator %d tells mod_md that its authorization is %q", door, authz.Status)
			}
		}
	})
}

func TestWaitingIsCheap(t *testing.T) {
	inWorld(t, Config{LongPolls: 1}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		closes := w.policy.Close(w.policy.OpenBatch(time.Now()))
		if late := time.Now().Add(o.RetryAfter).Sub(closes); late < time.Minute || late > 2*time.Minute+time.Second {
			t.Errorf("Retry-After ends %v after the close", late)
		}
		poll := func() time.Duration {
			start := time.Now()
			w.ok(a.Poll(w.ctx, o))
			return time.Since(start)
		}
		w.asked = 0
		if took := poll(); took != holdPoll || w.asked > 3 {
			t.Errorf("an early poll was held for %v, and the issuer was asked %d times", took, w.asked)
		}

		w.asked = 0
		time.AfterFunc(time.Second, w.notify)
		if took := poll(); took != holdPoll || w.asked != 2 {
			t.Errorf("across a slice, a poll was held for %v, and the issuer was asked %d times", took, w.asked)
		}

		time.Sleep(time.Until(closes) - 5*time.Second)
		held := make(chan time.Duration)
		go func() { held <- poll() }()
		synctest.Wait()
		start := time.Now()
		if resp := must(a.Post(w.ctx, o.URL, nil, nil)); time.Since(start) != 0 || resp.RetryAfter() == 0 {
			t.Errorf("a poll over the limit took %v, with Retry-After %v", time.Since(start), resp.RetryAfter())
		}
		w.nextBatch()
		if took := <-held; took != 5*time.Second+w.operator(1).server.headStart() || o.Status != statusValid {
			t.Errorf("the held poll returned %s after %v, not just after publication", o.Status, took)
		}
	})
}

func TestFinalize(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		o := must(a.NewOrder(w.ctx, "a.test", "b.test"))
		w.refused(a.Finalize(w.ctx, o, key), 403, typeOrderNotReady, statusPending)
		w.ok(a.Validate(w.ctx, o, request.HTTP01))

		damaged := must(base64.RawURLEncoding.DecodeString(must(acmeclient.CSR(key, "a.test", "b.test"))["csr"]))
		damaged[len(damaged)-1] ^= 1
		for words, payload := range map[string]map[string]string{
			"all the names":                        must(acmeclient.CSR(key, "a.test")),
			"and no other":                         must(acmeclient.CSR(key, "a.test", "b.test", "c.test")),
			"account key":                          must(acmeclient.CSR(a.Key, "a.test", "b.test")),
			"an account key":                       must(acmeclient.CSR(w.owner().Key, "a.test", "b.test")),
			"Must-Staple":                          csrWith(key, pkix.Extension{Id: asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 1, 24}, Value: []byte("\x30\x03\x02\x01\x05")}),
			"a CA certificate":                     csrWith(key, pkix.Extension{Id: asn1.ObjectIdentifier{2, 5, 29, 19}, Value: []byte("\x30\x03\x01\x01\xff")}),
			`"shop.test" as a name or common name`: csrNamed(key, "shop.test"),
			`common name "shop.test"`:              csrNamed(key, "shop.test", "a.test"),
			"only for DNS": csrWith(key, pkix.Extension{ // the third name is a registeredID
				Id: asn1.ObjectIdentifier{2, 5, 29, 17}, Value: []byte("\x30\x13\x82\x06a.test\x82\x06b.test\x88\x01\x2a"),
			}),
			"P-256":        must(acmeclient.CSR(must(ecdsa.GenerateKey(elliptic.P224(), rand.Reader)), "a.test", "b.test")),
			"its own key":  {"csr": base64.RawURLEncoding.EncodeToString(damaged)},
			"padding":      {"csr": "AA=="},
			"is malformed": {"csr": "AAAA"},
			`"csr"`:        {},
		} {
			w.refused(errorOf(a.Post(w.ctx, o.Finalize, payload, nil)), 400, typeBadCSR, words)
		}

		w.refuse(3) // a short stall is ridden out
		w.ok(a.Finalize(w.ctx, o, key))
		w.ok(a.Finalize(w.ctx, o, key))
		w.refused(a.Finalize(w.ctx, o, newKey()), 403, typeOrderNotReady, "another key")
		if len(w.requests) != 1 {
			t.Errorf("the order became %d requests", len(w.requests))
		}
	})
}

func csrWith(key crypto.Signer, e pkix.Extension) map[string]string {
	template := &x509.CertificateRequest{DNSNames: []string{"a.test", "b.test"}, ExtraExtensions: []pkix.Extension{e}}
	return map[string]string{"csr": base64.RawURLEncoding.EncodeToString(must(x509.CreateCertificateRequest(rand.Reader, template, key)))}
}

func csrNamed(key crypto.Signer, commonNames ...string) map[string]string {
	template := &x509.CertificateRequest{DNSNames: []string{"a.test", "b.test"}}
	for _, name := range commonNames {
		template.Subject.ExtraNames = append(template.Subject.ExtraNames, pkix.AttributeTypeAndValue{Type: asn1.ObjectIdentifier{2, 5, 4, 3}, Value: name})
	}
	return map[string]string{"csr": base64.RawURLEncoding.EncodeToString(must(x509.CreateCertificateRequest(rand.Reader, template, key)))}
}

func TestSlowClockAtTheFrontDoorDelaysNobody(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.skew.Store(int64(-24 * time.Hour))
		o := w.finalized(w.owner(), "a.test")
		if got := w.validators(o.Request); got != w.policy.Members() || o.RetryAfter > w.policy.Period+2*time.Minute {
			t.Errorf("validated by %v, with Retry-After %v", got, o.RetryAfter)
		}
	})
}

func TestRejectedOrderGivesTheVerdicts(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.stop(6)
		w.stop(7)
		o := w.ready(a, "a.test")
		w.sitesShow(operators(6, 7), cannotTell, 0)
		w.start(6)
		w.start(7)
		w.mu.Lock()
		w.withholding = operators(5) // so only four of those that passed it give a verdict
		w.mu.Unlock()
		w.unsealed(a.Finalize(w.ctx, o, newKey()))
		w.nextBatch()
		w.nextBatch()
		time.Sleep(time.Minute)
		w.restartFrom(1, w.dirs[1])
		w.ok(a.Poll(w.ctx, o))
		w.refused(o.Err(), 500, typeServerInternal, "before five operators", "Failed at "+nameOperators(w.policy, operators(6, 7)), "has no result")
	})
}

func TestOrdersExpireAndAreCleared(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		ready, pending := w.ready(a, "a.test"), must(a.NewOrder(w.ctx, "b.test"))
		for range w.policy.Lifetime - 1 {
			w.nextBatch()
		}
		w.refused(a.Finalize(w.ctx, ready, newKey()), 403, typeOrderNotReady, statusInvalid)
		w.ok(a.Poll(w.ctx, ready))
		w.refused(errorOf(a.Collect(w.ctx, ready)), 400, typeMalformed, "expired")
		w.refused(a.Validate(w.ctx, pending, request.HTTP01), 400, typeMalformed, "expired")
		for range w.policy.Lifetime + 3 {
			w.nextBatch()
		}
		w.refused(a.Poll(w.ctx, ready), 404, typeUnauthorized, "too old")

		time.Sleep(3 * time.Hour) // and nothing is published
		w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 503, typeServerInternal, "no recent batch")
	})
}

func TestRenewalInformation(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		o.RetryAfter = 0
		leaf := must(x509.ParseCertificate(must(a.Collect(w.ctx, o))[0]))
		keyID := base64.RawURLEncoding.EncodeToString(leaf.AuthorityKeyId)
		id := keyID + "." + base64.RawURLEncoding.EncodeToString(leaf.SerialNumber.Bytes())
		ask := func(id string) (*acmeclient.Response, error) {
			return a.Send(w.ctx, http.MethodGet, a.Directory.RenewalInfo+"/"+id, nil)
		}

		resp := must(ask(id))
		var info renewalInfo
		w.ok(json.Unmarshal(resp.Body, &info))
		if got := info.SuggestedWindow; got.Start != timestamp(leaf.NotBefore.Add(w.policy.Period).AddDate(0, 0, 6)) ||
			got.End != timestamp(leaf.NotBefore.Add(w.policy.Period).AddDate(0, 0, 8)) || resp.RetryAfter() != 6*time.Hour {
			t.Errorf("for a certificate from %v: %+v, and Retry-After %v", leaf.NotBefore, got, resp.RetryAfter())
		}
		w.revoker.renewAt = leaf.NotBefore.Add(time.Hour)
		if w.ok(json.Unmarshal(must(ask(id)).Body, &info)); info.SuggestedWindow.Start != timestamp(w.revoker.renewAt) {
			t.Errorf("when the operators ask for %v: %+v", w.revoker.renewAt, info.SuggestedWindow)
		}
		w.refused(errorOf(ask(strings.Replace(id, keyID, "AAAA", 1))), 404, typeMalformed, "another CA")
		w.refused(errorOf(ask(keyID+".AQAAAAEAAA")), 404, typeMalformed, "no certificate")
		w.refused(errorOf(ask("no-dot")), 400, typeMalformed)

		var renewal acmeclient.Order
		must(a.Post(w.ctx, a.Directory.NewOrder, map[string]any{"identifiers": o.Identifiers, "replaces": id}, &renewal))
		if renewal.Replaces != id {
			t.Errorf("the order replaces %q, want %q", renewal.Replaces, id)
		}
		replace := func(by *acmeclient.Account, id, name string) error {
			return errorOf(by.Post(w.ctx, a.Directory.NewOrder, map[string]any{"identifiers": []identifier{{"dns", name}}, "replaces": id}, nil))
		}
		more := map[string]any{"identifiers": []identifier{{"dns", "a.test"}, {"dns", "b.test"}}, "replaces": id}
		w.refused(errorOf(a.Post(w.ctx, a.Directory.NewOrder, more, nil)), 409, typeAlreadyReplaced)
		w.refused(replace(a, id, "b.test"), 400, typeMalformed, "none of this order's names")
		w.refused(replace(a, keyID+".AQAAAAEAAA", "a.test"), 400, typeMalformed, "no certificate")
		w.ok(replace(w.owner(), id, "a.test"))
		must(a.Post(w.ctx, renewal.Authorizations[0], map[string]string{"status": statusDeactivated}, nil))
		must(a.Post(w.ctx, a.Directory.NewOrder, more, nil))

		w.revoker.renewAt = time.Time{}
		w.fallBehind()
		w.refused(errorOf(ask(keyID+".AQAAAAEAAA")), 503, typeServerInternal, "behind")
	})
}
