package owner

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
)

func TestARunEnds(t *testing.T) {
	simulateDays(t, "with no operator in reach", func(w *world) {
		w.site()
		time.Sleep(8 * day)
		w.offline(func() {
			ctx, cancel := context.WithTimeout(w.Context(), 4*w.Policy.Period)
			defer cancel()
			if w.wantState(must(w.tryRenew(ctx, Renewal{}, w.Dir))["a.test"], Failed, "resume"); ctx.Err() != nil {
				w.Error("it ran until the timer's next run")
			}
		})
	})
}

func TestAReloadStaysOwed(t *testing.T) {
	for name, own := range map[string]string{"to a site with no command": "", "to a site with its own": "true"} {
		simulateDays(t, name, func(w *world) {
			log := filepath.Join(w.TempDir(), "log")
			timer := Renewal{Reload: "echo >> " + log}
			w.Reload = own
			w.renew(timer, w.site())
			put("", log)
			w.renew(Renewal{Force: true}, w.Dir) // by hand
			w.renew(timer, w.Dir)
			w.renew(timer, w.Dir)
			if got := len(must(os.ReadFile(log))); got != 1 {
				w.Errorf("the timer reloaded %d times", got)
			}
		})
	}
}

func TestAReloadWaitsForNoOtherSite(t *testing.T) {
	simulate(t, "that takes another batch", func(w *world) {
		top, mark := w.TempDir(), filepath.Join(w.TempDir(), "reloaded")
		for _, name := range []string{"a.test", "slow.test"} {
			put(fmt.Sprintf("names = [%q]\nwebroot = %q\nreload = 'touch %s'\n", name, w.root, mark), top, name, settingsFile)
		}
		time.AfterFunc(time.Until(w.Policy.Close(0)), func() {
			for _, r := range w.issuer.Pending() {
				if r.Names[0] == "a.test" {
					w.issuer.Judge(issuertest.Everyone, "", r)
				}
			}
			w.issuer.Publish(issuertest.Everyone)
			time.Sleep(10 * time.Minute)
			if _, err := os.Stat(mark); err != nil {
				w.Error("a.test has not been reloaded")
			}
			if f, err := openFolder(filepath.Join(top, "a.test")); err != nil || f.Close() != nil {
				w.Error(err)
			}
			w.issuer.RunBatch(w.Context(), issuertest.Everyone)
		})
		w.wantState(w.renew(Renewal{}, top)["slow.test"], Renewed, "")
	})
}

func TestNoSettingIsDropped(t *testing.T) {
	simulateDays(t, "for a directory that records none", func(w *world) {
		must(0, os.Remove(filepath.Join(w.site(), settingsFile)))
		w.renew(Renewal{Force: true, NewKey: true, Reload: "true", Challenge: w.Challenge}, w.Dir)
		if s := must(parseSettings([]byte(snapshot(w.Dir)[settingsFile]))); s.Reload != "true" || !s.NewKey {
			w.Errorf("recorded %+v", s)
		}
	})
	simulateDays(t, "the ordinary certificate, by a later request", func(w *world) {
		put(snapshot(w.site())[settingsFile]+"ordinary = ['other.pem']\n", w.Dir, settingsFile)
		key := newKeyText()
		put(key, w.Dir, "other.pem")
		must(Run(w.Context(), w.Job))
		if files := snapshot(w.Dir); !strings.Contains(files[settingsFile], "other.pem") || files["other.pem"] != key {
			w.Errorf("it is gone, or is not in:\n%s", files[settingsFile])
		}
	})
	simulateDays(t, "a relative web root", func(w *world) {
		put("names = ['a.test']\nwebroot = '../www'\n", w.Dir, settingsFile)
		put("", w.Dir, "../www/index.html")
		w.wantState(w.renew(Renewal{}, w.Dir)["out"], Renewed, "")
	})
	simulateDays(t, "--force for an installed site", func(w *world) {
		w.wantState(w.renew(Renewal{Force: true}, newStockClient(w).ours)["a.test"], Failed, "only its ACME client")
	})
	for line, want := range map[string]time.Duration{"": 30 * time.Second, "dns_wait = '0s'": 0} {
		simulateDays(t, "the wait for DNS", func(w *world) {
			s := must(parseSettings([]byte("names = ['a.test']\ndns_hook = 'true'\n" + line)))
			put(string(must(s.marshal())), w.Dir, settingsFile)
			for at, sent := range map[time.Duration]bool{time.Second: want == 0, want + 2*time.Second: true} {
				time.AfterFunc(at, func() {
					if strings.Contains(snapshot(w.Dir)[pendingFile], "receipt") != sent {
						w.Errorf("with %q, whether it was sent after %v is not %v", line, at, sent)
					}
				})
			}
			w.renew(Renewal{}, w.Dir)
		})
	}
}

func TestAFailedWishIsTriedAgain(t *testing.T) {
	for name, ownKey := range map[string]string{"with a new key": "", "with the key that the owner has put there since": newKeyText()} {
		simulateDays(t, name, func(w *world) {
			old := snapshot(w.site())[keyFile]
			w.bad.Store("a.test", true)
			w.renew(Renewal{Force: true, NewKey: true}, w.Dir)
			if w.bad.Clear(); ownKey != "" {
				put(ownKey, w.Dir, keyFile)
			}
			w.wantState(w.timer(), Renewed, "")
			if key := snapshot(w.Dir)[keyFile]; key == old || ownKey != "" && key != ownKey {
				w.Error("it has another key")
			}
			w.wantState(w.timer(), NotDue, "")
		})
	}
}

