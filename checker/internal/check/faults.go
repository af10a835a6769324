package check

import (
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

// settling is how long after its fault line an operator may still be working,
// and how long before the end line it may be working again.
const settling = 500 * time.Millisecond

// A span is a time during which something certainly held.
type span struct{ from, to time.Time }

func settled(from, to time.Time) span { return span{from.Add(settling), to.Add(-settling)} }

type spans []span

func (list spans) cover(from, to time.Time) bool {
	return slices.ContainsFunc(list, func(s span) bool { return from.After(s.from) && to.Before(s.to) })
}

// disabling reports whether an action leaves an operator unable to write to its
// disk, and so to hold or to sign. One that is told to stop works until it has stopped.
func disabling(action string) bool {
	return slices.Contains([]string{"kill", "stopped", "power-cut", "pause", "old-disk", "empty-disk", "full-disk"}, action)
}

// harmless reports whether a fault line only says what an operator did.
func harmless(action string) bool {
	return slices.Contains([]string{"decide", "reached", "save-disk", "stopped"}, action)
}

// readFaults finds the times at which each operator was disabled, and those at
// which too many were for a quorum.
func (c *checker) readFaults() {
	var down format.Set
	var lostQuorum time.Time
	since := map[int]time.Time{}
	recovers := func(operator int, at time.Time) {
		c.disabled[operator] = append(c.disabled[operator], settled(since[operator], at))
		hadQuorum := c.quorumWithout(down, at)
		if down &^= format.SetOf(operator); !hadQuorum && c.quorumWithout(down, at) {
			c.outages = append(c.outages, settled(lostQuorum, at))
		}
	}
	for _, l := range c.inOrder("fault") {
		if _, ok := c.troubled[l.Operator]; !ok && !harmless(l.Action) {
			c.troubled[l.Operator] = l.Time
		}
		c.noteFault(l)
		switch action, over := strings.CutPrefix(l.Action, "end-"); {
		case strings.TrimPrefix(action, "worker-") == "crash" && !c.liars.Has(l.Operator):
			c.Violate("P3/crashed", "a process of operator %d ended by itself", l.Operator)
		case action == "clock-offset":
			c.wrongClocks |= format.SetOf(l.Operator)
		case (disabling(action) || action == "stop") && over && down.Has(l.Operator):
			recovers(l.Operator, l.Time)
		case disabling(action) && !over:
			if c.quorumWithout(down, l.Time) {
				lostQuorum = l.Time
			}
			down, since[l.Operator] = down|format.SetOf(l.Operator), l.Time
		}
	}
	for operator, from := range since {
		if down.Has(operator) {
			recovers(operator, from.AddDate(1, 0, 0))
		}
	}
	c.Count("outages", len(c.outages))
}

func (c *checker) quorumWithout(down format.Set, at time.Time) bool {
	return (c.policy.MembersAt(c.policy.OpenBatch(at)) &^ down).Len() >= c.policy.Quorum
}

// disabledThroughout returns the honest operators that could not write to their
// disks from one time until another.
func (c *checker) disabledThroughout(from, to time.Time) (set format.Set) {
	for operator, times := range c.disabled {
		if times.cover(from, to) {
			set |= format.SetOf(operator)
		}
	}
	return set &^ c.liars
}

// lostDisk reports whether a source, or its core, got an old or empty disk between two times.
func (c *checker) lostDisk(source string, from, to time.Time) bool {
	source, _, _ = strings.Cut(source, "/")
	return slices.ContainsFunc(c.observed["fault"], func(l *record.Line) bool {
		action := strings.TrimPrefix(l.Action, "end-")
		return (action == "old-disk" || action == "empty-disk") && source == operatorSource(l.Operator) &&
			l.Time.After(from.Add(-settling)) && l.Time.Before(to.Add(settling))
	})
}

// faultless returns the honest operators that had no fault in effect at any moment from one time until another.
func (c *checker) faultless(from, to time.Time) format.Set {
	set := c.policy.MembersAt(c.policy.OpenBatch(to)) &^ c.liars
	for operator, times := range c.faulty {
		if slices.ContainsFunc(times, func(s span) bool { return s.from.Before(to) && s.to.After(from) }) {
			set &^= format.SetOf(operator)
		}
	}
	return set
}

// noteFault keeps the times at which an operator had any fault. One that is never undone lasts for good.
func (c *checker) noteFault(l *record.Line) {
	action, over := strings.CutPrefix(l.Action, "end-")
	if over || harmless(action) || action == "lost-unsynced" {
		return
	}
	s := span{l.Time.Add(-settling), l.Time.AddDate(1, 0, 0)}
	for _, end := range c.observed["fault"] {
		if end.Action == "end-"+action && end.Operator == l.Operator && end.Time.After(l.Time) {
			s.to = earlier(s.to, end.Time)
		}
	}
	c.faulty[l.Operator] = append(c.faulty[l.Operator], s)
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
