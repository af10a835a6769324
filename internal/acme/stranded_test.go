package acme

import (
	"crypto"
	"path"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
)

// offerOfChange returns the packet in which a front door spreads a key change.
func (w *world) offerOfChange(a *acmeclient.Account, next crypto.Signer) []byte {
	const forAccounts = 2
	end, _, err := account.ReadEnd(spki(a.Key), must(a.Sign(w.ctx, a.Directory.KeyChange, keyChange(a, next))))
	w.ok(err)
	packet := wire.Writer{forAccounts}
	account.Offer{Record: account.Record{ID: path.Base(a.URL), Key: spki(a.Key), Ends: []account.End{end}}}.Write(&packet)
	return packet
}

// Each is the first call at a door that was cut off with a change whose call had failed.
func TestADoorWithAFailedChangeGoesByTheConfirmedOne(t *testing.T) {
	for name, try := range map[string]func(w *world, a *acmeclient.Account, failed, confirmed crypto.Signer){
		"the confirmed key reads": func(w *world, a *acmeclient.Account, _, confirmed crypto.Signer) {
			a.Key = confirmed
			must(a.Post(w.ctx, a.URL, nil, nil))
		},
		"the confirmed key is judged": func(w *world, _ *acmeclient.Account, _, confirmed crypto.Signer) {
			if v := <-w.native(1, confirmed); !v.Yes() {
				w.t.Errorf("it says %+v", v)
			}
		},
		"the failed key reads": func(w *world, a *acmeclient.Account, failed, _ crypto.Signer) {
			a.Key = failed
			w.refused(errorOf(a.Post(w.ctx, a.URL, nil, nil)), 401, typeUnauthorized, "another key")
		},
		"the failed change is repeated": func(w *world, a *acmeclient.Account, failed, _ crypto.Signer) {
			w.refused(w.changeKey(a, failed), 400, typeMalformed, "not signed by the account")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				a, door, failed, confirmed := w.owner(), w.operator(1), newKey(), newKey()
				w.without(1, func() {
					door.Receive(7, w.offerOfChange(a, failed))
					w.ok(w.changeKey(w.at(2, a), confirmed))
				})
				try(w, a, failed, confirmed)
				time.Sleep(3 * time.Minute)
				a.Key = confirmed
				w.finalized(a, "a.test")
			})
		})
	}
}