func TestWhatIsResumed(t *testing.T) {
	edit := func(w *world, change func(*pending) *pending) {
		put(string(must(json.Marshal(change(must(parsePending([]byte(snapshot(w.Dir)[pendingFile]))))))), w.Dir, pendingFile)
	}
	collects := func(w *world) {
		time.Sleep(4 * day)
		if cert := certificateIn(must(Run(w.Context(), w.Job))); !cert.NotAfter.Equal(w.Policy.NotAfter(0)) {
			w.Error("the certificate that was issued is dropped")
		}
	}
	simulateDays(t, "not a request from a clock that was ahead", func(w *world) {
		w.site()
		w.cutShort(w.Job)
		edit(w, func(p *pending) *pending {
			p.request.Batch += 10_000
			return newPending(w.Policy, p.request)
		})
		w.timer()
		if strings.Contains(snapshot(w.Dir)[pendingFile], "request") || w.issuer.Store.Latest().Number != 1 {
			w.Error("it was resumed")
		}
	})
	simulateDays(t, "not a request whose certificate has expired", func(w *world) {
		w.cutShort(w.Job)
		time.Sleep(16 * day)
		w.wantState(w.renew(Renewal{}, w.Dir)["out"], Renewed, "")
	})
	simulateDays(t, "a receipt of an earlier release", func(w *world) {
		w.cutShort(w.Job)
		w.saveOldReceipt()
		collects(w)
	})
	simulateDays(t, "a request whose responses cannot be put up again", func(w *world) {
		hook := filepath.Join(w.TempDir(), "hook")
		must(0, os.WriteFile(hook, []byte("#!/bin/sh\n[ $1 = cleanup ] || mkdir $0.$3\n"), 0o755))
		w.Challenge = Challenge{DNSHook: hook}
		w.cutShort(w.Job)
		w.saveOldReceipt()
		collects(w)
	})
}

func TestRevokeDropsNoCertificate(t *testing.T) {
	simulateDays(t, "of two in a file", func(w *world) {
		w.twoCertificates()
		files := snapshot(w.Dir)
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		job := Revocation{Options: w.Options, Certificate: w.file([]byte(files[previousFile] + files[certificateFile])), Key: filepath.Join(w.Dir, keyFile)}
		if _, err := Revoke(ctx, job); err == nil || !strings.Contains(err.Error(), "2 different certificates") {
			w.Errorf("got %v", err)
		}
	})
}

// saveOldReceipt gives the unfinished request a receipt of five holds.
func (w *world) saveOldReceipt() {
	var fields map[string]json.RawMessage
	must(0, json.Unmarshal([]byte(snapshot(w.Dir)[pendingFile]), &fields))
	fields["receipt"] = fmt.Appendf(nil, `{"batch": 0, "digest": "%064x", "count": 3, "index": 2, "path": null, "holds": ["AQE=", "AQI=", "AQM=", "AQQ=", "AQU="]}`, 1)
	put(string(must(json.Marshal(fields))), w.Dir, pendingFile)
}

func TestOneReloadServesARun(t *testing.T) {
	instant := func(t testing.TB, p policy.Policy) *issuertest.Issuer {
		p.Instant = true
		return issuertest.NewSliced(t, p)
	}
	simulateDaysBy(t, "with one site that has changed, and one that is due", instant, func(w *world) {
		log, top := filepath.Join(w.TempDir(), "log"), w.request("a.test", "b.test")
		w.renew(Renewal{Force: true, Reload: "true"}, top)
		time.Sleep(2 * day)
		put("", top, "b.test", wishFile)
		w.renew(Renewal{Reload: "wc -l >> " + log}, top)
		if got := string(must(os.ReadFile(log))); got != "2\n" {
			w.Errorf("the numbers of sites in each reload are %q", got)
		}
	})
	simulateDays(t, "unless a server has a revoked certificate", func(w *world) {
		mark := filepath.Join(w.TempDir(), "reloaded")
		w.Reload = "touch " + mark
		older, _ := w.twoCertificates()
		w.revoke(older)
		must(0, os.Remove(mark))
		time.AfterFunc(5*time.Second, func() {
			if _, err := os.Stat(mark); err != nil {
				w.Error("its reload waits for the order")
			}
		})
		w.renew(Renewal{Force: true}, w.Dir)
	})
}

func TestAHookRunsSideBySide(t *testing.T) {
	simulateDays(t, "for as many sites as it may", func(w *world) {
		top, zone := w.TempDir(), w.TempDir()
		// No call ends until three have begun, and each notes how many are running.
		put(`#!/bin/sh
cd `+zone+`; mkdir -p $1; touch $1/$2 running$2
for try in $(seq 1000); do [ $(ls $1 | wc -l) -ge 3 ] && break; sleep 0.01; done
ls running* 2>/dev/null | wc -l >> counts; rm running$2; [ $try != 1000 ]`, top, "hook")
		must(0, os.Chmod(filepath.Join(top, "hook"), 0o700))
		for i := range 7 {
			put(fmt.Sprintf("names = ['%d.test']\ndns_hook = '../hook'\ndns_parallel = 3\n", i), top, fmt.Sprint(i), settingsFile)
		}
		for _, result := range w.renew(Renewal{}, top) {
			w.wantState(result, Renewed, "")
		}
		if counts := strings.Fields(snapshot(zone)["counts"]); len(counts) != 14 || slices.Max(counts) > "3" || strings.Contains(w.said.String(), "still up") {
			w.Errorf("calls had this much company: %v\n%s", counts, &w.said)
		}
	})
	for line, want := range map[string]string{"dns_hook = 'true'\ndns_parallel = 65": "from 1 to 64", "webroot = '.'\ndns_parallel = 2": "only with dns_hook"} {
		if _, err := parseSettings([]byte("names = ['a.test']\n" + line)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", line, err)
		}
	}
}
