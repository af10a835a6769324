package check

import (
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

// settling is how long after its fault line an operator may still be running,
// and how long before the end line it may be running again.
const settling = 500 * time.Millisecond

// An outage is a time during which too few operators were running for a quorum.
type outage struct{ from, to time.Time }

func (c *checker) hadWrongClock(operator int) bool {
	return slices.ContainsFunc(c.observed["fault"], func(l *record.Line) bool {
		return l.Action == "clock-offset" && l.Operator == operator
	})
}

// readFaults finds the outages, and tests what operators set out to sign, which
// shows a second decision even if its signature never left.
func (c *checker) readFaults() {
	var down format.Set
	var since time.Time
	decided := map[uint64]*record.Line{}
	for _, l := range c.inOrder("fault") {
		action, over := strings.CutPrefix(l.Action, "end-")
		switch action {
		case "decide":
			c.checkDecision(l, decided)
		case "kill", "power-cut", "pause", "old-disk", "empty-disk":
			hadQuorum := c.quorumWithout(down)
			if down |= format.SetOf(l.Operator); over {
				down &^= format.SetOf(l.Operator)
			}
			if hadQuorum {
				since = l.Time
			} else if c.quorumWithout(down) {
				c.outages = append(c.outages, outage{since.Add(settling), l.Time.Add(-settling)})
			}
		}
	}
	if !c.quorumWithout(down) {
		c.outages = append(c.outages, outage{since.Add(settling), since.AddDate(1, 0, 0)})
	}
	c.count("outages", len(c.outages))
}

func (c *checker) quorumWithout(down format.Set) bool {
	return (c.policy.Members() &^ down).Len() >= c.policy.Quorum
}

func (c *checker) checkDecision(l *record.Line, decided map[uint64]*record.Line) {
	if c.liars.Has(l.Operator) {
		return
	}
	if b := c.batches[l.Batch]; b != nil && b.Hash.String() != l.Detail {
		c.violate("P2/decided-twice", "operator %d set out to sign another window %d than the one published", l.Operator, l.Batch)
	} else if other := decided[l.Batch]; other != nil && other.Detail != l.Detail {
		c.violate("P2/decided-twice", "operators %d and %d set out to sign different windows %d", other.Operator, l.Operator, l.Batch)
	}
	decided[l.Batch] = l
}

// withinOutage reports whether there was no quorum from one time until another.
func (c *checker) withinOutage(from, to time.Time) bool {
	return slices.ContainsFunc(c.outages, func(o outage) bool { return from.After(o.from) && to.Before(o.to) })
}

// dueFrom returns when the deadline starts for something that was due at one
// time and came at another: at the end of the last outage in between.
func (c *checker) dueFrom(due, came time.Time) time.Time {
	for _, o := range c.outages {
		if o.to.After(due) && o.to.Before(came) {
			due = o.to
		}
	}
	return due
}
