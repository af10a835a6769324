package acme

import (
	"bytes"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
)

func TestACustomersNewKeyUnbindsWhatItsOldOneBound(t *testing.T) {
	inWorld(t, Config{Overrides: []Override{bighost}}, func(w *world) {
		early, thief, good, renewed := w.owner(), w.owner(), w.owner(), bighost
		renewed.Key = strings.Repeat("n", 44)
		expect := func(under Override, want ...bool) {
			t.Helper()
			s := w.operator(1).server
			s.SetLimits(Config{Overrides: []Override{under}})
			for i, a := range []*acmeclient.Account{early, thief, good} {
				if _, bound := s.limits.overrideOf(path.Base(a.URL)); bound != want[i] {
					t.Errorf("under key %.1s, account %d is bound: %v", under.Key, i, bound)
				}
			}
		}
		w.stop(1) // An earlier release's file names no key.
		w.ok(os.WriteFile(filepath.Join(w.dirs[1], "customers"), []byte(path.Base(early.URL)+" bighost\n"), 0o600))
		w.start(1)
		w.ok(w.bind(thief, thief, bighost, ""))
		w.ok(w.bind(good, good, bighost, ""))
		expect(bighost, true, true, true)
		expect(renewed, false, false, false)
		w.ok(w.bind(good, good, renewed, ""))
		w.stop(1)
		w.start(1)
		expect(renewed, false, false, true)
		w.ok(CheckCustomers(w.dirs[1]))
	})
}

func TestDamageGivesNoAccountItsCustomersNewKey(t *testing.T) {
	inWorld(t, Config{Overrides: []Override{bighost}}, func(w *world) {
		thief, good, renewed, file := w.owner(), w.owner(), bighost, filepath.Join(w.dirs[1], "customers")
		renewed.Key = strings.Repeat("n", 44)
		renew := func() { w.operator(1).server.SetLimits(Config{Overrides: []Override{renewed}}) }
		w.ok(w.bind(thief, thief, bighost, ""))
		renew()
		w.ok(w.bind(good, good, renewed, ""))
		w.stop(1)
		w.ok(os.WriteFile(file, bytes.Replace(must(os.ReadFile(file)), []byte("key "), []byte("key!"), 1), 0o600))
		w.start(1)
		renew()
		for a, want := range map[*acmeclient.Account]bool{thief: false, good: true} {
			if _, bound := w.operator(1).server.limits.overrideOf(path.Base(a.URL)); bound != want {
				w.t.Errorf("an account is bound: %v", bound)
			}
		}
		if CheckCustomers(w.dirs[1]) == nil {
			w.t.Error("the damage is not named")
		}
		w.ok(os.Remove(file + ".damaged"))
		w.ok(w.bind(thief, thief, renewed, ""))
		w.ok(CheckCustomers(w.dirs[1]))
	})
}
