package resolver

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
)

const (
	sampleEvery = 64                     // queries for each control
	controlWait = 500 * time.Millisecond // after which a control is lost
	lossMemory  = 16                     // controls in the moving average
	// heavyLoss is more than resends and retries make up for.
	heavyLoss = 0.2
	// totalLoss is that of a resolver which is down, or whose queue is too long for any control.
	totalLoss = 0.9

	queriesPerSession = 5   // a little more than is usual, so that a slowed pace leaves room
	lossyPace         = 250 // the least short of total loss, since a lossy link is no better for going slower
	minPace           = 32
	maxPace           = math.MaxInt32
	paceStep          = 8 // for each control answered: the pace grows by about half in a second
)

// A gauge tells a resolver that drops queries from name servers that do not
// answer, which look the same to a session. Beside a sample of the queries it
// sends a control: a question that the resolver answers without asking anyone, and
// that is never resent. No name's owner can make a control go missing.
type gauge struct {
	sent, answered atomic.Int64 // queries
	pace           atomic.Int64 // sessions a second; written under mu

	mu       sync.Mutex
	loss     float64   // the share of recent controls
	lastLoss time.Time // when a control was last lost, at a time of heavy loss
}

// Pace returns how many sessions the resolver can take in a second. It is
// unbounded until the resolver has dropped queries.
func (c *Client) Pace() int { return int(c.gauge.pace.Load()) }

// DroppedSince reports whether the resolver has been dropping many queries at any time since t.
func (c *Client) DroppedSince(t time.Time) bool {
	c.gauge.mu.Lock()
	defer c.gauge.mu.Unlock()
	return c.gauge.lastLoss.After(t)
}

// sample follows each query that is sent on s.
func (g *gauge) sample(s *socket) {
	if g.sent.Add(1)%sampleEvery != 0 {
		return
	}
	control := &query{name: "localhost.", qtype: dns.TypeA} // RFC 6761, section 6.3. Nothing stays in the cache for long.
	_ = control.pack()                                      // the name fits
	s.retain()
	s.register(control)
	s.pipe.send([][]byte{control.packet})
	before := g.answered.Load()
	time.AfterFunc(controlWait, func() {
		s.forget(control)
		s.release()
		g.note(!control.replied.Load(), g.answered.Load()-before)
	})
}

// note takes a control's fate, and the number of answers that came while it was
// awaited. Under heavy loss those are all that the resolver can give.
func (g *gauge) note(lost bool, answers int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.loss -= g.loss / lossMemory
	if !lost {
		g.pace.Store(min(g.pace.Load()+paceStep, maxPace))
		return
	}
	if g.loss += 1.0 / lossMemory; g.loss > heavyLoss {
		capacity := int64(float64(answers) / controlWait.Seconds() / queriesPerSession)
		least := int64(lossyPace)
		if g.loss > totalLoss {
			least = minPace
		}
		g.lastLoss = time.Now()
		g.pace.Store(min(g.pace.Load(), max(least, capacity)))
	}
}
