package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

// A crew has an asker and a watcher for each door that the record has named so far.
type crew struct {
	*probe
	header    *record.Line
	policy    *format.Policy
	published map[int]*atomic.Uint64 // by honest operator
	running   sync.WaitGroup
}

// grow takes on the newcomers or workers that a line names.
func (c *crew) grow(ctx context.Context, l *record.Line) {
	if l.Type == "amendment" && c.policy.Amend(l.Raw) == nil {
		// A newcomer starts after the window that records it, and must not answer as if that had not been.
		c.joinOperators(ctx, c.policy.OpenBatch(l.Time)-1)
	}
	for operator := range c.published {
		for i, address := range l.Doors[strings.TrimPrefix(c.policy.URL(operator), "http://")] {
			c.join(ctx, operator, fmt.Sprintf("operator-%d/worker-%d", operator, i+1), "http://"+address)
		}
	}
}

// joinOperators takes on each honest operator that is new to the crew.
func (c *crew) joinOperators(ctx context.Context, published uint64) {
	for operator := 1; operator <= c.policy.Highest(); operator++ {
		if c.published[operator] == nil && !slices.Contains(c.header.Liars, operator) {
			c.published[operator] = new(atomic.Uint64)
			c.published[operator].Store(published)
			c.join(ctx, operator, fmt.Sprint("operator-", operator), c.policy.URL(operator))
		}
	}
}

func (c *crew) join(ctx context.Context, operator int, source, url string) {
	a := &asker{probe: c.probe, operator: operator, url: url, most: c.published[operator], last: map[subject]summary{}}
	c.running.Go(func() { a.run(ctx) })
	c.watch(ctx, source, url)
}

// watch gives the watcher a policy of its own, since it amends that.
func (c *crew) watch(ctx context.Context, source, url string) {
	policy, _ := format.ParsePolicy(c.header.Policy) // It has been parsed before.
	w := &watcher{probe: c.probe, policy: policy, source: source, url: url}
	c.running.Go(func() { w.run(ctx) })
}
