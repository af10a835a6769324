package owner

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// Here a certificate lasts for 14 batches, so an hour stands for a day.
const day = time.Hour

// simulateDays is simulate with batches that close by themselves. They reject
// the names in w.bad.
func simulateDays(t *testing.T, name string, test func(*world)) {
	simulateDaysBy(t, name, issuertest.NewSliced, test)
}

func simulateDaysBy(t *testing.T, name string, newIssuer func(testing.TB, policy.Policy) *issuertest.Issuer, test func(*world)) {
	simulateBy(t, name, newIssuer, policy.Policy{WindowLength: 14}, closingByItself(test))
}

// simulateInstant has certificates that come at once, in the standalone form, and last for 14 batches.
func simulateInstant(t *testing.T, name string, test func(*world)) {
	simulateUnder(t, name, policy.Policy{WindowLength: 14, Instant: true}, closingByItself(test))
}

func closingByItself(test func(*world)) func(*world) {
	return func(w *world) {
		w.issuer.AtOnce = func(r *request.Request) policy.Set {
			if _, bad := w.bad.Load(r.Names[0]); bad {
				return 0
			}
			return issuertest.Everyone
		}
		ctx, stop := context.WithCancel(w.Context())
		var closing sync.WaitGroup
		closing.Go(func() {
			for batch := uint64(0); ; batch++ {
				select {
				case <-ctx.Done():
					return
				case <-time.After(time.Until(w.Policy.Close(batch))):
				}
				w.issuer.Publish(issuertest.Everyone)
			}
		})
		defer closing.Wait()
		defer stop()
		test(w)
	}
}

// request makes a site for each name, in one batch, and returns their folder.
func (w *world) request(names ...string) string {
	w.Helper()
	top := w.TempDir()
	var running sync.WaitGroup
	for _, name := range names {
		job := w.Job
		job.Names, job.Dir, job.Progress = []string{filepath.Base(name)}, filepath.Join(top, name), new(strings.Builder)
		running.Go(func() {
			if _, err := Run(w.Context(), job); err != nil {
				w.Error(err)
			}
		})
	}
	running.Wait()
	return top
}

// renew returns the results, by the last part of their directories.
func (w *world) renew(r Renewal, dirs ...string) map[string]Result {
	w.Helper()
	results, err := w.tryRenew(w.Context(), r, dirs...)
	if err != nil {
		w.Fatal(err)
	}
	return results
}

func (w *world) tryRenew(ctx context.Context, r Renewal, dirs ...string) (map[string]Result, error) {
	results := make(map[string]Result)
	r.Options, r.Dirs, r.Report = w.Options, dirs, func(result Result) {
		if _, twice := results[filepath.Base(result.Dir)]; twice {
			w.Errorf("%s has two results", result.Dir)
		}
		results[filepath.Base(result.Dir)] = result
	}
	return results, Renew(ctx, r)
}

func (w *world) wantState(result Result, state State, phrase string) {
	w.Helper()
	if result.State != state || !strings.Contains(result.Error, phrase) {
		w.Errorf("got %+v, want %s with %q", result, state, phrase)
	}
}

func certificateIn(path ...string) *mtc.Certificate {
	return must(mtc.ParseCertificate(must(userfile.Load(filepath.Join(path...), userfile.Certificate))))
}

// served checks that the files which servers read have their keys, and returns
// the certificate of server.pem.
func (w *world) served(dir string) *mtc.Certificate {
	w.Helper()
	pairs := [][2]string{{serverFile, serverFile}, {certificateFile, keyFile}}
	for _, file := range must(os.ReadDir(filepath.Join(dir, keptDir))) {
		pairs = append(pairs, [2]string{filepath.Join(keptDir, file.Name()), filepath.Join(keptDir, file.Name())})
	}
	for _, pair := range pairs {
		if _, err := tls.LoadX509KeyPair(filepath.Join(dir, pair[0]), filepath.Join(dir, pair[1])); err != nil {
			w.Errorf("%s: %v", pair, err)
		} else if mode := must(os.Stat(filepath.Join(dir, pair[1]))).Mode(); mode != 0o600 {
			w.Errorf("%s has mode %v", pair[1], mode)
		}
	}
	return certificateIn(dir, serverFile)
}

