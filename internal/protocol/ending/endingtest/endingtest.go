// Package endingtest has endings in memory, for tests and the simulator.
package endingtest

import (
	"maps"
	"sync"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
)

// A Store is an [ending.Store]. The zero value is empty.
type Store struct {
	mu     sync.Mutex
	values map[string][]byte
}

// Get never fails.
func (s *Store) Get(key string) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.values[key], nil
}

// Put never fails.
func (s *Store) Put(values map[string][]byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.values == nil {
		s.values = map[string][]byte{}
	}
	maps.Copy(s.values, values)
	return nil
}

// Clone returns a copy, as a backup would.
func (s *Store) Clone() *Store {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &Store{values: maps.Clone(s.values)}
}

// A Table is an [ending.Table] with no log behind it. It is safe for concurrent use.
type Table struct{ ended, took sync.Map }

// New returns an empty table.
func New() *Table { return new(Table) }

// Add takes endings without judging them, and keeps of each what the log would.
func (t *Table) Add(endings ...*ending.Ending) {
	for _, e := range endings {
		e = e.Record(0).Ending
		if t.ended.Store(e.Thumbprint, e); e.IsChange() {
			t.took.Store(e.NextThumbprint, e)
		}
	}
}

// Ended never fails.
func (t *Table) Ended(thumbprint string) (*ending.Ending, error) {
	return load(&t.ended, thumbprint), nil
}

// Took never fails.
func (t *Table) Took(thumbprint string) (*ending.Ending, error) {
	return load(&t.took, thumbprint), nil
}

func load(m *sync.Map, thumbprint string) *ending.Ending {
	found, _ := m.Load(thumbprint)
	e, _ := found.(*ending.Ending)
	return e
}
