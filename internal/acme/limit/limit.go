// Package limit keeps hourly allowances for very many keys.
//
// It is the generic cell rate algorithm: a key's whole state is the moment at
// which its allowance will be whole again, and a key whose allowance is whole
// takes no memory.
package limit

import (
	"hash/maphash"
	"maps"
	"sync"
	"time"
)

// A Charge is a cost to one key, whose allowance is PerHour.
type Charge struct {
	Key     string
	Cost    int
	PerHour int
}

// A Table holds the allowances. It is safe for concurrent use.
type Table struct {
	seed maphash.Seed
	// Times count from here, so they follow the monotonic clock: a charge made
	// while the wall clock was ahead would otherwise last as much longer.
	start time.Time

	mu      sync.Mutex
	whole   map[uint64]int64 // by hash of the key, in nanoseconds
	sweepAt int              // the size at which whole allowances are next dropped
}

// NewTable returns a table in which every allowance is whole.
func NewTable() *Table {
	return &Table{seed: maphash.MakeSeed(), start: time.Now(), whole: make(map[uint64]int64)}
}

// Check returns the index of the charge that has longest to wait before its
// key can afford it, and that wait. The wait is zero if all are affordable.
func (t *Table) Check(charges ...Charge) (int, time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.check(int64(time.Since(t.start)), charges)
}

// Take is like Check, and if all the charges are affordable it makes them.
func (t *Table) Take(charges ...Charge) (int, time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	at := int64(time.Since(t.start))
	if i, wait := t.check(at, charges); wait > 0 {
		return i, wait
	}
	for _, c := range charges {
		key, whole := t.after(at, c)
		t.whole[key] = whole
	}
	if len(t.whole) >= t.sweepAt {
		maps.DeleteFunc(t.whole, func(_ uint64, whole int64) bool { return whole <= at })
		t.sweepAt = max(1024, 2*len(t.whole))
	}
	return 0, 0
}

// Refund undoes a charge that was made.
func (t *Table) Refund(c Charge) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if key := maphash.String(t.seed, c.Key); t.whole[key] > 0 {
		t.whole[key] -= c.time()
	}
}

func (t *Table) check(now int64, charges []Charge) (worst int, wait time.Duration) {
	for i, c := range charges {
		_, whole := t.after(now, c)
		if w := time.Duration(whole-now) - time.Hour; w > wait {
			worst, wait = i, w
		}
	}
	return worst, wait
}

// after returns c's key and when its allowance would be whole, had c been
// made.
func (t *Table) after(now int64, c Charge) (key uint64, whole int64) {
	key = maphash.String(t.seed, c.Key)
	return key, max(now, t.whole[key]) + c.time()
}

// time returns how long the allowance takes to make up for c. A cost above the allowance
// takes all of it, so that it is not refused for ever.
func (c Charge) time() int64 {
	return int64(time.Hour) / int64(c.PerHour) * int64(min(c.Cost, c.PerHour))
}
