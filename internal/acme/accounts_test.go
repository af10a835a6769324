package acme

import (
	"crypto"
	"encoding/json"
	"errors"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/storage/accountstore"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

// at returns the same account at another front door, with no new registration.
func (w *world) at(door int, a *acmeclient.Account) *acmeclient.Account {
	return &acmeclient.Account{Client: w.client(door), Key: a.Key, URL: a.URL}
}

func (w *world) deactivate(a *acmeclient.Account) error {
	return errorOf(a.Post(w.ctx, a.URL, map[string]string{"status": statusDeactivated}, nil))
}

// native returns a channel that gets an operator's verdict on a native request by a key.
func (w *world) native(operator int, key crypto.Signer) <-chan request.Verdict {
	verdict := make(chan request.Verdict, 1)
	w.operator(operator).Submit(validate.Job{
		Request: &request.Request{Method: request.HTTP01, Account: spki(key)},
		Done:    func(v request.Verdict) { verdict <- v },
	})
	return verdict
}

// keyChange returns the inner JWS of a key change, after any edits to its payload.
func keyChange(a *acmeclient.Account, to crypto.Signer, edits ...string) json.RawMessage {
	payload := must(json.Marshal(map[string]any{"account": a.URL, "oldKey": jose.JSONWebKey{Key: a.Key.Public()}}))
	options := (&jose.SignerOptions{EmbedJWK: true}).WithHeader("url", a.Directory.KeyChange)
	signer := must(jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: to}, options))
	return json.RawMessage(must(signer.Sign([]byte(strings.NewReplacer(edits...).Replace(string(payload))))).FullSerialize())
}

func (w *world) changeKey(a *acmeclient.Account, to crypto.Signer, edits ...string) error {
	return errorOf(a.Post(w.ctx, a.Directory.KeyChange, keyChange(a, to, edits...), nil))
}

func TestAccountIsConfirmedOnlyByAQuorum(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		w.stop(5)
		w.stop(6)
		w.stop(7)
		for range 2 {
			w.refused(errorOf(w.client(1).Register(w.ctx, key)), 503, typeServerInternal, "too few operators")
			w.refused(w.deactivate(a), 503, typeServerInternal, "too few operators")
		}
		w.start(5)
		must(w.client(1).Register(w.ctx, key))
		w.ok(w.deactivate(a))
		w.refused(w.deactivate(a), 401, typeUnauthorized, "deactivated")
	})
}

func TestAccountsAndDeactivationsOutliveAnyTwoDisks(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		old := w.backUp(2)
		w.stop(6)
		w.stop(7)
		a, closed := w.owner(), w.owner()
		must(a.Post(w.ctx, a.URL, map[string]any{"contact": []string{"mailto:a@a.test"}}, nil))
		w.ok(w.deactivate(closed))
		w.restartFrom(1, t.TempDir())
		w.restartFrom(2, old)
		w.start(6)
		w.start(7)
		check := func() {
			for door := range w.policy.Members().All() {
				there := w.at(door, closed)
				w.refused(errorOf(there.NewOrder(w.ctx, "a.test")), 401, typeUnauthorized, "deactivated")
				w.refused(errorOf(there.Register(w.ctx, closed.Key)), 401, typeUnauthorized, "deactivated")
				if v := <-w.native(door, closed.Key); v.Yes() || !v.Final || !strings.Contains(v.Detail, "deactivated") {
					t.Errorf("operator %d says %+v to a native request", door, v)
				}
				var got accountObject
				must(w.at(door, a).Post(w.ctx, doorURL(door)+pathAccount+path.Base(a.URL), nil, &got))
				if v := <-w.native(door, a.Key); !v.Yes() || !slices.Equal(got.Contact, []string{"mailto:a@a.test"}) {
					t.Errorf("operator %d has the open account as %+v, and says %+v", door, got, v)
				}
			}
		}
		check()
		for _, n := range []int{3, 5, 1} { // the copies are made up each time
			time.Sleep(2 * time.Minute)
			w.restartFrom(n, t.TempDir())
			w.restartFrom(n+1, t.TempDir())
		}
		check()
	})
}

