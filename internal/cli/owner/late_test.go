package owner

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/mtc"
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
