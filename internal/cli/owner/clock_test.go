package owner

import (
	"os"
	"path/filepath"
	"testing"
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
