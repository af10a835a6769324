package revoke

import (
	"encoding/base64"
	"fmt"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// askToRevoke returns an ACME client's request to revoke the newest batch's entry at index.
func (w *world) askToRevoke(signer string, of *request.Request, index uint64) []byte {
	latest := w.Judge.Log.Latest()
	entry, _, proof, err := w.Judge.Log.Prove(latest.Number, index)
	if err != nil {
		w.Fatal(err)
	}
	der := must(latest.Compact(must(mtc.CertificateOf(entry, of.Key, index)), proof))
	return ordertest.NewKey(signer).Sign(order.PathRevoke, fmt.Sprintf(`{"certificate":%q,"reason":4}`, base64.RawURLEncoding.EncodeToString(der)))
}

// wantRefused checks that an operator would refuse either the proof or the request.
func (w *world) wantRefused(r *request.Request) {
	w.Helper()
	if r.Check() == nil && order.VerifyProof(w.Policy, r) == nil && (<-w.submit(r)).Yes() {
		w.Error("the client's word on one certificate revokes another")
	}
}

func TestAnOldACMERevocationEndsNoLaterCertificate(t *testing.T) {
	t.Run("expired", func(t *testing.T) {
		inWorld(t, func(w *world) {
			old, expired := w.issue("owner", "site", "a.test")
			signed := w.askToRevoke("owner", old, expired)
			for range w.Policy.WindowLength {
				w.next()
			}
			renewed, index := w.issue("owner", "site", "b.test")
			r := naming(w.revocation("owner", renewed, index), expired, index)
			r.Method, r.Proof = request.ACME, signed
			w.wantRefused(r)
		})
	})
	t.Run("its neighbour, with no origin", func(t *testing.T) {
		inWorld(t, func(w *world) {
			old, asked := w.issue("owner", "site", "a.test")
			signed := w.askToRevoke("site", old, asked)
			_, index := w.issue("owner", "site", "a.test")
			for range 10 {
				w.next()
			}
			r := w.revocation("site", old, asked)
			r.Method, r.Proof = request.ACME, signed
			w.want(r, "")
			r.Revocation.Origin = request.ID{}
			w.wantRefused(naming(r, asked, index))
		})
	})
	t.Run("format 1", func(t *testing.T) {
		inWorld(t, func(w *world) {
			old := w.order("owner", "site", "a.test")
			unrecorded := w.Earlier(window.Format1, old)
			signed := w.askToRevoke("site", old, unrecorded)
			for range 5 {
				w.Earlier(window.Format1, w.order("other", "other", "b.test"))
			}
			later := w.Earlier(window.Format1, w.order("owner", "site", "a.test"))
			w.upgrade()
			_, sliced := w.issue("owner", "site", "a.test")
			for _, index := range []uint64{later, sliced} {
				r := naming(w.revocation("site", old, unrecorded), unrecorded, index)
				r.Method, r.Proof = request.ACME, signed
				w.wantRefused(r)
			}
		})
	})
}
