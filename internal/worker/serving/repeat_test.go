package serving

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/acme"
)

// A redeemer takes a body's first byte for its nonce, and keeps a call waiting if its URL asks.
type redeemer struct {
	spent                   sync.Map
	arrived, served, hungUp atomic.Int64
	began                   atomic.Pointer[time.Time] // of the first call
	release                 chan struct{}
}

func (d *redeemer) serve(w http.ResponseWriter, r *http.Request) {
	relay := acme.RelayOf(r.Context())
	_, used := d.spent.LoadOrStore(must(io.ReadAll(r.Body))[0], nil)
	if d.arrived.Add(1); !used {
		relay.Spend(func() bool { return true })
	} else if !relay.Repeats() {
		fmt.Fprint(w, "badNonce")
		return
	}
	if began := relay.Began(); !d.began.CompareAndSwap(nil, &began) && !began.Equal(*d.began.Load()) {
		fmt.Fprint(w, "as if new, ")
	}
	if d.served.Add(1); r.URL.RawQuery == "stay" {
		select {
		case <-d.release:
		case <-r.Context().Done():
			d.hungUp.Add(1)
		}
	}
	fmt.Fprint(w, "served")
}

func TestACallIsServedAgainOnlyIfItsAnswerWasLost(t *testing.T) {
	const path = "/acme/finalize/1"
	for name, test := range map[string]func(d *redeemer, first, second *worker, expect func(result, string)){
		"it had its answer": func(d *redeemer, first, second *worker, expect func(result, string)) {
			call := first.begin(path+"?stay", "1")
			first.rig.await("it is being served", func() bool { return d.served.Load() == 1 })
			replay := second.begin(path, "1")
			first.rig.await("the replay waits", func() bool { return d.arrived.Load() == 2 })
			expect(second.post(path, "1"), "badNonce") // only one may wait
			close(d.release)
			expect(<-call, "served")
			expect(<-replay, "badNonce")
			first.unlink()
			expect(second.post(path, "1"), "badNonce")
		},
		"its worker was lost": func(d *redeemer, first, second *worker, expect func(result, string)) {
			first.begin(path+"?stay", "1")
			first.rig.await("it is being served", func() bool { return d.served.Load() == 1 })
			repeat := second.begin(path, "1") // before the core knows of the loss
			first.rig.await("the repeat waits", func() bool { return d.arrived.Load() == 2 })
			first.unlink()
			expect(<-repeat, "served")
			expect(second.post(path, "1"), "badNonce")
		},
		"another call has its nonce": func(d *redeemer, first, second *worker, expect func(result, string)) {
			first.begin(path+"?stay", "1")
			first.rig.await("it is being served", func() bool { return d.served.Load() == 1 })
			first.unlink()
			expect(second.post(path, "12"), "badNonce")
		},
		"its link was lost": func(d *redeemer, first, _ *worker, expect func(result, string)) {
			call := first.begin(path+"?stay", "1")
			for n := range int64(2) {
				first.rig.await("it is being served", func() bool { return d.served.Load() > n })
				first.unlink()
				first.connect()
			}
			close(d.release)
			expect(<-call, "served")
			if d.hungUp.Load() > 0 {
				first.rig.Error("the loss of a link was taken for the client's leaving")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := &redeemer{release: make(chan struct{})}
			r := newRig(t, plenty, d.serve)
			test(d, r.worker("a"), r.worker("b"), func(got result, want string) {
				t.Helper()
				if got.body != want {
					t.Errorf("got %+v, want %s", got, want)
				}
			})
		})
	}
}

func TestARepeatOfACallThatActsOnceGetsTheLostAnswer(t *testing.T) {
	t.Parallel()
	for _, first := range []int{http.StatusCreated, http.StatusServiceUnavailable} {
		var served atomic.Int64
		release := make(chan struct{})
		r := newRig(t, plenty, func(w http.ResponseWriter, r *http.Request) {
			if relay := acme.RelayOf(r.Context()); served.Load() == 0 {
				relay.Spend(func() bool { return true })
				served.Add(1)
				<-release
				w.Header().Set("Location", "account")
				w.WriteHeader(first)
			} else if !relay.Repeats() {
				w.WriteHeader(http.StatusBadRequest)
			}
		})
		w := r.worker("a")
		call := w.begin("/acme/new-account", "1")
		r.await("it is being served", func() bool { return served.Load() == 1 })
		w.unlink()
		w.connect()
		close(release)
		got := <-call
		if first == http.StatusCreated && (got.status != first || got.header.Get("Location") != "account") || first != http.StatusCreated && got.status != http.StatusOK {
			t.Errorf("the first try got %d, and the repeat %+v", first, got)
		}
		if got := w.post("/acme/new-account", "1"); got.status != http.StatusBadRequest {
			t.Errorf("a replay got %+v", got)
		}
	}
}

// actor counts the calls that get past their nonce, which is the body, and answers with the count.
func actor(acted *atomic.Int64, nonces *sync.Map, release <-chan struct{}) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		relay := acme.RelayOf(r.Context())
		if _, used := nonces.LoadOrStore(string(must(io.ReadAll(r.Body))), nil); !used {
			relay.Spend(func() bool { return true })
		} else if !relay.Repeats() {
			http.Error(w, "badNonce", http.StatusBadRequest)
			return
		}
		n := acted.Add(1)
		if r.URL.RawQuery == "stay" {
			<-release
		}
		fmt.Fprint(w, n)
	}
}

func receivedAgo(age time.Duration) string { return fmt.Sprint(time.Now().Add(-age).UnixMilli()) }

// The answers to a repeat of a call whose first try acted.
var repeatGets = map[string]string{"/acme/order/1": "2", "/acme/new-order": "1"}

func TestABalancerMayRepeatACallThatItsWorkerHasAnswered(t *testing.T) {
	t.Parallel()
	for path, want := range repeatGets {
		for _, through := range []string{"a", "b"} {
			r := newRig(t, plenty, actor(new(atomic.Int64), new(sync.Map), nil))
			workers, received := map[string]*worker{"a": r.worker("a"), "b": r.worker("b")}, receivedAgo(time.Second)
			workers["a"].post(path, "call", HeaderReceived, received)
			r.await("the call is over", func() bool { return r.used() == 0 })
			w := workers[through]
			for _, replay := range []result{w.post(path, "call"), w.post(path, "call", HeaderReceived, receivedAgo(0)), w.post("/acme/order/2", "call", HeaderReceived, received)} {
				if replay.status != http.StatusBadRequest {
					t.Errorf("%s through %s: a replay got %+v", path, through, replay)
				}
			}
			if got := w.post(path, "call", HeaderReceived, received); got.body != want {
				t.Errorf("%s through %s: the repeat got %+v", path, through, got)
			}
		}
	}
}

func TestTriesThatOverlapActOnce(t *testing.T) {
	t.Parallel()
	const path = "/acme/new-order"
	var acted atomic.Int64
	release, answers, received := make(chan struct{}), make(chan result), receivedAgo(0)
	r := newRig(t, plenty, actor(&acted, new(sync.Map), release))
	w := r.worker("a")
	for n := range 3 {
		go func() { answers <- w.post(path+"?stay", "call", HeaderReceived, received) }()
		r.await("the try is at the core", func() bool { return acted.Load() > 0 && r.used() > (n+1)*16<<10 })
	}
	close(release)
	for range 3 {
		if got := <-answers; got.body != "1" || acted.Load() != 1 {
			t.Errorf("got %+v, and it acted %d times", got, acted.Load())
		}
	}
}
