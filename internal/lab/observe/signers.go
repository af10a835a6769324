package observe

import (
	"cmp"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/policy"
)

// recovery is how long after a fault's end its operators may still be catching up.
const recovery = 10 * time.Second

// signers returns the operators that should sign batch n promptly: the honest
// ones that no event disables at the time. Events that strike whoever leads excuse
// that many more.
func (o *Observer) signers(n uint64) (due policy.Set, excused int) {
	due = o.newest().At(n).Members() &^ o.liars
	from, to := o.policy.Close(n), o.ledger.batch(n).published.Add(time.Second)
	for _, e := range o.Scenario.Events {
		begins := e.Due(o.policy, o.first)
		if !e.Disables() || begins.After(to) || !e.ForGood() && begins.Add(e.For.Duration+recovery).Before(from) {
			continue
		}
		if e.Leader {
			excused++
		}
		for _, operator := range slices.Concat(e.Operators, e.Peers) {
			due &^= policy.Set(0).With(operator)
		}
	}
	return due, excused
}

// signatures returns how long after its publication each of batch n's signers
// was seen to have signed. One that has not counts as signing at never.
func (o *Observer) signatures(n uint64, never time.Time) map[int]judge.Seconds {
	due, excused := o.signers(n)
	published, after := o.ledger.batch(n).published, make(map[int]judge.Seconds)
	for operator := range due.All() {
		after[operator] = max(0, judge.Between(published, cmp.Or(o.ledger.signedAt(operator, n), never)))
	}
	latestFirst := slices.SortedFunc(due.All(), func(a, b int) int { return cmp.Compare(after[b], after[a]) })
	for _, operator := range latestFirst[:min(excused, len(latestFirst))] {
		delete(after, operator)
	}
	return after
}

func (o *Observer) allSigned(n uint64) bool {
	due, excused := o.signers(n)
	for operator := range due.All() {
		if o.ledger.signedAt(operator, n).IsZero() {
			excused--
		}
	}
	return excused >= 0
}
