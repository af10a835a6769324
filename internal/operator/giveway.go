package operator

import (
	"runtime"
	"sync"
	"time"
)

// maxGiveWay is short, since a close that drags on is not waiting for the CPU.
const maxGiveWay = 2 * time.Second

// A gate is how the close comes first. Go has no priorities, so while there is a reason to
// give way no validation starts, no proof is checked at the door, and nobody has a turn.
// Nothing that they could do meanwhile would be in time for that batch. The reasons are
// a batch that has just closed and is not yet published, and each urgent task.
type gate struct {
	mu      sync.Mutex
	reasons int
	open    chan struct{} // nil while there are none
}

func (o *Operator) press(reasons int) {
	g := &o.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.reasons += reasons; g.reasons == 0 {
		o.validator.Yield(0)
		close(g.open)
		g.open = nil
		return
	}
	o.validator.Yield(maxGiveWay)
	if g.open == nil {
		g.open = make(chan struct{})
	}
}

// GiveWay waits while the close needs the CPU, for two seconds at most.
func (o *Operator) GiveWay() {
	o.gate.mu.Lock()
	open := o.gate.open
	o.gate.mu.Unlock()
	if open != nil {
		select {
		case <-open:
		case <-time.After(maxGiveWay): // The loop may be waiting for the disk.
		}
	}
}

// shareCore comes before each lot of proofs that the door checks. The door leaves a core for
// holds and votes if there is one to leave. Otherwise it must rest: Go hardly reads the
// network while a goroutine can run, so each message would wait for many lots.
func (o *Operator) shareCore() {
	if runtime.GOMAXPROCS(0) == 1 {
		o.GiveWay()
		time.Sleep(time.Millisecond)
	}
}

// watchClose runs on the loop.
func (s *session) watchClose() {
	var next uint64
	if last := s.view.Load().Outcomes.Last(); last != nil {
		next = last.Batch + 1
	}
	since := s.parts.now().Sub(s.policy.Close(next))
	s.setClosing(since >= 0 && since < min(s.policy.Period/16, maxGiveWay))
}

func (s *session) setClosing(closing bool) {
	switch {
	case closing && !s.closing:
		s.press(1)
	case !closing && s.closing:
		s.press(-1)
	}
	s.closing = closing
}
