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

// A Table has hourly allowances for very many keys. One that is whole takes no memory. It is safe for concurrent use.
type Table struct {
	seed maphash.Seed
	// Times count from here, so they follow the monotonic clock: a charge made
	// while the wall clock was ahead would otherwise last as much longer.
	start time.Time

	mu      sync.Mutex
	whole   map[uint64]spending // by hash of the key
	sweepAt int                 // the size at which whole allowances are next dropped
}

// A spending is a debt, with the rate at which it is made up for.
type spending struct {
	Debt
	perHour int
}

// NewTable returns a table in which every allowance is whole.
func NewTable() *Table {
	return &Table{seed: maphash.MakeSeed(), start: time.Now(), whole: make(map[uint64]spending)}
}

// Check returns the index of the charge that has longest to wait before its
// key can afford it, and that wait. The wait is zero if all are affordable.
func (t *Table) Check(charges ...Charge) (int, time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.check(time.Since(t.start), charges)
}

// Take is like Check, and if all the charges are affordable it makes them.
func (t *Table) Take(charges ...Charge) (int, time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	at := time.Since(t.start)
	if i, wait := t.check(at, charges); wait > 0 {
		return i, wait
	}
	for _, c := range charges {
		key, whole := t.after(at, c)
		t.whole[key] = spending{whole, c.PerHour}
	}
	if len(t.whole) >= t.sweepAt {
		maps.DeleteFunc(t.whole, func(_ uint64, d spending) bool { return d.Owed(at) == 0 })
		t.sweepAt = max(1024, 2*len(t.whole))
	}
	return 0, 0
}

// Refund undoes a charge that was made.
func (t *Table) Refund(c Charge) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if key, whole := t.before(time.Since(t.start), c); whole > 0 {
		t.whole[key] = spending{whole - Debt(c.time()), c.PerHour}
	}
}

func (t *Table) check(now time.Duration, charges []Charge) (worst int, wait time.Duration) {
	for i, c := range charges {
		_, whole := t.after(now, c)
		if w := whole.Owed(now) - time.Hour; w > wait {
			worst, wait = i, w
		}
	}
	return worst, wait
}

// after returns c's key and when its allowance would be whole, had c been
// made.
func (t *Table) after(now time.Duration, c Charge) (key uint64, whole Debt) {
	key, whole = t.before(now, c)
	return key, whole.Plus(now, c.time())
}

// before is after without the charge. What was spent under another limit takes more or less time at c's.
func (t *Table) before(now time.Duration, c Charge) (key uint64, whole Debt) {
	key = maphash.String(t.seed, c.Key)
	s, found := t.whole[key]
	if !found || s.perHour == c.PerHour {
		return key, s.Debt
	}
	owed := float64(s.Owed(now)) * float64(s.perHour) / float64(c.PerHour)
	return key, Debt(0).Plus(now, time.Duration(min(owed, float64(time.Hour))))
}

// time returns how long the allowance takes to make up for c. A cost above the allowance
// takes all of it, so that it is not refused for ever.
func (c Charge) time() time.Duration {
	return time.Hour / time.Duration(c.PerHour) * time.Duration(min(c.Cost, c.PerHour))
}
