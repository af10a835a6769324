package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

const maxAmendments = 3

// amending is the consortium's changes of policy.
type amending struct {
	newest   *policy.Policy // that any operator has decided
	everyone policy.Set     // those who may ever join among them
	chain    *window.Chain  // the longest that an honest operator has published

	scripted bool // no fault is drawn for a handover

	left   int                 // how many amendments are still to be made
	rivals []*policy.Amendment // of which one is to be recorded
	made   []*policy.Amendment
}

// RunAmendments is [Run] for a consortium that amends its policy up to three times.
// Every honest operator is healed, since no one quorum need outlast the changes.
func RunAmendments(seed uint64, trace io.Writer) Result {
	r := newRun(seed, trace)
	r.drawPlan()
	r.left, r.storm = 1+r.rand.IntN(maxAmendments), r.storm+3*r.policy.Period
	for i := range r.left {
		r.everyone = r.everyone.With(r.policy.Seats() + 1 + i)
	}
	r.healed = r.honest()
	return r.play(func() {
		r.splitTwins()
		for range 3 {
			r.planRequests()
		}
		r.planFaults()
		r.after(r.upTo(r.storm/2), r.administer)
		r.after(r.storm+20*time.Second, r.copyChain)
	})
}

// administer does what the operators' people do: they agree on an amendment, and
// submit it until it is recorded. Now and then they replay an old one.
func (r *run) administer() {
	r.after(r.between(200*time.Millisecond, r.policy.Period/2), r.administer)
	if r.chain == nil || r.chain.Len() == r.newest.Revision() {
		if len(r.rivals) == 0 && r.left > 0 && !r.ended {
			r.propose()
		}
	}
	offers := slices.Clone(r.rivals)
	if len(r.made) > 0 && r.oneIn(4) {
		offers = append(offers, pick(r, r.made...))
	}
	for _, a := range offers {
		if l := pick(r, r.processes...).life; l != nil {
			l.post(func() { r.Counts[fmt.Sprint("amendments taken: ", l.node.Amend(a) == nil)]++ })
		}
	}
}

func (r *run) propose() {
	p := r.newest
	honest, newcomer := p.Members()&r.honest(), p.Seats()+1
	for p.Everyone().Has(newcomer) {
		newcomer++
	}
	anyOf := func(s policy.Set) int { return pick(r, slices.Collect(s.All())...) }
	leaver, rotator := anyOf(p.Members()), anyOf(honest)
	if liars := p.Members() & r.liars; liars != 0 && r.oneIn(2) {
		leaver = anyOf(liars)
	}
	values := func(next *policy.Policy) {
		next.Lifetime, next.Capacity = 3+(p.Lifetime-2+uint64(r.rand.IntN(2)))%4, pick[uint64](r, 30, 3000)
	}
	choices := [][]policytest.Change{{values}, {policytest.Rotate(rotator)}, {policytest.Evict(leaver), policytest.Admit(newcomer), values}}
	if (honest &^ set(leaver)).Len() >= p.Quorum {
		choices = append(choices, []policytest.Change{policytest.Evict(leaver)})
	}
	if len(p.Operators) < p.Seats() {
		choices = append(choices, []policytest.Change{policytest.Admit(newcomer)})
	}
	if p.Faults() > 1 && rotator != leaver {
		choices = append(choices, []policytest.Change{policytest.Rotate(rotator), policytest.Evict(leaver), policytest.Admit(newcomer)})
	}
	count := pick(r, 1, 1, 2)
	for range count {
		choice := r.rand.IntN(len(choices))
		a, err := policytest.Draft(p, choices[choice]...)
		if err != nil {
			continue
		}
		r.rivals = append(r.rivals, policytest.Approve(p, a, slices.Collect(r.some(p.Members(), p.Quorum).All())...))
		if choice == 1 && count == 1 && honest.Len() > p.Quorum && p.Revision() == 0 && r.oneIn(2) {
			r.loseKeys(rotator)
		}
	}
}

// loseKeys stops an operator until an amendment has given it new ones.
func (r *run) loseKeys(operator int) {
	r.Counts["keys lost"]++
	r.each(set(operator), func(p *process, _ time.Duration) {
		p.pledged, p.keysFrom = nil, r.newest.Revision()+1
		p.shutDown(0)
	}, 0)
}

func (r *run) liarsIn(batch uint64) policy.Set { return r.liars & r.newest.At(batch).Members() }

// notePolicy takes the policy that a node has come to, before it acts on it.
func (r *run) notePolicy(p *policy.Policy) {
	switch {
	case r.newest.Extends(p):
		return
	case !p.Extends(r.newest) || p.First() < r.newest.First()+policy.Delay:
		r.violate("one order", "policy %v from batch %d does not follow policy %v", p.RevisionHash(), p.First(), r.newest.RevisionHash())
	}
	r.tracef("amendment %d seats %v from batch %d, and rekeys %v", p.Revision(), p.Members(), p.First(), p.Rekeyed())
	r.Counts["amendments"]++
	r.newest, r.made, r.rivals, r.left = p, append(r.made, r.rivals...), nil, r.left-1
	for _, q := range r.processes {
		if q.liar != nil {
			q.liar.Follow(p)
		}
	}
	r.disturbHandover(p)
}

