package owner

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

func TestAKeyFollowsItsCertificateWithoutNextKey(t *testing.T) {
	simulateDays(t, "after a crash and a request that failed", func(w *world) {
		before := snapshot(w.site())
		w.renew(Renewal{Force: true, NewKey: true}, w.Dir)
		for _, file := range pairedFiles {
			put(before[file], w.Dir, file)
		}
		w.timer()
		w.served(w.Dir)
	})
}

func TestRenewReplacesAKeyWhoseTwinIsListed(t *testing.T) {
	simulateDays(t, "its negated point", func(w *world) {
		old := certificateIn(w.site(), certificateFile)
		w.issuer.TakeBack(revocation.New(nil, []mtc.Hash{sha256.Sum256(revocation.Negated(old.PublicKey))}))
		time.Sleep(2 * day)
		if w.wantState(w.timer(), Renewed, ""); bytes.Equal(w.served(w.Dir).PublicKey, old.PublicKey) {
			w.Error("the key is still served")
		}
	})
}

func TestAReloadThatNeverWorkedBecomesUrgent(t *testing.T) {
	simulateDays(t, "on the first certificate's last day", func(w *world) {
		w.Reload = "false"
		if _, err := Run(w.Context(), w.Job); err == nil {
			w.Fatal("the reload worked")
		}
		for _, urgent := range []bool{false, false, true} {
			time.Sleep(4*day + day/2)
			if results, _ := w.tryRenew(w.Context(), Renewal{}, w.Dir); results["out"].Urgent != urgent {
				w.Errorf("got %+v", results)
			}
		}
	})
}

func TestAWishIsNotDropped(t *testing.T) {
	simulateDays(t, "while the directory is in use", func(w *world) {
		f := must(openFolder(w.site()))
		defer f.Close()
		w.wantState(w.renew(Renewal{Force: true}, w.Dir)["a.test"], Busy, "--force")
	})
	simulateDays(t, "after a slip in the settings", func(w *world) {
		old := snapshot(w.site())
		put(old[settingsFile]+"slip = true\n", w.Dir, settingsFile)
		w.wantState(w.renew(Renewal{Force: true, NewKey: true}, w.Dir)["a.test"], Failed, "slip")
		put(old[settingsFile], w.Dir, settingsFile)
		if w.wantState(w.timer(), Renewed, ""); snapshot(w.Dir)[keyFile] == old[keyFile] {
			w.Error("the key has not changed")
		}
	})
	simulateDays(t, "with an older request that has its certificate", func(w *world) {
		old := snapshot(w.site())
		w.cutShort(w.Job)
		answered := snapshot(w.Dir)[pendingFile]
		w.wantState(w.timer(), Renewed, "")
		put(answered, w.Dir, pendingFile)
		must(0, os.Remove(filepath.Join(w.Dir, serverFile)))
		put("", w.Dir, serverFile, "in the way")
		w.bad.Store("a.test", true)
		w.wantState(w.renew(Renewal{Force: true, NewKey: true}, w.Dir)["a.test"], Failed, serverFile)
		w.bad.Clear()
		must(0, os.RemoveAll(filepath.Join(w.Dir, serverFile)))
		put(answered, w.Dir, pendingFile)
		if w.wantState(w.timer(), Renewed, ""); snapshot(w.Dir)[keyFile] == old[keyFile] {
			w.Error("the key has not changed")
		}
		w.wantState(w.timer(), NotDue, "")
	})
	simulateDays(t, "in a directory that is open to all", func(w *world) {
		must(0, os.Chmod(w.site(), 0o777))
		w.wantState(w.renew(Renewal{Force: true}, w.Dir)["a.test"], Failed, "--force")
	})
	simulateDays(t, "by a later request", func(w *world) {
		old := snapshot(w.site())[keyFile]
		w.bad.Store("a.test", true)
		w.renew(Renewal{Force: true, NewKey: true}, w.Dir)
		w.bad.Clear()
		if must(Run(w.Context(), w.Job)); snapshot(w.Dir)[keyFile] == old {
			w.Error("the key has not changed")
		}
	})
}

func TestAStrayFileIsNotUrgent(t *testing.T) {
	simulateDays(t, "among the directories", func(w *world) {
		if result := w.renew(Renewal{}, w.file(nil))["file"]; result.State != Failed || result.Urgent {
			w.Errorf("got %+v", result)
		}
	})
}

func TestRevokingASiteNamesAKeyThatItLacks(t *testing.T) {
	simulateDays(t, "after a request with a CSR", func(w *world) {
		w.site()
		w.Names, w.CSR = []string{"b.test"}, w.file(csr(x509.CertificateRequest{}))
		must(Run(w.Context(), w.Job))
		if jobs, err := w.look(w.Dir).loot(); len(jobs) != 1 || err == nil || !strings.Contains(err.Error(), serverFile) {
			w.Errorf("%d revocations, and %v", len(jobs), err)
		}
	})
}

func TestServerFileMovesOnWhileAnAddedNameFails(t *testing.T) {
	simulateDays(t, "to the certificate that is a day old", func(w *world) {
		_, newer := w.twoCertificates()
		settings := filepath.Join(w.Dir, settingsFile)
		put(strings.Replace(string(must(os.ReadFile(settings))), "[", `["0.test", `, 1), settings)
		w.bad.Store("0.test", true)
		time.Sleep(2 * day)
		if w.wantState(w.timer(), Failed, "saw another value"); w.served(w.Dir).Index != newer.Index {
			w.Error("it has the older one")
		}
	})
}

