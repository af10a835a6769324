package acme

import (
	"fmt"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/request"
)

// revokedWhileShort returns an order, and what a log has of it: a short entry, then its revocation, and then the last signature.
func (w *world) revokedWhileShort(a *acmeclient.Account, bar request.Problem) (o *acmeclient.Order, short, revoked, signed *api.Status) {
	o = w.finalized(a, "a.test")
	w.nextBatch()
	signed = w.statusOf(o.Request)
	short = &api.Status{State: api.Included, Entries: signed.Entries, MissingSigners: operators(7)}
	revoked = new(*short)
	revoked.Bar, signed.Bar = bar, bar
	w.locked(func() { w.statuses[o.Request] = revoked })
	return o, short, revoked, signed
}

func TestAnOrderThatIsRevokedWhileShortSaysSoUntilItExpires(t *testing.T) {
	for kind, bar := range map[string]request.Problem{typeBadPublicKey: request.BadPublicKey, typeUnauthorized: request.AlreadyRevoked} {
		onFakeTime(t, Config{}, func(w *world) {
			a := w.owner()
			o, _, _, _ := w.revokedWhileShort(a, bar)
			want := func(status string) {
				for _, n := range []int{1, 2, 7} {
					there := &acmeclient.Order{URL: urlAt(n, o.URL)}
					if w.ok(w.at(n, a).Poll(w.ctx, there)); there.Status != status || there.Error == nil {
						w.t.Fatalf("it is %s at operator %d, with the error %v", there.Status, n, there.Error)
					}
					w.refused(there.Error, there.Error.Status, kind, "revoked", "make a new")
				}
			}
			for w.operator(1).Orders.OldestLive() <= o.Request.Batch() {
				want(statusProcessing)
				w.nextBatch()
			}
			want(statusInvalid)
		})
	}
}

// Each operator learns of the revocation and of the last signature in its own time, and they lose their disks in turn.
func TestNoStatusOfARevokedOrderIsTakenBack(t *testing.T) {
	for first := range 8 {
		t.Run(fmt.Sprint(first, " see the revocation first"), func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				a := w.owner()
				o, short, revoked, signed := w.revokedWhileShort(a, request.AlreadyRevoked)
				for n := first + 1; n <= 7; n++ {
					w.ownStatuses.Store(n, short)
				}
				w.wantEverywhere(statusProcessing, a, o)
				for n := 7; n > 0; n-- {
					if w.ownStatuses.Store(n, signed); must(w.pollAt(n, a, o)) != statusValid {
						t.Errorf("operator %d has the certificate, and the order is not valid there", n)
					}
					if w.ownStatuses.Store(n-1, revoked); n > 1 && must(w.pollAt(n-1, a, o)) != statusProcessing {
						t.Errorf("operator %d lacks the certificate, and the order has ended there", n-1)
					}
				}
				for n := 1; n <= 7; n++ {
					w.restartFrom(n, t.TempDir())
					time.Sleep(time.Minute)
					w.wantEverywhere(statusValid, a, o)
				}
			})
		})
	}
}

func TestARevokedOrderThatHasItsCertificateIsValidWithNoQuorum(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o, _, _, signed := w.revokedWhileShort(a, request.AlreadyRevoked)
		w.locked(func() { w.statuses[o.Request] = signed })
		for n := 5; n <= 7; n++ {
			w.stop(n)
		}
		if status, err := w.pollAt(1, a, o); status != statusValid {
			t.Errorf("it is %s: %v", status, err)
		}
	})
}