func snapshot(dir string) map[string]string {
	files := make(map[string]string)
	must(0, filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			files[must(filepath.Rel(dir, path))] = string(must(os.ReadFile(path)))
		}
		return err
	}))
	return files
}

func put(text string, path ...string) {
	must(0, os.MkdirAll(filepath.Dir(filepath.Join(path...)), 0o755))
	must(0, os.WriteFile(filepath.Join(path...), []byte(text), 0o600))
}

func TestRenewsWhatIsDue(t *testing.T) {
	simulateDays(t, "folders of folders", func(w *world) {
		names := []string{"a.test", "shop/b.test", "shop/eu/bad.test"}
		for i := range 9 {
			names = append(names, fmt.Sprintf("many/site%d.test", i))
		}
		top := w.request(names...)
		must(0, os.Symlink(top, filepath.Join(top, "loop")))
		before, dues := snapshot(top), make(map[time.Time]bool)
		for _, result := range w.renew(Renewal{}, top, filepath.Join(top, "shop")) {
			w.wantState(result, NotDue, "")
			if left := result.NotAfter.Sub(result.Due); left < 15*day*3/7-time.Second || left > 15*day*4/7+time.Second {
				w.Errorf("%s is due with %v left", result.Dir, left)
			}
			dues[result.Due] = true
		}
		if len(dues) < 8 || !maps.Equal(before, snapshot(top)) {
			w.Errorf("%d sites are due at %d times, or a run with nothing to do changed files", len(names), len(dues))
		}

		w.bad.Store("bad.test", true)
		time.Sleep(8 * day)
		results := w.renew(Renewal{}, top)
		if w.wantState(results["bad.test"], Failed, "saw another value"); results["bad.test"].Urgent || len(results) != len(names) {
			w.Errorf("got %+v", results)
		}
		delete(results, "bad.test")
		for _, result := range results {
			if w.wantState(result, Renewed, ""); !result.NotAfter.Equal(results["a.test"].NotAfter) {
				w.Errorf("%s came in another batch", result.Dir)
			}
		}
		w.wantSaid("Renewing 12 of 12 sites: 11 acknowledged, 1 done. Waiting: batch 9 closes")

		time.Sleep(4*day + day/2)
		if result := w.renew(Renewal{}, top)["bad.test"]; !result.Urgent {
			w.Errorf("got %+v", result)
		}
		w.bad.Clear()
		w.wantState(w.renew(Renewal{}, top)["bad.test"], Renewed, "")
	})
	simulateDays(t, "a name was added to the settings", func(w *world) {
		dir := filepath.Join(w.request("a.test"), "a.test")
		edited := fmt.Sprintf("\ufeff# ours\r\nnames = ['WWW.a.test', 'a.test']\r\nwebroot = %q\r\n", w.root)
		put(edited, dir, settingsFile)
		time.Sleep(2 * day)
		if w.renew(Renewal{}, dir); len(certificateIn(dir, certificateFile).Names) != 2 || len(w.served(dir).Names) != 1 {
			w.Error("it was not renewed, or the name that works has a certificate that no browser knows")
		}
		time.Sleep(day + day/8)
		w.renew(Renewal{}, dir)
		if names := w.served(dir).Names; len(names) != 2 || snapshot(dir)[settingsFile] != edited {
			w.Errorf("server.pem has %v, or the settings were written again", names)
		}
	})
	simulateDays(t, "a later request that fails changes no settings", func(w *world) {
		w.Dir = filepath.Join(w.request("a.test"), "a.test")
		w.Names = []string{"typo.test"}
		w.bad.Store("typo.test", true)
		if _, err := Run(w.Context(), w.Job); err == nil {
			w.Fatal("it was issued")
		}
		w.wantState(w.renew(Renewal{Force: true}, w.Dir)["a.test"], Renewed, "")
	})
}

