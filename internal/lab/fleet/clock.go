package fleet

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/policy"
)

// A clock times each batch from the first operator that serves it to the last
// current mirror. A source lists a window in its tip only once it has the batch.
type clock struct {
	started time.Time

	mu      sync.Mutex
	mirrors int
	batches map[uint64]*sightings
}

type sightings struct {
	operator time.Time // the first
	mirrors  []time.Time
}

func newClock() *clock { return &clock{started: time.Now(), batches: make(map[uint64]*sightings)} }

func (c *clock) expect() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mirrors++
}

func (c *clock) watch(ctx context.Context, p *policy.Policy, url string, isMirror bool) {
	client, err := logclient.New(url, p, nil)
	if err != nil {
		return // the policy and the lab give only good URLs
	}
	seen := make(map[uint64]bool)
	for etag := ""; ctx.Err() == nil; {
		var tip *api.Tip
		if tip, etag, _ = client.Tip(ctx, etag, api.MaxWait); tip == nil {
			pace.For(ctx, time.Second/10)
			continue
		}
		for _, w := range tip.Windows {
			if !seen[w.Number] {
				seen[w.Number] = true
				c.note(w.Number, isMirror)
			}
		}
	}
}

func (c *clock) note(n uint64, isMirror bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.batches[n] == nil {
		c.batches[n] = new(sightings)
	}
	switch b := c.batches[n]; {
	case isMirror:
		b.mirrors = append(b.mirrors, time.Now())
	case b.operator.IsZero():
		b.operator = time.Now()
	}
}

// published returns one more than the newest batch seen.
func (c *clock) published() (count uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for n := range c.batches {
		count = max(count, n+1)
	}
	return count
}

// A Spread is how one batch reached the current mirrors, in seconds from its
// publication.
type Spread struct {
	Batch   uint64  `json:"batch"`
	Mirrors int     `json:"mirrors"` // that have it
	Of      int     `json:"of"`
	Median  float64 `json:"p50_s"`
	Last    float64 `json:"max_s"`
}

// spreads covers the batches that closed after the clock started.
func (c *clock) spreads(p *policy.Policy) (spreads []Spread) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range slices.Sorted(maps.Keys(c.batches)) {
		b := c.batches[n]
		if c.mirrors == 0 || b.operator.IsZero() || p.Close(n).Before(c.started) {
			continue
		}
		s := Spread{Batch: n, Mirrors: len(b.mirrors), Of: c.mirrors}
		after := func(i int) float64 { return max(b.mirrors[i].Sub(b.operator), 0).Round(time.Millisecond).Seconds() }
		if s.Mirrors > 0 {
			s.Median, s.Last = after(s.Mirrors/2), after(s.Mirrors-1)
		}
		spreads = append(spreads, s)
	}
	return spreads
}
