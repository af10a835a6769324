package acme

import (
	"bytes"
	"crypto"
	"path"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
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
		"the failed key registers": func(w *world, a *acmeclient.Account, failed, _ crypto.Signer) {
			fresh := w.at(1, a)
			fresh.Key, fresh.URL = failed, ""
			w.refused(errorOf(fresh.Post(w.ctx, a.Directory.NewAccount, map[string]bool{}, nil)), 409, typeMalformed, "use another key")
			w.refused(errorOf(fresh.Post(w.ctx, a.Directory.NewAccount, map[string]bool{"onlyReturnExisting": true}, nil)), 400, typeAccountDoesNotExist, "")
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

// promised returns two keys, the lesser first, that every operator has promised to an account, and the offers of the changes to them.
func (w *world) promised(a *acmeclient.Account) (keys [2]crypto.Signer, offers [2][]byte) {
	if keys = [2]crypto.Signer{newKey(), newKey()}; bytes.Compare(spki(keys[0]), spki(keys[1])) > 0 {
		keys[0], keys[1] = keys[1], keys[0]
	}
	for i, key := range keys {
		offers[i] = w.offerOfChange(a, key)
		claim := wire.Writer{offers[i][0]}
		account.Claim{Signed: must(jws.Parse(must(a.Sign(w.ctx, a.Directory.KeyChange, keyChange(a, key))))).Unverified()}.Write(&claim)
		time.Sleep(time.Minute)
		for n := 1; n <= 7; n++ {
			w.operator(n).Receive(n%7+1, claim)
		}
	}
	time.Sleep(time.Second)
	return keys, offers
}

func TestTwoKeyChangesThatBothFailedLeaveTheAccountOpen(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		keys, offers := w.promised(a)
		w.operator(1).Receive(7, offers[1])
		w.operator(2).Receive(3, offers[0])
		time.Sleep(3 * time.Minute)
		a.Key = keys[0]
		w.finalized(a, "a.test")
	})
}

// An owner finds out so which key to keep.
func TestAKeyThatHasReadItsAccountOutlastsAFailedChange(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		keys, offers := w.promised(a)
		w.operator(1).Receive(7, offers[1])
		time.Sleep(3 * time.Minute)
		a.Key = keys[1]
		must(a.Post(w.ctx, a.URL, nil, nil))
		w.operator(2).Receive(3, offers[0])
		time.Sleep(3 * time.Minute)
		w.finalized(w.at(2, a), "a.test")
	})
}
