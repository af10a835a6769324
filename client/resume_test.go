package client_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/request"
)

func TestRequestThatWasInterruptedWhileItWasChecked(t *testing.T) {
	resume := func(t *testing.T, w *world, sent bool) (replaced int) {
		order := w.order(t, "a.test", new(board), &replaced)
		if sent {
			w.Judge(everyone, "", order.Request)
		}
		w.runBatches(t, 3)
		w.set(withholding(w.Serve(w.Issuer)), 1, 2, 3, 4, 5, 6, 7)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := w.client.Obtain(ctx, order); sent && err != nil {
			t.Error(err)
		}
		return replaced
	}
	simulate(t, "is collected", func(t *testing.T, w *world) {
		if replaced := resume(t, w, true); replaced != 0 {
			t.Errorf("%d new requests", replaced)
		}
	})
	simulate(t, "but one that no operator has is replaced", func(t *testing.T, w *world) {
		if replaced := resume(t, w, false); replaced != 1 {
			t.Errorf("%d new requests", replaced)
		}
	})
}

func TestSitesThatAreBeingCheckedHoldUpNoOthers(t *testing.T) {
	simulate(t, "in a run of more calls than may overlap", func(t *testing.T, w *world) {
		result := `{"status":{"state":"pending","retry_after":300}}`
		checking := answering(http.StatusOK, `{"results":[`+strings.Repeat(result+",", api.MaxBulk-1)+result+`]}`)
		w.set(checking, 1, 2, 3, 4, 5, 6, 7)
		reqs := w.Requests(names(api.MaxBulk)...)
		for range 16 {
			reqs = append(reqs, reqs[:api.MaxBulk]...)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var unsent atomic.Int64
		w.client.SubmitEach(ctx, 1, reqs, func(_ int, ack client.Ack) {
			if !ack.Checked {
				unsent.Add(1)
			}
		})
		if unsent.Load() > 0 {
			t.Errorf("%d requests were never sent", unsent.Load())
		}
	})
}

func TestAReceiptThatTheLogDoesNotBearOut(t *testing.T) {
	instantly(t, "has its request sent again", func(t *testing.T, w *world) {
		var replaced int
		order := w.order(t, "a.test", new(board), &replaced)
		order.Receipt = new(request.Receipt)
		if der, err := w.client.Obtain(t.Context(), order); der == nil || replaced != 0 {
			t.Errorf("got %v after %d new requests", err, replaced)
		}
	})
}
