package acme

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme/order"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// An operator learns of a finalized order when it is asked for its verdict.
// One that was away then, or is back from an old or empty disk, asks its peers
// when the owner turns up.

const (
	// seekEvery is the time between two rounds of questions.
	seekEvery = time.Second
	// seekTimeout outlasts a recovery, and not the patience of a client.
	seekTimeout = 10 * time.Second
)

// A found is a peer's claim that an order was finalized with a key or, if the
// key's hash is zero, that it knows of no such thing.
type found struct {
	from    int
	id      mtc.Hash
	terms   order.Terms
	keyHash mtc.Hash
}

func readFound(r *wire.Reader, from int) found {
	return found{from: from, id: r.Hash(), terms: order.ReadTerms(r), keyHash: r.Hash()}
}

// seeks are the questions in flight. It is safe for concurrent use.
type seeks struct {
	mu      sync.Mutex
	waiting map[mtc.Hash][]chan found
	// doubtful has this front door's orders that were not finalized on the disk
	// that it started from. That disk may be old.
	doubtful map[mtc.Hash]bool
}

func (s *seeks) doubt(id mtc.Hash, doubtful bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.doubtful, id); doubtful {
		s.doubtful[id] = true
	}
}

func (s *seeks) doubts(id mtc.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.doubtful[id]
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
	if errors.Is(err, order.ErrUnknown) || err == nil && !o.IsFinalized() {
		o = new(order.Order)
	} else if err != nil {
		return
	}
	w := wire.Writer{kindFound}
	w.Hash(id)
	o.Write(&w)
	w.Hash(o.KeyHash)
	s.couriers[from].Send(w)
}

// dispelDoubt returns an order as it is, where this operator may have forgotten
// that it was finalized.
func (s *Service) dispelDoubt(ctx context.Context, o *order.Order) (*order.Order, error) {
	if o.IsFinalized() || !s.seeks.doubts(o.ID) {
		return o, nil
	}
	finalized, err := s.seek(ctx, o.ID)
	if errors.Is(err, order.ErrUnknown) {
		s.seeks.doubt(o.ID, false)
		return o, nil
	}
	return finalized, err
}

// seek asks the other operators for a finalized order. It is unknown once all have
// denied it, or after a round in which 2f have: with this operator, that is a quorum.
func (s *Service) seek(ctx context.Context, id mtc.Hash) (*order.Order, error) {
	claims := make(chan found, 2*len(s.couriers))
	defer s.seeks.add(id, claims)()
	question := append([]byte{kindSeek}, id[:]...)
	s.broadcast(question)

	var (
		denied, unsure policy.Set
		round, timeout = time.Tick(seekEvery), time.After(seekTimeout)
	)
	for denied.Len() < len(s.couriers) {
		select {
		case f := <-claims:
			switch err := s.weigh(ctx, f); {
			case err == nil:
				return s.orders.Upsert(id, &f.terms, func(o *order.Order) bool { return o.Finalize(f.keyHash, o.Batch) })
			case errors.Is(err, order.ErrUnknown):
				denied = denied.With(f.from)
			default:
				unsure = unsure.With(f.from)
			}
		case <-round:
			if denied.Len() >= s.Policy.Quorum-1 && unsure&^denied == 0 {
				return nil, order.ErrUnknown
			}
			s.broadcast(question)
		case <-timeout:
			return nil, tryLater(seekTimeout, "this operator cannot tell yet whether the order was finalized")
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, order.ErrUnknown
}

// weigh returns nil for a claim that is true, order.ErrUnknown for a denial or a
// lie, and another error if it is too early to tell. It believes a claim only if
// the terms hash to the ID and its own issuer has f+1 verdicts on the request: a
// liar can put any key in its lane, but no honest operator judges it unsigned.
func (s *Service) weigh(ctx context.Context, f found) error {
	if f.keyHash == (mtc.Hash{}) || f.terms.Hash(s.Policy) != f.id {
		return order.ErrUnknown
	}
	switch status, err := s.status(ctx, request.NewID(s.Policy, f.terms.Batch, f.id, f.keyHash)); {
	case errors.Is(err, api.ErrUnknown), errors.Is(err, api.ErrExpired):
		return order.ErrUnknown
	case err != nil:
		return err
	case len(status.Verdicts) > s.Policy.Faults():
		return nil
	case status.State == api.Pending:
		return errors.New("the request has too few verdicts so far")
	}
	return order.ErrUnknown
}
