package acme

import (
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
)

// The change enters the log while the registration waits for its quorum.
func TestARegistrationThatAKeyChangeOvertakesCreatesNothing(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		former, next := ordertest.NewKey("former"), ordertest.NewKey("next")
		changed := must(w.client(1).Register(w.ctx, former.Signer()))
		w.lost.Store(&next.Thumbprint)
		time.AfterFunc(time.Second, func() { _ = w.offerEnding(former.ChangeTo(former.Thumbprint, next)) })
		time.AfterFunc(3*time.Second, func() { w.lost.Store(nil) })
		a := &acmeclient.Account{Client: w.client(1), Key: next.Signer()}
		answer := must(a.Post(w.ctx, a.Directory.NewAccount, struct{}{}, nil))
		if url := answer.Header.Get("Location"); answer.Status != http.StatusOK || url != changed.URL {
			t.Errorf("it gets %d with %s, and the key is that of %s", answer.Status, url, changed.URL)
		}
	})
}

func TestContactsOfAKeysOwnAccountDoNotFollowItToAnother(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		former, next := ordertest.NewKey("former"), ordertest.NewKey("next")
		changed, own := must(w.client(1).Register(w.ctx, former.Signer())), must(w.client(1).Register(w.ctx, next.Signer()))
		w.ok(w.setContacts(changed, "mailto:changed@a.test"))
		w.ok(w.setContacts(own, "mailto:own@a.test"))
		_ = w.offerEnding(former.ChangeTo(former.Thumbprint, next)) // Its door had found the key unused.
		time.Sleep(3 * time.Second)
		changed.Key = own.Key
		w.wantContacts(changed, "mailto:changed@a.test")
		w.ok(w.setContacts(changed, "mailto:own@a.test"))
		w.wantContacts(w.at(2, changed), "mailto:own@a.test")
	})
}
