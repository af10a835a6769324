package acme

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const sharedName = "https://ca.test"

// A sharedDNS leads the consortium's name, and perhaps an operator's, to one door.
type sharedDNS struct {
	w     *world
	door  int
	taken string // an operator's URL
	from  string // the client's address, if it is not the usual one
}

func (d *sharedDNS) RoundTrip(r *http.Request) (*http.Response, error) {
	if base := "https://" + r.URL.Host; base != sharedName && base != d.taken {
		return d.w.RoundTrip(r)
	}
	r, recorder := r.Clone(r.Context()), httptest.NewRecorder()
	r.RemoteAddr = cmp.Or(d.from, "192.0.2.1") + ":4000"
	d.w.operator(d.door).server.ServeHTTP(recorder, r)
	return recorder.Result(), nil
}

func (d *sharedDNS) client(ctx context.Context) *acmeclient.Client {
	return must(acmeclient.Dial(ctx, &http.Client{Transport: d}, sharedName+PathConsortium))
}

func (d *sharedDNS) owner() *acmeclient.Account {
	return must(d.client(d.w.ctx).Register(d.w.ctx, newKey()))
}

// byName is inWorld for a consortium that has a name, which leads to door 1 at first.
func byName(t *testing.T, config Config, test func(*world, *sharedDNS)) {
	t.Helper()
	t.Parallel()
	under(t, policy.Policy{SharedURL: sharedName}, config, func(w *world) { test(w, &sharedDNS{w: w, door: 1}) })
}

// Traefik keeps a directory for as long as it runs, and Caddy for hours.
func TestAKeptDirectoryOutlivesItsDoor(t *testing.T) {
	byName(t, Config{}, func(w *world, dns *sharedDNS) {
		a := dns.owner()
		w.stop(1)
		dns.door = 2
		o := must(a.NewOrder(acmeclient.With(w.ctx, acmeclient.Manner{NonceTries: 1}), "a.test")) // with door 1's nonce
		w.ok(a.Validate(w.ctx, o, request.DNS01))
		w.ok(a.Finalize(w.ctx, o, newKey()))
		if !strings.HasPrefix(a.URL, sharedName+pathAccount) || !strings.HasPrefix(o.URL, doorURL(2)) || !strings.HasPrefix(o.Finalize, doorURL(2)) {
			t.Errorf("the account is at %s, and its order at %s", a.URL, o.URL)
		}
		dns.door = 3
		w.nextBatch()
		certificate := base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, o))[0])
		must(a.Post(w.ctx, a.Directory.RevokeCert, map[string]any{"certificate": certificate}, nil))
		dns.door = 4
		w.ok(w.setContacts(a, "mailto:a@a.test"))
		dns.door = 5
		next := newKey()
		w.ok(w.changeKey(a, next))
		dns.door, a.Key = 6, next
		w.wantContacts(a, "mailto:a@a.test")
		w.ok(w.deactivate(a))
	})
}

func TestAnAccountOfAnyDoorOrOfTheNameWorksAtAll(t *testing.T) {
	byName(t, Config{}, func(w *world, dns *sharedDNS) {
		old, named := w.owner(), dns.owner()
		if !strings.HasPrefix(old.URL, doorURL(1)) {
			t.Errorf("an operator's own directory gives %s", old.URL)
		}
		dns.door, old.Client = 2, dns.client(w.ctx)
		w.finalized(old, "a.test")
		w.finalized(w.at(3, named), "b.test")
	})
}

func TestAPersistentRecordNamesTheAccountAsItsClientDoes(t *testing.T) {
	byName(t, Config{}, func(w *world, dns *sharedDNS) {
		a := dns.owner()
		var authz authzObject
		must(a.Post(w.ctx, must(a.NewOrder(w.ctx, "a.test")).Authorizations[0], nil, &authz))
		if last := authz.Challenges[len(authz.Challenges)-1]; last.Type != request.DNSPersist01.String() || last.Account != a.URL {
			t.Errorf("the challenge is %+v", last)
		}
	})
}

func TestClientsThatConnectForEveryNonceGetOneDoor(t *testing.T) {
	byName(t, Config{}, func(w *world, dns *sharedDNS) {
		for agent, want := range map[string]string{"dehydrated/0.7.0 curl/7.88.1": doorURL(1), "acme-tiny": doorURL(1), "CertbotACMEClient/2.1.0": sharedName} {
			if got := dns.client(acmeclient.With(w.ctx, acmeclient.Manner{Agent: agent})).Directory; got.NewNonce != want+pathNewNonce || got.RenewalInfo != want+pathRenewalInfo {
				t.Errorf("%s gets %+v", agent, got)
			}
		}
		if link := must(dns.client(w.ctx).Send(w.ctx, http.MethodHead, sharedName+pathNewNonce, nil)).Header.Get("Link"); !strings.Contains(link, sharedName+PathConsortium) {
			t.Errorf("the index is %s", link)
		}
	})
}

