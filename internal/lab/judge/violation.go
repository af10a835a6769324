package judge

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// A Rule is something that a run must not do. Its name starts with the promise
// that it guards.
type Rule string

// The rules. scenarios/README.md says what each checks.
const (
	ForgedEntry     Rule = "P1/forged-entry"
	Unvalidated     Rule = "P1/unvalidated"
	WronglyIssued   Rule = "P1/wrongly-issued"
	BadCertificate  Rule = "P1/bad-certificate"
	WrongLifetime   Rule = "P1/wrong-lifetime"
	TwoHeads        Rule = "P2/two-heads"
	SignedTwice     Rule = "P2/signed-twice"
	Gap             Rule = "P3/gap"
	Early           Rule = "P3/early"
	Late            Rule = "P3/late"
	NotAmended      Rule = "P3/not-amended"
	Partial         Rule = "P3/partial"
	Unsettled       Rule = "P4/unsettled"
	GoodRejected    Rule = "P4/good-rejected"
	Forgotten       Rule = "P4/forgotten"
	Misplaced       Rule = "P4/misplaced"
	Stranded        Rule = "P4/stranded"
	NoReason        Rule = "P4/no-reason"
	FalseReason     Rule = "P4/false-reason"
	OutcomesDiffer  Rule = "P4/outcomes-differ"
	EnteredTwice    Rule = "P4/entered-twice"
	TwoKeys         Rule = "P4/two-keys"
	WrongBytes      Rule = "P5/wrong-bytes"
	Stale           Rule = "P5/stale"
	BadMirror       Rule = "P5/mirror-groups"
	OutOfBounds     Rule = "run/out-of-bounds"
	Slow            Rule = "run/slow"
	IncompleteTrial Rule = "run/incomplete"
)

// ClockSlack allows for the difference between two machines' clocks, before anything is Early.
const ClockSlack = 100 * time.Millisecond

// maxExamples keeps a report small, however bad the run.
const maxExamples = 10

// A Violation is every breach of one rule.
type Violation struct {
	Rule     Rule     `json:"rule"`
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Violations collects breaches. The zero value is empty, and is safe for
// concurrent use.
type Violations struct {
	mu   sync.Mutex
	list []Violation
}

// Addf notes one breach.
func (v *Violations) Addf(rule Rule, format string, args ...any) {
	v.add(Violation{Rule: rule, Count: 1, Examples: []string{fmt.Sprintf(format, args...)}})
}

func (v *Violations) add(more Violation) {
	v.mu.Lock()
	defer v.mu.Unlock()
	i := slices.IndexFunc(v.list, func(old Violation) bool { return old.Rule == more.Rule })
	if i < 0 {
		i, v.list = len(v.list), append(v.list, Violation{Rule: more.Rule})
	}
	v.list[i].Merge(more)
}

// Merge adds more breaches of v's rule.
func (v *Violation) Merge(more Violation) {
	v.Count += more.Count
	v.Examples = append(v.Examples, more.Examples[:min(len(more.Examples), maxExamples-len(v.Examples))]...)
}

// List returns the violations so far. It is never nil.
func (v *Violations) List() []Violation {
	v.mu.Lock()
	defer v.mu.Unlock()
	return append([]Violation{}, v.list...)
}
