package acme

import (
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/request"
)

// An operator's own verdict finalizes an order there, which may be long before any receipt.
func TestOrderNamesItsRequestOnlyWithAReceiptOrACertificate(t *testing.T) {
	moved := func(w *world, a *acmeclient.Account, o *acmeclient.Order) error {
		o.URL = strings.Replace(o.URL, doorURL(1), doorURL(2), 1)
		return w.at(2, a).Poll(w.ctx, o)
	}
	for name, c := range map[string]struct {
		then   func(*world, *acmeclient.Account, *acmeclient.Order) error
		status string
	}{
		"in the answer to finalize": {func(*world, *acmeclient.Account, *acmeclient.Order) error { return nil }, statusProcessing},
		"at another door":           {moved, statusProcessing},
		"after a restart": {func(w *world, a *acmeclient.Account, o *acmeclient.Order) error {
			w.restartFrom(1, w.dirs[1])
			return a.Poll(w.ctx, o)
		}, statusProcessing},
		"once the door has stopped trying": {func(w *world, a *acmeclient.Account, o *acmeclient.Order) error {
			w.mu.Lock()
			for id := range w.requests {
				w.statuses[id] = &api.Status{State: api.Pending}
			}
			clear(w.requests)
			w.mu.Unlock()
			w.nextBatch()
			w.nextBatch()
			time.Sleep(time.Minute)
			return a.Poll(w.ctx, o)
		}, statusProcessing},
		"when it is rejected": {func(w *world, a *acmeclient.Account, o *acmeclient.Order) error {
			w.nextBatch()
			return a.Poll(w.ctx, o)
		}, statusInvalid},
		"when it is issued": {func(w *world, a *acmeclient.Account, o *acmeclient.Order) error {
			w.mu.Lock()
			for id := range w.requests { // The verdict of 6 had left before it stopped.
				w.statuses[id].Verdicts = append(w.statuses[id].Verdicts, api.Verdict{Operator: 6, Yes: true})
			}
			w.mu.Unlock()
			w.nextBatch()
			return a.Poll(w.ctx, o)
		}, statusValid},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				a := w.owner()
				o := w.readyWithFourPassersUp(a)
				if w.ok(a.Finalize(w.ctx, o, newKey())); len(w.requests) != 1 {
					t.Fatal("the request was not submitted")
				}
				w.ok(c.then(w, a, o))
				if named := o.Request != (request.ID{}); o.Status != c.status || o.Receipt != nil && !named || named != (c.status == statusValid) {
					t.Errorf("the order is %s, with request %v and receipt %v", o.Status, o.Request, o.Receipt)
				}
			})
		})
	}
}

func TestNoReceiptOnAYesThatCanBeTakenBack(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.revoker.unbacked = true
		if o := w.finalized(w.owner(), "a.test"); o.Receipt != nil {
			t.Error("it has a receipt")
		}
	})
}
