package mtctls_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logserver"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A meter takes one relying party's calls to the operators, which all serve one
// log with the real server. It counts them, and their bytes with the headers.
type meter struct {
	server http.Handler

	mu           sync.Mutex
	down         policy.Set // the odd ones refuse connections, and the even ones are silent
	calls, bytes int
}

func (m *meter) RoundTrip(r *http.Request) (*http.Response, error) {
	port, _ := strconv.Atoi(r.URL.Port())
	m.mu.Lock()
	m.calls++
	down := m.down.Has(port - 8000)
	m.mu.Unlock()
	if down && port%2 == 0 {
		<-r.Context().Done()
	}
	if down {
		return nil, errors.New("down")
	}
	w := httptest.NewRecorder()
	m.server.ServeHTTP(w, r)
	response := w.Result()
	asked, _ := httputil.DumpRequest(r, false)
	answered, err := httputil.DumpResponse(response, true)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.bytes += len(asked) + len(answered)
	return response, err
}

// reset returns the counts so far, and takes some operators down.
func (m *meter) reset(down policy.Set) (calls, bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	calls, bytes, m.calls, m.bytes, m.down = m.calls, m.bytes, 0, 0, down
	return calls, bytes
}

func TestAStaleSourceDoesNotEndARound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, keys := policytest.New(policy.Policy{Start: time.Now().Add(-150 * time.Minute)}, 7)
		author := &history.Author{Policy: p, Keys: keys, Format: window.Format2}
		var stores [2]*logstore.Store
		var servers [2]http.Handler
		for i := range stores {
			var err error
			stores[i], err = logstore.Open(t.TempDir(), p, logstore.Config{}, logtest.Logger(t))
			check(t, err)
			servers[i] = logserver.New(stores[i], logserver.Limits{}, logtest.Logger(t))
		}
		for batch := range stores { // The first store lacks the second batch.
			bundles := author.Next(0)
			for _, store := range stores[batch:] {
				check(t, author.Publish(store, author.Window, bundles, p.Members()))
			}
		}
		m := &meter{server: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			port, _ := strconv.Atoi(r.URL.Port())
			servers[port%2].ServeHTTP(w, r)
		})}
		for range 20 { // Each draws its own sources.
			u, err := mtctls.NewUpdater(p, mtctls.Options{Sources: []string{p.Operators[0].URL, p.Operators[1].URL}, HTTP: &http.Client{Transport: m}})
			check(t, err)
			go u.Run(t.Context(), func(error) {})
			if time.Sleep(time.Second); u.Verifier().View()[0].Number != 1 {
				t.Fatal("after its first round it has the stale source's view")
			}
		}
	})
}

// A suspended machine's timers stand still, and its clock does not.
func TestRunCatchesUpAfterASuspend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, keys := policytest.New(policy.Policy{Start: time.Now().Add(-61 * time.Minute)}, 7)
		store, err := logstore.Open(t.TempDir(), p, logstore.Config{}, logtest.Logger(t))
		check(t, err)
		author := &history.Author{Policy: p, Keys: keys, Format: window.Format2}
		publish := func() {
			bundles := author.Next(0)
			check(t, author.Publish(store, author.Window, bundles, p.Members()))
		}
		publish()
		var suspended atomic.Int64
		u, err := mtctls.NewUpdater(p, mtctls.Options{
			HTTP: &http.Client{Transport: &meter{server: logserver.New(store, logserver.Limits{}, logtest.Logger(t))}},
			Now:  func() time.Time { return time.Now().Add(time.Duration(suspended.Load())) },
		})
		check(t, err)
		go u.Run(t.Context(), func(error) {})
		time.Sleep(time.Minute)
		publish()
		suspended.Store(int64(time.Hour))
		if time.Sleep(6 * time.Second); u.Verifier().View()[0].Number != 1 {
			t.Error("it still has the view from before the suspend")
		}
	})
}

func TestHourlyUpdateStaysWithinItsBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, keys := policytest.New(policy.Policy{Start: time.Now().Add(-time.Hour)}, 7)
		store, err := logstore.Open(t.TempDir(), p, logstore.Config{}, logtest.Logger(t))
		check(t, err)
		author, server := &history.Author{Policy: p, Keys: keys, Format: window.Format2}, logserver.New(store, logserver.Limits{}, logtest.Logger(t))
		author.Next(0)
		check(t, author.Publish(store, author.Window, nil, p.Members()))
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		parties := make(map[*meter]*mtctls.Updater) // several, since each draws its own sources
		for range 8 {
			m := &meter{server: server}
			parties[m], err = mtctls.NewUpdater(p, mtctls.Options{HTTP: &http.Client{Transport: m}})
			check(t, err)
			go parties[m].Run(ctx, func(error) {})
		}
		time.Sleep(time.Hour)

		const sixAndSeven = policy.Set(0b11000000)
		for _, phase := range []struct {
			name       string
			hours      int
			down, late policy.Set
		}{{"all up", 3, 0, 0}, {"two sign late", 3, 0, sixAndSeven}, {"two down", 30, sixAndSeven, 0}, {"both back", 2, 0, 0}} {
			var mostCalls, mostBytes, allCalls int
			for range phase.hours {
				for m := range parties {
					m.reset(phase.down)
				}
				time.Sleep(time.Second)
				bundles := author.Next(0)
				check(t, author.Publish(store, author.Window, bundles, p.Members()&^phase.down&^phase.late))
				time.Sleep(2 * time.Minute)
				check(t, author.Publish(store, author.Window, bundles, p.Members()&^phase.down))
				time.Sleep(58*time.Minute - time.Second)
				for m, u := range parties {
					if got := u.Verifier().View().Signers(author.Window.Number); got != p.Members()&^phase.down {
						t.Fatalf("%s: batch %d is signed by %v", phase.name, author.Window.Number, got)
					}
					calls, bytes := m.reset(phase.down)
					mostCalls, mostBytes, allCalls = max(mostCalls, calls), max(mostBytes, bytes), allCalls+calls
				}
			}
			t.Logf("%s: at most %d bytes and %d calls an hour, and %.2f calls on average",
				phase.name, mostBytes, mostCalls, float64(allCalls)/float64(phase.hours*len(parties)))
			if mostCalls > 3 || mostBytes > 20_000 {
				t.Errorf("%s: over the budget of 20 kB and 3 calls", phase.name)
			}
		}
	})
}
