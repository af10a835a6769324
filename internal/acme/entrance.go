package acme

import (
	"context"
	"net/http"
	"runtime"
	"strings"
	"sync"

	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/request"
)

const (
	// callsPerCore, in each round, keeps every core busy with some milliseconds of work.
	callsPerCore = 64
	// fewRounds is how many may wait while the listener has no room for more.
	fewRounds = 4
	// overdraftRounds, of new orders, is about a minute's work, which all stock clients outlast.
	overdraftRounds = 160
)

// An entrance is where signed calls wait while the operator is behind. Go has no priorities,
// and in its run queue a flood of new orders would hold up those under way, the peers and the close.
//
// So calls go in by rounds. When one is used up, the next begins only after a trip behind the work
// that is waiting already. That takes microseconds on an idle machine, and on a busy one lets
// in just what it gets done, with no rate to estimate. It is safe for concurrent use.
type entrance struct {
	round int    // calls
	trip  func() // returns once earlier work has had its turn

	mu        sync.Mutex
	free      int // of this round. At zero, the next is on its way.
	waiting   line.Queue[chan bool]
	overdrawn int // by so many calls, since a round last left none waiting
}

// tryEnter reports whether a call may go in at once.
func (e *entrance) tryEnter() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.take()
}

// take needs mu.
func (e *entrance) take() bool {
	if e.free == 0 {
		return false
	}
	if e.free--; e.free == 0 {
		go e.nextRound()
	}
	return true
}

// enter reports whether a call had its turn before ctx ended, and before another displaced it.
func (e *entrance) enter(ctx context.Context, source string, s line.Standing, weight float64, crowded bool) bool {
	p := &line.Place[chan bool]{Owner: line.Owner{Source: source}, Names: 1, Value: make(chan bool, 1)}
	e.mu.Lock()
	if e.take() {
		p.Value <- true
	} else if dropped := e.waiting.Join(p, s, weight, crowded && e.waiting.Len() >= fewRounds*e.round); dropped != nil {
		dropped.Value <- false
	}
	e.mu.Unlock()
	select {
	case turn := <-p.Value:
		return turn
	case <-ctx.Done():
		e.mu.Lock()
		defer e.mu.Unlock()
		e.waiting.Leave(p)
		return false
	}
}

func (e *entrance) nextRound() {
	e.trip()
	e.mu.Lock()
	defer e.mu.Unlock()
	for e.free = e.round; e.waiting.Len() > 0 && e.take(); {
		e.waiting.Next().Value <- true
	}
	if e.free > 0 {
		e.overdrawn = 0
	}
}

// overdraw reports whether one more call may start something out of turn. That carries
// a door through a burst for which it lacks the files, and soon ends if the load lasts.
// Owners who have lately failed leave half of it to the others.
func (e *entrance) overdraw(s line.Standing) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	most := overdraftRounds * e.round
	if e.overdrawn >= most || s == line.Failed && e.overdrawn >= most/2 {
		return false
	}
	e.overdrawn++
	return true
}

func (e *entrance) length() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.waiting.Len()
}

// trip goes through the two queues that every call meets: for a core, and for the orders.
func (s *Server) trip() {
	runtime.Gosched()
	s.Orders.Look(func(*order.Machine) {})
}

// enter waits for a call's turn. Only one that would start something is refused for want of
// one. Any other goes ahead, since its client has work to lose.
func (s *Server) enter(c *call) error {
	if starts(c.Request) {
		if s.hasLeft() {
			return errLeft()
		}
		if why, long := s.closed(); long {
			return tryLater(s.pause(), why.Reason)
		}
	}
	e := &s.entrance
	if e.tryEnter() {
		return nil
	}
	source, standing, room := sourceOf(c.Request), line.UnderWay, serve.Tight
	if starts(c.Request) {
		room = serve.Ample // It must leave the files to the polls of orders under way.
		standing = s.Orders.Line.Standing(line.Owner{Source: source, Account: c.claimedKey()})
	} else if strings.HasPrefix(c.Pattern, pathFinalize) || strings.HasPrefix(c.Pattern, pathCertificate) {
		standing = line.Finishing
	}
	// The signature is not checked yet, so an account's overrides are not the caller's.
	weight := s.Weigh(line.Owner{Source: source}).Source
	// A client can end the call's context, and must not get ahead by that.
	ctx, cancel := context.WithDeadline(context.WithoutCancel(c.Context()), c.deadline)
	defer cancel()
	switch turn := e.enter(ctx, source, standing, weight, serve.RoomFor(ctx) < room); {
	case turn, standing >= line.UnderWay:
	case e.overdraw(standing):
		c.outOfTurn = true
	default:
		return tryLater(s.pause(), "this operator is busy with orders that are under way")
	}
	return nil
}

func starts(r *http.Request) bool { return r.Pattern == pathNewOrder || r.Pattern == pathNewAccount }

// claimedKey returns the thumbprint that the call gives for its account, or "".
func (c *call) claimedKey() string {
	id, _ := ending.IDOf(c.message.Account)
	if c.message.Key != nil {
		id, _ = request.Thumbprint(c.message.Key)
	}
	return id
}
