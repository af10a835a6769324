package acme

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
)

// All the owners who wait for a close wait for one moment. If they came for their
// certificates together, they would hold up the publication itself and every new
// order. So a client that follows Retry-After is given an appointment, and one
// that keeps polling is held in a waiting room that empties at a steady pace.

// pollAgain is the Retry-After of an order whose certificate may come with any slice.
const pollAgain = 2 * time.Second

// groupSize is how many polls leave the waiting room together.
const groupSize = 32

// A waitingRoom is safe for concurrent use.
type waitingRoom struct {
	mu     sync.Mutex
	groups []*group // oldest first
	// turns has the finalized orders that were seen here while batch was the next to be published.
	batch uint64
	turns map[mtc.Hash]int
}

type group struct {
	size    int
	last    time.Time // when its last poll came
	news    context.Context
	release context.CancelFunc
}

// join returns a context that ends when the room is next emptied.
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

// turn returns an order's place among those that wait for a batch. It is given the next
// when it is first seen, which after a restart is at a poll.
func (r *waitingRoom) turn(batch uint64, id mtc.Hash) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if batch > r.batch || r.turns == nil {
		r.batch, r.turns = batch, map[mtc.Hash]int{}
	}
	if r.turns[id] == 0 {
		r.turns[id] = len(r.turns) + 1
	}
	return r.turns[id]
}

// empty releases the polls, so many a second.
func (r *waitingRoom) empty(ctx context.Context, rate int) {
	for _, g := range r.takeAll() {
		g.release()
		pace.For(ctx, time.Duration(g.size)*time.Second/time.Duration(rate))
	}
}

// awaitNews shows an order. If that is processing, the answer is to be held.
func (s *Server) awaitNews(c *call, o *order.Order) (response, error) {
	base, poll := c.base, &longPoll{order: o.ID, deadline: c.deadline}
	var processing bool // It was, at some time since the call came.
	poll.look = func() (response, error) {
		o, err := s.Orders.Find(poll.order)
		if err == nil {
			o, err = s.Orders.Show(context.Background(), time.Now().Add(overtime), o, false)
		}
		if err != nil {
			return response{}, err
		}
		if !o.IsOwn() && !o.IsFinalized() { // It came from the log, which cannot tell any more.
			return response{}, order.ErrUnsure
		}
		changed, next := s.Issuer.Changed(), s.published() // before looking, so that no change is missed
		known := s.outcome(context.Background(), o)
		out := s.showOutcome(base, o, known)
		switch {
		case out.retryAfter == 0:
			return out, nil
		case !known.acknowledged && s.hasLeft(): // It may never learn how the order ends.
			return response{}, errLeft()
		case known.unsure && !processing:
			return response{}, errMayHaveEnded
		case known.untilClose:
			poll.news = s.room.join()
		default:
			poll.news = s.sliceRoom.join()
		}
		if s.published() != next || !known.untilClose && pace.IsClosed(changed) {
			poll.news = ended()
		}
		processing = true
		out.poll, poll.optional = poll, known.untilClose // Some clients sleep for minutes after any answer, so news of others is none.
		return out, nil
	}
	for {
		if out, err := poll.look(); !errors.Is(err, errMayHaveEnded) || !c.pause() {
			return out, err
		}
	}
}

var errMayHaveEnded = fmt.Errorf("%w: this operator is fetching its log, or asking the others how the order has ended", order.ErrUnsure)

func ended() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

// releasePolls empties the sliceRoom after each change, and the waiting room after each close, until ctx ends.
// A close first leaves the operator a moment for the last signatures and the mirrors.
func (s *Server) releasePolls(ctx context.Context) {
	var emptying sync.WaitGroup
	defer emptying.Wait()
	emptying.Go(func() { pace.Follow(ctx, s.Issuer.Changed, func() { s.sliceRoom.empty(ctx, s.Rate) }) })
	woken := s.published()
	pace.Follow(ctx, s.Issuer.Changed, func() {
		if next := s.published(); next != woken && pace.For(ctx, s.headStart()) {
			woken = next
			s.Orders.WakePolls()
			s.Issuing.Prune(s.Orders.OldestKept())
			s.surveys.prune(s.Orders.OldestKept())
			s.room.empty(ctx, s.Rate)
		}
	})
}

func (s *Server) headStart() time.Duration { return min(s.Policy.Period/32, time.Second) }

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
