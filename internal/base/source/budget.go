package source

import "sync"

// A Budget shares something out. Any source may have all of the common part, so
// a provider on its own is not held back. Once that is gone, the reserve goes
// only to sources that have little. A Budget is safe for concurrent use.
type Budget struct {
	Common, Reserve int64
	Little          int64 // the most that a source may hold with the reserve's help

	mu   sync.Mutex
	used int64
	held map[Source]int64
}

// Take gives a source n more, if it may have them.
func (b *Budget) Take(s Source, n int64) bool {
	if n == 0 {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if over := b.used + n - b.Common; over > b.Reserve || over > 0 && b.held[s]+n > b.Little {
		return false
	}
	if b.held == nil {
		b.held = map[Source]int64{}
	}
	b.used += n
	b.held[s] += n
	return true
}

// Used returns how much all sources hold.
func (b *Budget) Used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// Return gives back n that a source has taken.
func (b *Budget) Return(s Source, n int64) {
	if n == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used -= n
	if b.held[s] -= n; b.held[s] == 0 {
		delete(b.held, s)
	}
}
