package acme

import (
	"context"
	"crypto"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/request"
)

// urlAt returns a URL of operator 1's at another front door.
func urlAt(door int, url string) string { return strings.Replace(url, doorURL(1), doorURL(door), 1) }

func TestOperatorThatMissedKeyChangesSaysYesToTheNewKey(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		w.without(7, func() {
			for _, key := range []crypto.Signer{newKey(), newKey()} {
				w.ok(w.changeKey(a, key))
				a.Key = key
			}
		})
		if w.ok(a.Finalize(w.ctx, o, newKey())); !w.verdictOf(7, w.requests[o.Request]).Yes() {
			t.Error("it says no")
		}
	})
}

func TestOperatorThatMissedOnlyTheFirstKeyChangeSaysYesToTheLastKey(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, second, last := w.owner(), newKey(), newKey()
		w.without(7, func() { w.ok(w.changeKey(a, second)) })
		a.Key = second
		w.ok(w.changeKey(a, last))
		if v := <-w.native(7, last); !v.Yes() {
			t.Errorf("it says %+v", v)
		}
	})
}

func TestNewAccountReadsNoStaleCopyOfAnAccountThatChangedItsKey(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		w.ok(w.changeKey(a, key))
		a.Key = key
		w.without(7, func() { w.ok(w.deactivate(a)) })
		w.refused(errorOf(w.client(7).Register(w.ctx, key)), 401, typeUnauthorized, "deactivated")
	})
}

func TestContactsOfAnAccountThatChangedItsKeyAreNotLost(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		w.ok(w.changeKey(a, key))
		a.Key = key
		w.without(7, func() { must(a.Post(w.ctx, a.URL, map[string]any{"contact": []string{"mailto:second@a.test"}}, nil)) })
		last := []string{"mailto:last@a.test"}
		must(w.at(7, a).Post(w.ctx, urlAt(7, a.URL), map[string]any{"contact": last}, nil))
		var got accountObject
		if must(a.Post(w.ctx, a.URL, nil, &got)); !slices.Equal(got.Contact, last) {
			t.Errorf("the contacts are %v", got.Contact)
		}
	})
}

func TestUpdatesThatFailedDoNotUndoNewerContacts(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, failed, last := w.owner(), "mailto:z@a.test", []string{"mailto:a@a.test"}
		w.lost.Store(&failed)
		for range 3 {
			w.refused(errorOf(a.Post(w.ctx, a.URL, map[string]any{"contact": []string{failed}}, nil)), 503, typeServerInternal)
		}
		w.without(1, func() {
			w.lost.Store(nil)
			must(w.at(2, a).Post(w.ctx, urlAt(2, a.URL), map[string]any{"contact": last}, nil))
		})
		var got accountObject
		if must(a.Post(w.ctx, a.URL, nil, &got)); !slices.Equal(got.Contact, last) {
			t.Errorf("the contacts are %v", got.Contact)
		}
	})
}

func TestCallThatHasEndedProposesNothing(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		ctx, hangUp := context.WithCancel(w.ctx)
		hangUp()
		_ = w.operator(1).Accounts.Confirm(ctx, func(*account.Machine) (account.Ticket, error) {
			t.Error("it was proposed")
			return 0, ctx.Err()
		})
	})
}

func TestDoorThatMissedAKeyChangeTakesNoStepForTheFormerKey(t *testing.T) {
	for name, try := range map[string]func(*world, *acmeclient.Account, *acmeclient.Order) error{
		"reads the account": func(w *world, a *acmeclient.Account, _ *acmeclient.Order) error {
			return errorOf(a.Post(w.ctx, a.URL, nil, nil))
		},
		"lists the orders": func(w *world, a *acmeclient.Account, _ *acmeclient.Order) error {
			return errorOf(a.Post(w.ctx, a.URL+"/orders/0", nil, nil))
		},
		"orders": func(w *world, a *acmeclient.Account, _ *acmeclient.Order) error {
			return errorOf(a.NewOrder(w.ctx, "b.test"))
		},
		"gives an authorization up": func(w *world, a *acmeclient.Account, o *acmeclient.Order) error {
			return errorOf(a.Post(w.ctx, o.Authorizations[0], map[string]string{"status": statusDeactivated}, nil))
		},
		"finalizes": func(w *world, a *acmeclient.Account, o *acmeclient.Order) error {
			return a.Finalize(w.ctx, o, newKey())
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				a := w.owner()
				o := w.ready(a, "a.test")
				w.without(1, func() { w.ok(w.changeKey(w.at(2, a), newKey())) })
				w.refused(try(w, a, o), 400, typeMalformed, "not signed by")
			})
		})
	}
}

