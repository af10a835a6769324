package check

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/record"
)

// reachesDoor is how long after a sudden fault new clients may still come to its door.
const reachesDoor = 15 * time.Second

// failedAt finds the door in a client's error.
var failedAt = regexp.MustCompile(`at operator (\d+): `)

// sudden reports whether a fault may cost the orders that are open at its door.
func sudden(action string) bool {
	return slices.Contains([]string{"kill", "power-cut", "pause", "partition", "old-disk", "empty-disk"}, action)
}

// checkCause tests that a good owner is lost only in a way that the documents allow.
func (c *checker) checkCause(attempts []*site) {
	if !c.Causes || attempts[0].expect != "issued" || slices.ContainsFunc(attempts, (*site).issued) {
		return
	}
	s := attempts[0]
	for _, other := range attempts {
		if other.failure != nil && (s.failure == nil || other.failure.Time.After(s.failure.Time)) {
			s = other
		}
	}
	if s.failure == nil || !s.isACME() { // A native client knows every door.
		c.Violate("P4/lost-without-cause", "%v has no certificate", s)
		return
	}
	door := s.failure.Operator
	if m := failedAt.FindStringSubmatch(s.failure.Error); m != nil {
		door, _ = strconv.Atoi(m[1]) // They are digits.
	}
	switch {
	case c.liars.Has(door) && c.policy.MembersAt(c.policy.OpenBatch(s.sent)).Has(door):
		c.Count("good owners lost at a lying door", 1)
	case slices.ContainsFunc(c.observed["fault"], func(f *record.Line) bool { return f.Operator == door && c.explains(f, s) }):
		c.Count("good owners lost at a door that died, hung or was cut off", 1)
	default:
		c.Violate("P4/lost-without-cause", "%v failed %s", s, strings.TrimSpace(s.failure.Error))
	}
}

// explains reports whether a fault struck while an attempt was under way, or just before it and was not yet over.
func (c *checker) explains(f *record.Line, s *site) bool {
	return sudden(f.Action) && f.Time.Before(s.failure.Time.Add(skew)) && s.sent.Before(f.Time.Add(reachesDoor)) &&
		!slices.ContainsFunc(c.observed["fault"], func(end *record.Line) bool {
			return end.Operator == f.Operator && end.Action == "end-"+f.Action && end.Time.After(f.Time) && end.Time.Add(settling).Before(s.sent)
		})
}
