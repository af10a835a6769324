package logsearch

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func TestASearchWaitsForRetryAfterOrGivesUp(t *testing.T) {
	l := logtest.New(t, 1)
	for header, want := range map[string]int{"20": 5, "300": 1} {
		synctest.Test(t, func(t *testing.T) {
			var calls []time.Time
			log := through(t, l, func(w http.ResponseWriter, _ *http.Request) {
				calls = append(calls, time.Now())
				w.Header().Set("Retry-After", header)
				w.WriteHeader(http.StatusTooManyRequests)
			}, "http://source.test")
			err := log.ask(t.Context(), isBusy, func(ctx context.Context, c *logclient.Client) error {
				_, err := c.Window(ctx, 0)
				return err
			})
			if !isBusy(err) || len(calls) != want || want > 1 && calls[1].Sub(calls[0]) < 20*time.Second {
				t.Errorf("told to wait %s s, it called at %v: %v", header, calls, err)
			}
		})
	}
}
