package acme

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
)

func (w *world) Current(context.Context) error { return w.Closed() }

// fallBehind has every core catch up, until the result is called.
func (w *world) fallBehind() (catchUp func()) {
	w.desk.set(func() { w.desk.closed, w.desk.catchingUp = &api.RetryError{Reason: "it is behind"}, true })
	return func() { w.desk.set(func() { w.desk.closed, w.desk.catchingUp = nil, false }) }
}

func TestADoorThatIsBehindGivesNoAccountAKey(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, stolen := w.owner(), newKey()
		catchUp := w.fallBehind()
		w.refused(w.changeKey(a, stolen), 503, typeServerInternal, "behind")
		w.refused(errorOf(w.client(1).Register(w.ctx, stolen)), 503, typeServerInternal, "behind")

		time.AfterFunc(5*time.Second+time.Millisecond, func() {
			w.revoker.listed = spki(stolen)
			catchUp()
		})
		w.refused(w.changeKey(a, stolen), 400, typeBadPublicKey, "compromised")
		w.ok(w.changeKey(a, newKey()))
	})
}

func TestAFormerKeyHasNoUseOfAnOrderAtADoorThatIsCutOff(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		o := w.ready(a, "a.test")
		w.without(1, func() {
			w.ok(w.changeKey(w.at(2, a), key))
			w.lost.Store(new(""))
		})
		catchUp := w.fallBehind()
		w.refused(a.Poll(w.ctx, o), 503, typeServerInternal)
		w.refused(a.Finalize(w.ctx, o, newKey()), 503, typeServerInternal)
		w.lost.Store(nil)
		catchUp()
		a.Key = key
		w.ok(a.Finalize(w.ctx, o, newKey()))
	})
}

func TestRenewalIsPutOffOnlyByADoorThatHasEveryRevocation(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		o.RetryAfter = 0
		id := certificateID(must(a.Collect(w.ctx, o))[0])
		ask := func() (*acmeclient.Response, error) {
			return a.Send(w.ctx, http.MethodGet, a.Directory.RenewalInfo+"/"+id, nil)
		}
		if w.revoker.unsure = errors.New("it may have missed a notice"); must(ask()).RetryAfter() > 30*time.Minute {
			t.Error("the client is not asked back soon")
		}
		w.revoker.unsure = &api.RetryError{Reason: "it lacks the entry"}
		w.refused(errorOf(ask()), 503, typeServerInternal, "lacks the entry")
		w.revoker.unsure = nil
		w.fallBehind()
		w.refused(errorOf(ask()), 503, typeServerInternal, "behind")
		w.revoker.renewAt = time.Now().Add(-time.Hour)
		w.ok(errorOf(ask()))
	})
}
