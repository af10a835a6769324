package acme

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/request"
)

// finalizedWithout returns an order that operators 1 to 5 have passed, and its request, which some
// operators have missed. They are up again.
func (w *world) finalizedWithout(a *acmeclient.Account, missed ...int) (*acmeclient.Order, *request.Request) {
	w.sitesShow(operators(6, 7), timedOut, 0)
	o := w.ready(a, "a.test")
	w.sealTime.Store(int64(2 * time.Second))
	time.AfterFunc(time.Second, func() { // while the request is on its way
		for _, n := range missed {
			w.stop(n)
		}
	})
	_ = a.Finalize(w.ctx, o, newKey()) // It fails if a passer has missed it.
	w.refuse(1 << 30)
	time.Sleep(3 * time.Second)
	for _, n := range missed {
		w.start(n)
	}
	time.Sleep(time.Second)
	w.mu.Lock()
	defer w.mu.Unlock()
	return o, slices.Collect(maps.Values(w.requests))[0]
}

// verdictOf returns an operator's last word on an order that door 1 packs for two seconds.
func (w *world) verdictOf(n int, r *request.Request) (v request.Verdict) {
	it := seal.Item{Request: r, ID: r.ID(w.policy), Stamp: r.Batch}
	for range 8 {
		if v, _ = w.endorse(n, seal.Ref{Door: 1, Batch: order.NextBatch(w)}, it); v.Yes() || v.Final {
			break
		}
		time.Sleep(time.Second / 4)
	}
	return v
}

func TestPasserSaysYesToAFinalizeThatFiveSawBeforeAKeyChange(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		_, r := w.finalizedWithout(a, 5, 7)
		w.ok(w.changeKey(a, newKey()))
		w.stop(2)
		w.start(2) // A witness remembers.
		if v := w.verdictOf(5, r); !v.Yes() {
			w.t.Errorf("the fifth passer says %+v", v)
		}
	})
}

func TestAWitnessThatMissedTheQuestionIsAskedAgain(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		_, r := w.finalizedWithout(a, 5, 7)
		w.ok(w.changeKey(a, newKey()))
		w.stop(6)
		time.AfterFunc(time.Second/2, func() { w.start(6) })
		if v := w.verdictOf(5, r); !v.Yes() {
			w.t.Errorf("the fifth passer says %+v", v)
		}
	})
}

func TestFormerKeyGetsNoYesWithoutFiveWitnesses(t *testing.T) {
	for name, test := range map[string]func(*world, *acmeclient.Account) *request.Request{
		"four saw it, and two have it on their word": func(w *world, a *acmeclient.Account) *request.Request {
			o, r := w.finalizedWithout(a, 5, 6, 7)
			for _, n := range []int{6, 7} {
				w.ok(w.at(n, a).Poll(w.ctx, &acmeclient.Order{URL: urlAt(n, o.URL)}))
			}
			w.ok(w.changeKey(a, newKey()))
			return r
		},
		"the fifth is down": func(w *world, a *acmeclient.Account) *request.Request {
			_, r := w.finalizedWithout(a, 5, 7)
			w.ok(w.changeKey(a, newKey()))
			w.stop(6)
			return r
		},
		"they saw another subject key": func(w *world, a *acmeclient.Account) *request.Request {
			_, r := w.finalizedWithout(a, 5)
			w.ok(w.changeKey(a, newKey()))
			terms := order.TermsOf(r)
			return terms.Request(spki(newKey()), r.Proof)
		},
		"the account is deactivated": func(w *world, a *acmeclient.Account) *request.Request {
			_, r := w.finalizedWithout(a, 5)
			w.ok(w.deactivate(a))
			return r
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				r := test(w, w.owner())
				time.Sleep(time.Second)
				began := time.Now()
				if v := w.verdictOf(5, r); v.Yes() || v.Final == (name == "the fifth is down") || time.Since(began) > 3*time.Second {
					w.t.Errorf("after %v it says %+v", time.Since(began), v)
				}
			})
		})
	}
}

func TestAnEntryShowsThatAFinalizeCameBeforeAKeyChange(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		w.stop(7)
		w.ok(a.Finalize(w.ctx, o, newKey()))
		w.ok(w.changeKey(a, newKey()))
		w.start(7)
		time.Sleep(5 * time.Second)
		w.stop(5)
		w.stop(6)
		r := w.requests[o.Request]
		it := seal.Item{Request: r, ID: o.Request, Stamp: r.Batch, Related: verdict.Related([]verdict.Entry{{Index: 1}})}
		w.unindexed.Store(new(api.ErrUnknown))
		if w.operator(7).Desk.Facts(w.policy, it).Account.Holds() {
			t.Error("it takes the door's word for the entry")
		}
		w.unindexed.Store(nil)
		if f := w.operator(7).Desk.Facts(w.policy, it); !f.Account.Holds() {
			t.Errorf("with the entry in its log, it says %+v", f.Account)
		}
	})
}