func TestKeepsWhatClientsNeed(t *testing.T) {
	simulateDays(t, "a new key at each renewal", func(w *world) {
		w.NewKey = true
		dir := filepath.Join(w.request("a.test"), "a.test")
		keys := make(map[string]bool)
		for range 40 {
			w.renew(Renewal{}, dir)
			cert := w.served(dir)
			if age := time.Since(cert.NotBefore) - w.Policy.Period; age > 11*day || age < day && len(keys) > 0 {
				w.Errorf("server.pem is %v old", age)
			}
			keys[string(cert.PublicKey)] = true
			if kept := must(filepath.Glob(filepath.Join(dir, keptDir, "*[0-9].pem"))); len(kept) > 3 {
				w.Errorf("expired certificates are kept: %v", kept)
			}
			time.Sleep(day)
		}
		if len(keys) < 5 {
			w.Errorf("%d keys in 40 days", len(keys))
		}
	})
	simulateDaysBy(t, "in format 2 the standalone form, for the first day", issuertest.New, func(w *world) {
		honest := maps.Clone(w.net.Handlers)
		var down atomic.Bool
		for operator, handler := range honest {
			w.net.Handlers[operator] = http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if down.Load() && strings.Contains(r.URL.Path, "/windows/") {
					http.NotFound(out, r)
				} else {
					handler.ServeHTTP(out, r)
				}
			})
		}
		down.Store(true)
		dir := filepath.Join(w.request("a.test"), "a.test")
		if _, has := snapshot(dir)[standaloneFile]; has || len(w.served(dir).Signatures) > 0 {
			w.Error("there is a standalone form, with no source for it")
		}
		down.Store(false)
		w.renew(Renewal{}, dir)
		for _, cert := range []*mtc.Certificate{w.served(dir), certificateIn(dir, standaloneFile)} {
			if err := window.VerifyStandalone(w.Policy, cert); err != nil {
				w.Error(err)
			}
		}
		time.Sleep(day + day/8)
		if w.renew(Renewal{}, dir); len(w.served(dir).Signatures) > 0 {
			w.Error("the standalone form is served after a day")
		}
	})
	simulate(t, "renewed on its first day", func(w *world) {
		first := w.issue()
		if w.issue(); w.served(w.Dir).Index != first.Index {
			w.Error("the certificate that browsers have heard of is out of service")
		}
	})
	simulate(t, "renewed twice in a day", func(w *world) {
		first := w.issue()
		for range 25 {
			w.issuer.RunBatch(w.Context(), 0)
		}
		w.issue()
		w.issue()
		if certificateIn(w.Dir, previousFile).Index != first.Index || w.served(w.Dir).Index != first.Index {
			w.Error("the only certificate that is a day old is neither in previous.pem nor served")
		}
	})
}

