package acme

import (
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

func TestKnownBugOrderWithFivePassersHasNoSpare(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.stop(6)
		w.stop(7)
		o := w.ready(a, "a.test")
		w.start(6)
		w.start(7)
		var failure error
		if w.ok(a.Finalize(w.ctx, o, newKey())); o.Receipt != nil && w.validators(o.Request).Len() == w.policy.Quorum {
			failure = errors.New("with seven up, its certificate needs the signature of each of five")
		}
		knownbug.Shows(w.t, failure)
	})
}

func TestKnownBugReplacesIsShownOnlyByTheFrontDoor(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		const theirs = "aYhba4dGQEHhs3uEe6CuLN4ByNQ.AIdlQyE"
		a, o := w.owner(), new(acmeclient.Order)
		made := must(a.Post(w.ctx, a.Directory.NewOrder, map[string]any{"identifiers": []identifier{{"dns", "a.test"}}, "replaces": theirs}, o))
		w.ok(a.Validate(w.ctx, o, request.DNS01))
		w.ok(a.Finalize(w.ctx, o, newKey()))
		there := &acmeclient.Order{URL: urlAt(2, made.Header.Get("Location"))}
		var failure error
		if w.ok(w.at(2, a).Poll(w.ctx, there)); there.Replaces != theirs {
			failure = fmt.Errorf("at another door it replaces %q", there.Replaces)
		}
		knownbug.Shows(w.t, failure)
	})
}

func TestKnownBugCAAKeepsANamesOwnerFromRevoking(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, heir := w.owner(), w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		payload := map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, o))[0])}
		w.revoker.verdict = request.Refusal(request.Unauthorized, 0, "not yours")
		w.sitesShow(w.policy.Members(), request.Refusal(request.CAA, 0, "it allows only another CA"), 0)
		w.refused(heir.Validate(w.ctx, must(heir.NewOrder(w.ctx, "a.test")), request.DNS01), 400, "caa")
		err := errorOf(heir.Post(w.ctx, heir.Directory.RevokeCert, payload, nil))
		if knownbug.Shows(w.t, err); err != nil {
			w.refused(err, 403, typeUnauthorized, "lantern revoke")
		}
	})
}

func TestKnownBugLargeStandaloneCertificateCannotBeRevoked(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		var names []string
		for i := range request.MaxNames {
			names = append(names, fmt.Sprintf("a%049d.test", i))
		}
		a := w.owner()
		o := w.finalized(a, names...)
		w.nextBatch()
		must(a.Collect(w.ctx, o))
		block, _ := pem.Decode(must(a.Post(w.ctx, o.Certificate+pathStandalone, nil, nil)).Body)
		err := errorOf(a.Post(w.ctx, a.Directory.RevokeCert, map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(block.Bytes)}, nil))
		if knownbug.Shows(w.t, err); err != nil {
			w.refused(err, 413, typeMalformed, "compact form")
		}
	})
}

func TestKnownBugADeactivatedAccountsOrderIsIssued(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.ok(w.deactivate(a))
		var failure error
		if w.nextBatch(); w.statuses[o.Request].State == api.Included {
			failure = errors.New("the order is issued almost an hour after its account was deactivated")
		}
		knownbug.Shows(w.t, failure)
	})
}

func TestKnownBugKeyChangeRejectsAnOrderWithNoReceipt(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key, subject := w.owner(), newKey(), newKey()
		w.sitesShow(operators(6, 7), timedOut, 0)
		o := w.ready(a, "a.test")
		w.receiptTime.Store(int64(2 * time.Second))
		time.AfterFunc(time.Second, func() { w.stop(5) }) // while the request is on its way
		w.ok(a.Finalize(w.ctx, o, subject))
		w.ok(w.changeKey(a, key))
		a.Key = key
		w.start(5)
		w.ok(a.Finalize(w.ctx, o, subject))

		w.mu.Lock()
		held := slices.Collect(maps.Values(w.requests))[0]
		w.mu.Unlock()
		verdict := make(chan request.Verdict, 1)
		w.operator(5).Submit(validate.Job{ID: held.ID(w.policy), Request: held, Done: func(v request.Verdict) { verdict <- v }})
		var err error
		if v := <-verdict; !v.Yes() {
			err = errors.New("the fifth passer says no: " + v.Detail)
		}
		knownbug.Shows(t, err)
	})
}

// Five operators pass each name at once, and the door waits for a spare.
func TestKnownBugALongOrderMissesTheClose(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		var names []string
		for i := range 30 {
			names = append(names, fmt.Sprintf("n%d.test", i))
		}
		a, closes := w.owner(), w.policy.Close(w.policy.OpenBatch(time.Now()))
		w.stop(7)
		w.sitesShow(operators(6), request.Verdict{}, 20*time.Second)
		time.Sleep(time.Until(closes) - 5*time.Minute)
		for _, url := range must(a.NewOrder(w.ctx, names...)).Authorizations { // as lego does
			w.ok(a.Validate(w.ctx, &acmeclient.Order{Authorizations: []string{url}}, request.DNS01))
		}
		var failure error
		if late := time.Since(closes); late > 0 {
			failure = fmt.Errorf("it is ready %v after the close", late)
		}
		knownbug.Shows(w.t, failure)
	})
}
