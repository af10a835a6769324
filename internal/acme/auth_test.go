package acme

import (
	"crypto"
	"encoding/json"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/request"
)

// missedByDoor2 changes an account's key twice while operator 2 is cut off, and returns
// the account as it was and as it is, both at that door.
func (w *world) missedByDoor2() (former, present *acmeclient.Account) {
	a := w.owner()
	former, present = w.at(2, a), w.at(2, a)
	w.without(2, func() {
		for _, key := range []crypto.Signer{newKey(), newKey()} {
			w.ok(w.changeKey(a, key))
			a.Key, present.Key = key, key
		}
	})
	if known := must(account.ByID(w.operator(2).Accounts, path.Base(a.URL))); len(known.Changes) > 0 {
		w.t.Fatal("operator 2 has missed nothing")
	}
	return former, present
}

// without calls f while an operator's messages are lost.
func (w *world) without(n int, f func()) {
	time.Sleep(time.Second)
	w.mu.Lock()
	cutOff := w.operators[n]
	delete(w.operators, n)
	w.mu.Unlock()
	defer func() {
		time.Sleep(time.Second)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.operators[n] = cutOff
	}()
	f()
}

func TestDoorThatMissedAKeyChangeAsksFirst(t *testing.T) {
	for name, try := range map[string]func(w *world, former, present *acmeclient.Account){
		"the former key deactivates": func(w *world, former, _ *acmeclient.Account) {
			w.refused(w.deactivate(former), 400, typeMalformed, "not signed by")
		},
		"the former key names another mender": func(w *world, former, _ *acmeclient.Account) {
			w.refused(w.changeKey(former, newKey()), 400, typeMalformed, "not signed by")
		},
		"the former key sets contacts": func(w *world, former, _ *acmeclient.Account) {
			w.refused(errorOf(former.Post(w.ctx, former.URL, map[string]any{"contact": []string{}}, nil)), 400, typeMalformed, "not signed by")
		},
		"the former key revokes": func(w *world, former, _ *acmeclient.Account) {
			w.refused(errorOf(former.Post(w.ctx, former.Directory.RevokeCert, map[string]any{}, nil)), 400, typeMalformed, "not signed by")
		},
		"the new key orders": func(w *world, _, present *acmeclient.Account) {
			must(present.NewOrder(w.ctx, "a.test"))
		},
		"the new key looks for its account": func(w *world, _, present *acmeclient.Account) {
			if found := must(present.Register(w.ctx, present.Key)); path.Base(found.URL) != path.Base(present.URL) {
				w.t.Errorf("it is given %s, not %s", found.URL, present.URL)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				former, present := w.missedByDoor2()
				former.URL = doorURL(2) + pathAccount + path.Base(former.URL)
				try(w, former, present)
				must(w.at(3, present).NewOrder(w.ctx, "a.test"))
			})
		})
	}
}

func TestCompromisedKeyIsNoAccountKey(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, listed := w.owner(), newKey()
		w.revoker.listed = spki(listed)
		w.refused(errorOf(a.Register(w.ctx, listed)), 400, typeBadPublicKey, "compromised")
		w.refused(w.changeKey(a, listed), 400, typeBadPublicKey, "compromised")

		// A key change that passes for a deactivation would skip that check.
		disguised := w.at(1, a)
		disguised.Directory.KeyChange = a.URL + "?" + pathKeyChange
		payload := map[string]string{"status": statusDeactivated}
		w.ok(json.Unmarshal(keyChange(disguised, listed), &payload))
		w.refused(errorOf(a.Post(w.ctx, disguised.Directory.KeyChange, payload, nil)), 400, typeMalformed, "must be sent to")

		w.revoker.listed = spki(a.Key)
		w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 400, typeBadPublicKey, "compromised")
		fresh := newKey()
		w.ok(w.changeKey(a, fresh))
		a.Key = fresh
		must(a.NewOrder(w.ctx, "a.test"))
	})
}

func TestSourceIsChargedForTheBytesOfItsAccounts(t *testing.T) {
	const allowed = 20
	long := "mailto:" + strings.Repeat("a", 300) + "@a.test"
	for name, pad := range map[string]map[string]any{
		"contacts":     {"contact": []string{long, long, long, long, long, long, long, long, long, long}},
		"deactivation": {"status": statusDeactivated, "padding": strings.Repeat("a", 5000)},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, Config{Limits: Limits{NewAccounts: allowed}}, func(w *world) {
				for stored := 0; stored <= allowed*limit.AccountBytes.Unit; {
					a, err := w.client(1).Register(w.ctx, newKey())
					if err == nil {
						_, err = a.Post(w.ctx, a.URL, pad, nil)
					}
					if err != nil {
						w.refused(err, http.StatusTooManyRequests, typeRateLimited, "bytes")
						return
					}
					stored += len(new(must(w.operator(1).Accounts.Record(path.Base(a.URL)))).Marshal())
				}
				t.Error("one source has had more stored than its allowance")
			})
		})
	}
}

// Liars can give one door any number of accounts, and its peers charge it for each that it confirms.
func TestSourcePaysForAccountsThatItsDoorMustPassOn(t *testing.T) {
	inWorld(t, Config{Limits: Limits{NewAccounts: 1}}, func(w *world) {
		var err error
		for range limit.AccountBytes.Unit/100 + 1 {
			const forAccounts = 2
			key, packet := newKey(), wire.Writer{forAccounts}
			account.Offer{Record: account.Record{ID: must(request.Thumbprint(spki(key))), Key: spki(key)}}.Write(&packet)
			w.operator(1).Receive(7, packet)
			time.Sleep(time.Second / 10)
			_, err = w.client(1).Register(w.ctx, key)
		}
		w.refused(err, http.StatusTooManyRequests, typeRateLimited, "bytes")
	})
}

// Some clients find their account by its key at each run, and a provider has many at one address.
func TestFindingAnAccountThatAllHaveCostsNothing(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, next := w.owner(), newKey()
		w.ok(w.changeKey(a, next))
		time.Sleep(time.Second)
		for range limit.Seeks.Most + 1 {
			must(w.client(2).Register(w.ctx, next))
		}
	})
}

func TestEndingsCostMoreOnceADoorsRoomIsShort(t *testing.T) {
	inWorld(t, Config{Limits: Limits{NewAccounts: 3}}, func(w *world) {
		a, b := w.owner(), w.owner()
		w.ok(w.changeKey(a, newKey()))
		w.endings.short.Store(true)
		w.refused(w.changeKey(b, newKey()), http.StatusTooManyRequests, typeRateLimited, "bytes")
	})
}
