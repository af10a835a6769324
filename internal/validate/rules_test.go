package validate

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestBlockedKeyIsRefused(t *testing.T) {
	for name, keyOf := range map[string]func(*request.Request) []byte{
		"subject": func(r *request.Request) []byte { return r.Key },
		"account": func(r *request.Request) []byte { return r.Account },
	} {
		run(t, name, func(w *world) {
			r, path := w.honestSites("a.test"), filepath.Join(t.TempDir(), "list")
			spki := keyOf(r)
			w.must(os.WriteFile(path, fmt.Appendf(nil, "%x\n", sha256.Sum256(spki[len(spki)-32:])), 0o600))
			w.config.BlockedKeys = []string{path}
			w.check(r, outcome{problem: request.BadPublicKey, detail: "weak or leaked"})
		})
	}
}

// TestWeakKeysAreRefused holds accounts to the rule for subject keys, on each way to a yes.
func TestWeakKeysAreRefused(t *testing.T) {
	w := newWorld(t)
	v, stop := w.start()
	defer stop()
	prime := largePrime()
	for want, key := range map[string]any{
		"small order":        append(ed25519.PublicKey{1}, make([]byte, 31)...),
		"exponent":           &rsa.PublicKey{N: prime, E: 3},
		"a prime or a power": &rsa.PublicKey{N: prime, E: 65537},
	} {
		spki, err := x509.MarshalPKIXPublicKey(key)
		w.must(err)
		for _, set := range []func(*request.Request){
			func(r *request.Request) { r.Key = spki },
			func(r *request.Request) { r.Account = spki },
		} {
			r, refused := w.request(request.HTTP01, "a.test"), outcome{problem: request.BadPublicKey, detail: want}
			set(r)
			if verdicts := make(verdicts, 1); v.checkKeyQuickly(spki) != nil { // The slow test is for its caller.
				v.Vouch(w.job(r, verdicts), r.OrderID(w.policy), 1)
				w.expect(verdicts, refused)
			}
		}
		r := w.honestSites("a.test")
		r.Key = spki
		w.expect(w.submit(v, r, urgent), outcome{problem: request.BadPublicKey, detail: want})
		if v.CheckKey(spki) == nil {
			t.Errorf("%s: ACME would take the account", want)
		}
	}
}

func largePrime() *big.Int {
	prime := new(big.Int).Lsh(big.NewInt(3), 2046)
	for prime.SetBit(prime, 0, 1); !prime.ProbablyPrime(0); {
		prime.Add(prime, big.NewInt(2))
	}
	return prime
}

func TestJunkCostsNoSlowTest(t *testing.T) {
	w := newWorld(t)
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	w.must(err)
	junk, good := w.request(request.HTTP01, "nowhere.test"), w.honestSites("a.test")
	junk.Key, err = x509.MarshalPKIXPublicKey(key.Public())
	w.must(err)
	good.Key = junk.Key
	v, stop := w.start()
	defer stop()
	w.expect(w.submit(v, junk, urgent), outcome{problem: request.DNS})
	if !v.Screen(junk).Yes() || !v.primes.Due(junk.Key) {
		t.Error("the key of a request that failed was tested")
	}
	w.expect(w.submit(v, good, urgent), outcome{})
	if v.primes.Due(good.Key) {
		t.Error("the key was not tested, or is not remembered")
	}
}

func writeBlocklist(t *testing.T, keys int) (path string) {
	var list []byte
	for i := range keys {
		list = fmt.Appendf(list, "%x\n", sha256.Sum256(fmt.Append(nil, i)))
	}
	path = filepath.Join(t.TempDir(), "list")
	if err := os.WriteFile(path, list, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestPublicCANeedsDebiansList(t *testing.T) {
	for keys, enough := range map[int]bool{0: false, 10: false, minBlocked: true} {
		if _, err := LoadRules(new(policy.Policy), Config{BlockedKeys: []string{writeBlocklist(t, keys)}}); (err == nil) != enough {
			t.Errorf("with %d keys: %v", keys, err)
		}
	}
}

func TestListsAreReread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "list")
		publish := func(rule string, age time.Duration) {
			list := time.Now().UTC().Add(-age).Format("// VERSION: 2006-01-02_15-04-05_UTC\n") + rule +
				"\n// ===BEGIN PRIVATE DOMAINS===\n// ===END PRIVATE DOMAINS===\n"
			if err := os.WriteFile(path, []byte(list), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		publish("com", 100*24*time.Hour)
		rules, err := LoadRules(&policy.Policy{TestSuffixes: []string{"test"}}, Config{PublicSuffixList: path})
		if err != nil {
			t.Fatal(err)
		}
		var logged bytes.Buffer
		go rules.keepFresh(t.Context(), slog.New(slog.NewTextHandler(&logged, nil)))
		expect := func(known bool, message string) {
			t.Helper()
			time.Sleep(rereadEvery)
			synctest.Wait()
			if err := rules.CheckName("a.brandnew"); (err == nil) != known || !strings.Contains(logged.String(), message) {
				t.Fatalf("the name gets %v, and the log has:\n%s", err, &logged)
			}
		}
		expect(false, "stale")
		publish("brandnew", 0)
		expect(true, "reread")
		publish("<html>", 0)
		expect(true, "cannot be read")
		if err := rules.CheckSuffixList(); err != nil {
			t.Error(err)
		}
	})
}
