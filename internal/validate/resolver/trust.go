package resolver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// trialGap is the time between trials, however many answers wait for one.
const trialGap = 5 * time.Millisecond

// A resolver can come back from a restart without its trust anchor, or in permissive mode. So an answer that
// it did not verify is believed only once it has verified a signed zone and refused a bogus name, asked later.
type trust struct {
	required atomic.Bool
	strict   bool // the resolver must have the anchor for BogusName
	wake     chan struct{}

	mu   sync.Mutex
	next *trial // not yet asked; nil if nothing waits for one
}

// A trial asks about the signed zone, and then about the bogus name.
type trial struct {
	done chan struct{}
	err  error
}

// RequireDNSSEC has the resolver's answers wait for [Client.Validates] from the start.
// Otherwise they do so once it has verified the zone, since a lab's may be unsigned.
// It must be called before [Client.RunTrials].
func (c *Client) RequireDNSSEC() {
	c.trust.required.Store(true)
	c.trust.strict = true
}

// Validates waits for a trial that begins after the call. It returns ErrDistrusted if the
// resolver must verify the zone and did not, ErrPermissive if it passes what is bogus,
// and another error if there was no answer.
func (c *Client) Validates(ctx context.Context) error {
	t := &c.trust
	t.mu.Lock()
	if t.next == nil {
		t.next = &trial{done: make(chan struct{})}
		t.wake <- struct{}{}
	}
	next := t.next
	t.mu.Unlock()
	select {
	case <-next.done:
		return next.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// RunTrials serves [Client.Validates] until ctx ends.
func (c *Client) RunTrials(ctx context.Context, zone string, timeout time.Duration) {
	for t, ok := &c.trust, true; ok; ok = pace.For(ctx, trialGap) {
		select {
		case <-t.wake:
		case <-ctx.Done():
			return
		}
		t.mu.Lock()
		this := t.next
		t.next = nil
		t.mu.Unlock()
		answer, err := c.Probe(ctx, zone, dns.TypeSOA, timeout)
		if answer.Secure {
			t.required.Store(true)
			err = c.RefusesBogus(ctx, t.strict, timeout)
		} else if err == nil && t.required.Load() {
			err = ErrDistrusted
		}
		this.err = err
		close(this.done)
	}
}

// believes reports whether q's answer may be used. One trial serves every reply that has come.
func (s *Session) believes(q *query) bool {
	if s.probe || q.answer.Secure || q.believed || !s.client.trust.required.Load() {
		return true
	}
	for _, other := range s.queries {
		other.believed = other.done || other.replied.Load() && other.reply[2]&truncatedBit == 0
	}
	if s.client.Validates(s.ctx) == nil {
		return true
	}
	for _, other := range s.queries {
		other.believed = false
	}
	return false
}
