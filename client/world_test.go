package client_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A world is a consortium with the real period of an hour, on a simulated
// clock: the times in these tests count timers, and not the machine's speed.
type world struct {
	*issuertest.Issuer
	net    *issuertest.Network
	client *client.Client

	mu        sync.Mutex
	exchanges []client.Exchange
}

// simulate runs a test in which requests are pending until it judges them, and certificates wait for the close.
func simulate(t *testing.T, name string, test func(*testing.T, *world)) {
	simulateWith(t, name, policy.Policy{}, test)
}

// instantly runs a test in which every request gets its certificate at once.
func instantly(t *testing.T, name string, test func(*testing.T, *world)) {
	simulateWith(t, name, policy.Policy{Instant: true}, func(t *testing.T, w *world) {
		w.AtOnce = passedBy(everyone)
		test(t, w)
	})
}

func passedBy(yes policy.Set) func(*request.Request) policy.Set {
	return func(*request.Request) policy.Set { return yes }
}

func simulateWith(t *testing.T, name string, template policy.Policy, test func(*testing.T, *world)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			w := &world{Issuer: issuertest.NewSliced(t, template)}
			w.net = w.Network()
			w.client = client.New(w.Policy, client.Options{
				HTTP: &http.Client{Transport: w.net},
				Observe: func(x client.Exchange) {
					w.mu.Lock()
					defer w.mu.Unlock()
					w.exchanges = append(w.exchanges, x)
				},
			})
			test(t, w)
		})
	})
}

// acknowledged returns a request that every door has.
func (w *world) acknowledged(t *testing.T) *request.Request {
	reqs := w.Requests("a.test")
	if err := w.Submit(t.Context(), reqs); err != nil {
		t.Fatal(err)
	}
	return reqs[0]
}

func (w *world) set(handler http.Handler, operators ...int) {
	for _, operator := range operators {
		w.net.Handlers[operator] = handler
	}
}

func (w *world) sinceClose(batch uint64) time.Duration { return time.Since(w.Policy.Close(batch)) }

// silence takes a call and never answers, as a machine that lost power does.
func silence(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

func answering(code int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(code)
		_, _ = w.Write([]byte(body))
	}
}

// A liar changes the honest answers.
type liar struct {
	*issuertest.Issuer
	status func(*api.Status) error
}

func (l liar) Status(ctx context.Context, ids ...request.ID) ([]*api.Status, []error) {
	statuses, errs := l.Issuer.Status(ctx, ids...)
	for i, status := range statuses {
		if errs[i] = l.status(status); errs[i] != nil {
			statuses[i] = nil
		}
	}
	return statuses, errs
}

func names(n int) []string {
	names := make([]string, n)
	for i := range names {
		names[i] = fmt.Sprintf("site%d.test", i)
	}
	return names
}
