package acme

import (
	"archive/zip"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/storage/accountstore"
)

// oldKey returns one of the keys of an account in testdata/dae14858-accounts.zip.
func oldKey(name string, n int) *ordertest.Key { return ordertest.NewKey(name, n) }

func oldID(name string) string { return oldKey(name, 0).Thumbprint }

const noKey = -1

// oldAccounts has the key that acts for each of them after the import, or noKey.
var oldAccounts = map[string]int{
	"open": 0, "changed": 2, "unbacked": 1, "promised": 1, "at one": 1, "deactivated": noKey, "changed, deactivated": noKey,
	"disputed": noKey, "split": noKey, "closed by a former key": noKey, "unsigned": noKey,
}

// upgradeAccounts starts every operator on the accounts that the last release left it. They can submit nothing until the result is called.
func (w *world) upgradeAccounts() (begin func()) {
	files := must(zip.OpenReader("testdata/dae14858-accounts.zip"))
	defer files.Close()
	w.endings.paused.Store(true)
	for n := range w.policy.Members().All() {
		w.stop(n)
	}
	for n := range w.policy.Members().All() {
		w.dirs[n] = w.t.TempDir()
		w.ok(os.CopyFS(w.dirs[n], must(fs.Sub(files, fmt.Sprint(n)))))
		w.start(n)
	}
	time.Sleep(time.Second)
	return func() {
		w.endings.paused.Store(false)
		time.Sleep(time.Minute)
	}
}

func (w *world) checkOldAccounts(at ...int) {
	w.t.Helper()
	for _, n := range at {
		keys := w.operator(n).Accounts
		for name, want := range oldAccounts {
			a, err := account.ByID(keys, oldID(name))
			if err != nil || a.Closed != (want == noKey) || want != noKey && !slices.Equal(a.Key, oldKey(name, want).SPKI) {
				w.t.Errorf("operator %d has %q with %d changes, closed (%t): %v", n, name, len(a.Changes), a.Closed, err)
			} else if got := must(account.ContactsOf(keys, &a)).Contacts.URLs; name != "unsigned" && !slices.Equal(got, []string{"mailto:last@a.test"}) {
				w.t.Errorf("operator %d has the contacts %v for %q", n, got, name)
			}
		}
		if err := keys.Importing(); err != nil {
			w.t.Errorf("operator %d says: %v", n, err)
		}
	}
}

func TestTheImportKeepsEveryAccountOfTheLastRelease(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		begin := w.upgradeAccounts()
		if w.operator(2).Accounts.Importing() == nil {
			t.Error("health does not show the import")
		}
		begin()
		w.checkOldAccounts(1, 2, 3, 4, 5, 6, 7)
		for n := 1; n <= 2; n++ { // One operator's word closes it only there, as before.
			if a := must(account.ByID(w.operator(n).Accounts, oldID("unsigned at one"))); a.Closed != (n == 1) {
				t.Errorf("at operator %d, closed is %t", n, a.Closed)
			}
		}

		w.restartFrom(1, w.dirs[1])
		w.restartFrom(2, t.TempDir())
		time.Sleep(time.Minute)
		w.checkOldAccounts(1, 2)
	})
}

func TestTheImportNeedsOnlyFiveOperators(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		begin := w.upgradeAccounts()
		w.stop(1)
		w.stop(2)
		begin()
		for _, name := range []string{"changed", "changed, deactivated", "unbacked", "disputed", "promised", "unsigned"} {
			if a, err := account.ByID(w.operator(3).Accounts, oldID(name)); err != nil || a.Closed != (oldAccounts[name] == noKey) {
				t.Errorf("%q is closed (%t): %v", name, a.Closed, err)
			}
		}
	})
}

func TestAnOldEndingBarsItsKeysUntilItIsImported(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.upgradeAccounts()
		for _, k := range []*ordertest.Key{oldKey("changed", 0), oldKey("changed", 1), oldKey("changed", 2), oldKey("deactivated", 0)} {
			if _, err := account.ByKey(w.operator(1).Accounts, k.Thumbprint); !errors.Is(err, account.ErrImporting) {
				t.Errorf("it says %v", err)
			}
		}
		must(account.ByID(w.operator(1).Accounts, oldID("open")))
	})
}

// Operator 7 was down under the last release, and has only the registrations that it has copied since.
func TestADoorThatMissedAnOldEndingObeysNoFormerKey(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		begin := w.upgradeAccounts()
		w.restartFrom(7, t.TempDir())
		time.Sleep(5 * time.Second)
		as := func(name string, n int) *acmeclient.Account {
			return &acmeclient.Account{Client: w.client(7), Key: oldKey(name, n).Signer(), URL: doorURL(7) + pathAccount + oldID(name)}
		}
		for _, name := range []string{"changed", "deactivated", "unsigned"} {
			w.refused(w.setContacts(as(name, 0), "mailto:thief@a.test"), http.StatusServiceUnavailable, typeServerInternal, "last release")
		}
		present := as("changed", 2)
		w.refused(errorOf(present.Post(w.ctx, present.URL, nil, nil)), http.StatusServiceUnavailable, typeServerInternal, "last release")
		w.refused(errorOf(w.client(7).Register(w.ctx, present.Key)), http.StatusServiceUnavailable, typeServerInternal, "last release")

		w.ready(as("open", 0), "a.test") // Other accounts do not wait.
		must(w.client(7).Register(w.ctx, newKey()))
		begin()
		w.wantContacts(present, "mailto:last@a.test")
	})
}

