package serving

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/files"
)

func TestAsManyPollsAsMayBeParkedOutliveTheirLink(t *testing.T) {
	t.Parallel()
	const memory, polls = 2 << 20, 120
	var parked atomic.Int64
	news, publish := context.WithCancel(t.Context())
	r := newRig(t, memory, parker(news, &parked))
	w := r.worker("a")
	var answers []<-chan result
	for n := range int64(polls) {
		answers = append(answers, w.begin(bothWays[0], "poll"))
		r.await("the poll is parked", func() bool { return parked.Load() > n })
	}
	w.unlink()
	r.await("the lost polls have made room", func() bool { return r.used() <= polls*lostCost })
	w.connect()
	publish()
	for _, answered := range answers {
		if got := <-answered; got.status != http.StatusOK {
			t.Fatalf("got %+v", got)
		}
	}
}

func TestAWorkerPaysForWhatItKeepsOfAParkedCall(t *testing.T) {
	t.Parallel()
	const size = 15_000
	connection := max(8<<10, plenty/files.OfProcess().ForListener())
	var parked atomic.Int64
	w := newRig(t, plenty, parker(t.Context(), &parked)).worker("a")
	w.begin(bothWays[0], strings.Repeat("x", size))
	w.rig.await("the body has been read, which is charged too", func() bool { return parked.Load() == 1 })
	w.rig.await("it is parked, and paid for", func() bool { return (w.own.used()-connection)/size == 1 })
}

func TestACoreThatStopsLetsItsCallsFinish(t *testing.T) {
	t.Parallel()
	began := make(chan struct{})
	r := newRig(t, plenty, func(w http.ResponseWriter, r *http.Request) {
		close(began)
		<-acme.RelayOf(r.Context()).(*relayedCall).session.parking.Done()
		time.Sleep(100 * time.Millisecond)
		fmt.Fprint(w, r.Context().Err())
	})
	call := r.worker("a").begin(bothWays[0], "")
	<-began
	r.Stop(time.Hour)
	if got := <-call; got.body != "<nil>" {
		t.Errorf("got %+v", got)
	}
}

func TestAWorkerWithNoLinkHandsCallsBackToABalancerThatRetries(t *testing.T) {
	t.Parallel()
	var (
		parked atomic.Int64
		waited atomic.Int64
	)
	r := newRig(t, plenty, func(w http.ResponseWriter, r *http.Request) {
		waited.Store(int64(time.Since(acme.RelayOf(r.Context()).Began())))
		parker(t.Context(), &parked)(w, r)
	})
	w, answers := r.worker("a"), make(chan result, 2)
	post := func() {
		answers <- w.post(bothWays[0], "poll", HeaderReceived, strconv.FormatInt(time.Now().Add(-10*time.Second).UnixMilli(), 10))
	}
	go post()
	r.await("the call is parked", func() bool { return parked.Load() == 1 })
	if got := time.Duration(waited.Load()); got < 10*time.Second {
		t.Errorf("the core takes it to have waited for %v", got)
	}
	w.unlink()
	go post()
	for range 2 {
		if got := <-answers; got.status != 0 {
			t.Errorf("got %+v", got)
		}
	}
	r.await("the worker has forgotten them", func() bool { return w.kept() == 0 })
}

// The balancer tries every worker while the core restarts, also one that lost its link long before.
// An old call may be a poll that was held until just now.
func TestAWorkerThatHasGivenUpHandsCallsBack(t *testing.T) {
	t.Parallel()
	w := newRig(t, plenty, nil).worker("a")
	w.unlink()
	w.mu.Lock()
	w.lost = w.lost.Add(-outage)
	w.mu.Unlock()
	var calls sync.WaitGroup
	for _, age := range []time.Duration{0, Patience} {
		calls.Go(func() {
			if got := w.post(bothWays[0], "poll", HeaderReceived, strconv.FormatInt(time.Now().Add(-age).UnixMilli(), 10)); got.status != 0 {
				t.Errorf("a call that has waited %v gets %+v", age, got)
			}
		})
	}
	w.rig.await("it has the calls", func() bool { return w.kept() == 2 })
	failed, cancel := context.WithCancel(t.Context())
	cancel()
	_ = w.Work(failed) // one more attempt at a link
	calls.Wait()
}
