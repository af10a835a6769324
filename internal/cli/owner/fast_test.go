package owner

import (
	"maps"
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtc"
)

// runAhead renews a site, and runs its timer with a clock that is ahead of the operators'. It returns the older certificate.
func (w *world) runAhead(by func(older *mtc.Certificate) time.Duration) *mtc.Certificate {
	first := w.issue()
	w.closeAfter(26)
	w.issue()
	date := time.Now().UTC().Format(http.TimeFormat)
	slow := &issuertest.Network{Policy: w.Policy, Handlers: map[int]http.Handler{}}
	for operator, honest := range w.net.Handlers {
		slow.Handlers[operator] = http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			out.Header().Set("Date", date)
			honest.ServeHTTP(out, r)
		})
	}
	w.Client.HTTP = &http.Client{Transport: slow}
	time.Sleep(by(first))
	w.timer()
	return first
}

func TestAFastClockAgesNoCertificate(t *testing.T) {
	simulate(t, "that clients have not heard of", func(w *world) {
		w.wantServed(w.runAhead(func(*mtc.Certificate) time.Duration { return 48 * time.Hour }))
	})
	simulate(t, "even past the older one's end", func(w *world) {
		w.wantServed(w.runAhead(func(c *mtc.Certificate) time.Duration { return time.Until(c.NotAfter) + time.Minute }))
	})
}

func TestOneSlowSourceKeepsNoExpiredCertificate(t *testing.T) {
	simulate(t, "though no other answers", func(w *world) {
		older := w.runAhead(func(c *mtc.Certificate) time.Duration {
			maps.DeleteFunc(w.Client.HTTP.Transport.(*issuertest.Network).Handlers, func(operator int, _ http.Handler) bool { return operator > 1 })
			return time.Until(c.NotAfter) + time.Minute
		})
		if certificateIn(w.Dir, serverFile).Index == older.Index {
			w.Error("it is still served")
		}
	})
}
