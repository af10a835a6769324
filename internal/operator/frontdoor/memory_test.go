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
	ln, err := serve.Server{Address: "127.0.0.1:0", Memory: budget, Monitor: serve.NewMonitor(slog.New(slog.DiscardHandler), prometheus.NewRegistry())}.Listen()
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = ln.Serve(t.Context(), issuer.Serve(issuer)) })
	query := encode(api.StatusQuery{IDs: make([]request.ID, 8)})
	for calls := 0; calls <= budget/ahead; calls++ {
		running.Go(func() {
			if resp, err := http.Post("http://"+ln.Addr().String()+api.PathStatus, "application/json", bytes.NewReader(query)); err == nil {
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