// Each subset of the files that a renewal changes stands for a crash: once the
// certificate is kept, the order in which the rest reach the disk is not fixed.
func TestRecoversFromACrashAnywhere(t *testing.T) {
	simulateDays(t, "while changing the key", func(w *world) {
		dir := filepath.Join(w.request("a.test"), "a.test")
		time.Sleep(2 * day)
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		w.wantState(must(w.tryRenew(ctx, Renewal{Force: true, NewKey: true}, dir))["a.test"], Failed, "resume")
		before := snapshot(dir)
		w.wantState(w.renew(Renewal{}, dir)["a.test"], Renewed, "")
		after := snapshot(dir)
		if after[keyFile] != before[nextKeyFile] || w.issuer.Store.Latest().Number != 3 {
			w.Fatal("the interrupted request was not resumed")
		}

		steps := [][]string{{keyFile, nextKeyFile}, {previousFile}, {certificateFile}, {standaloneFile}}
		for done := range 1 << len(steps) {
			crashed := maps.Clone(after)
			crashed[pendingFile], crashed[".server.pem123"] = before[pendingFile], "half a key"
			for i, step := range steps {
				for _, file := range step {
					if done>>i&1 == 0 && before[file] != "" {
						crashed[file] = before[file]
					} else if done>>i&1 == 0 {
						delete(crashed, file)
					}
				}
			}
			copied := filepath.Join(w.TempDir(), "a.test")
			for file, text := range crashed {
				put(text, copied, file)
			}
			if w.wantState(w.renew(Renewal{}, copied)["a.test"], NotDue, ""); !maps.Equal(snapshot(copied), after) {
				w.Errorf("after steps %04b, it has %v", done, slices.Sorted(maps.Keys(snapshot(copied))))
			}
		}
	})
	simulateDays(t, "damaged files", func(w *world) {
		dir := filepath.Join(w.request("a.test"), "a.test")
		whole := snapshot(dir)
		for file, text := range whole {
			if file == keyFile || !strings.HasSuffix(file, ".pem") {
				continue
			}
			put(text[:len(text)-40], dir, file)
			if w.renew(Renewal{}, dir); !maps.Equal(snapshot(dir), whole) {
				w.Errorf("%s was not repaired", file)
			}
		}
	})
}

func TestKeyFilesTakeThePermissionsOfKeyPEM(t *testing.T) {
	simulateDays(t, "through a change of key", func(w *world) {
		dir := filepath.Join(w.request("a.test"), "a.test")
		must(0, os.Chmod(filepath.Join(dir, keyFile), 0o640))
		w.renew(Renewal{Force: true, NewKey: true}, dir)
		time.Sleep(2 * day) // server.pem then has the new key
		w.renew(Renewal{}, dir)
		for file, want := range map[string]fs.FileMode{keyFile: 0o640, serverFile: 0o640, accountFile: 0o600} {
			if mode := must(os.Stat(filepath.Join(dir, file))).Mode(); mode != want {
				w.Errorf("%s has mode %v, want %v", file, mode, want)
			}
		}
	})
}

func TestReload(t *testing.T) {
	simulateDays(t, "once for all sites, and until it works", func(w *world) {
		log, broken := filepath.Join(w.TempDir(), "log"), filepath.Join(w.TempDir(), "broken")
		w.Reload = fmt.Sprintf("test ! -e %q && n=0 && while read -r site; do n=$((n+1)); done && echo $n >> %q", broken, log)
		top := w.request("a.test", "b.test")
		time.Sleep(2 * day)
		w.renew(Renewal{}, top)
		put("", log)
		put("", broken)
		if _, err := w.tryRenew(w.Context(), Renewal{Force: true}, top); !errors.As(err, new(ReloadError)) {
			w.Errorf("got %v", err)
		}
		must(0, os.Remove(broken))
		for range 2 {
			w.renew(Renewal{}, top)
		}
		if got := string(must(os.ReadFile(log))); got != "2\n" {
			w.Errorf("the command was run for these numbers of sites: %q", got)
		}
	})
}

