package acme

import (
	"encoding/json"
	"errors"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/acme/order"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// terms returns the terms of an order that operator 1 makes up for an account.
func (w *world) terms(a *acmeclient.Account, names ...string) order.Terms {
	batch, salt := w.service(1).anchors.next()
	return order.Terms{Batch: batch, Account: spki(a.Key), Names: names, Salt: salt}
}

// signedAsk has an account ask for the first challenge of an order.
func (w *world) signedAsk(a *acmeclient.Account, terms order.Terms, payload any) *ask {
	url := doorURL(1) + challengePath(authzID{terms.Hash(w.policy), 0}, request.DNS01)
	return &ask{terms: terms, method: request.DNS01, signed: must(a.Sign(w.ctx, url, payload))}
}

// relay sends an ask as operator 1, and returns what operator 2 answers.
func (w *world) relay(a *ask) order.Result {
	door, id := w.service(1), authzID{a.terms.Hash(w.policy), a.name}
	in := door.inquiries.open(id, "")
	defer door.inquiries.close(id, in)
	door.broadcast(a.marshal())
	time.Sleep(time.Second)
	return door.inquiries.heard(in)[2]
}

func TestWitnessTriesOnlyWhatTheClientAskedFor(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, closed := w.owner(), w.owner()
		must(closed.Post(w.ctx, closed.URL, map[string]string{"status": statusDeactivated}, nil))
		old := w.terms(a, "a.test")
		for range w.policy.Lifetime {
			w.nextBatch()
		}
		with := func(change func(*order.Terms)) *ask {
			terms := w.terms(a, "a.test", "b.test")
			change(&terms)
			return w.signedAsk(a, terms, struct{}{})
		}
		altered := func(change func(*ask)) *ask {
			honest := with(func(*order.Terms) {})
			change(honest)
			return honest
		}
		for _, c := range []struct {
			want string
			ask  *ask
		}{
			{"expired", w.signedAsk(a, old, struct{}{})},
			{"dated ahead", with(func(t *order.Terms) { t.Batch++ })},
			{"no recent window", with(func(t *order.Terms) { t.Salt = old.Salt })},
			{"no recent window", with(func(t *order.Terms) { t.Salt = nil })},
			{"never published", with(func(t *order.Terms) { t.Salt[20] ^= 1 })},
			{"not signed by", with(func(t *order.Terms) { t.Account = spki(newKey()) })},
			{"another URL", altered(func(a *ask) { a.name = 1 })},
			{"another URL", altered(func(a *ask) { a.method = request.HTTP01 })},
			{"another URL", altered(func(a *ask) { a.terms.Names = []string{"c.test"} })},
			{"only looked", w.signedAsk(a, w.terms(a, "a.test"), nil)},
			{"deactivated", w.signedAsk(closed, w.terms(closed, "a.test"), struct{}{})},
		} {
			if got := w.relay(c.ask); !got.Failed() || !strings.Contains(got.Verdict.Detail, c.want) {
				t.Errorf("got %+v, want a refusal with %q", got, c.want)
			}
		}
		if got := w.relay(with(func(t *order.Terms) { t.Salt[7] += 100 })); got.Tried {
			t.Errorf("for a window that it may lack, the witness said %+v", got)
		}
		if w.tried != 0 {
			t.Errorf("%d challenges were tried", w.tried)
		}

		honest := with(func(*order.Terms) {})
		if first, again := w.relay(honest), w.relay(honest); !first.Passed() || !again.Passed() || w.tried != 6 {
			t.Errorf("an honest ask got %+v and %+v, from %d tries by six witnesses", first, again, w.tried)
		}
	})
}

func TestResultServesOnlyItsOwnOrder(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		submit := func(terms order.Terms) policy.Set {
			proof := must(a.Sign(w.ctx, doorURL(1)+finalizePath(terms.Hash(w.policy)), must(acmeclient.CSR(key, terms.Names...))))
			r := terms.Request(spki(key), proof)
			must(w.Submit(w.ctx, []*request.Request{r}))
			return w.validators(r.ID(w.policy))
		}
		validated, half := w.terms(a, "a.test"), w.terms(a, "a.test", "b.test")
		w.relay(w.signedAsk(a, validated, struct{}{}))
		w.relay(w.signedAsk(a, half, struct{}{}))
		if got := submit(validated); got != operators(2, 3, 4, 5, 6, 7) {
			t.Errorf("the order that six witnesses saw was validated by %v", got)
		}
		if twin, half := submit(w.terms(a, "a.test")), submit(half); twin != 0 || half != 0 {
			t.Errorf("its twin was validated by %v, and an order with an untried name by %v", twin, half)
		}
	})
}

