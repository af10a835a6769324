// Package courier carries small messages to one peer, many to a call.
//
// Delivery is best effort: a sender that needs an answer asks again.
package courier

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
)

const (
	// MaxMessage is the size limit of a message.
	MaxMessage = 128 << 10

	// fullCall is the size at which a call takes no more messages.
	fullCall = 512 << 10
	maxCall  = fullCall + 4 + MaxMessage
	// maxWaiting is how many calls may wait before messages are dropped.
	maxWaiting = 32

	// callGap is the least time between calls, so that under load each one is
	// shared widely.
	callGap     = 40 * time.Millisecond
	callTimeout = 10 * time.Second
)

// A Courier is safe for concurrent use.
type Courier struct {
	client *http.Client
	url    string
	wake   chan struct{}
	failed atomic.Bool

	mu      sync.Mutex
	waiting []wire.Writer // the bodies of the next calls
}

// New returns a courier to the [Handler] at url.
func New(client *http.Client, url string) *Courier {
	return &Courier{client: client, url: url, wake: make(chan struct{}, 1)}
}

// Send queues a message of at most MaxMessage bytes. It never blocks.
func (c *Courier) Send(message []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := len(c.waiting); n == 0 || len(c.waiting[n-1]) >= fullCall {
		if n == maxWaiting {
			return
		}
		c.waiting = append(c.waiting, nil)
	}
	c.waiting[len(c.waiting)-1].Bytes(message)
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// Reachable reports whether the peer took the last call.
func (c *Courier) Reachable() bool { return !c.failed.Load() }

// Run delivers messages until ctx ends.
func (c *Courier) Run(ctx context.Context) {
	for {
		select {
		case <-c.wake:
		case <-ctx.Done():
			return
		}
		start := time.Now()
		for _, body := range c.take() {
			err := c.call(ctx, body)
			if c.failed.Store(err != nil); err != nil {
				break
			}
		}
		time.Sleep(callGap - time.Since(start))
	}
}

func (c *Courier) take() []wire.Writer {
	c.mu.Lock()
	defer c.mu.Unlock()
	waiting := c.waiting
	c.waiting = nil
	return waiting
}

func (c *Courier) call(ctx context.Context, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	resp, err := c.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusNoContent {
		return fmt.Errorf("the peer answered %d", resp.StatusCode)
	}
	return nil
}

// Handler passes the messages of each call to receive, in order. An error
// from receive fails the call, and drops the rest of its messages.
func Handler(receive func(r *http.Request, message []byte) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxCall))
		for reader := wire.NewReader(body); err == nil && len(body) > 0; {
			message := reader.Raw(reader.Count(MaxMessage))
			if len(message) == 0 {
				err = fmt.Errorf("a message is empty, cut short or over %d bytes", MaxMessage)
				break
			}
			body, err = body[4+len(message):], receive(r, message)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		w.WriteHeader(http.StatusNoContent)
	})
}
