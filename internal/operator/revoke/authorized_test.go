package revoke

import (
	"crypto/sha256"
	"maps"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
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

func TestRevocationIsPendingUntilItsBatchesAreOut(t *testing.T) {
	inWorld(t, func(w *world) {
		screened, first := w.issue("owner", "site", "a.test")
		held, second := w.issue("owner", "site", "b.test")
		w.Screen(w.revocation("owner", screened, first))
		if !w.IsPending(first) || w.IsPending(second) {
			t.Errorf("at the front door: %v and %v", w.IsPending(first), w.IsPending(second))
		}
		w.want(w.revocation("owner", held, second), "")
		for batch := range 4 {
			if w.IsPending(second) != (batch < 3) {
				t.Errorf("after %d batches it is %v", batch, w.IsPending(second))
			}
			w.next()
		}
	})
}

func TestListedKeyAsksForNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		site, index := w.issue("owner", "site", "a.test")
		w.Say(w.revocation("site", site, index, sha256.Sum256(key("site"))), seven)
		w.next()
		r := w.order("site", "fresh", "b.test")
		r.Method = request.HTTP01
		w.want(r, "the account's key")
	})
}

// A stale copy learns of a key change only by asking.
type staleRecords struct {
	records
	missed records
	asked  int
}

func (r *staleRecords) Asked(_, _ string) bool {
	if r.asked++; r.asked > 1 {
		maps.Copy(r.records, r.missed)
	}
	return r.asked > 1
}

func TestSignerThatTheCopyLacksIsAskedAbout(t *testing.T) {
	inWorld(t, func(w *world) {
		site, index := w.issue("owner", "site", "a.test")
		missed := records{must(request.Thumbprint(key("owner"))): {Ends: []account.End{{Next: key("heir")}}}}
		w.Accounts = &staleRecords{records: records{}, missed: missed}
		if v := w.Screen(w.revocation("heir", site, index)); v.Final {
			t.Errorf("the front door says %+v", v)
		}
		w.Accounts = &staleRecords{records: records{}, missed: missed}
		w.want(w.revocation("heir", site, index), "")
	})
}

func TestEveryCertificateOfAKeyThatIsToBeListedIsPending(t *testing.T) {
	inWorld(t, func(w *world) {
		site, index := w.issue("owner", "site", "a.test")
		_, same := w.issue("owner", "site", "b.test")
		_, other := w.issue("owner", "other", "c.test")
		w.want(w.revocation("site", site, index, sha256.Sum256(key("site"))), "")
		if !w.IsPending(same) || w.IsPending(other) {
			t.Errorf("with that key: %v; with another: %v", w.IsPending(same), w.IsPending(other))
		}
	})
}
