package serving

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/acme"
)

func TestACallWhoseLinkIsLostIsSentAgainAndKeepsItsPlace(t *testing.T) {
	t.Parallel()
	var served, hungUp atomic.Int64
	release := make(chan struct{})
	r := newRig(t, plenty, func(w http.ResponseWriter, r *http.Request) {
		served.Add(1)
		select {
		case <-release:
		case <-r.Context().Done():
			hungUp.Add(1)
		}
		fmt.Fprint(w, time.Since(acme.RelayOf(r.Context()).Began()) > time.Minute/6)
	})
	w, answered := r.worker("a"), make(chan result, 1)
	go func() {
		answered <- w.post("/acme/finalize/1", "call", HeaderReceived, fmt.Sprint(time.Now().Add(-time.Minute/6).UnixMilli()))
	}()
	for n := range int64(2) {
		r.await("it is being served", func() bool { return served.Load() > n })
		w.unlink()
		w.connect()
	}
	close(release)
	if got := <-answered; got.body != "true" || hungUp.Load() > 0 {
		t.Errorf("got %+v, and %d tries were taken for the client's leaving", got, hungUp.Load())
	}
}

func TestTheCoreLearnsWhichHostACallWasFor(t *testing.T) {
	t.Parallel()
	w := newRig(t, plenty, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Host) }).worker("a")
	if got := w.post("/acme/new-order", "call"); got.body != strings.TrimPrefix(w.url, "http://") {
		t.Errorf("got %+v", got)
	}
}

func TestDehydratedsCallOutlastsTheOthers(t *testing.T) {
	t.Parallel()
	release := make(chan struct{})
	r := newRig(t, plenty, func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-release:
		case <-r.Context().Done():
		}
	})
	w, stayed := r.worker("a"), make(chan result, 1)
	other := w.begin("/acme/finalize/1", "call")
	go func() { stayed <- w.post("/acme/finalize/2", "call", "User-Agent", "dehydrated/0.7.0") }()
	r.await("it has the calls", func() bool { return w.kept() == 2 })
	w.mu.Lock()
	for _, e := range w.pending {
		e.expires = e.expires.Add(-100 * time.Second)
	}
	w.mu.Unlock()
	if got := <-other; got.status != http.StatusServiceUnavailable {
		t.Errorf("another client got %+v", got)
	}
	close(release)
	if got := <-stayed; got.status != http.StatusOK {
		t.Errorf("dehydrated got %+v", got)
	}
}
