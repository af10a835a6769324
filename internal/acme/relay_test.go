package acme

import (
	"bytes"
	"encoding/base64"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
)

// A worker passes calls on to the world's operators, and says of each what it is set to.
type worker struct {
	*world
	vouches bool
	asked   [][]byte      // the keys
	lost    time.Duration // by each call, on its way
}

func (k *worker) Vouches(key []byte) bool {
	k.asked = append(k.asked, key)
	return k.vouches
}
func (k *worker) Began() time.Time { return time.Now().Add(-k.lost) }

func (k *worker) RoundTrip(r *http.Request) (*http.Response, error) {
	return k.world.RoundTrip(r.WithContext(WithRelay(r.Context(), k)))
}

// as returns an account whose calls go through the worker.
func (k *worker) as(a *acmeclient.Account) *acmeclient.Account {
	client := must(acmeclient.Dial(k.ctx, &http.Client{Transport: k}, doorURL(1)+PathDirectory))
	return &acmeclient.Account{Client: client, Key: a.Key, URL: a.URL}
}

func TestAStolenWorkersWordProvesAndChangesNothing(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		owner := w.owner()
		issued := w.finalized(owner, "a.test")
		w.nextBatch()
		certificate := base64.RawURLEncoding.EncodeToString(must(owner.Collect(w.ctx, issued))[0])
		ready := w.ready(owner, "b.test")

		stolen := &worker{world: w, vouches: true}
		thief := stolen.as(owner)
		thief.Key = newKey()
		stranger := &acmeclient.Account{Client: thief.Client, Key: newKey()}
		post := func(a *acmeclient.Account, url string, payload any) error {
			return errorOf(a.Post(w.ctx, url, payload, nil))
		}
		for what, err := range map[string]error{
			"finalize":             thief.Finalize(w.ctx, copyOf(ready), newKey()),
			"revoke":               post(thief, thief.Directory.RevokeCert, map[string]any{"certificate": certificate}),
			"change the key":       w.changeKey(thief, newKey()),
			"set contacts":         post(thief, thief.URL, map[string]any{"contact": []string{}}),
			"give up the name":     post(thief, ready.Authorizations[0], map[string]string{"status": statusDeactivated}),
			"deactivate":           w.deactivate(thief),
			"send an order a body": post(thief, ready.URL, struct{}{}),
		} {
			if err == nil || !strings.Contains(err.Error(), "not signed") {
				t.Errorf("%s, under another key: %v", what, err)
			}
		}
		if post(stranger, thief.Directory.RevokeCert, map[string]any{"certificate": certificate}) == nil {
			t.Error("a stranger's key has revoked the certificate")
		}
		if len(stolen.asked) > 0 || len(w.requests) > 0 {
			t.Errorf("the worker was asked about %d signatures, and %d requests were made", len(stolen.asked), len(w.requests))
		}

		// What it can do, any front door could. The order is of no use without the account's key.
		invented := w.ready(thief, "c.test")
		w.refused(thief.Finalize(w.ctx, invented, newKey()), 400, typeMalformed, "not signed")
		w.ok(owner.Finalize(w.ctx, ready, newKey()))
	})
}

func TestAWorkerIsAskedAboutTheAccountsPresentKey(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		k, owner, mender := &worker{world: w}, w.owner(), newKey()
		former := k.as(owner)
		w.ok(w.changeKey(owner, mender))
		owner.Key = mender
		w.refused(errorOf(former.NewOrder(w.ctx, "a.test")), 400, typeMalformed, "not signed")
		must(k.as(owner).NewOrder(w.ctx, "a.test")) // the worker's no is not the last word
		if len(k.asked) != 2 || !bytes.Equal(k.asked[0], spki(mender)) || !bytes.Equal(k.asked[1], spki(mender)) {
			t.Errorf("the worker was asked about %x", k.asked)
		}
	})
}

func TestTheTimeThatACallLostCountsAgainstItsHold(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		k := &worker{world: w, lost: 15 * time.Second}
		a := k.as(w.owner())
		o := w.finalized(a, "a.test")
		began := time.Now()
		w.ok(a.Poll(w.ctx, o))
		if took := time.Since(began); took != holdPoll-k.lost {
			t.Errorf("the poll was held for %v", took)
		}
	})
}

func TestACallThatHasWaitedForItsSlicerWaitsForItToCatchUp(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		k := &worker{world: w}
		a := k.as(w.owner())
		o := w.finalized(a, "a.test")
		w.nextBatch()
		certificate := base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, o))[0])
		revoke := func() error {
			return errorOf(a.Post(w.ctx, a.Directory.RevokeCert, map[string]any{"certificate": certificate}, nil))
		}
		k.lost = 26 * time.Second
		began, catchUp := time.Now(), w.fallBehind()
		if w.refused(revoke(), 503, typeServerInternal); time.Since(began) > holdPoll {
			t.Errorf("it was held for %v", time.Since(began))
		}
		time.AfterFunc(8*time.Second, catchUp)
		w.ok(revoke())
	})
}
