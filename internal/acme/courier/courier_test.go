package courier

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A peer takes calls without a network.
type peer struct {
	calls, messages atomic.Int64
	down            atomic.Bool
}

func (p *peer) RoundTrip(r *http.Request) (*http.Response, error) {
	if p.down.Load() {
		return nil, errors.New("connection refused")
	}
	p.calls.Add(1)
	recorder := httptest.NewRecorder()
	Handler(func(*http.Request, []byte) error { p.messages.Add(1); return nil }).ServeHTTP(recorder, r)
	return recorder.Result(), nil
}

func TestCallsAreSharedAndBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := new(peer)
		c := New(&http.Client{Transport: p}, "https://peer/")
		send := func(count, size int) (calls, messages int64) {
			for range count {
				c.Send(make([]byte, size))
			}
			time.Sleep(time.Second)
			return p.calls.Swap(0), p.messages.Swap(0)
		}
		send(1000, MaxMessage) // while nothing is delivered
		go c.Run(t.Context())
		if calls, messages := send(0, 0); calls != maxWaiting || messages != maxWaiting*fullCall/MaxMessage {
			t.Errorf("a backlog left %d messages in %d calls", messages, calls)
		}
		if calls, messages := send(1000, 100); calls > 2 || messages != 1000 {
			t.Errorf("%d messages took %d calls", messages, calls)
		}
		for _, down := range []bool{true, false} {
			p.down.Store(down)
			if send(1, 1); c.Reachable() == down {
				t.Errorf("with the peer down = %v, Reachable = %v", down, c.Reachable())
			}
		}
	})
}

func FuzzHandler(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x01a\x00\x00\x00\x02bc"))
	f.Add([]byte("\xff\xff\xff\xffa"))
	f.Fuzz(func(t *testing.T, body []byte) {
		taken, recorder := 0, httptest.NewRecorder()
		Handler(func(_ *http.Request, message []byte) error {
			taken += 4 + len(message)
			return nil
		}).ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body)))
		if (recorder.Code == http.StatusNoContent) != (taken == len(body)) {
			t.Errorf("status %d after taking %d of %d bytes", recorder.Code, taken, len(body))
		}
	})
}
