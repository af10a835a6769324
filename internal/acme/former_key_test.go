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

// Operator 1 has seen the finalize before the ending, and operator 5 has not.
func TestAnEndedKeysOrderThatHasNoEntryGetsNoYes(t *testing.T) {
	for name, end := range map[string]func(*world, *acmeclient.Account) error{
		"replaced":    func(w *world, a *acmeclient.Account) error { return w.changeKey(a, newKey()) },
		"deactivated": (*world).deactivate,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				a := w.owner()
				_, r := w.finalizedWithout(a, 5)
				w.ok(end(w, a))
				for _, n := range []int{1, 5} {
					if v := w.verdictOf(n, r); !v.Final {
						w.t.Errorf("operator %d says %+v", n, v)
					}
				}
			})
		})
	}
}

// A thief's proof can have a change of the stolen key, which the owner's has beaten in the log.
func TestAKeyChangeThatLostMakesNoSigner(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, thief := w.owner(), newKey()
		lost := must(a.Sign(w.ctx, a.Directory.KeyChange, keyChange(a, thief)))
		o, r := w.finalizedWithout(a, 5)
		w.ok(w.changeKey(a, newKey()))
		a.Key = thief
		subject, proof := newKey(), order.ParseProof(w.policy, r.Proof)
		proof.Finalize, proof.KeyChanges = must(a.Sign(w.ctx, o.Finalize, must(acmeclient.CSR(subject, "a.test")))), [][]byte{lost}
		r = new(order.TermsOf(r)).Request(spki(subject), proof.Marshal(w.policy))
		if w.ok(order.VerifyProof(w.policy, r)); !w.verdictOf(5, r).Final {
			t.Error("it gets no final no")
		}
	})
}

func TestAnEntryMayBeMendedAfterItsAccountHasEnded(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		w.stop(7)
		w.ok(a.Finalize(w.ctx, o, newKey()))
		key := newKey()
		w.ok(w.changeKey(a, key))
		a.Key = key
		w.ok(w.deactivate(a))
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
