package operator

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/triage"
	"github.com/lantern-trust/lantern/internal/validate"
)

// Go has no priorities, so the close comes first only if all else gives way to it.

// maxGiveWay is short, since a close that drags on is not waiting for the CPU.
const maxGiveWay = 2 * time.Second

// pressing counts the reasons to give way. While there is one, no validation starts.
type pressing struct {
	mu      sync.Mutex
	reasons int
}

func (p *pressing) add(reasons int, v *validate.Validator) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reasons += reasons
	if p.reasons == 0 {
		v.Yield(0)
	} else {
		v.Yield(time.Second)
	}
}

// closing keeps a busy operator's front door and validator waiting from a close until
// its publication. Nothing that they could do meanwhile would be in time for that batch.
type closing struct {
	next  uint64                        // the first batch whose close has not been seen; the loop's
	until time.Time                     // likewise
	over  atomic.Pointer[chan struct{}] // nil unless they are waiting
}

// giveWayToClose runs on the loop.
func (s *session) giveWayToClose() {
	c, view, now := &s.closing, s.view.Load(), s.parts.now()
	var published uint64
	if last := view.Outcomes.Last(); last != nil {
		published = last.Batch + 1
	}
	if published >= c.next || now.After(c.until) {
		c.end(s)
	}
	if published < c.next || now.Before(s.policy.Close(published)) {
		return
	}
	c.next, c.until = published+1, s.policy.Close(published).Add(min(s.policy.Period/16, maxGiveWay))
	if now.Before(c.until) && (!s.hasRoom(triage.Failing) || s.validator.Busy()) {
		c.over.Store(new(make(chan struct{})))
		s.pressing.add(1, s.validator)
	}
}

func (c *closing) end(s *session) {
	if over := c.over.Swap(nil); over != nil {
		close(*over)
		s.pressing.add(-1, s.validator)
	}
}

func (c *closing) wait() {
	if over := c.over.Load(); over != nil {
		select {
		case <-*over:
		case <-time.After(maxGiveWay): // the loop may be waiting for the disk
		}
	}
}