func TestTheNameComesByAmendmentAndCountsForEver(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		dns := &sharedDNS{w: w, door: 1}
		expect := func(base string) {
			t.Helper()
			if got := dns.client(w.ctx).Directory.NewOrder; got != base+pathNewOrder {
				t.Errorf("the directory has %s, want %s", got, base)
			}
		}
		w.refused(errorOf(dns.owner().Post(w.ctx, sharedName+pathNewOrder, nil, nil)), 401, typeUnauthorized, `"url"`)
		w.amend(func(next *policy.Policy) { next.SharedURL = sharedName })
		expect(doorURL(1))
		w.publish()
		expect(sharedName)
		a := dns.owner()
		w.amend(func(next *policy.Policy) { next.SharedURL = "" })
		w.publish()
		expect(doorURL(1))
		must(a.Post(w.ctx, a.URL, nil, nil))
	})
}

func TestAnOrderAndTheListOfOrdersAreOnlyAtTheirHome(t *testing.T) {
	byName(t, Config{}, func(w *world, dns *sharedDNS) {
		a := dns.owner()
		o := must(a.NewOrder(w.ctx, "a.test"))
		var (
			object accountObject
			list   orderList
		)
		must(a.Post(w.ctx, a.URL, nil, &object))
		if must(a.Post(w.ctx, object.Orders, nil, &list)); len(list.Orders) != 1 || list.Orders[0] != o.URL {
			t.Errorf("%s has %v", object.Orders, list)
		}
		for _, url := range []string{o.URL, object.Orders} {
			w.refused(errorOf(a.Post(w.ctx, strings.Replace(url, doorURL(1), sharedName, 1), nil, nil)), 401, typeUnauthorized, doorURL(1))
		}
	})
}

func TestAProviderKeepsItsLimitAtEveryDoor(t *testing.T) {
	usual := Limits{Account: 1, Source: 1, Domain: 1}
	byName(t, Config{Limits: usual}, func(w *world, dns *sharedDNS) {
		a, other := dns.owner(), bighost
		other.Key = strings.Repeat("n", 44)
		w.operator(2).server.SetLimits(Config{Limits: usual, Overrides: []Override{other}})
		for _, dns.door = range []int{1, 2} { // Neither knows the binding.
			fresh := &acmeclient.Account{Client: a.Client, Key: newKey()}
			binding := json.RawMessage(bindingOf(fresh, bighost, a.Directory.NewAccount))
			fresh.URL = must(fresh.Post(w.ctx, a.Directory.NewAccount, map[string]any{"externalAccountBinding": binding}, nil)).Header.Get("Location")
			must(fresh.NewOrder(w.ctx, "a.a.test"))
			w.refused(errorOf(fresh.NewOrder(w.ctx, "b.a.test")), 429, typeRateLimited)
		}
		for dns.door = 1; dns.door <= 7; dns.door++ {
			w.operator(dns.door).server.SetLimits(Config{Limits: usual, Overrides: []Override{{Account: path.Base(a.URL), PerHour: 100}}})
			for range 3 {
				w.finalized(a, "a.a.test", "b.a.test")
			}
		}
	})
}

// mod_md keeps an order's URL across runs, and orders again only once that has answered.
func TestASurvivorAnswersForTheOrdersOfARemovedOperatorAndNoSooner(t *testing.T) {
	byName(t, Config{}, func(w *world, dns *sharedDNS) {
		a, direct := dns.owner(), w.owner()
		issued, open := w.finalized(a, "a.test"), must(a.NewOrder(w.ctx, "b.test"))
		w.nextBatch()
		w.stop(1)
		dns.door, dns.taken = 2, doorURL(1)
		w.refused(a.Poll(w.ctx, issued), 401, typeUnauthorized, `"url"`)
		w.amend(policytest.Evict(1))
		w.refused(a.Poll(w.ctx, issued), 401, typeUnauthorized, `"url"`)
		w.publish()
		if must(a.Collect(w.ctx, issued)); !strings.HasPrefix(issued.Certificate, doorURL(1)) {
			t.Errorf("its certificate is at %s", issued.Certificate)
		}
		w.refused(a.Poll(w.ctx, open), 404, typeUnauthorized)

		kept := direct.Directory // as by a client that was configured with that operator
		direct.Client = dns.client(w.ctx)
		direct.Directory = kept
		if o := must(direct.NewOrder(w.ctx, "c.test")); !strings.HasPrefix(o.URL, doorURL(2)) {
			t.Errorf("a new order is at %s", o.URL)
		}
	})
}

func TestARemovedOperatorsURLThatAMemberHasTakenIsOnlyThatMembers(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.amend(policytest.Evict(1), func(next *policy.Policy) { next.Operators[0].ACMEURL = doorURL(1) })
		w.publish()
		dns := &sharedDNS{w: w, door: 2, taken: doorURL(1)}
		a.Client = dns.client(w.ctx)
		must(a.Post(w.ctx, a.URL, nil, nil))
		dns.door = 3
		w.refused(errorOf(a.Post(w.ctx, a.URL, nil, nil)), 401, typeUnauthorized, `"url"`)
	})
}

func TestAnOperatorsFormerURLCanBecomeTheName(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		const moved = "https://01.ca.test"
		a := w.owner()
		w.amend(func(next *policy.Policy) { next.SharedURL, next.Operators[0].URL = doorURL(1), moved })
		before := must(a.NewOrder(w.ctx, "a.test"))
		w.publish()
		w.ok(a.Poll(w.ctx, before))
		if o := must(a.NewOrder(w.ctx, "a.test")); !strings.HasPrefix(before.URL, doorURL(1)) || !strings.HasPrefix(o.URL, moved) {
			t.Errorf("the orders are at %s and %s", before.URL, o.URL)
		}
	})
}