func TestTheImportIsNotDoneBeforeItsLastSliceIsSigned(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		begin := w.upgradeAccounts()
		w.restartFrom(7, t.TempDir())
		w.endings.unsignedFor.Store(7)
		begin()
		thief := &acmeclient.Account{Client: w.client(7), Key: oldKey("changed", 0).Signer(), URL: doorURL(7) + pathAccount + oldID("changed")}
		w.refused(errorOf(thief.NewOrder(w.ctx, "a.test")), http.StatusServiceUnavailable, typeServerInternal, "last release")
		w.endings.unsignedFor.Store(0)
		time.Sleep(5 * time.Second)
		w.refused(errorOf(thief.NewOrder(w.ctx, "a.test")), http.StatusBadRequest, typeMalformed)
		owner := &acmeclient.Account{Client: thief.Client, Key: oldKey("changed", 2).Signer(), URL: thief.URL}
		must(owner.NewOrder(w.ctx, "a.test"))
	})
}

// A stock client exits at a 503, and a door is at its busiest when it has just come back.
func TestADoorWithNoRoomWaitsForItsPeersWordOnAKey(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.upgradeAccounts()
		w.room.Store(new(serve.Full))
		w.owner()
	})
}

// The thief has every former key, and operators 6 and 7, which endorse anything and take any stance.
func TestAThiefWithFormerKeysWinsNothingInTheImport(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		begin, thief := w.upgradeAccounts(), ordertest.NewKey("thief")
		var tries []*ending.Ending
		for name, present := range oldAccounts {
			for n := range max(present, 1) {
				k := oldKey(name, n)
				if name == "open" || name == "at one" { // No change of these was confirmed.
					continue
				}
				tries = append(tries, k.ChangeTo(k.Thumbprint, thief), thief.ChangeTo(thief.Thumbprint, k))
				if present != noKey {
					tries = append(tries, k.Deactivate(k.Thumbprint), ending.Unsigned(k.Thumbprint, k.Thumbprint))
				}
			}
		}
		tries = append(tries, ending.Unsigned(oldID("open"), oldID("open")), oldKey("promised", 0).ChangeTo(oldID("promised"), oldKey("promised", 2)),
			oldKey("disputed", 0).ChangeTo(oldID("disputed"), oldKey("disputed", 1)), thief.ChangeTo(thief.Thumbprint, oldKey("changed", 2)))
		for _, e := range tries {
			for kind := account.NoEnd; kind <= account.Deactivated; kind++ {
				if yeses := w.vouchersBesideLiars(e, account.Stance{Kind: kind, Next: e.NextThumbprint}); yeses > 2 {
					t.Errorf("with liars of stance %d, %d honest operators vouch for %+v", kind, yeses, e)
				}
			}
		}
		begin()
		w.checkOldAccounts(1, 7)
	})
}

func (w *world) vouchersBesideLiars(e *ending.Ending, lie account.Stance) (yeses int) {
	poll := func(thumbprint string) account.Stances {
		all := account.Stances{6: lie, 7: lie}
		for n := 1; n <= 5; n++ {
			m := account.New(account.Config{Policy: w.policy, Self: n, Keys: w.operator(n).Accounts})
			all[n] = m.Poll(thumbprint)[n]
		}
		return all
	}
	for n := 1; n <= 5; n++ {
		if account.Vouch(w.operator(n).Accounts, w.policy, poll, e) {
			yeses++
		}
	}
	return yeses
}

// The first release kept no signatures. Three operators know of each deactivation, and the rest have to ask them.
func TestTheImportTakesMoreUnsignedDeactivationsThanOnePollHolds(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		const accounts = 4500
		for n := 1; n <= 3; n++ {
			dir := t.TempDir()
			db := must(bbolt.Open(filepath.Join(dir, accountstore.OldFile), 0o600, nil))
			w.ok(errors.Join(db.Update(func(tx *bbolt.Tx) (err error) {
				must(tx.CreateBucket([]byte("accounts")))
				relayed := must(tx.CreateBucket([]byte("relayed")))
				for i := range accounts {
					err = cmp.Or(err, relayed.Put(append([]byte(oldKey("closed", i).Thumbprint), 4), nil))
				}
				return err
			}), db.Close()))
			w.restartFrom(n, dir)
		}
		time.Sleep(2 * time.Minute)
		if err := w.operator(1).Accounts.Importing(); err != nil || !must(account.ByID(w.operator(7).Accounts, oldID("closed"))).Closed {
			t.Errorf("the import is not done: %v", err)
		}
	})
}
