package acme

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/acme/order"
	"github.com/lantern-trust/lantern/internal/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// An operator learns of a finalized order when it is asked for its verdict.
// One that was away then, or has lost its disk, asks its peers when the owner
// turns up.

const seekTimeout = 2 * time.Second

// A found is a peer's claim that an order was finalized with a key.
type found struct {
	id      mtc.Hash
	terms   order.Terms
	keyHash mtc.Hash
}

func readFound(r *wire.Reader) found {
	return found{id: r.Hash(), terms: order.ReadTerms(r), keyHash: r.Hash()}
}

// seeks are the questions in flight. It is safe for concurrent use.
type seeks struct {
	mu      sync.Mutex
	waiting map[mtc.Hash][]chan found
}

func (s *seeks) hear(f found) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, claims := range s.waiting[f.id] {
		select {
		case claims <- f:
		default:
		}
	}
}

func (s *seeks) add(id mtc.Hash, claims chan found) (remove func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting[id] = append(s.waiting[id], claims)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.waiting[id] = slices.DeleteFunc(s.waiting[id], func(c chan found) bool { return c == claims })
		if len(s.waiting[id]) == 0 {
			delete(s.waiting, id)
		}
	}
}

func (s *Service) answerSeek(from int, id mtc.Hash) {
	o, err := s.orders.Get(id)
	if err != nil || !o.IsFinalized() {
		return
	}
	w := wire.Writer{kindFound}
	w.Hash(id)
	o.Write(&w)
	w.Hash(o.KeyHash)
	s.couriers[from].Send(w)
}

// seek asks the other operators for a finalized order. It believes a claim only
// if the terms hash to the ID and its own issuer has f+1 verdicts on the request:
// a liar can put any key in its lane, but no honest operator judges it unsigned.
func (s *Service) seek(ctx context.Context, id mtc.Hash) (*order.Order, error) {
	claims := make(chan found, len(s.couriers))
	defer s.seeks.add(id, claims)()
	s.broadcast(append([]byte{kindSeek}, id[:]...))

	timeout := time.After(seekTimeout)
	for {
		select {
		case f := <-claims:
			if f.terms.Hash(s.Policy) != id {
				continue
			}
			if status, _ := s.status(ctx, request.NewID(s.Policy, f.terms.Batch, id, f.keyHash)); status != nil && len(status.Verdicts) > s.Policy.Faults() {
				return s.orders.Upsert(id, &f.terms, func(o *order.Order) bool { return o.Finalize(f.keyHash, o.Batch) })
			}
		case <-timeout:
			return nil, order.ErrUnknown
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
