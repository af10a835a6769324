package owner

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func (w *world) setClock(off time.Duration) {
	w.Client.Now = func() time.Time { return time.Now().Add(off) }
}

func TestAWrongClock(t *testing.T) {
	simulateDays(t, "slow, and the certificate has expired", func(w *world) {
		dir := w.site()
		time.Sleep(20 * day)
		w.setClock(-30 * day)
		w.wantState(w.renew(Renewal{}, dir)["a.test"], Renewed, "")
		if served := w.served(dir); !served.NotAfter.After(time.Now()) {
			w.Errorf("server.pem ended at %v", served.NotAfter)
		}
		w.wantSaid("clock is slow")
	})
	simulateDays(t, "slow, and the renewal fails", func(w *world) {
		dir := w.site()
		time.Sleep(20 * day)
		w.setClock(-30 * day)
		w.bad.Store("a.test", true)
		if result := w.renew(Renewal{}, dir)["a.test"]; !result.Urgent {
			w.Errorf("got %+v", result)
		}
	})
	simulateDays(t, "slow at the first request", func(w *world) {
		time.Sleep(20 * day)
		w.setClock(-10 * day)
		must(Run(w.Context(), w.Job))
	})
	simulateDays(t, "fast", func(w *world) {
		w.site()
		w.setClock(20 * day)
		if result := w.timer(); result.State != Failed || len(must(os.ReadDir(filepath.Join(w.Dir, keptDir)))) != 2 {
			w.Errorf("got %+v, or the certificate is gone", result)
		}
		w.wantSaid("clock is fast")
	})
}

// frozen answers each read as it did the first time.
func frozen(source http.Handler) http.Handler {
	var answers sync.Map
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fresh := httptest.NewRecorder()
		source.ServeHTTP(fresh, r)
		first, _ := answers.LoadOrStore(r.URL.RequestURI(), fresh)
		answer, _ := first.(*httptest.ResponseRecorder)
		w.WriteHeader(answer.Code)
		_, _ = w.Write(answer.Body.Bytes())
	})
}

func silent(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

// A stale operator has the last window that a slow clock expects, with every signature.
func TestAStaleOperatorDoesNotHideASlowClock(t *testing.T) {
	for name, paused := range map[string][]int{"two are stale": nil, "and two are paused": {3, 4}} {
		simulateDays(t, name, func(w *world) {
			w.site()
			honest, stale := maps.Clone(w.net.Handlers), frozen(w.net.Handlers[1])
			for operator := range honest {
				w.net.Handlers[operator] = stale
			}
			w.timer()
			synctest.Wait()
			maps.Copy(w.net.Handlers, honest)
			w.net.Handlers[1], w.net.Handlers[2] = stale, stale
			for _, operator := range paused {
				w.net.Handlers[operator] = http.HandlerFunc(silent)
			}
			then := time.Now()
			time.Sleep(20 * day)
			for range 12 { // Each run draws its first source.
				dir := filepath.Join(w.TempDir(), "a.test")
				for file, text := range snapshot(w.Dir) {
					put(text, dir, file)
				}
				w.setClock(time.Until(then))
				if result := w.renew(Renewal{}, dir)["a.test"]; result.State == NotDue {
					w.Fatal("an expired certificate is not due")
				}
			}
		})
	}
}

func TestPausedOperatorsDoNotHoldUpARunWithNothingDue(t *testing.T) {
	simulateDays(t, "two of seven", func(w *world) {
		w.site()
		w.net.Handlers[1], w.net.Handlers[2] = http.HandlerFunc(silent), http.HandlerFunc(silent)
		for range 30 {
			start := time.Now()
			w.wantState(w.timer(), NotDue, "")
			// Each may cost 1.5 s in the poll for a notice, and 250 ms in each of two rounds for a window.
			if took := time.Since(start); took >= 5*time.Second {
				w.Fatalf("a run took %v", took)
			}
		}
	})
}

func TestRevokingASiteWithAFastClockNamesTheClock(t *testing.T) {
	simulateDays(t, "every certificate looks expired", func(w *world) {
		dir := w.site()
		time.Sleep(20 * day)
		_, err := Revoke(w.Context(), Revocation{Options: w.Options, Certificate: dir, Compromised: true})
		if err == nil || !strings.Contains(err.Error(), "this machine's clock") {
			w.Errorf("got %v", err)
		}
	})
}
