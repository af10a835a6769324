package slicesim

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
)

// A pursuit is one request at one front door, which asks every operator to check it,
// and gives it to each life of its slicer until that has a final answer.
type pursuit struct {
	site *site
	door *process

	came    time.Duration
	life    *life // that has it
	resumed *life // that has been asked for an order which it had lost
	calling *life // that holds a call of its client
	passers policy.Set
	quorum  time.Duration // since when a quorum has passed it; 0 if not yet
	began   time.Duration // when a slicer first had it; 0 if none has
	stamp   uint64        // the latest that a slicer has reported

	byNoes bool // the door's own check has ended it, and not its slicer
	done   bool // the owner has a final answer, or has left
	answer *slicer.Answer
	took   time.Duration
}

// lastPasses is how long a door waits for the rest, once a quorum has passed a request.
const lastPasses = 2 * time.Second

// take brings a request to an operator's front door.
func (r *run) take(s *site, door int) {
	for _, p := range r.processes {
		if p.number != door {
			continue
		}
		if old := p.pursuits[s.id]; old != nil && !old.done {
			old.life = nil // The owner has sent it again.
			continue
		}
		u := &pursuit{site: s, door: p, came: r.now}
		p.pursuits[s.id], r.pursuits = u, append(r.pursuits, u)
		r.tracef("%v goes to %d: answers %v, slow %v, aged %v, flaw %d", s, door, s.answers, s.slow, s.aged, s.flaw)
		r.pursue(u)
		if !r.calm && !r.ended && r.OneIn(40) {
			r.after(r.MostlyShort(3*time.Second), u.withdraw)
		}
	}
}

func (u *pursuit) withdraw() {
	if l := u.door.life; !u.done && l != nil {
		l.run.count("requests withdrawn")
		u.done = true
		l.post(func() { l.machine.Withdraw(u.site.id) })
	}
}

func (r *run) pursue(u *pursuit) {
	s, l := u.site, u.door.life
	if u.done || r.stopped.Has(u.door.number) {
		return
	}
	if u.began == 0 && r.policy.OpenBatch(r.time()) > r.lastBatch(s) {
		u.done = true
		return
	}
	r.after(r.Between(200*time.Millisecond, time.Second), func() { r.pursue(u) })
	switch {
	case l == nil || r.now < l.pausedUntil:
	case s.isNative():
		l.resend(u)
	case s.word != nil:
		l.give(u, l.summary.Policy.Members())
	case s.placed != nil:
		l.poll(u)
	default:
		l.gather(u)
	}
}

// gather stands in for a door's asks, where passes are made up.
func (l *life) gather(u *pursuit) {
	r, s := l.run, u.site
	members := l.summary.Policy.At(l.summary.Batch).Members()
	passers := r.visit(s)
	if u.quorum == 0 && (passers&members).Len() >= r.policy.Quorum {
		u.quorum = r.now
	}
	answered := passers | s.refuses | members&^l.summary.Up&^only(l.number)
	// A real door stops waiting a quarter of a period before the order expires. This one may not look for another second.
	lastCall := s.Expired(r.newest, r.policy.OpenBatch(r.time().Add(time.Second+r.policy.Period/4)))
	if u.life == l || u.quorum != 0 && (members&^answered == 0 || lastCall || r.now >= u.quorum+lastPasses) {
		l.give(u, passers)
	}
}

// give submits a request to the slicer, or tells that of more passes.
func (l *life) give(u *pursuit, passers policy.Set) {
	r, s := l.run, u.site
	switch {
	case u.life == l && passers&^u.passers != 0:
		l.post(func() { l.machine.Passed(s.id, passers) })
	case u.life != l:
		r.tracef("%d submits %v, passed by %v", l.number, s, passers)
		if u.life = l; u.began == 0 {
			u.began = r.now
		}
		q := s.Request
		l.post(func() { l.machine.Submit(q, passers) })
	}
	u.passers = passers
}

// answered takes a slicer's answer to the owner.
func (l *life) answered(a slicer.Answer) {
	r, u := l.run, l.pursuits[a.ID]
	r.tracef("%d answers %.16v: stage %v, stamp %d, entry %+v, missing %v, %v", l.number, a.ID, a.Stage, a.Stamp, a.Entry, a.Missing, a.Reasons)
	if u == nil {
		r.violate("answer", "operator %d answers %.16v, which it was never given", l.number, a.ID)
		return
	}
	l.conclude(u, a)
	if l.alive() && u.site.isNative() {
		l.atDesk(func() { l.native.Issued(a) })
	} else if l.alive() && u.site.placed != nil && a.Stage.Final() {
		l.settle(u.site, a)
	}
}

func (l *life) conclude(u *pursuit, a slicer.Answer) {
	r := l.run
	if l.honest() && u.site.word != nil {
		r.auditEndingsAnswer(u, a)
	} else if l.honest() {
		r.auditAnswer(u, a)
	}
	if word := u.site.word; word != nil && a.Stage.Final() { // Its owner finds out which key is left.
		h := r.subscriberOf(word.account)
		h.key = r.presentKey(h)
	}
	if u.stamp = a.Stamp; a.Stage.Final() && !u.done {
		u.done, u.answer, u.took = true, &a, r.now-u.began
		if l.honest() {
			r.auditEnd(u)
		}
	}
	if a.Stage == slicer.Complete {
		l.reach(answering)
	}
}

// loseOrders ends the ACME orders that were on a disk which a door has lost.
func (p *process) loseOrders() {
	for _, u := range p.run.pursuits {
		if _, kept := p.passes[u.site.order]; u.door == p && u.site.isOrder() && u.site.placed == nil && !kept {
			u.done = true
		}
	}
}
