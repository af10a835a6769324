package owner

import (
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/issuertest"
)

// The operators' clocks stand still for two days of the site's.
func TestAFastClockAgesNoCertificate(t *testing.T) {
	simulate(t, "that clients have not heard of", func(w *world) {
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
		time.Sleep(48 * time.Hour)
		w.timer()
		w.wantServed(first)
	})
}