func TestDirectoryWithNoSettings(t *testing.T) {
	for _, ownKey := range []bool{true, false} {
		simulateDays(t, fmt.Sprint("own key ", ownKey), func(w *world) {
			made := snapshot(filepath.Join(w.request("a.test"), "a.test"))
			dir := filepath.Join(w.TempDir(), "a.test")
			put(made[certificateFile], dir, certificateFile)
			adopt := Renewal{Challenge: w.Challenge}
			if ownKey {
				put(made[keyFile], dir, keyFile)
				put(made[accountFile], dir, accountFile)
			} else {
				w.wantState(w.renew(adopt, dir)["a.test"], Failed, "add the --account")
				adopt.Account = w.file([]byte(made[accountFile]))
				adopt.Key = adopt.Account
				if w.wantState(w.renew(adopt, dir)["a.test"], Failed, "add the --key or --csr"); snapshot(dir)[serverFile] != "" {
					w.Error("there is a server.pem, with no key for it")
				}
				adopt.Key = w.file([]byte(made[keyFile]))
			}
			first := certificateIn(dir, certificateFile)
			w.wantState(w.renew(Renewal{}, dir)["a.test"], Failed, "add --standalone, --webroot or --dns-hook")
			w.wantState(w.renew(adopt, dir)["a.test"], NotDue, "")
			for _, r := range []Renewal{adopt, {}} {
				must(tls.LoadX509KeyPair(filepath.Join(dir, serverFile), filepath.Join(dir, serverFile)))
				time.Sleep(8 * day)
				w.wantState(w.renew(r, dir)["a.test"], Renewed, "")
			}
			if !bytes.Equal(certificateIn(dir, certificateFile).PublicKey, first.PublicKey) {
				w.Error("the key has changed")
			}
		})
	}
}

func TestDirectoryWithNoSettingsAndACSR(t *testing.T) {
	simulateDays(t, "goes on without its key", func(w *world) {
		dir := filepath.Join(w.request("a.test"), "a.test")
		key := must(userfile.Load(filepath.Join(dir, keyFile), userfile.PrivateKey))
		csr := w.file(must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: []string{"a.test"}}, key)))
		for _, file := range []string{keyFile, settingsFile, serverFile, keptDir} {
			must(0, os.RemoveAll(filepath.Join(dir, file)))
		}
		w.wantState(w.renew(Renewal{Challenge: w.Challenge, CSR: csr, Force: true}, dir)["a.test"], Renewed, "")
	})
}

func TestEachFailureNamesItsCause(t *testing.T) {
	simulateDays(t, "and holds up no other site", func(w *world) {
		top := w.request("good.test", "typo.test", "open.test", "locked.test", "moved.test", "theirs.test")
		put("names = ['a.test']\nweb_root = '/'\n", top, "typo.test", settingsFile)
		put("names = ['moved.test']\nwebroot = '/no/such/root'\n", top, "moved.test", settingsFile)
		must(0, os.Chmod(filepath.Join(top, "open.test"), 0o777))
		put("not ours", top, "other", certificateFile)
		defer must(openFolder(filepath.Join(top, "locked.test"))).Close()
		if os.Geteuid() == 0 {
			must(0, os.Chown(filepath.Join(top, "theirs.test", settingsFile), 65534, -1))
			w.wantState(w.renew(Renewal{}, top)["theirs.test"], Failed, "belongs to user 65534")
		}
		empty := w.TempDir()
		results := w.renew(Renewal{Force: true}, top, empty, filepath.Join(top, "absent"))
		w.wantState(results["good.test"], Renewed, "")
		w.wantState(results["locked.test"], Busy, "")
		for dir, cause := range map[string]string{
			"typo.test": `line 2: unknown key "web_root"`, "open.test": "anyone may write", "moved.test": "web root",
			"other": "not a Lantern certificate", "absent": "no such file", filepath.Base(empty): "no directory that lantern request made",
		} {
			w.wantState(results[dir], Failed, cause)
		}
	})
}

func FuzzParseSettings(f *testing.F) {
	f.Add([]byte("names = ['B.test', '*.a.test']\ndns_hook = '/hook'\ndns_wait = '1m'\nnew_key = true\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := parseSettings(data)
		if err != nil {
			return
		}
		if again, err := parseSettings(must(s.marshal())); err != nil || !bytes.Equal(must(again.marshal()), must(s.marshal())) {
			t.Errorf("%+v is read again as %+v, with error %v", s, again, err)
		}
	})
}
