package calls

import (
	"bytes"
	"encoding/json"
	"time"
)

// signalled is how long a process may take to act on a signal.
const signalled = time.Second

// checkHealth tests that an operator steps aside as soon as it is told to stop.
func (c *checker) checkHealth() {
	for _, stop := range c.byType[Fault] {
		for _, l := range c.byType[Health] {
			if stop.Op != Stop || l.Door != stop.Door || l.Started.Before(stop.Started.Add(signalled)) || l.Time.After(stop.Time) {
				continue
			}
			c.Count("health checks of an operator that is stopping", 1)
			if l.OK() {
				c.Violate("stop/not-aside", "operator %d was healthy %v after SIGTERM", l.Door, l.Started.Sub(stop.Started))
			}
		}
	}
}

// checkTrails tests that each audit trail only grows, and has a line for each deed by the time that it is confirmed.
// The story reads a trail at the start, after each deed, and before and after it replaces a disk.
func (c *checker) checkTrails() {
	for operator, readings := range group(c.byType[Trail], func(l *Line) int { return l.Door }) {
		for i, now := range readings[1:] {
			before := readings[i]
			if c.replaced(operator, before.Time, now.Time) {
				continue
			}
			added, grew := bytes.CutPrefix(now.Raw, before.Raw)
			if !grew {
				c.Violate("trail/rewritten", "operator %d, between %v and %v", operator, before.Time, now.Time)
				continue
			}
			events := map[string]int{}
			for text := range bytes.Lines(added) {
				var line struct{ Event string }
				_ = json.Unmarshal(text, &line) // A crash may cut a line short.
				events[line.Event]++
			}
			for _, deed := range c.byType[Fault] {
				if deed.Door != operator || deed.Op != Start && deed.Op != Halt && deed.Op != Resume ||
					deed.Started.Before(before.Time) || deed.Time.After(now.Started) {
					continue
				}
				c.Count("deeds that a trail must have", 1)
				if events[deed.Op]--; events[deed.Op] < 0 {
					c.Violate("trail/missing", "operator %d has no line for its %s at %v", operator, deed.Op, deed.Time)
				}
			}
		}
	}
}

// replaced reports whether an operator's disk began to be replaced between two times.
func (c *checker) replaced(operator int, from, to time.Time) bool {
	return first(c.byType[Fault], func(f *Line) bool {
		return f.Door == operator && (f.Op == OldDisk || f.Op == EmptyDisk) && f.Started.After(from) && f.Started.Before(to)
	}) != nil
}
