package check

import (
	"fmt"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

// A read is one source's copy of one batch.
type read struct {
	source string
	batch  uint64
}

// checkPublication tests P3 and P5 from what the sources served.
func (c *checker) checkPublication() {
	for _, l := range c.inOrder("seen") {
		w := c.windows[l.Window]
		if w == nil || w.Number != l.Number || (w.signers&format.SetOf(l.Signers...)).Len() < c.policy.Quorum {
			c.Violate("P3/unsigned", "%s served window %d, for which the record has no quorum", l.Source, l.Number)
		}
	}
	whole, firstWhole := map[read]bool{}, map[uint64]time.Time{}
	for _, l := range c.inOrder("served") {
		if !c.checkServed(l) {
			continue
		}
		whole[read{l.Source, l.Batch}] = true
		if _, ok := firstWhole[l.Batch]; !ok {
			firstWhole[l.Batch] = l.Time
		}
	}
	c.Count("whole reads of a batch", len(whole))
	for n, b := range c.batches {
		if n >= c.run.FirstBatch {
			c.checkTimes(b, firstWhole[n])
		}
		for i := range c.run.Mirrors {
			if mirror := fmt.Sprint("mirror-", i+1); c.matters(b) && !whole[read{mirror, n}] {
				c.Violate("P5/stale", "%s never served batch %d", mirror, n)
			}
		}
	}
}

// matters reports whether the run had to wait for b to be read. It need not
// wait for one that follows the load and holds nobody's certificate.
func (c *checker) matters(b *batch) bool {
	return b.certified.Load() || b.Number >= c.run.FirstBatch && b.Number < c.run.FirstBatch+c.run.Batches
}

// checkServed reports whether an honest source served a batch whole.
func (c *checker) checkServed(l *record.Line) bool {
	b := c.batches[l.Batch]
	whole := l.Error == "" && b != nil && l.Root == b.Newest().Head && l.Count == b.Newest().End-b.Newest().Start
	wrong := !whole && (l.Error == "" || strings.Contains(l.Error, "is wrong:"))
	if wrong && c.honest(l.Source) {
		c.Violate("P5/wrong-bytes", "%s served %d entries for batch %d that are not the signed ones %q", l.Source, l.Count, l.Batch, l.Error)
	} else if wrong {
		c.Count("wrong answers from liars", 1)
	}
	if strings.Contains(l.Error, "is missing:") && c.honest(l.Source) && !c.lostDisk(l.Source, l.Started, l.Time) {
		c.Violate("P3/partial", "%s served window %d, and then said that %s", l.Source, l.Batch, l.Error)
	}
	return whole && c.honest(l.Source)
}

func (c *checker) checkTimes(b *batch, whole time.Time) {
	closed := c.policy.Close(b.Number)
	if b.seen.Before(closed.Add(-skew)) {
		c.Violate("P3/early", "window %d was served %v before its close", b.Number, closed.Sub(b.seen))
	}
	if c.outages.cover(closed, b.seen) {
		c.Violate("P3/without-quorum", "batch %d closed and was published while too few operators were running", b.Number)
	}
	if whole.IsZero() {
		if c.matters(b) {
			c.Violate("P3/partial", "window %d was served, but no honest source served all of its entries", b.Number)
		}
		return
	}
	c.Slowest = max(c.Slowest, whole.Sub(closed))
	if took := whole.Sub(c.dueFrom(closed, whole)); took > c.Deadline {
		c.Violate("P3/late", "batch %d took %v with a quorum running", b.Number, took)
	}
}