func TestKeyChangeWaitsForAFinalizeAtItsDoor(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, finalized := w.owner(), make(chan error)
		o := w.ready(a, "a.test")
		w.sealTime.Store(int64(2 * time.Second))
		w.sliceTime.Store(int64(2 * time.Second))
		go func() { finalized <- a.Finalize(w.ctx, o, newKey()) }()
		time.Sleep(time.Second)
		w.ok(w.changeKey(a, newKey()))
		if w.ok(<-finalized); w.validators(o.Request) == 0 {
			t.Error("the order has no entry")
		}
	})
}

func TestAFinalizeWhoseSealAKeyChangeVoidsIsRefusedAtOnce(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key, subject, finalized := w.owner(), newKey(), newKey(), make(chan error)
		o := w.ready(a, "a.test")
		w.sliceTime.Store(int64(2 * time.Second))
		go func() { finalized <- a.Finalize(w.ctx, o, subject) }()
		time.Sleep(time.Second)
		w.ok(w.changeKey(w.at(2, a), key))
		w.refused(<-finalized, 400, typeUnauthorized, "changed to another key")
		a.Key = key
		w.ok(a.Finalize(w.ctx, o, subject))
	})
}

func TestOrderThatHasNotLeftIsFinalizedAgainByTheNewKey(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key, subject := w.owner(), newKey(), newKey()
		o := w.ready(a, "a.test")
		w.refuse(1 << 30)
		w.unsealed(a.Finalize(w.ctx, o, subject))
		w.ok(w.changeKey(a, key))
		a.Key = key
		w.refuse(0)
		time.Sleep(time.Minute)
		if w.ok(a.Finalize(w.ctx, o, subject)); w.validators(o.Request) == 0 {
			t.Error("the order has no entry")
		}
	})
}

func TestFormerKeyReadsNoOrderUnderAMadeUpAccount(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.ok(w.changeKey(a, newKey()))
		a.URL = doorURL(1) + pathAccount + must(request.Thumbprint(spki(newKey())))
		w.refused(a.Poll(w.ctx, o), 400, typeAccountDoesNotExist)
	})
}

func TestNewKeyIsNoAccountOfItsOwn(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		w.ok(w.changeKey(a, key))
		a.Key, a.URL = key, doorURL(1)+pathAccount+must(request.Thumbprint(spki(key)))
		w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 400, typeAccountDoesNotExist)
	})
}

func TestTwoAccountsDoNotGetOneKeyAtOneDoor(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		key, results := newKey(), make(chan error)
		for _, a := range []*acmeclient.Account{w.owner(), w.owner()} {
			go func() { results <- w.changeKey(a, key) }()
		}
		if first, second := <-results, <-results; (first == nil) == (second == nil) {
			t.Errorf("the answers are %v and %v", first, second)
		}
	})
}

// Door 1 has asked a quorum about the new key before door 2's change, and does not hear from door 2.
func TestTwoDoorsDoNotHandAKeyToTwoAccounts(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		key, first, second := newKey(), w.owner(), w.at(2, w.owner())
		var links slowLinks
		for from := range links {
			links[from] = make(chan []byte, 1<<10)
		}
		w.settle()
		w.slowLinks.Store(&links)
		result := make(chan error, 1)
		go func() { result <- w.changeKey(first, key) }()
		w.settle()
		w.ok(w.changeKey(second, key))
		for ; len(result) == 0; time.Sleep(10 * time.Millisecond) {
			for from := 3; from <= 7; from++ {
				for len(links[from]) > 0 {
					w.operator(1).Receive(from, <-links[from])
				}
			}
		}
		w.slowLinks.Store(nil)
		w.refused(<-result, http.StatusConflict, typeMalformed, "new key")
		w.ok(w.changeKey(first, newKey()))
	})
}