func TestNoYesBeforeTheDeactivationsAreKnown(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		closed := w.owner()
		w.ok(w.deactivate(closed))
		for n := 2; n <= 4; n++ {
			w.stop(n)
		}
		w.restartFrom(1, t.TempDir())
		refused, open := w.native(1, closed.Key), w.native(1, newKey())
		if time.Sleep(time.Minute); len(refused)+len(open) > 0 {
			t.Fatal("an operator gave a verdict after hearing from three peers")
		}
		w.start(2)
		if no, yes := <-refused, <-open; no.Yes() || !yes.Yes() {
			t.Errorf("after the recovery it says %+v and %+v", no, yes)
		}
	})
}

func TestDeactivationDuringValidationStopsTheYes(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		verdict := w.native(3, a.Key) // it takes nativeTime
		w.ok(w.deactivate(a))
		if v := <-verdict; v.Yes() {
			t.Error("the operator said yes")
		}
	})
}

func TestDamagedAccountsAreNamedAndFetchedAgain(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, closed := w.owner(), w.owner()
		w.ok(w.deactivate(closed))
		folder := func(n int) string { return filepath.Join(w.dirs[n], accountstore.Folder) }
		cutShort := func(n int) {
			for _, file := range must(os.ReadDir(folder(n))) {
				w.ok(os.Truncate(filepath.Join(folder(n), file.Name()), 0))
			}
		}
		w.stop(1)
		cutShort(1)
		if err := runner.Check(w.dirs[1]); err == nil || !strings.Contains(err.Error(), folder(1)+" is damaged") {
			t.Errorf("the check of files cut short says %v", err)
		}
		w.start(1)
		cutShort(2) // under a running operator, which has these accounts in memory
		later := must(w.client(2).Register(w.ctx, newKey()))
		must(w.at(2, a).NewOrder(w.ctx, "a.test"))
		if err := runner.Check(w.dirs[2]); err == nil || !strings.Contains(err.Error(), folder(2)+" is damaged") {
			t.Errorf("the check of a running operator says %v", err)
		}
		w.stop(2)
		w.start(2)
		must(w.at(2, later).NewOrder(w.ctx, "a.test"))
		for door := 1; door <= 2; door++ {
			must(w.at(door, a).NewOrder(w.ctx, "a.test"))
			w.refused(errorOf(w.at(door, closed).NewOrder(w.ctx, "a.test")), 401, typeUnauthorized, "deactivated")
			if err := runner.Check(w.dirs[door]); err == nil || !strings.Contains(err.Error(), "was damaged") {
				t.Errorf("afterwards the check says %v", err)
			}
		}
		w.ok(runner.Check(w.dirs[3]))
	})
}

// No call needs the account in the damaged table, and nothing is written.
func TestAStartFindsDamageToAccountsThatNobodyReads(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.restartFrom(1, w.dirs[1]) // An opening makes a table of the log.
		w.owner()
		time.Sleep(time.Minute)
		w.stop(1)
		oldest := must(filepath.Glob(filepath.Join(w.dirs[1], accountstore.Folder, "0*.sst")))[0]
		data := must(os.ReadFile(oldest))
		data[20] ^= 1
		w.ok(os.WriteFile(oldest, data, 0o600))
		if runner.Check(w.dirs[1]) == nil {
			t.Fatal("the change is no damage")
		}
		w.start(1)
		time.Sleep(10 * time.Second)
		if err := runner.Check(w.dirs[1]); !w.operator(1).Accounts.IsCopied() || err != nil {
			t.Errorf("it has all accounts (%t), and the check says %v", w.operator(1).Accounts.IsCopied(), err)
		}
		must(a.NewOrder(w.ctx, "a.test"))
	})
}

