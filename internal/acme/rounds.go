package acme

import (
	"context"
	"net/http"
	"runtime"
	"strings"
	"sync"

	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/order"
)

const (
	// callsPerCore, in each round, keeps every core busy with some milliseconds of work.
	callsPerCore = 64
	// fewRounds is how many may wait while the listener has no room for more.
	fewRounds = 4
)

// An order makes about a dozen calls after its first, and the operators have spent most of what it costs by its finalize.
// The calls that start one must not be starved, or they would queue here, unseen by the forecast, and new accounts would lose their turns.
var (
	starting   = line.Rank{Name: "starting", Weight: 16}
	continuing = line.Rank{Name: "continuing", Weight: 24}
	finishing  = line.Rank{Name: "finishing", Weight: 96}
)

// rounds share the CPU among signed calls. Go has no priorities, and in its run queue one source's
// flood of calls would hold up the orders under way, the peers and the close.
//
// When one round is used up, the next begins only after a trip behind the work that is waiting already. That takes
// microseconds on an idle machine, and on a busy one lets in just what it gets done. It is safe for concurrent use.
type rounds struct {
	size int    // calls
	trip func() // returns once earlier work has had its turn

	mu      sync.Mutex
	free    int // of this round. At zero, the next is on its way.
	waiting line.Queue[chan struct{}]
}

// tryEnter reports whether a call may go in at once.
func (r *rounds) tryEnter() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.take()
}

// take needs mu.
func (r *rounds) take() bool {
	if r.free == 0 {
		return false
	}
	if r.free--; r.free == 0 {
		go r.next()
	}
	return true
}

// enter returns at a call's turn, when ctx ends, or when another displaces it.
func (r *rounds) enter(ctx context.Context, source string, rank line.Rank, crowded bool) {
	p := &line.Place[chan struct{}]{Owner: line.Owner{Source: source}, Names: 1, Value: make(chan struct{})}
	r.mu.Lock()
	if r.take() {
		close(p.Value)
	} else if dropped := r.waiting.Join(p, rank, false, crowded && r.waiting.Len() >= fewRounds*r.size); dropped != nil {
		close(dropped.Value)
	}
	r.mu.Unlock()
	select {
	case <-p.Value:
	case <-ctx.Done():
		r.mu.Lock()
		defer r.mu.Unlock()
		r.waiting.Leave(p)
	}
}

func (r *rounds) next() {
	r.trip()
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.free = r.size; r.waiting.Len() > 0 && r.take(); {
		close(r.waiting.Next().Value)
	}
}

func (r *rounds) length() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.waiting.Len()
}

// starters returns how many sources wait to start something.
func (r *rounds) starters() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.waiting.Sources(starting)
}

// trip goes through the two queues that every call meets: for a core, and for the orders.
func (s *Server) trip() {
	runtime.Gosched()
	s.Orders.Look(func(*order.Machine) {})
}

// enter waits for a call's turn at the CPU. None is refused for want of one.
func (s *Server) enter(c *call) error {
	rank, room := continuing, serve.Tight
	if starts(c.Request) {
		if s.hasLeft() {
			return errLeft()
		}
		if why, long := s.closed(); long {
			return tryLater(s.pause(), why.Reason)
		}
		rank, room = starting, serve.Ample // It must leave the files to the polls of orders under way.
	} else if strings.HasPrefix(c.Pattern, pathFinalize) || strings.HasPrefix(c.Pattern, pathCertificate) {
		rank = finishing
	}
	if !s.rounds.tryEnter() {
		// A client can end the call's context, and must not get ahead by that.
		ctx, cancel := context.WithDeadline(context.WithoutCancel(c.Context()), c.deadline)
		defer cancel()
		s.rounds.enter(ctx, sourceOf(c.Request), rank, serve.RoomFor(ctx) < room)
	}
	return nil
}

func starts(r *http.Request) bool { return r.Pattern == pathNewOrder || r.Pattern == pathNewAccount }
