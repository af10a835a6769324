// Package recent has a map that forgets all but its latest entries.
package recent

import "sync"

// A Map is safe for concurrent use.
type Map[K comparable, V any] struct {
	size int

	mu           sync.Mutex
	newer, older map[K]V
}

// New returns a map that keeps at least the last size entries, and at most twice as many.
func New[K comparable, V any](size int) *Map[K, V] {
	return &Map[K, V]{size: size, newer: map[K]V{}}
}

// Get returns a key's value, if it is kept.
func (m *Map[K, V]) Get(key K) (V, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.get(key)
}

func (m *Map[K, V]) get(key K) (V, bool) {
	value, ok := m.newer[key]
	if !ok {
		value, ok = m.older[key]
	}
	return value, ok
}

// Keep gives a key a value unless it has one, and returns the one that it then has.
func (m *Map[K, V]) Keep(key K, value V) V {
	m.mu.Lock()
	defer m.mu.Unlock()
	if kept, ok := m.get(key); ok {
		return kept
	}
	if len(m.newer) == m.size {
		m.older, m.newer = m.newer, map[K]V{}
	}
	m.newer[key] = value
	return value
}
