package acme

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
)

// All the owners of a batch wait for one moment. If they came for their
// certificates together, they would hold up the publication itself and every new
// order. So a client that follows Retry-After is given an appointment, and one
// that keeps polling is held in a waiting room that empties at a steady pace.

// lastSignatures is how long after a batch's publication a signature is likely to come: from a slow
// disk, or after a restart.
const lastSignatures = 30 * time.Second

// groupSize is how many polls leave the waiting room together.
const groupSize = 32

// A waitingRoom is safe for concurrent use.
type waitingRoom struct {
	mu     sync.Mutex
	groups []*group // oldest first
	// turns has the finalized orders that were seen here while batch was the next to be published.
	batch uint64
	turns map[mtc.Hash]int
	// publishedAt has when each of the last few batches was first known to be published.
	publishedAt map[uint64]time.Time
}

type group struct {
	size    int
	last    time.Time // when its last poll came
	news    context.Context
	release context.CancelFunc
}

// join returns a context that ends some time after the issuer's next change.
func (r *waitingRoom) join() context.Context {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	for len(r.groups) > 0 && now.Sub(r.groups[0].last) > holdPoll {
		r.groups = slices.Delete(r.groups, 0, 1) // its polls have timed out
	}
	if len(r.groups) == 0 || r.groups[len(r.groups)-1].size == groupSize {
		news, release := context.WithCancel(context.Background())
		r.groups = append(r.groups, &group{news: news, release: release})
	}
	g := r.groups[len(r.groups)-1]
	g.size, g.last = g.size+1, now
	return g.news
}

func (r *waitingRoom) takeAll() []*group {
	r.mu.Lock()
	defer r.mu.Unlock()
	groups := r.groups
	r.groups = nil
	return groups
}

// turn returns an order's place among those that wait for a batch. A finalized one is given the next
// when it is first seen, which after a restart is at a poll. Any other may have any.
func (r *waitingRoom) turn(batch uint64, o *order.Order) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if batch > r.batch || r.turns == nil {
		r.batch, r.turns = batch, map[mtc.Hash]int{}
	}
	if !o.IsFinalized() {
		return rand.N(1 + len(r.turns))
	}
	if r.turns[o.ID] == 0 {
		r.turns[o.ID] = len(r.turns) + 1
	}
	return r.turns[o.ID]
}

// age returns for how long a batch has been known to be published.
func (r *waitingRoom) age(batch uint64) time.Duration {
	const kept = 256
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.publishedAt == nil {
		r.publishedAt = map[uint64]time.Time{}
	}
	if _, known := r.publishedAt[batch]; !known {
		maps.DeleteFunc(r.publishedAt, func(old uint64, _ time.Time) bool { return old+kept < batch })
		r.publishedAt[batch] = time.Now()
	}
	return time.Since(r.publishedAt[batch])
}

// awaitBatch shows an order. If that still waits for its batch, the answer is to be put off.
func (s *Server) awaitBatch(c *call, o *order.Order) (response, error) {
	poll := &heldPoll{order: o.ID, deadline: c.deadline, news: s.room.join()} // before looking, so that no change is missed
	out := s.showOrder(c.Context(), c.base, o)
	if err := s.checkCanGoOn(o, out); err != nil {
		return response{}, err
	}
	if out.untilBatch {
		out.late = s.lateFor(c, o, out.retryAfter)
	}
	if out.late <= 0 {
		return out, nil
	}
	base := c.base
	out.held, poll.look = poll, func() (response, error) {
		poll.news = s.room.join()
		o, err := s.Orders.Store.Order(poll.order)
		if err != nil {
			return response{}, err
		}
		out := s.showOrder(context.Background(), base, o)
		if err := s.checkCanGoOn(o, out); err != nil {
			return response{}, err
		}
		if out.untilBatch { // Some clients sleep for minutes after any answer, so news of others is none.
			out.held = poll
		}
		return out, nil
	}
	return out, nil
}

// longestLate is as long as an answer is made to take. Its instalments wait in the kernel's
// memory, and each that is lost adds to it. Proxies are told to allow 150 s.
const longestLate = 100 * time.Second

// lateFor returns how long to take over telling a client that its order still waits. While no
// news can come, that is whatever costs least with its software.
func (s *Server) lateFor(c *call, o *order.Order, untilNews time.Duration) time.Duration {
	var (
		late, next = min(time.Until(c.deadline), untilNews), s.published()
		is         = func(software string) bool { return strings.Contains(c.UserAgent(), software) }
	)
	switch {
	case !o.IsFinalized(), next > o.Due+1, next > o.Due && s.room.age(o.Due) < lastSignatures:
		// Its receipt, or a last signature, may come at any time.
	case is("CertbotACMEClient/"), is("dehydrated/"):
		// They poll every second or two, but wait for an answer for as long as its bytes keep coming.
		return max(late, min(s.untilClose()+s.headStart()+s.queue(s.room.turn(next, o)), longestLate))
	case is("xenolf-acme/") && min(s.untilClose(), s.Policy.Period/60) >= holdPoll:
		return 0 // lego spreads 60 polls over the time that it will wait, which must outlast a period.
	}
	return late
}

// releasePolls empties the waiting room after each change, until ctx ends. It first
// leaves the operator a moment for the last signatures and the mirrors.
func (s *Server) releasePolls(ctx context.Context) {
	for changed, woken := s.Issuer.Changed(), s.published(); ; {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
		if next := s.published(); next > 0 {
			s.room.age(next - 1)
		}
		pace.For(ctx, s.headStart())
		changed = s.Issuer.Changed()
		if next := s.published(); next != woken {
			woken = next
			s.Orders.WakePolls()
		}
		for _, g := range s.room.takeAll() {
			g.release()
			pace.For(ctx, time.Duration(g.size)*time.Second/time.Duration(s.Rate))
		}
	}
}

func (s *Server) headStart() time.Duration { return min(s.Policy.Period/32, time.Second) }

// untilNews returns the Retry-After of an order that is waiting. After two batches it can
// only be waiting for a signature.
func (s *Server) untilNews(o *order.Order) time.Duration {
	wait := s.untilTurn(s.room.turn(s.published(), o))
	if o.IsFinalized() && s.published() > o.Due+1 {
		return min(wait, lastSignatures)
	}
	return wait
}

// untilTurn returns a Retry-After that reaches past the next publication. Some
// clients poll only once after a long sleep, so it errs on the late side: for an
// hourly CA, the first turn is one to two minutes after the close.
func (s *Server) untilTurn(turn int) time.Duration {
	margin := min(max(s.Policy.Period/60, time.Second), time.Minute)
	return s.untilClose() + max(jitter(margin), margin+s.queue(turn))
}

// untilClose is at most a period, since more would be a wrong clock.
func (s *Server) untilClose() time.Duration {
	return min(max(s.Policy.Close(s.published()).Sub(s.Now()), 0), s.Policy.Period)
}

// queue returns how long the owners before a turn take to come back.
func (s *Server) queue(turn int) time.Duration {
	const share = 4 // they come at this fraction of Rate
	// A queue longer than the period would never end.
	return time.Duration(turn) * share * time.Second / time.Duration(s.Rate) % s.Policy.Period
}
