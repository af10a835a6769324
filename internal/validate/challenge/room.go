package challenge

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/request"
)

const (
	// maxRead bounds what is read from one connection, below TLS, which would take
	// some messages without end. It has room for Chromium's longest chain and a response.
	maxRead = 100<<10 + maxResponseSize

	// readFactor is the memory that a byte may take as a parsed certificate or cookie.
	readFactor = 16
	// handshakeCost is what a TLS connection takes before the site has sent anything.
	handshakeCost = 48 << 10
	// freeCost is what a visit may hold outside the room. Most need no more.
	freeCost = 1 << 10 * readFactor
)

var errCutOff = errors.New("cut off, as the visit that had held the most memory for longest when this operator ran short")

// A room is the memory of all visits. When it is full, the visit that has held the most
// for longest is cut off: to shut out a modest or a prompt site, a crowd must be both.
type room struct {
	mu    sync.Mutex
	used  int
	stays map[*stay]struct{} // those that are past freeCost
}

// A stay is one visit's part of a room. The room's lock guards cost and over.
type stay struct {
	room   *room
	ctx    context.Context // of the visit's connections
	cancel context.CancelCauseFunc
	began  time.Time
	cost   int
	over   bool
}

// enter begins a stay, which must be left.
func (r *room) enter(ctx context.Context) *stay {
	s := &stay{room: r, began: time.Now()}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	return s
}

func (s *stay) leave() {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	s.end(nil)
}

// end needs the room's lock.
func (s *stay) end(cause error) {
	if _, ok := s.room.stays[s]; ok {
		s.room.used -= s.cost
		delete(s.room.stays, s)
	}
	s.over = true
	s.cancel(cause)
}

// charge adds to what the visit holds until it ends. It fails if the visit is over.
func (s *stay) charge(cost int) error {
	r := s.room
	r.mu.Lock()
	defer r.mu.Unlock()
	if !s.over {
		r.add(s, cost)
	}
	for r.used > limit.Visits.Most {
		r.heaviest().end(errCutOff)
	}
	if s.over {
		return errCutOff
	}
	return nil
}

func (r *room) add(s *stay, cost int) {
	if s.cost > freeCost {
		r.used -= s.cost
	}
	if s.cost += cost; s.cost <= freeCost {
		return
	}
	if r.stays == nil {
		r.stays = make(map[*stay]struct{})
	}
	r.used, r.stays[s] = r.used+s.cost, struct{}{}
}

func (r *room) heaviest() (found *stay) {
	now, most := time.Now(), -1.0
	for s := range r.stays {
		if weight := float64(s.cost) * float64(now.Sub(s.began)+1); weight > most {
			found, most = s, weight
		}
	}
	return found
}

// explain returns the true reason for the failure of a visit that was cut off.
// The shortage is not the site's fault. So it gets the many tries of a host that asks for
// a pause, and like one, fewer visits at once.
func (s *stay) explain(f *Failure) *Failure {
	if f != nil && errors.Is(context.Cause(s.ctx), errCutOff) {
		return &Failure{Problem: request.ServerInternal, Cause: Throttled, Detail: errCutOff.Error()}
	}
	return f
}

// A meteredConn charges what it reads to a stay, and ends at maxRead.
type meteredConn struct {
	net.Conn
	stay *stay
	read int
}

func (c *meteredConn) Read(b []byte) (int, error) {
	if c.read == maxRead {
		return 0, &Failure{Problem: request.Connection, Detail: fmt.Sprintf("the site sent more than %d KiB without answering", maxRead>>10)}
	}
	n, err := c.Conn.Read(b[:min(len(b), maxRead-c.read)])
	c.read += n
	if full := c.stay.charge(n * readFactor); full != nil {
		return 0, full
	}
	return n, err
}
