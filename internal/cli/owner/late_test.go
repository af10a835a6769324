package owner

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

// compactSite makes a site, and returns its certificate once server.pem has the compact form.
func (w *world) compactSite() *mtc.Certificate {
	w.site()
	time.Sleep(2*day + time.Minute)
	w.timer()
	return certificateIn(w.Dir, serverFile)
}

func TestALateRenewalLocksNoBrowserOut(t *testing.T) {
	simulateInstant(t, "on the last day", func(w *world) {
		old := w.compactSite()
		time.Sleep(time.Until(old.NotAfter) - day - time.Minute)
		w.wantState(w.timer(), Renewed, "")
		w.wantForm(serverFile, old, false)
		time.Sleep(day / 2)
		w.timer()
		w.wantForm(serverFile, old, false)
		time.Sleep(day / 4)
		w.timer()
		w.wantForm(serverFile, certificateIn(w.Dir, certificateFile), false)
	})
	simulateInstant(t, "by the last run before it expires", func(w *world) {
		time.Sleep(time.Until(w.compactSite().NotAfter) - day/8)
		if result := w.renew(Renewal{Force: true}, w.Dir)["a.test"]; result.State != Renewed || result.Urgent {
			w.Errorf("got %+v", result)
		}
		w.wantForm(serverFile, certificateIn(w.Dir, certificateFile), false)
	})
	simulateInstant(t, "for longer than the close, once it has expired", func(w *world) {
		time.Sleep(time.Until(w.compactSite().NotAfter) + day/8)
		w.wantState(w.timer(), Renewed, "")
		w.wantForm(serverFile, certificateIn(w.Dir, certificateFile), false)
	})
	simulateInstant(t, "by a request in its last hours", func(w *world) {
		time.Sleep(time.Until(w.compactSite().NotAfter) - day/8)
		w.wantForm(serverFile, certificateIn(must(Run(w.Context(), w.Job))), false)
	})
	simulateInstant(t, "just before a planned revocation", func(w *world) {
		old := w.compactSite()
		w.renew(Renewal{Force: true}, w.Dir)
		s := w.look(w.Dir)
		all := must(s.certificates(w.Context()))
		all[1].leaveBy = time.Now()
		must(0, s.publish(w.Context(), all))
		w.wantForm(serverFile, old, false)
	})
}

func TestOnlyRenewWaitsForACompactFormThatASiteHasLost(t *testing.T) {
	atOnce := func(w *world, run func()) {
		w.Helper()
		open := w.Policy.OpenBatch(time.Now())
		if run(); w.Policy.OpenBatch(time.Now()) != open {
			w.Error("it has waited for the close")
		}
	}
	expire := func(w *world) { time.Sleep(time.Until(w.compactSite().NotAfter) + day/8) }
	simulateInstant(t, "though an earlier run was stopped", func(w *world) {
		expire(w)
		ctx, cancel := context.WithTimeout(w.Context(), day/4)
		defer cancel()
		must(w.tryRenew(ctx, Renewal{}, w.Dir))
		w.wantForm(serverFile, certificateIn(w.Dir, certificateFile), true)
		w.timer()
		w.wantForm(serverFile, certificateIn(w.Dir, certificateFile), false)
		if w.look(w.Dir).has("compact-due") {
			w.Error("its note is left")
		}
	})
	simulateInstant(t, "not stolen --no-wait", func(w *world) {
		w.issuer.TakeBack(revocation.New(nil, []mtc.Hash{w.compactSite().KeyHash})) // This issuer takes no revocations.
		time.Sleep(day + day/8)
		atOnce(w, func() {
			must(0, Recover(w.Context(), Theft{Options: w.Options, Dirs: []string{w.Dir}, NoWait: true, Say: w.Logf}))
		})
	})
	simulateInstant(t, "not request or install, which would hold up the next site", func(w *world) {
		old, ours := w.compactSite(), filepath.Join(w.TempDir(), "a.test")
		install := func() {
			must(Install(w.Context(), Installation{Options: w.Options, Names: w.Names, Dir: ours, Certificate: filepath.Join(w.Dir, serverFile)}))
		}
		install()
		time.Sleep(time.Until(old.NotAfter) + day/8)
		atOnce(w, func() { must(Run(w.Context(), w.Job)) })
		atOnce(w, install)
	})
}

// stall has the operators answer no request.
func (w *world) stall() {
	stalled := &issuertest.Network{Policy: w.Policy, Handlers: map[int]http.Handler{}}
	for operator, honest := range w.net.Handlers {
		stalled.Handlers[operator] = http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				<-r.Context().Done()
				out.WriteHeader(http.StatusServiceUnavailable)
			} else {
				honest.ServeHTTP(out, r)
			}
		})
	}
	w.Client.HTTP = &http.Client{Transport: stalled}
}

func TestAStalledOrderHoldsBackNoCompactForm(t *testing.T) {
	simulateInstant(t, "from its own site's server", func(w *world) {
		loaded := w.file(nil)
		w.Reload = "echo >> " + loaded
		w.site()
		put("", loaded)
		time.Sleep(day + day/8)
		w.stall()
		ctx, stop := context.WithCancel(w.Context())
		var meanwhile []byte
		time.AfterFunc(day/4, func() { meanwhile = must(os.ReadFile(loaded)); stop() })
		_, _ = w.tryRenew(ctx, Renewal{Force: true}, w.Dir)
		if <-ctx.Done(); len(meanwhile) == 0 {
			w.Error("the server was not reloaded")
		}
		w.wantForm(serverFile, certificateIn(w.Dir, certificateFile), false)
	})
	simulateInstant(t, "from another site, beyond the run", func(w *world) {
		other := w.expireBesideAStalledSite()
		results := w.renew(Renewal{}, w.Dir, other)
		w.wantState(results["a.test"], Renewed, "")
		w.wantState(results["b.test"], Failed, "")
		w.wantForm(serverFile, certificateIn(w.Dir, certificateFile), false)
	})
}

func (w *world) expireBesideAStalledSite() string {
	old, other := w.compactSite(), w.request("b.test")
	time.Sleep(time.Until(old.NotAfter) + day/8)
	put("names = ['b.test']\ndns_hook = '/bin/true'\ndns_wait = '10h'\n", other, "b.test", settingsFile)
	return other
}

func TestAStalledOrderDelaysNoOtherSitesCompactForm(t *testing.T) {
	simulateInstant(t, "until the run's end", func(w *world) {
		other, failure := w.expireBesideAStalledSite(), make(chan error, 1)
		time.AfterFunc(day+day/2, func() {
			defer close(failure)
			if (&folder{dir: w.Dir}).certificateIn(serverFile).compact == nil {
				failure <- errors.New("it has none, well after the close")
			}
		})
		w.renew(Renewal{}, w.Dir, other)
		if err := <-failure; err != nil {
			w.Error(err)
		}
	})
}
