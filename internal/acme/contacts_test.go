package acme

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
)

func (w *world) setContacts(a *acmeclient.Account, urls ...string) error {
	return errorOf(a.Post(w.ctx, a.URL, map[string]any{"contact": urls}, nil))
}

func (w *world) wantContacts(a *acmeclient.Account, want ...string) {
	w.t.Helper()
	var got accountObject
	if must(a.Post(w.ctx, a.URL, nil, &got)); !slices.Equal(got.Contact, want) {
		w.t.Errorf("the contacts are %v, want %v", got.Contact, want)
	}
}

// acme-tiny sends its contact at every run.
func TestAnUnchangedContactIsNoChange(t *testing.T) {
	inWorld(t, Config{Limits: Limits{NewAccounts: 2}}, func(w *world) {
		a := w.owner()
		for range 30 {
			w.ok(w.setContacts(a, "mailto:a@a.test"))
		}
		w.ok(w.setContacts(a, "mailto:b@a.test"))
		w.refused(w.setContacts(a, "mailto:c@a.test"), http.StatusTooManyRequests, typeRateLimited)
	})
}

func TestAChangeOfContactsThatWouldLoseGetsBadNonce(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		early := must(a.Sign(w.ctx, a.URL, map[string]any{"contact": []string{"mailto:early@a.test"}}))
		time.Sleep(time.Second)
		w.ok(w.setContacts(a, "mailto:late@a.test"))
		w.refused(errorOf(a.Send(w.ctx, http.MethodPost, a.URL, early)), 400, typeBadNonce)
		w.wantContacts(a, "mailto:late@a.test")
	})
}

func TestAClientThatTakesBadNonceAsFinalChangesContactsTwiceAtOnce(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.ctx = acmeclient.With(w.ctx, acmeclient.Manner{FreshNonces: true})
		a := w.owner()
		w.ok(w.setContacts(a, "mailto:z@a.test"))
		w.ok(w.setContacts(a, "mailto:a@a.test"))
		w.wantContacts(a, "mailto:a@a.test")
	})
}

func TestADoorThatMissedAChangeOfContactsAsksForThem(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		w.without(7, func() {
			w.ok(w.setContacts(a, "mailto:a@a.test"))
			w.ok(w.changeKey(a, key))
		})
		there := w.at(7, a)
		there.Key, there.URL = key, urlAt(7, a.URL)
		w.wantContacts(there, "mailto:a@a.test")
	})
}

// Stored at that door alone, they would beat the owner's next change, and everywhere once their date had come.
func TestADoorWhoseClockIsAheadStoresNoContacts(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		const ahead = 5 * time.Minute
		w.ctx = acmeclient.With(w.ctx, acmeclient.Manner{FreshNonces: true})
		a := w.owner()
		w.skew.Store(int64(ahead))
		w.refused(w.setContacts(a, "mailto:failed@a.test"), http.StatusServiceUnavailable, typeServerInternal, "clock is ahead")
		w.skew.Store(0)
		there := w.at(2, a)
		there.URL = urlAt(2, a.URL)
		w.ok(w.setContacts(there, "mailto:confirmed@a.test"))
		time.Sleep(2 * ahead)
		w.wantContacts(a, "mailto:confirmed@a.test")
	})
}

func TestADoorWhoseClockHasJumpedSharesNoncesWithTheOthers(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		for _, jump := range []time.Duration{time.Hour, -time.Hour} {
			w.skew.Store(int64(jump))
			jumped, sound := w.operator(1).server, w.operator(2).server
			if !jumped.isFresh(sound.issueNonce()) || !sound.isFresh(jumped.issueNonce()) {
				t.Errorf("after a jump of %v, one door refuses another's nonce", jump)
			}
		}
		w.refused(w.setContacts(a, "mailto:a@a.test"), http.StatusServiceUnavailable, typeServerInternal, "clock is behind")
	})
}
