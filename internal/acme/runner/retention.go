package runner

import (
	"maps"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/request"
)

// An order is settled within one lifetime, and its owner has another to fetch the result. The
// second counts from when the first was signed for, since the batches that are overdue after an
// outage are all published in a moment. Only the log says that either is over, so a wrong clock
// ends nothing.

// leastKept matters only where periods are seconds long, and a restart takes several.
const leastKept = 2 * time.Minute

// retention saves reading windows for each call.
type retention struct {
	mu     sync.Mutex
	next   uint64            // the first batch that was not published
	oldest uint64            // the oldest whose orders had not ended then
	ends   map[uint64]uint64 // by the orders' batch, from oldest on
}

// End returns the batch whose publication ends the orders of another. Until their first
// lifetime is published, it is a forecast.
func (s *Orders) End(batch uint64) uint64 {
	s.retention.mu.Lock()
	defer s.retention.mu.Unlock()
	if end, ok := s.signedEnd(batch); ok {
		return end
	}
	return s.endIf(batch, s.Policy.OpenBatch(s.Now()))
}

// signedEnd needs retention.mu.
func (s *Orders) signedEnd(batch uint64) (_ uint64, ok bool) {
	r := &s.retention
	if end, ok := r.ends[batch]; ok {
		return end, true
	}
	w, err := s.Log.Window(batch + s.lifetime()) // A batch is published before the next is signed.
	if err != nil {
		return 0, false
	}
	if r.ends == nil {
		r.ends = map[uint64]uint64{}
	}
	r.ends[batch] = s.endIf(batch, s.Policy.OpenBatch(logstore.SignedAt(s.Policy, w)))
	return r.ends[batch], true
}

// endIf takes the batch that was open when the first lifetime was signed for.
func (s *Orders) endIf(batch, open uint64) uint64 {
	lifetime := s.lifetime()
	return max(max(open, batch+lifetime+1)+lifetime, batch+uint64(leastKept/s.Policy.Period))
}

func (s *Orders) lifetime() (longest uint64) {
	for p := range s.Log.Latest().Newest(s.Policy).History() {
		longest = max(longest, p.Lifetime)
	}
	return longest
}

// OldestLive returns the batch of the oldest orders that have not ended.
func (s *Orders) OldestLive() uint64 {
	r := &s.retention
	r.mu.Lock()
	defer r.mu.Unlock()
	next := order.NextBatch(s.Log)
	if next == r.next {
		return r.oldest
	}
	oldest := next - min(next, s.endIf(0, 0))
	for ; oldest > r.oldest; oldest-- {
		if end, ok := s.signedEnd(oldest - 1); ok && end < next {
			break
		}
	}
	r.next, r.oldest = next, max(oldest, r.oldest)
	maps.DeleteFunc(r.ends, func(batch, _ uint64) bool { return batch < r.oldest })
	return r.oldest
}

// OldestKept returns the batch of the oldest orders that are kept. Those that ended last
// stay, so that their owners can be told why.
func (s *Orders) OldestKept() uint64 { return max(s.OldestLive(), 1) - 1 }

// Held are the requests that an earlier release acknowledged. Their orders last as long as they do.
type Held interface {
	// HeldBefore returns a batch before which they were all made.
	HeldBefore() uint64
	Owes(request.ID) bool
}

// HeldBefore is that of [Held], or zero.
func (o *Options) HeldBefore() uint64 {
	if o.Held == nil {
		return 0
	}
	return o.Held.HeldBefore()
}
