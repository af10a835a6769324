package slicesim

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

const maxAmendments = 3

// amending is the consortium's changes of policy.
type amending struct {
	newest *policy.Policy // that any operator has decided
	chain  *window.Chain  // the longest that an honest operator has published

	left       int                 // how many amendments are still to be made
	rivals     []*policy.Amendment // of which one is to be recorded
	made       []*policy.Amendment
	handedOver time.Duration // when the last one's operators had all caught up
}

func (r *run) makeRoomForAmendments() {
	r.left, r.storm = 1+r.IntN(maxAmendments), r.storm+2*min(r.policy.Period, 20*time.Second)
	for i := range r.left {
		r.everyone = r.everyone.With(r.policy.Seats() + 1 + i)
	}
}

func (r *run) planAmendments() {
	from := r.UpTo(r.storm / 2)
	if r.Bare { // Peers have pruned by then.
		from += r.storm / 2
	}
	r.after(from, r.administer)
	r.after(r.storm+20*time.Second, r.copyChain)
}

// administer does what the operators' people do: they agree on an amendment, and
// submit it until it is recorded. Now and then they replay an old one.
func (r *run) administer() {
	r.after(r.Between(200*time.Millisecond, r.policy.Period/2), r.administer)
	if proven := r.chain == nil && r.newest.Revision() == 0 || r.chain != nil && r.chain.Len() == r.newest.Revision(); proven && len(r.rivals) == 0 && r.left > 0 && !r.ended {
		r.propose()
	}
	offers := slices.Clone(r.rivals)
	if len(r.made) > 0 && r.OneIn(4) {
		offers = append(offers, pick(r, r.made...))
	}
	for _, a := range offers {
		if l := pick(r, r.processes...).life; l != nil {
			l.post(func() {
				if l.machine.Amend(a) != nil {
					r.count("amendments refused")
				}
			})
		}
	}
}

func (r *run) propose() {
	p := r.newest
	honest, newcomer := p.Members()&r.honest(), p.Seats()+1
	for p.Everyone().Has(newcomer) {
		newcomer++
	}
	leaver, rotator := r.anyOf(p.Members()), r.anyOf(honest)
	if liars := p.Members() & r.liars; liars != 0 && r.OneIn(2) {
		leaver = r.anyOf(liars)
	}
	values := func(next *policy.Policy) {
		next.Lifetime, next.Instant = 3+(p.Lifetime-2+uint64(r.IntN(2)))%4, p.Instant != r.OneIn(2)
	}
	choices := [][]policytest.Change{{values}, {policytest.Rotate(rotator)}, {policytest.Evict(leaver), policytest.Admit(newcomer)}}
	if (honest &^ only(leaver)).Len() >= p.Quorum {
		choices = append(choices, []policytest.Change{policytest.Evict(leaver)})
	}
	if len(p.Operators) < p.Seats() {
		choices = append(choices, []policytest.Change{policytest.Admit(newcomer)})
	}
	if p.Faults() > 1 && rotator != leaver {
		choices = append(choices, []policytest.Change{policytest.Rotate(rotator), policytest.Evict(leaver), policytest.Admit(newcomer)})
	}
	if r.Bare {
		choices = r.longerOrShorter(p)
	}
	count := pick(r, 1, 1, 2)
	for range count {
		choice := r.IntN(len(choices))
		a, err := policytest.Draft(p, choices[choice]...)
		if err != nil {
			continue
		}
		r.rivals = append(r.rivals, policytest.Approve(p, a, slices.Collect(r.Some(p.Members(), p.Quorum).All())...))
		if choice == 1 && count == 1 && honest.Len() > p.Quorum && p.Revision() == 0 && !r.calm && r.OneIn(2) {
			r.loseKeys(rotator)
		}
	}
}

// loseKeys stops an operator until an amendment has given it new ones.
func (r *run) loseKeys(operator int) {
	r.count("keys lost")
	r.each(only(operator), func(p *process, _ time.Duration) {
		p.pledged, p.keysFrom = nil, r.newest.Revision()+1
		p.shutDown(0)
	}, 0)
}

// notePolicy takes the policy that a slicer has come to, before it acts on it.
func (r *run) notePolicy(p *policy.Policy) {
	switch {
	case p == r.newest || r.newest.Extends(p):
		return
	case !p.Extends(r.newest) || p.First() < r.newest.First()+policy.Delay:
		r.violate("one order", "policy %v from batch %d does not follow policy %v", p.RevisionHash(), p.First(), r.newest.RevisionHash())
	}
	r.tracef("amendment %d seats %v from batch %d, rekeys %v, and has instant %t", p.Revision(), p.Members(), p.First(), p.Rekeyed(), p.Instant)
	r.count("amendments")
	r.newest, r.made, r.rivals, r.left = p, append(r.made, r.rivals...), nil, r.left-1
	r.handedOver = handingOver
	r.disturbHandover(p)
}

// handingOver is handedOver while an amendment is on its way, or a newcomer is catching up.
const handingOver = -1

func (r *run) inHandover() bool {
	if r.handedOver == handingOver && r.open >= r.newest.First() && r.behind() == "" {
		r.handedOver = r.now
	}
	return r.handedOver == handingOver
}

// noteChain gives the policy to those who wait for it, once a log proves it.
func (r *run) noteChain(at *process) {
	if !at.honest() || at.chain.Len() == 0 || r.chain != nil && at.chain.Len() <= r.chain.Len() {
		return
	}
	r.chain = at.chain
	p := r.chain.Policy()
	for _, q := range r.processes {
		if q.file == nil && p.Members().Has(q.number) {
			q.file = p
			wait := r.MostlyShort(r.policy.Period)
			r.expect(q.number, wait)
			r.after(wait, q.start)
		}
	}
	r.tracef("the log of %d proves amendment %d", at.number, p.Revision())
}

// copyChain stands in for the log's follower. It serves only an operator that
// knows none of the honest ones that remain: any other must learn from its peers.
func (r *run) copyChain() {
	for _, p := range r.processes {
		if l := p.life; l != nil && r.chain != nil && l.summary.Policy.Members()&r.newest.Members()&r.honest()&^only(p.number) == 0 {
			l.post(func() { l.machine.Learn(r.chain) })
		}
	}
	r.after(20*time.Second, r.copyChain)
}

// owedAmendment reports whether one has yet to be recorded or to come into force, and checks that it is not overdue.
func (r *run) owedAmendment() bool {
	owed := len(r.rivals) > 0 || r.inHandover()
	if owed && r.ended && r.now > max(r.settled, r.storm)+healingTime+16*r.policy.Period {
		r.violate("progress", "amendment %d is not recorded, or the one before is not in force everywhere: %s", r.newest.Revision()+1, r.behind())
	}
	return owed
}
