package sim

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
)

// A plan is the shape of a run.
type plan struct {
	storm time.Duration
	// calm runs have liars and no other fault, so nothing excuses a good request
	// that is not issued.
	calm bool
	// checksFail says that too few operators keep up with what they hold. A good request
	// is then owed a certificate only once its owner has been shown the receipt.
	checksFail bool
	// liarsStay heals every honest operator and leaves the liars running. Other
	// runs heal exactly a quorum, and stop the rest.
	liarsStay bool

	liars policy.Set
	twins policy.Set // those liars that are two honest processes with one key
	// healed are the operators of which progress is demanded. They may be any
	// quorum, so one that has just lost its disk is often one that the others need.
	healed policy.Set
	rate   int
}

func (r *run) drawPlan() {
	operators := pick(r, 4, 4, 7)
	r.calm = r.oneIn(8)
	r.liarsStay = r.calm || r.oneIn(10)
	r.rate = pick(r, 1000, 1000, 1000, 4)

	template := policy.Policy{Capacity: pick[uint64](r, 3000, 3000, 30)}
	switch {
	case r.liarsStay: // patience, half of this, must outlast the delays that liars can cause
		template.Period, r.storm = 10*time.Second, r.between(10*time.Second, 22*time.Second)
	case r.oneIn(8):
		template.Period, r.storm = 2*time.Second, r.between(10*time.Second, 24*time.Second)
	default:
		template.Period, r.storm = 5*time.Second, r.between(6*time.Second, 22*time.Second)
	}
	r.found(template, operators)

	liars := r.rand.IntN(r.policy.Faults() + 1)
	if r.liarsStay {
		liars = r.policy.Faults()
	}
	r.liars = r.some(r.everyone, liars)
	for liar := range r.liars.All() {
		if r.oneIn(3) {
			r.twins = r.twins.With(liar)
		}
	}
	if r.healed = r.honest(); !r.liarsStay {
		r.healed = r.some(r.honest(), r.policy.Quorum)
	}
	if r.liarsStay {
		r.boundClose(0)
	}
	r.tracef("%d operators, period %v, capacity %d, %+v", operators, template.Period, template.Capacity, r.plan)
}

// found makes the policy, with a window and a memory that a storm can outlast.
func (r *run) found(template policy.Policy, operators int) {
	template.WindowLength, template.Lifetime = max(4, r.windowLength), 3
	r.policy, _ = policytest.New(template, operators)
	r.newest, r.everyone = r.policy, r.policy.Members()
}

func (r *run) honest() policy.Set { return r.everyone &^ r.liars }

func (r *run) oneIn(n int) bool { return r.rand.IntN(n) == 0 }

func (r *run) upTo(d time.Duration) time.Duration { return time.Duration(r.rand.Int64N(int64(d) + 1)) }

func (r *run) between(least, most time.Duration) time.Duration { return least + r.upTo(most-least) }

// mostlyShort returns a time of up to d, but below a tenth of that half the time.
func (r *run) mostlyShort(d time.Duration) time.Duration { return r.upTo(d >> r.rand.IntN(6)) }

func pick[T any](r *run, choices ...T) T { return choices[r.rand.IntN(len(choices))] }

// some draws n operators of a set.
func (r *run) some(of policy.Set, n int) (drawn policy.Set) {
	all := slices.Collect(of.All())
	for _, i := range r.rand.Perm(len(all))[:n] {
		drawn = drawn.With(all[i])
	}
	return drawn
}

// subset draws any subset of the operators.
func (r *run) subset() policy.Set { return policy.Set(r.rand.Uint64()) & r.everyone }

// few draws a subset with about one operator in four.
func (r *run) few() policy.Set { return policy.Set(r.rand.Uint64()) & r.subset() }

func set(operators ...int) (s policy.Set) {
	for _, operator := range operators {
		s = s.With(operator)
	}
	return s
}