// notePublished gives the policy to those who wait for it, once the log proves it.
func (r *run) notePublished(by *process, w *window.Signed) {
	if by.chain.Len() == 0 || r.chain != nil && by.chain.Len() <= r.chain.Len() {
		return
	}
	r.chain = by.chain
	p := r.chain.Policy()
	for _, q := range r.processes {
		if q.file == nil && p.Members().Has(q.number) {
			q.file = p
			r.after(r.mostlyShort(r.policy.Period), q.start)
		}
	}
	r.tracef("window %d proves amendment %d", w.Number, p.Revision())
}

// copyChain stands in for the log's follower. It serves only an operator that
// knows none of the honest ones that remain: any other must learn from its peers.
func (r *run) copyChain() {
	for _, p := range r.processes {
		if l := p.life; l != nil && r.chain != nil && l.node.Summary().Policy.Members()&r.newest.Members()&r.honest()&^set(p.number) == 0 {
			l.post(func() { l.node.Follow(r.chain) })
		}
	}
	r.after(20*time.Second, r.copyChain)
}

// owedAmendment returns what the healed operators have yet to do about the policy, or "".
func (r *run) owedAmendment() string {
	switch {
	case len(r.rivals) > 0:
		return fmt.Sprintf("amendment %d is not recorded", r.newest.Revision()+1)
	case r.newest.Revision() > 0 && r.audited <= r.newest.First():
		return fmt.Sprintf("amendment %d is not in force; %d batches are published", r.newest.Revision(), r.audited)
	}
	return ""
}

// noteYeses takes a record that has reached an operator with a good signature.
func (r *run) noteYeses(c *lane.Record) {
	for _, id := range c.Yes {
		s := r.siteOf(id)
		s.saidIn[c.Operator] = max(s.saidIn[c.Operator], c.Batch)
		if s.signedYes == 0 || c.Checked < s.oldestYes {
			s.oldestYes = c.Checked
		}
		s.signedYes = s.signedYes.With(c.Operator)
	}
}

// haunt has retired keys vote, and say yes to every request that a record has a
// verdict on. They speak through the record's operator.
func (r *run) haunt(c *lane.Record) {
	p, batch, through, yes := r.newest.At(c.Batch), c.Batch, c.Operator, slices.Clone(c.Yes)
	for _, no := range c.No {
		yes = append(yes, no.ID)
	}
	if p.Revision() == 0 || len(yes) == 0 || !r.oneIn(3) {
		return
	}
	for ghost := range (p.Left() | p.Rekeyed()).All() {
		signed := func(statement []byte) []byte { return sign(p.Previous().Operator(ghost), statement, 64) }
		record := &lane.Record{Operator: ghost, Batch: batch, Yes: yes}
		vote := &agree.Vote{Operator: ghost, Batch: batch}
		vote.Signature = signed(vote.Message(p))
		for _, raw := range [][]byte{
			message.Join(message.Record, record.Sign(pick(r, p, p.Previous()), signed)),
			message.Join(message.Votes, agree.Votes{vote}.Marshal()),
		} {
			to := pick(r, r.processes...)
			r.after(r.mostlyShort(time.Second), func() { r.slip(through, to, p.Previous(), raw) })
		}
	}
}

// slip hands a node a message that was checked under an earlier policy, as if it
// had waited in the operator's queue while the node moved on.
func (r *run) slip(from int, to *process, stale *policy.Policy, raw []byte) {
	m, err := message.Decode(stale, verifier{}, raw)
	if l := to.life; err == nil && l != nil && from != to.number {
		r.Counts["messages by retired keys"]++
		l.post(func() { l.node.Receive(from, m) })
	}
}

// auditSince checks that an operator signs only with keys in force, and nothing from
// before the window that recorded the policy that it started with.
func (r *run) auditSince(p *process, batch uint64) {
	if l := p.life; l != nil && p.honest() && (batch+policy.Delay < l.since || !l.keys.Serves(r.newest.At(batch))) {
		r.violate("in force", "operator %d signs for batch %d, with a policy in force from %d", p.number, batch, l.since)
	}
}

// auditTenure checks that a request's verdicts are those of operators in force,
// given with their present keys.
func (r *run) auditTenure(s *site, list *tally.List, o tally.Outcome) {
	p := r.newest.At(list.Batch)
	if o.Stranded() {
		return
	}
	said := o.Yes
	for _, no := range o.No {
		said = said.With(no.Operator)
	}
	if gone := said &^ p.Members(); gone != 0 {
		r.violate("in force", "batch %d counts %v on %v", list.Batch, gone, s)
	}
	for operator := range (o.Yes & p.Rekeyed()).All() {
		if s.saidIn[operator] < p.First() {
			r.violate("in force", "batch %d counts a yes to %v by the old keys of %d", list.Batch, s, operator)
		}
	}
	if o.State == tally.Included && o.Yes&p.Joined() != 0 && list.Batch == p.First() {
		r.Counts["entries that name a newcomer in its first batch"]++
	}
}
