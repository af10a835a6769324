package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const maxExamples = 5

// A Report is what was checked, and what was wrong.
type Report struct {
	Scenario   string
	Counts     map[string]int
	Slowest    time.Duration         // from a batch's close until it was served whole
	Violations map[string]*Violation // by rule

	mu sync.Mutex // guards the maps while the record is read
}

// A Violation is how often one rule was broken, and the first few cases.
type Violation struct {
	Count    int
	Examples []string
}

// NewReport returns one with nothing in it.
func NewReport(scenario string) *Report {
	return &Report{Scenario: scenario, Counts: map[string]int{}, Violations: map[string]*Violation{}}
}

// Count adds to a tally of what was checked.
func (r *Report) Count(what string, n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Counts[what] += n
}

// Violate notes one case of a broken rule.
func (r *Report) Violate(rule, format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	v := r.Violations[rule]
	if v == nil {
		v = new(Violation)
		r.Violations[rule] = v
	}
	if v.Count++; v.Count <= maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
}

func (r *Report) String() string {
	var b strings.Builder
	for _, what := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(&b, "%10d %s\n", r.Counts[what], what)
	}
	if r.Slowest > 0 {
		fmt.Fprintf(&b, "%10.2f s at most from a close until the batch had been read whole\n", r.Slowest.Seconds())
	}
	for _, rule := range slices.Sorted(maps.Keys(r.Violations)) {
		v := r.Violations[rule]
		fmt.Fprintf(&b, "%s, %d times:\n    %s\n", rule, v.Count, strings.Join(v.Examples, "\n    "))
	}
	if len(r.Violations) > 0 {
		return b.String() + fmt.Sprintf("FAIL %q\n", r.Scenario)
	}
	return b.String() + fmt.Sprintf("PASS %q\n", r.Scenario)
}
