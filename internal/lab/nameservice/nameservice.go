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

// Name is the consortium's host name in a scenario.
const Name = "consortium.lantern.test"

// A Server is an operator's process that serves clients: its core, or a worker.
type Server struct {
	Operator int
	Worker   bool
	Public   string // the address of its public listener
	Shared   string // that of its listener for the name, if it has one
}

// These are as in deploy/gdnsd.
const (
	// TTL is how long a resolver keeps an answer.
	TTL = 5 * time.Second

	checkEvery   = 3 * time.Second
	checkTimeout = 2 * time.Second
	// One failed check takes an address out, and passesToReturn in a row put it back.
	passesToReturn = 2
	// leastHealthy is the share of the addresses below which all are listed.
	leastHealthy = 0.4
)

// A Service answers for the name. It is safe for concurrent use.
type Service struct {
	addresses []string

	mu      sync.Mutex
	changes [][]time.Time // of each address, oldest first: taken out, put back, taken out, ...
	turn    int
}

// New returns a service for the servers that listen for the name. All count as healthy until Watch finds otherwise.
func New(servers []Server) *Service {
	var addresses []string
	for _, s := range servers {
		if s.Shared != "" {
			addresses = append(addresses, s.Shared)
		}
	}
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
				if listed && against > 0 || against == passesToReturn {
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
// a cache, and is of any age up to the TTL. If too few addresses were healthy then, it has them all.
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
	if float64(len(listed)) < leastHealthy*float64(len(s.addresses)) {
		listed = s.addresses
	}
	s.turn++
	first := s.turn % len(listed)
	return slices.Concat(listed[first:], listed[:first])
}