func TestProofCoversTheWholeRequest(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		o := w.finalized(w.owner(), "a.test")
		good := *w.requests[o.Request]
		for what, change := range map[string]func(*request.Request){
			"key":     func(r *request.Request) { r.Key = spki(newKey()) },
			"account": func(r *request.Request) { r.Account = spki(newKey()) },
			"names":   func(r *request.Request) { r.Names = []string{"a.test", "b.test"} },
			"batch":   func(r *request.Request) { r.Batch++ },
			"salt":    func(r *request.Request) { r.Salt = slices.Concat(r.Salt, []byte{0}) },
			"method":  func(r *request.Request) { r.Method = request.HTTP01 },
			"proof": func(r *request.Request) {
				r.Proof = []byte(strings.Replace(string(r.Proof), `"payload":"e`, `"payload":"f`, 1))
			},
		} {
			r := good
			if change(&r); VerifyProof(w.policy, &r) == nil {
				t.Errorf("the proof passes with another %s", what)
			}
		}
		if other, _ := policytest.New(policy.Policy{CAID: "32473.2"}, 7); VerifyProof(other, &good) == nil {
			t.Error("the proof passes at another CA")
		}
	})
}

func TestDoorCannotDeactivateAnAccount(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, deactivate := w.owner(), map[string]string{"status": statusDeactivated}
		for _, signed := range [][]byte{
			must(a.Sign(w.ctx, a.URL, nil)),
			must(a.Sign(w.ctx, must(a.NewOrder(w.ctx, "a.test")).Authorizations[0], deactivate)),
			must(w.owner().Sign(w.ctx, a.URL, deactivate)),
		} {
			w.service(1).broadcast(marshalDeactivation(spki(a.Key), signed))
		}
		time.Sleep(time.Second)
		w.ready(a, "a.test")
	})
}

// alone returns a service whose every caller is operator 2. It calls tick when
// it reads its clock.
func alone(t testing.TB, tick func()) *Service {
	p, _ := policytest.New(policy.Policy{}, 4)
	w := &world{policy: p}
	w.site = nil // so that a challenge that is tried is a crash: no input has a good signature
	s := must(Open(Options{
		Policy: p, Self: 1, Dir: t.TempDir(), Issuer: w, Log: w, Validator: eyes{validate.DefaultRules(w.policy), w, 1}, Now: func() time.Time { tick(); return p.Start },
		Peers: Peers{Client: func(int) *http.Client { return nil }, From: func(*http.Request) int { return 2 }},
	}))
	t.Cleanup(func() { _ = s.accounts.Close() })
	t.Cleanup(s.orders.Close)
	return s
}

func FuzzPeerMessage(f *testing.F) {
	terms := order.Terms{Account: spki(newKey()), Salt: make([]byte, 56), Names: []string{"a.test"}}
	f.Add((&ask{terms: terms, method: request.DNS01, signed: []byte("{}")}).marshal())
	f.Add(marshalAnswer(authzID{}, order.Result{Tried: true, Verdict: timedOut}, seal{}))
	f.Add(marshalDeactivation(terms.Account, nil))
	f.Add(append([]byte{kindSeek}, new(mtc.Hash)[:]...))

	s := alone(f, func() {})
	f.Fuzz(func(t *testing.T, message []byte) {
		if err := s.receive(nil, message); err == nil && (len(message) == 0 || message[0] > kindFound) {
			t.Error("a message of no known kind was taken")
		}
	})
}

func FuzzCSR(f *testing.F) {
	key := newKey()
	f.Add([]byte(`{"csr":"` + must(acmeclient.CSR(key, "a.test"))["csr"] + `"}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if got, err := keyOfCSR(payload, []string{"a.test"}); err == nil && len(got) == 0 {
			t.Error("a CSR without a key was taken")
		}
	})
}

func TestPeerGetsOneCore(t *testing.T) {
	var now, most atomic.Int32
	s := alone(t, func() {
		n := now.Add(1)
		time.Sleep(time.Millisecond)
		most.Store(max(most.Load(), n))
		now.Add(-1)
	})
	message := (&ask{terms: order.Terms{Names: []string{"a.test"}}, method: request.DNS01}).marshal()
	var calls sync.WaitGroup
	for range 16 {
		calls.Go(func() { _ = s.receive(nil, message) })
	}
	if calls.Wait(); most.Load() != 1 {
		t.Errorf("%d of one peer's messages were worked on at once", most.Load())
	}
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
