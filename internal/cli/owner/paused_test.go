package owner

import (
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
)

// The clock is simulated, so the times count timers. Operators are asked in a random
// order, and the bound holds for every one.
func TestAPausedOperatorDoesNotHoldUpTheFiles(t *testing.T) {
	for range 12 {
		simulateUnder(t, "operator 7", policy.Policy{Period: 5 * time.Second}, func(w *world) {
			w.Operator, w.net.Handlers[7] = 1, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
			time.AfterFunc(time.Until(w.Policy.Close(0)), func() {
				w.issuer.Judge(issuertest.Everyone, "", w.issuer.Pending()...)
				w.issuer.Publish(issuertest.Set(1, 2, 3, 4, 5, 6))
			})
			must(Run(w.Context(), w.Job))
			if late := time.Since(w.Policy.Close(0)); late >= 15*time.Second {
				w.Errorf("it ended %v after the publication:\n%s", late, &w.said)
			}
		})
	}
}