func TestAnEarlierReleasesDamagedAccountsAreNamedUntilTheyAreFetchedAgain(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		for n := 1; n <= 4; n++ {
			w.stop(n)
		}
		w.dirs[1] = t.TempDir()
		w.ok(os.WriteFile(filepath.Join(w.dirs[1], accountstore.OldFile), nil, 0o600))
		w.start(1)
		time.Sleep(time.Second)
		if err := w.operator(1).Damage(); !errors.Is(err, accountstore.ErrDamaged) {
			t.Errorf("its health says %v", err)
		}
		w.start(2)
		w.start(3)
		time.Sleep(time.Minute)
		w.ok(w.operator(1).Damage())
		must(a.NewOrder(w.ctx, "a.test"))
	})
}

func TestKeyChange(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, other, second := w.owner(), w.owner(), newKey()
		first := w.at(1, a)
		ready, pending := w.ready(a, "a.test"), must(a.NewOrder(w.ctx, "b.test"))

		w.refused(w.changeKey(a, other.Key), 409, typeMalformed, "an account's")
		w.refused(w.changeKey(a, a.Key), 409, typeMalformed, "an account's")
		w.refused(w.changeKey(a, second, a.URL, other.URL), 400, typeMalformed, "another account")
		w.refused(errorOf(a.Post(w.ctx, a.Directory.KeyChange, keyChange(other, second, other.URL, a.URL), nil)), 400, typeMalformed, "oldKey")
		var forged, genuine map[string]string
		w.ok(json.Unmarshal(keyChange(a, second), &forged))
		w.ok(json.Unmarshal(keyChange(a, newKey()), &genuine))
		forged["signature"] = genuine["signature"]
		w.refused(errorOf(a.Post(w.ctx, a.Directory.KeyChange, forged, nil)), 400, typeMalformed, "inner JWS")
		w.ok(w.changeKey(a, second))
		w.ok(w.changeKey(a, second)) // as if the answer had been lost
		w.refused(w.changeKey(a, newKey()), 400, typeMalformed, "not signed by")

		a.Key = second
		third := newKey()
		w.ok(w.changeKey(a, third))
		a.Key = third
		w.restartFrom(2, t.TempDir())
		if found := must(w.client(2).Register(w.ctx, third)); path.Base(found.URL) != path.Base(a.URL) {
			t.Errorf("the new key has the account %s, not %s", found.URL, a.URL)
		}
		w.refused(errorOf(w.at(2, first).NewOrder(w.ctx, "a.test")), 400, typeMalformed, "not signed by")
		w.refused(errorOf(w.client(2).Register(w.ctx, first.Key)), 401, typeUnauthorized, "another key")
		w.refused(first.Finalize(w.ctx, ready, newKey()), 400, typeMalformed, "not signed by")
		if v := <-w.native(2, second); v.Yes() {
			t.Error("a former key is still good natively")
		}

		// Orders from before go on, and CAA still knows the account by its URL.
		w.site = func(_ int, c validate.Challenge) (request.Verdict, time.Duration) {
			if c.Account != path.Base(a.URL) || c.Thumbprint != must(request.Thumbprint(spki(third))) {
				t.Errorf("a challenge was tried for %+v", c)
			}
			return request.Verdict{}, 0
		}
		w.ok(a.Validate(w.ctx, pending, request.DNS01))
		for _, o := range []*acmeclient.Order{ready, pending, w.ready(a, "c.test")} {
			if w.ok(a.Finalize(w.ctx, o, newKey())); w.validators(o.Request) != w.policy.Members() {
				t.Errorf("validated by %v", w.validators(o.Request))
			}
		}
		w.ok(w.deactivate(a))
		if v := <-w.native(2, third); v.Yes() {
			t.Error("a deactivated account's last key is still good natively")
		}
	})
}
