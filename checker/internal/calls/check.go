package calls

import (
	"errors"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/check"
	"github.com/lantern-trust/lantern/checker/internal/format"
)

// mustHappen has the tallies without which a pass would mean little.
var mustHappen = []string{
	"calls by a key whose end was confirmed", "calls by an account's present key", "certificates whose revocation was confirmed",
	"contacts shown after a change", "deeds that a trail must have", "health checks of an operator that is stopping",
	"orders first finalized while three had halted", "owners refused in an overload", "polls of a valid order", "repeated calls",
}

type checker struct {
	*check.Report
	policy   *format.Policy
	byType   map[string][]*Line // each in the order of Started
	answered map[int]bool       // the messages that succeeded in the end
}

// Check tests a record. An error means that it is none; a broken promise is in the report.
func Check(lines []*Line) (*check.Report, error) {
	if len(lines) == 0 || lines[0].Type != Run {
		return nil, errors.New("the record does not start with a run line")
	}
	policy, err := format.ParsePolicy(lines[0].Policy)
	if err != nil {
		return nil, err
	}
	c := &checker{Report: check.NewReport("story"), policy: policy, byType: map[string][]*Line{}, answered: map[int]bool{}}
	for _, l := range slices.SortedStableFunc(slices.Values(lines), func(a, b *Line) int { return a.Started.Compare(b.Started) }) {
		c.byType[l.Type] = append(c.byType[l.Type], l)
	}
	if len(c.byType[End]) == 0 {
		c.Violate("record/incomplete", "it has no end line")
	}
	for _, calls := range group(c.byType[Call], func(l *Line) int { return l.Owner }) {
		c.checkKeys(calls)
		c.checkContacts(calls)
		c.countRefusals(calls)
	}
	for _, calls := range group(c.byType[Call], func(l *Line) int { return l.Message }) {
		c.checkRepeats(calls)
	}
	for _, calls := range group(c.byType[Call], func(l *Line) string { return l.Order }) {
		c.checkStates(calls)
		c.checkCertificates(calls)
		c.checkHalted(calls)
	}
	for _, l := range c.byType[Call] {
		c.checkAnswer(l)
	}
	c.checkHealth()
	c.checkTrails()
	for _, what := range mustHappen {
		if c.Counts[what] == 0 {
			c.Violate("record/incomplete", "it has no %s", what)
		}
	}
	return c.Report, nil
}

// group sorts lines by a key, and leaves out those that have none.
func group[K comparable](lines []*Line, key func(*Line) K) map[K][]*Line {
	var none K
	groups := map[K][]*Line{}
	for _, l := range lines {
		if k := key(l); k != none {
			groups[k] = append(groups[k], l)
		}
	}
	return groups
}

// first returns the line that ended first among those that match, or nil.
func first(lines []*Line, match func(*Line) bool) (found *Line) {
	for _, l := range lines {
		if match(l) && (found == nil || l.Time.Before(found.Time)) {
			found = l
		}
	}
	return found
}

// struck returns the operators that had one of these faults at any moment from one time until another.
func (c *checker) struck(from, to time.Time, faults ...string) (set format.Set) {
	for _, f := range c.byType[Fault] {
		if slices.Contains(faults, f.Op) && f.Started.Before(to) && f.Time.After(from) {
			set |= format.SetOf(f.Door)
		}
	}
	return set
}

// halted returns the operators that were surely halted from one time until another, and those that may have been at some moment.
func (c *checker) halted(from, to time.Time) (surely, perhaps format.Set) {
	for _, halt := range c.byType[Fault] {
		if halt.Op != Halt {
			continue
		}
		resume := first(c.byType[Fault], func(l *Line) bool { return l.Op == Resume && l.Door == halt.Door && l.Started.After(halt.Started) })
		if halt.Time.Before(from) && (resume == nil || resume.Started.After(to)) {
			surely |= format.SetOf(halt.Door)
		}
		if halt.Started.Before(to) && (resume == nil || resume.Time.After(from)) {
			perhaps |= format.SetOf(halt.Door)
		}
	}
	return surely, perhaps
}

// blocks reports whether the others are no quorum.
func (c *checker) blocks(set format.Set) bool {
	return set.Len() > len(c.policy.Operators)-c.policy.Quorum
}
