package revoke

import (
	"crypto/sha256"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

func TestValidAuthorizationsShowControl(t *testing.T) {
	inWorld(t, func(w *world) {
		site, index := w.issue("owner", "site", "a.test", "b.test")
		signed, orders := w.askToRevoke("heir", site, index), ordertest.Orders{}
		w.Orders = orders
		tried := func(by, name string, result order.Result) mtc.Hash {
			id := mtc.Hash{byte(1 + len(orders))}
			orders[id] = &order.Order{Terms: order.Terms{Batch: w.Open(), Account: key(by), Names: []string{name}}, Results: []order.Result{result}}
			return id
		}
		citing := func(ids ...mtc.Hash) *request.Request {
			r := w.revocation("heir", site, index)
			r.Method, r.Proof = request.ACME, signed
			if err := order.CiteOrders(r, ids); err != nil {
				t.Fatal(err)
			}
			return r
		}
		passed, failed := order.Result{Tried: true}, order.Result{Tried: true, Verdict: request.Refusal(request.Unauthorized, 0, "404")}
		a, b := tried("heir", "a.test", passed), tried("heir", "b.test", passed)
		w.want(citing(a, b), "")
		w.want(citing(a), "no valid authorization")
		w.want(citing(a, mtc.Hash{}), "no valid authorization")
		w.want(citing(a, tried("heir", "b.test", failed)), "no valid authorization")
		w.want(citing(a, tried("heir", "b.test", order.Result{})), "no valid authorization")
		forbidden := order.Result{Tried: true, Verdict: request.Refusal(request.CAA, 0, "another CA")}
		w.want(citing(a, tried("heir", "b.test", forbidden)), "no valid authorization")
		forbidden.Verdict = order.WithControl(forbidden.Verdict)
		w.want(citing(a, tried("heir", "b.test", forbidden)), "")
		w.want(citing(a, tried("owner", "b.test", passed)), "another account's")
		for range w.Policy.Lifetime {
			w.next()
		}
		w.want(citing(a, b), "no valid authorization")
	})
}

func TestListedKeyAsksForNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		site, index := w.issue("owner", "site", "a.test")
		w.Grant(w.revocation("site", site, index, sha256.Sum256(key("site"))))
		w.next()
		r := w.order("site", "fresh", "b.test")
		r.Method = request.HTTP01
		w.want(r, "the account's key")
	})
}

func TestAnOperatorThatIsBehindGivesAnUnknownSignerNoFinalNo(t *testing.T) {
	inWorld(t, func(w *world) {
		site, index := w.issue("owner", "site", "a.test")
		w.keys.Behind = true
		if v := w.Screen(w.revocation("heir", site, index)); v.Final || v.Yes() {
			t.Errorf("the front door says %+v", v)
		}
		w.changeKey("owner", "heir")
		w.want(w.revocation("heir", site, index), "")
	})
}