func TestAFailingReloadCountsInADirectoryThatIsNotOpened(t *testing.T) {
	simulateDays(t, "busy, refused, or with no policy", func(w *world) {
		broken := filepath.Join(w.TempDir(), "broken")
		w.Reload = "test ! -e " + broken
		w.site()
		put("", broken)
		for range 3 {
			time.Sleep(4*day + day/2)
			_, _ = w.tryRenew(w.Context(), Renewal{}, w.Dir)
		}
		f := must(openFolder(w.Dir))
		busy := w.timer()
		must(0, errors.Join(f.Close(), os.Chmod(w.Dir, 0o777)))
		var untried Result
		Alarms(w.Context(), Options{Progress: w.Progress}, []string{w.Dir}, func(r Result) { untried = r })
		for _, result := range []Result{busy, w.timer(), untried} {
			if !strings.Contains(result.Alarm, "not been reloaded") {
				w.Errorf("got %+v", result)
			}
		}
	})
}

func TestAWildcardInPlaceOfANameWaitsItsDay(t *testing.T) {
	for _, names := range [][2]string{{"www.a.test", "*.a.test"}, {"*.a.test", "www.a.test"}} {
		simulateDays(t, "to "+names[1], func(w *world) {
			w.Challenge, w.Names = Challenge{DNSHook: "true"}, []string{names[0]}
			must(Run(w.Context(), w.Job))
			time.Sleep(2 * day)
			w.Names = []string{names[1]}
			must(Run(w.Context(), w.Job))
			for _, want := range names {
				if got := w.served(w.Dir).Names[0]; got != want {
					w.Errorf("it serves %s, and not %s", got, want)
				}
				time.Sleep(2 * day)
				w.timer()
			}
		})
	}
}

func TestDifferentHooksTakeTurns(t *testing.T) {
	simulateDays(t, "as wrappers of one script need", func(w *world) {
		top, zone := w.TempDir(), filepath.Join(w.TempDir(), "zone")
		for _, name := range []string{"a.test", "b.test", "c.test"} {
			put("names = ['"+name+"']\ndns_hook = './hook'\n", top, name, settingsFile)
			put("#!/bin/sh\nmkdir "+zone+" && sleep 0.1 && rmdir "+zone+"\n", top, name, "hook")
			must(0, os.Chmod(filepath.Join(top, name, "hook"), 0o700))
		}
		for _, result := range w.renew(Renewal{}, top) {
			w.wantState(result, Renewed, "")
		}
	})
}

func TestServerFileMovesOnWhileANameFailsOnItsReturn(t *testing.T) {
	simulateDays(t, "though an older certificate has the name", func(w *world) {
		w.Challenge, w.Dir = Challenge{DNSHook: "true"}, filepath.Join(w.TempDir(), "a.test")
		for _, names := range [][]string{{"0.test", "a.test"}, {"a.test"}} {
			w.Names = names
			must(Run(w.Context(), w.Job))
			time.Sleep(2 * day)
			w.timer()
		}
		w.renew(Renewal{Force: true}, w.Dir)
		older, settings := w.served(w.Dir), filepath.Join(w.Dir, settingsFile)
		put(strings.Replace(string(must(os.ReadFile(settings))), "[", `["0.test", `, 1), settings)
		w.bad.Store("0.test", true)
		time.Sleep(2 * day)
		if w.wantState(w.timer(), Failed, "saw another value"); w.served(w.Dir).Index <= older.Index {
			w.Error("it has the older one")
		}
	})
}

func TestADanglingLinkFailsOnlyWhereASiteCouldBe(t *testing.T) {
	simulateDays(t, "in a site and beside it", func(w *world) {
		top := w.request("a.test")
		must(0, errors.Join(os.Symlink("gone", filepath.Join(top, "a.test", "chain.pem")), os.Symlink("gone", filepath.Join(top, "b.test"))))
		results := w.renew(Renewal{}, top)
		if w.wantState(results["b.test"], Failed, "no such file"); len(results) != 2 {
			w.Errorf("got %+v", results)
		}
	})
}

func TestACleanupThatIsCutOffIsMadeUpFor(t *testing.T) {
	simulateDays(t, "at the next renewal", func(w *world) {
		zone, hook := w.TempDir(), filepath.Join(w.TempDir(), "hook")
		must(0, os.WriteFile(hook, []byte("#!/bin/sh\nif [ $1 = present ]; then touch "+zone+"/v$3; else rm "+zone+"/v$3; fi\n"), 0o755))
		w.Challenge = Challenge{DNSHook: hook}
		must(Run(w.Context(), w.Job))
		time.Sleep(2 * day)
		ctx, cancel := context.WithCancel(w.Context())
		defer cancel()
		r := &wave{renewer: must(newRenewer(ctx, Renewal{Options: w.Options, Force: true, Report: func(Result) {}}))}
		r.visit(ctx, w.Dir)
		v := r.visits[0]
		v.order.Issued = func(der []byte) { must(v.accept(ctx, der)); cancel() }
		_, err := r.session.client.Obtain(ctx, *v.order)
		v.endCleanup(ctx, err)
		must(0, v.Close())
		r.session.Close()
		if len(snapshot(zone)) != 1 {
			w.Fatal("the cleanup was not cut off")
		}
		time.Sleep(2 * day)
		if w.renew(Renewal{Force: true}, w.Dir); len(snapshot(zone)) != 0 || snapshot(w.Dir)["cleanup-due"] != "" {
			w.Errorf("records %v are still up, or still noted", snapshot(zone))
		}
	})
}
