package acme

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
)

// surveys has the latest about each order, so that polls cost the peers little. It is safe for concurrent use.
type surveys struct {
	mu     sync.Mutex
	latest map[question]*survey
}

type question struct {
	order mtc.Hash
	batch uint64
}

type survey struct {
	done   chan struct{} // The rest is set before it is closed.
	shared bool          // see [order.Sought.PeersShareStamp]
	stale  time.Time     // when it may be repeated, if it has not found the stamp shared
}

// join returns the survey that answers a question, and whether the caller must carry it out.
func (s *surveys) join(q question) (_ *survey, isNew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if u := s.latest[q]; u != nil && (!pace.IsClosed(u.done) || u.stale.IsZero() || time.Now().Before(u.stale)) {
		return u, false
	}
	if s.latest == nil {
		s.latest = map[question]*survey{}
	}
	s.latest[q] = &survey{done: make(chan struct{})}
	return s.latest[q], true
}

func (s *surveys) prune(oldest uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.latest, func(q question, _ *survey) bool { return q.batch < oldest })
}

// survey reports whether enough peers share an order's stamp. It asks a quorum, unless that has shown it, or has just
// been done. It takes the overtime at most.
func (s *Server) survey(o *order.Order) bool {
	u, isNew := s.surveys.join(question{o.ID, o.Batch})
	if isNew {
		ctx, cancel := context.WithTimeout(context.Background(), overtime)
		defer cancel()
		if u.shared = s.Orders.Survey(ctx, o); !u.shared {
			u.stale = time.Now().Add(pollAgain)
		}
		close(u.done)
	}
	<-u.done
	return u.shared
}