// Door 1 has waited for promises while the client gave up on it, and changed to another key at door 2.
func TestAChangeThatWasHeldUpDoesNotCloseTheAccount(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		stalled := w.owner()
		moved, key := w.at(2, stalled), newKey()
		w.settle()
		change := keyChange(stalled, newKey())
		var claim struct{ Signature string }
		w.ok(json.Unmarshal(change, &claim))
		w.lost.Store(&claim.Signature)
		result := make(chan error, 1)
		go func() { result <- errorOf(stalled.Post(w.ctx, stalled.Directory.KeyChange, change, nil)) }()
		w.settle()
		w.ok(w.changeKey(moved, key))
		w.lost.Store(nil)
		w.refused(<-result, http.StatusUnauthorized, typeUnauthorized, "changed to another key")
		moved.Key = key
		w.ok(w.changeKey(moved, newKey()))
	})
}

func TestFirstContactsAtTwoDoors(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		register := func(door int, key crypto.Signer, contact string) *acmeclient.Response {
			a := &acmeclient.Account{Client: w.client(door), Key: key}
			return must(a.Post(w.ctx, a.Directory.NewAccount, map[string]any{"contact": []string{contact}}, nil))
		}
		key := newKey()
		w.without(2, func() { register(1, key, "mailto:a@a.test") })
		if again := register(2, key, "mailto:z@a.test"); again.Status != http.StatusOK || !strings.Contains(string(again.Body), "a@a.test") {
			t.Errorf("registering again gives %d %s", again.Status, again.Body)
		}
	})
}

func TestNewAccountIsAnsweredInTimeWithNoQuorum(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		time.Sleep(time.Second)
		for n := 5; n <= 7; n++ {
			w.stop(n)
		}
		began := time.Now()
		if w.refused(errorOf(w.client(2).Register(w.ctx, a.Key)), 503, typeServerInternal, "too few"); time.Since(began) >= 30*time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestDoorThatLacksAnAccountLearnsAllOfIt(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		var a *acmeclient.Account
		w.without(7, func() {
			a = w.owner()
			key := newKey()
			w.ok(w.changeKey(a, key))
			a.Key = key
			w.ok(w.deactivate(a))
		})
		w.refused(errorOf(w.at(7, a).Post(w.ctx, doorURL(7)+PathDirectory, nil, nil)), 401, typeUnauthorized, "deactivated")
	})
}

// A stock client gives up at a 503, and the quorum may be back in time for the challenge.
func TestDoorWithNoQuorumMakesAnOrder(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		for n := 5; n <= 7; n++ {
			w.stop(n)
		}
		w.ok(errorOf(a.NewOrder(w.ctx, "a.test")))
	})
}

func TestFormerKeySpendsNoneOfTheAccountsAllowance(t *testing.T) {
	inWorld(t, Config{Limits: Limits{Account: 1}}, func(w *world) {
		a, key := w.owner(), newKey()
		w.without(1, func() { w.ok(w.changeKey(w.at(2, a), key)) })
		w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 400, typeMalformed, "not signed by")
		a.Key = key
		w.ok(errorOf(a.NewOrder(w.ctx, "a.test")))
	})
}

func TestABusyDoorAsksNobodyAboutAnAccountAndMissesNoEnd(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		must(a.NewOrder(w.ctx, "a.test"))
		time.Sleep(time.Second)
		door, there := w.operator(1), w.at(2, a)
		w.locked(func() { delete(w.operators, 1) })
		if !door.Accounts.IsCurrent() {
			t.Error("the door has no lease")
		}
		w.ok(w.changeKey(there, newKey()))
		if door.Accounts.IsCurrent() {
			t.Error("the change is confirmed, and a door that missed it trusts its copy")
		}
		w.locked(func() { w.operators[1] = door })
		w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 400, typeMalformed, "not signed by")
	})
}
