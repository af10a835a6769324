package acme

import (
	"crypto/x509"
	"encoding/base64"
	"os"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/request"
)

const theirCertificate = "aYhba4dGQEHhs3uEe6CuLN4ByNQ.AIdlQyE"

// replacing returns the URL of a finalized order that replaces a certificate.
func (w *world) replacing(a *acmeclient.Account, id string) string {
	o := new(acmeclient.Order)
	made := must(a.Post(w.ctx, a.Directory.NewOrder, map[string]any{"identifiers": []identifier{{"dns", "a.test"}}, "replaces": id}, o))
	w.ok(a.Validate(w.ctx, o, request.DNS01))
	w.ok(a.Finalize(w.ctx, o, newKey()))
	return made.Header.Get("Location")
}

func TestEveryOperatorThatJudgedAnOrderShowsWhatItReplaces(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		for _, id := range []string{"", theirCertificate, strings.Repeat("A", maxCertificateID-4) + ".AQE"} {
			url := w.replacing(a, id)
			w.stop(2)
			w.start(2)
			for door := range w.policy.Members().All() {
				there := &acmeclient.Order{URL: urlAt(door, url)}
				if w.ok(w.at(door, a).Poll(w.ctx, there)); there.Replaces != id {
					w.t.Errorf("at operator %d it replaces %q, want %q", door, there.Replaces, id)
				}
			}
		}
	})
}

// renewing returns a call that orders the renewal of a new certificate, and returns the order.
func (w *world) renewing(a *acmeclient.Account) func(profile string, names ...string) (*acmeclient.Order, error) {
	leaf := must(x509.ParseCertificate(must(a.Collect(w.ctx, w.finalized(a, "a.test")))[0]))
	id := base64.RawURLEncoding.EncodeToString(leaf.AuthorityKeyId) + "." + base64.RawURLEncoding.EncodeToString(leaf.SerialNumber.Bytes())
	return func(profile string, names ...string) (*acmeclient.Order, error) {
		o, identifiers := new(acmeclient.Order), []identifier{}
		for _, name := range names {
			identifiers = append(identifiers, identifier{"dns", name})
		}
		made, err := a.Post(w.ctx, a.Directory.NewOrder, map[string]any{"identifiers": identifiers, "replaces": id, "profile": profile}, o)
		if err == nil {
			o.URL = made.Header.Get("Location")
		}
		return o, err
	}
}

func TestARenewalWhoseAnswerWasLostGetsTheSameOrder(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		renew := w.renewing(a)
		lost := must(renew("", "a.test"))
		w.restartFrom(1, w.dirs[1])
		o := must(renew("", "a.test"))
		if o.URL != lost.URL || o.Status != statusPending {
			t.Errorf("it got %s, which is %s, and not %s", o.URL, o.Status, lost.URL)
		}
		w.refused(errorOf(renew("", "a.test", "b.test")), 409, typeAlreadyReplaced)
		w.refused(errorOf(renew(compactProfile, "a.test")), 409, typeAlreadyReplaced)
		w.ok(a.Validate(w.ctx, o, request.DNS01))
		w.refused(errorOf(renew("", "a.test")), 409, typeAlreadyReplaced) // Its finalize may have said to make a new one.
		w.ok(a.Finalize(w.ctx, o, newKey()))
		w.refused(errorOf(renew("", "a.test")), 409, typeAlreadyReplaced)
	})
}

func TestARestoredDoorDoesNotOfferARenewalThatWasFinalizedSince(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a, backup := w.owner(), t.TempDir()
		renew := w.renewing(a)
		o := must(renew("", "a.test"))
		w.stop(1)
		w.ok(os.CopyFS(backup, os.DirFS(w.dirs[1])))
		w.start(1)
		w.ok(a.Validate(w.ctx, o, request.DNS01))
		w.ok(a.Finalize(w.ctx, o, newKey()))
		w.restartFrom(1, backup)
		w.refused(errorOf(renew("", "a.test")), 409, typeAlreadyReplaced)
	})
}

func TestARenewalThatHasFailedIsNotOfferedAgain(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		renew := w.renewing(a)
		failed := must(renew("", "a.test"))
		must(a.Post(w.ctx, failed.Authorizations[0], map[string]string{"status": statusDeactivated}, nil))
		if o := must(renew("", "a.test")); o.URL == failed.URL || o.Status != statusPending {
			t.Errorf("it got %s, which is %s", o.URL, o.Status)
		}
	})
}

// No other door can tell whether the client has had the first order's certificate. docs/design/threat-model.md states that departure.
func TestAClientWhoseDoorDiedRenewsAtAnotherAtItsFirstTry(t *testing.T) {
	for steps, stage := range []string{statusPending, statusReady, statusValid} {
		t.Run(stage, func(t *testing.T) {
			inInstantWorld(t, func(w *world) {
				a := w.owner()
				renew := w.renewing(a)
				first := must(renew("", "a.test"))
				if steps > 0 {
					w.ok(a.Validate(w.ctx, first, request.DNS01))
				}
				if steps > 1 {
					w.ok(a.Finalize(w.ctx, first, newKey()))
				}
				w.stop(1)
				a.Client = w.client(2)
				second := must(renew("", "a.test"))
				w.ok(a.Validate(w.ctx, second, request.DNS01))
				w.ok(a.Finalize(w.ctx, second, newKey()))
				if must(a.Collect(w.ctx, second)); second.Replaces == "" || second.Replaces != first.Replaces {
					t.Errorf("it replaces %q, and the first order %q", second.Replaces, first.Replaces)
				}
			})
		})
	}
}
