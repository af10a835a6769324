package revoke

import (
	"crypto/sha256"
	"testing"

	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func (w *world) list(name string) {
	r := w.decision()
	r.Revocation.List = revocation.New(nil, []mtc.Hash{sha256.Sum256(key(name))})
	w.Grant(r)
}

func (w *world) changeKey(from, to string) {
	old := ordertest.NewKey(from)
	w.keys.Add(old.ChangeTo(must(ending.AccountOf(w.keys, old.Thumbprint)), ordertest.NewKey(to)))
}

func TestAListedKeyRevokesOnlyItsOwnOrByFreshControl(t *testing.T) {
	inWorld(t, func(w *world) {
		own, owns := w.issue("stolen", "old", "a.test")
		site, index := w.issue("owner", "site", "a.test")
		by := func(method request.Method) *request.Request {
			r := w.revocation("stolen", site, index)
			r.Method = method
			return r
		}
		w.want(by(request.DNSPersist01), "")
		w.list("stolen")
		for range 2 { // by a slice, and by a list
			w.want(by(request.DNSPersist01), "compromised")
			w.want(by(request.DNS01), "")
			w.want(w.revocation("stolen", own, owns), "")
			w.next()
		}
	})
}

func TestAWarrantEndsWithItsCertificateOrItsAccountsKey(t *testing.T) {
	for name, c := range map[string]struct {
		end  func(w *world, entry uint64)
		want string
	}{
		"its entry":           {func(w *world, entry uint64) { w.Grant(w.decision(entry)) }, "has been revoked"},
		"its key":             {func(w *world, _ uint64) { w.list("later") }, "has been revoked"},
		"the key that got it": {func(w *world, _ uint64) { w.list("first") }, "compromised"},
		"a key in between":    {func(w *world, _ uint64) { w.list("second") }, "compromised"},
		"the signer":          {func(w *world, _ uint64) { w.list("third") }, "compromised"},
		"a stranger":          {func(w *world, _ uint64) { w.list("stranger") }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				site, index := w.issue("owner", "site", "a.test")
				warrant, entry := w.issue("first", "later", "a.test")
				w.changeKey("first", "second")
				w.changeKey("second", "third")
				r := w.revocation("third", site, index)
				r.Revocation.Warrant = warrant.ID(w.Policy)
				w.want(r, "")
				c.end(w, entry)
				for range w.Policy.Lifetime + 4 { // until the index of IDs has dropped it
					w.want(r, c.want)
					w.next()
				}
			})
		})
	}
}

func TestAListedKeysAuthorizationsPassToNoSuccessor(t *testing.T) {
	inWorld(t, func(w *world) {
		site, index := w.issue("owner", "site", "a.test")
		orders := ordertest.Orders{}
		w.Orders = orders
		citing := func(orderer string) *request.Request {
			id, r := mtc.Hash{byte(1 + len(orders))}, w.revocation("heir", site, index)
			orders[id] = &order.Order{Terms: order.Terms{Batch: w.Open(), Account: key(orderer), Names: site.Names}, Results: []order.Result{{Tried: true}}}
			r.Method, r.Proof = request.ACME, w.askToRevoke("heir", site, index)
			if err := order.CiteOrders(r, []mtc.Hash{id}); err != nil {
				w.Fatal(err)
			}
			return r
		}
		w.list("stolen")
		w.changeKey("stolen", "heir")
		w.want(citing("stolen"), "compromised")
		w.want(citing("heir"), "")
	})
}

func TestNoKeyIsCalledSoundWithoutTheOpenBatch(t *testing.T) {
	inWorld(t, func(w *world) {
		w.list("stolen")
		w.Origins.Slices = func() *origins.Origins { return nil }
		if v := w.ScreenKey(key("stolen")); v.Yes() || v.Final {
			w.Errorf("it says %+v", v)
		}
	})
}

func TestWithinABatchOnlyTheLaterCertificateIsAWarrant(t *testing.T) {
	inWorld(t, func(w *world) {
		older, newer := w.order("owner", "site", "a.test"), w.order("heir", "later", "a.test")
		first, second := w.Enter(older), w.Enter(newer)
		w.next()
		forth, back := w.revocation("heir", older, first), w.revocation("owner", newer, second)
		forth.Revocation.Warrant, back.Revocation.Warrant = must(w.Warrant(forth, first)), older.ID(w.Policy)
		w.want(forth, "")
		w.want(back, "older")
	})
}

func TestAnOrderFromAnEarlierBatchIsNoWarrantThoughItIsEnteredLater(t *testing.T) {
	inWorld(t, func(w *world) {
		kept := w.order("former", "kept", "a.test")
		w.next()
		site := w.order("owner", "site", "a.test")
		index := w.Enter(site)
		w.Enter(kept)
		r := w.revocation("former", site, index)
		r.Revocation.Warrant = kept.ID(w.Policy)
		w.want(r, "older")
	})
}
