package owner

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
)

func TestRevokeFindsARequestWhoseCertificateTheSiteLacks(t *testing.T) {
	// ask has the site ask for a key that it has no certificate for, and returns whether revoke would follow that request.
	ask := func(w *world, run func()) bool {
		w.site()
		w.Key = w.file([]byte(newKeyText()))
		run()
		key := must(userfile.Load(w.Key, userfile.PublicKey))
		return len(must(w.look(w.Dir).loot())[string(key)].requests) > 0
	}
	// failAtReceipt runs the job as far as a receipt that cannot be saved.
	failAtReceipt := func(w *world, alsoBlocked ...string) {
		s := must(must(newSession(w.Context(), w.Options)).openSite(w.Dir, must(w.read(newPrinter(nil)))))
		defer s.Close()
		order := must(s.order(must(s.solver(w.Challenge)), false, true))
		save := order.Acknowledged
		order.Acknowledged = func(ack client.Ack) error {
			must(0, save(ack))
			for _, suffix := range alsoBlocked {
				put("", w.Dir, keysDir, s.pending.ID.String()+suffix, "in the way")
			}
			return os.ErrPermission
		}
		_, err := s.client.Obtain(w.Context(), order)
		if s.fail(w.Context(), err) == nil {
			w.Error("the run has not failed")
		}
		for _, blocked := range must(filepath.Glob(filepath.Join(w.Dir, keysDir, "*", "in the way"))) {
			must(0, os.RemoveAll(filepath.Dir(blocked)))
		}
	}
	fails := func(w *world) {
		ctx, cancel := context.WithTimeout(w.Context(), 3*day)
		defer cancel()
		if _, err := Run(ctx, w.Job); err == nil || ctx.Err() != nil {
			w.Errorf("got %v", err)
		}
	}
	for name, c := range map[string]struct {
		run   func(*world)
		found bool
	}{
		"one that is unfinished":       {func(w *world) { w.cutShort(w.Job) }, true},
		"one whose run failed":         {func(w *world) { failAtReceipt(w) }, true},
		"even if that cannot be noted": {func(w *world) { failAtReceipt(w, droppedSuffix) }, true},
		"one that is rejected so far":  {func(w *world) { w.bad.Store("a.test", true); fails(w) }, true},
		"not one that was never sent":  {func(w *world) { w.Challenge = Challenge{DNSHook: "false"}; fails(w) }, false},
	} {
		simulateDays(t, name, func(w *world) {
			if found := ask(w, func() { c.run(w) }); found != c.found {
				w.Errorf("found is %v", found)
			}
		})
	}
}

func TestRevokeFailsForARequestThatMayYetBeSigned(t *testing.T) {
	simulate(t, "by its fifth validator", func(w *world) {
		w.issue()
		w.NewKey = true
		w.cutShort(w.Job)
		unfinished := w.issuer.Pending()[0]
		time.Sleep(time.Until(w.Policy.Close(unfinished.Batch)))
		w.issuer.Judge(issuertest.Set(1, 2, 3, 4, 5), "", unfinished)
		w.issuer.Publish(issuertest.Set(2, 3, 4, 5, 6))
		s := w.look(w.Dir)
		key := must(s.loot())[string(unfinished.Key)]
		s.awaitRequests(w.Context(), []*takenKey{key})
		if err := key.err; !errors.As(err, new(*client.UnusableError)) {
			w.Errorf("got %v", err)
		}
	})
}

func TestARejectedRequestIsKeptWhileItCouldHaveACertificate(t *testing.T) {
	simulateDays(t, "and a theft says so", func(w *world) {
		w.bad.Store("a.test", true)
		reject := func() (notes int) {
			_, err := Run(w.Context(), w.Job)
			if rejection, ok := errors.AsType[*client.RejectedError](err); !ok || !rejection.Until.After(time.Now()) || !strings.Contains(err.Error(), "so far") {
				w.Fatalf("got %v", err)
			}
			return len(must(w.look(w.Dir).list(keysDir, rejectedSuffix)))
		}
		if first, second := reject(), reject(); first != 1 || second != 2 {
			w.Errorf("%d requests are kept, and then %d", first, second)
		}
		revoke := Revocation{Options: w.Options, Certificate: w.Dir, Compromised: true}
		if _, err := Revoke(w.Context(), revoke); err == nil || !strings.Contains(err.Error(), "rejected so far, and may yet be issued") {
			w.Errorf("within their lifetime, a revocation gives: %v", err)
		}
		time.Sleep(time.Until(w.Policy.NotAfter(w.Policy.OpenBatch(time.Now()) + runPeriods + w.Policy.Lifetime)))
		if kept := reject(); kept != 1 {
			w.Errorf("long after, %d are kept", kept)
		}
	})
}
