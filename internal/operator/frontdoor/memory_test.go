package frontdoor_test

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A busyIssuer says when it begins to build answers, and never finishes.
type busyIssuer struct {
	*issuertest.Issuer
	began chan bool
}

func (i busyIssuer) Status(ctx context.Context, ids ...request.ID) ([]*api.Status, []error) {
	i.began <- true
	<-ctx.Done()
	return i.Issuer.Status(ctx, ids...)
}

func TestAnswersThatAreBuiltAheadArePaidFor(t *testing.T) {
	const budget, ahead = 4 << 20, 128 << 10
	issuer := busyIssuer{issuertest.New(t, policy.Policy{}), make(chan bool, budget/ahead+1)}
	url := serveWithin(t, budget, issuer.Serve(issuer))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	query := encode(api.StatusQuery{IDs: make([]request.ID, 8)})
	for calls := 0; calls <= budget/ahead; calls++ {
		running.Go(func() {
			if resp, err := http.Post(url+api.PathStatus, "application/json", bytes.NewReader(query)); err == nil {
				resp.Body.Close()
			}
			issuer.began <- false
		})
		if !<-issuer.began {
			if calls == 0 {
				t.Error("no call was taken")
			}
			return
		}
	}
	t.Errorf("over %d calls are building answers", budget/ahead)
}

// serveWithin returns the URL of a listener with a budget of memory.
func serveWithin(t *testing.T, budget int64, h http.Handler) string {
	ln, err := serve.Server{Address: "127.0.0.1:0", Memory: budget, Monitor: serve.NewMonitor(slog.New(slog.DiscardHandler), prometheus.NewRegistry())}.Listen()
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = ln.Serve(t.Context(), h) })
	return "http://" + ln.Addr().String()
}

// An unread answer tells of its status, and then waits for the end of its call.
type unread struct {
	http.ResponseWriter
	status chan<- int
	ended  <-chan struct{}
}

func (w unread) WriteHeader(status int) {
	w.status <- status
	<-w.ended
}

func TestTheResultsOfASubmissionArePaidFor(t *testing.T) {
	const budget, results = 4 << 20, 150 << 10
	issuer, status := issuertest.New(t, policy.Policy{}), make(chan int)
	door := issuer.Serve(issuer)
	url := serveWithin(t, budget, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		door.ServeHTTP(unread{w, status, t.Context().Done()}, r)
	}))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	junk := encode(api.Submission{Requests: make([][]byte, api.MaxBulk)})
	for calls := 0; calls <= budget/results; calls++ {
		running.Go(func() {
			if resp, err := http.Post(url+api.PathRequests, "application/json", bytes.NewReader(junk)); err == nil {
				resp.Body.Close()
			}
		})
		if <-status != http.StatusOK {
			if calls == 0 {
				t.Error("no call was taken")
			}
			return
		}
	}
	t.Errorf("over %d calls hold their results", budget/results)
}
