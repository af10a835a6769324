package validate

import (
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
)

// stuckAfter is how many visits in a row must have ended on this machine.
const stuckAfter = 3

// A stuckMeter notices a machine that can open no connection. Its visits end at once, so it
// would look idle and be given them all. After idleGap it is given another chance.
type stuckMeter struct {
	mu     sync.Mutex
	streak int
	last   time.Time
}

func (m *stuckMeter) note(f *challenge.Failure) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if f != nil && f.Crowded {
		return
	}
	if f == nil || f.Cause != challenge.Local {
		m.streak = 0
		return
	}
	m.streak, m.last = m.streak+1, time.Now()
}

func (m *stuckMeter) is() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.streak >= stuckAfter && time.Since(m.last) < idleGap
}
