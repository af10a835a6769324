// Package nameservice is the DNS of the consortium's name, as owners see it: a server that
// checks each operator's health and rotates its answers, behind resolvers that cache them.
// Its addresses have ports, so that all operators can share a machine.
package nameservice

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// Name is the consortium's host name.
const Name = "consortium.lantern.test"

const (
	// TTL is how long a resolver keeps an answer.
	TTL = 5 * time.Second

	checkEvery   = 2 * time.Second
	checkTimeout = time.Second
	// inARow is how many checks must agree, to take an address out or to put it back.
	inARow = 2
)

// A Service answers for the name. It is safe for concurrent use.
type Service struct {
	addresses []string

	mu      sync.Mutex
	changes [][]time.Time // of each address, oldest first: taken out, put back, taken out, ...
	turn    int
}

// New returns a service for the given addresses. All count as healthy until Watch finds otherwise.
func New(addresses []string) *Service {
	return &Service{addresses: addresses, changes: make([][]time.Time, len(addresses))}
}

// Watch checks each address until ctx ends.
func (s *Service) Watch(ctx context.Context, healthy func(ctx context.Context, address string) bool) {
	var watching sync.WaitGroup
	defer watching.Wait()
	for i, address := range s.addresses {
		watching.Go(func() {
			listed, against := true, 0
			for next := time.Now().Add(checkEvery); pace.Until(ctx, next); {
				next = time.Now().Add(checkEvery)
				check, cancel := context.WithTimeout(ctx, checkTimeout)
				if against++; healthy(check, address) == listed {
					against = 0
				}
				cancel()
				if against == inARow {
					listed, against = !listed, 0
					s.mu.Lock()
					s.changes[i] = append(s.changes[i], time.Now())
					s.mu.Unlock()
				}
			}
		})
	}
}

// Lookup returns the addresses in the order in which a client tries them. The answer comes from
// a cache, and is of any age up to the TTL. If no address was healthy then, it has them all.
func (s *Service) Lookup() []string {
	cached := time.Now().Add(-rand.N(TTL))
	s.mu.Lock()
	defer s.mu.Unlock()
	var listed []string
	for i, changes := range s.changes {
		if before, _ := slices.BinarySearchFunc(changes, cached, time.Time.Compare); before%2 == 0 {
			listed = append(listed, s.addresses[i])
		}
	}
	if listed == nil {
		listed = s.addresses
	}
	s.turn++
	first := s.turn % len(listed)
	return slices.Concat(listed[first:], listed[:first])
}
