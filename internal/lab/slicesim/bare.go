package slicesim

import (
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/policy"
)

// planBare plans what only the last operator of a quorum can suffer. It loses its index of requests while
// it alone knows of a decision, or it misses more than a lifetime and is back only when the spare ones have gone.
func (r *run) planBare() {
	victim := only(r.anyOf(r.healed))
	if r.policy.Period <= 6*time.Second && !r.OneIn(3) {
		r.storm = max(r.storm, time.Duration(r.policy.Lifetime+6+r.Uint64N(12))*r.policy.Period)
		r.after(r.UpTo(r.storm/8), func() { r.partition(victim, r.storm) })
		return
	}
	if r.busy && !r.OneIn(3) {
		r.hideSnapshot(victim)
		return
	}
	for range 1 + r.IntN(3) {
		r.during(func() { r.setTrap(r.anyMoment(), victim, (*process).loseIndex) })
	}
}

// snapshotEvery is how many slices lie between the snapshots of a slicer that keeps up.
const snapshotEvery = 32

// hideSnapshot lets an operator decide such a slice with only the healed, and tell nobody.
func (r *run) hideSnapshot(victim policy.Set) {
	r.setTrap(prevoting, victim, func(p *process) {
		if (r.last()+1)%snapshotEvery != 0 {
			r.hideSnapshot(victim)
			return
		}
		r.block(r.everyone&^r.healed, r.everyone, allKinds, r.storm)
		r.after(0, func() { r.block(victim, r.everyone, allKinds, r.storm) })
		r.after(2*time.Second, func() {
			p.loseIndex()
			r.healWhenDue()
		})
	})
}

// loseIndex is no fault in the sense of the threat model: the operator forgets no promise.
func (p *process) loseIndex() {
	if r := p.run; !r.ended {
		r.count("indexes lost")
		r.tracef("%d loses its index", p.number)
		p.indexed, p.followed, p.horizon, p.gaps, p.gap = 0, 0, 0, nil, apply.Gap{}
		p.stop(r.MostlyShort(5 * time.Second))
	}
}

// longerOrShorter are the amendments of a bare run, which leave the healed a quorum.
func (r *run) longerOrShorter(p *policy.Policy) [][]policytest.Change {
	lifetime := 3 + (p.Lifetime-2+r.Uint64N(13))%14
	return [][]policytest.Change{{func(next *policy.Policy) { next.Lifetime = lifetime }}}
}

// cutOneWay leaves the honest operators that are not healed running, deaf or mute for good.
func (r *run) cutOneWay() {
	spare, cut := r.policy.Members()&r.honest()&^r.healed, &trouble{kinds: allKinds, loss: 1}
	for operator := range spare.All() {
		if r.OneIn(3) {
			cut.to[operator] = r.everyone
			continue
		}
		for from := range r.everyone.All() {
			cut.to[from] |= only(operator)
		}
		r.count("operators left deaf")
	}
	r.tracef("for good: %v", *cut)
	r.stopped, r.troubles = r.stopped&^spare, []*trouble{cut}
}
