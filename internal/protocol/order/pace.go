package order

import (
	"cmp"
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// Whom a front door waits for beyond the fifth pass.
//
// A stock client takes its response down at "valid", so nobody can make up a pass later, and
// an order with just five passers is lost if one dies before the close. So the door wants six,
// and waits for the sixth even through a restart, unless it has been missing the deadline itself.
//
// With six, it still waits in full for an operator that is usually prompt, since an honest one
// can lose a packet. It does not wait for one that has been late for a while, or every order
// would be as slow as the slowest operator. That bets on those that have passed. So the door
// audits each of its orders, and an operator that passed one and then gave no verdict, or that
// has not signed a batch, is doubted. While fewer than five of the passes are beyond doubt and
// from operators that are up, it waits as it does for a sixth, and for one that is gone too.

const (
	// An answer is late if it is grace behind the fifth pass, and as long again as
	// that pass took.
	grace = time.Second
	// An operator is late once that has been its habit for lateFor.
	lateFor = time.Second

	// auditAfter is the time that an operator has to give its verdict. After that it is
	// doubted until the verdict comes, as that of a busy one does. After withheldAfter
	// the verdict counts as withheld.
	auditAfter    = 5 * time.Second
	withheldAfter = time.Minute
	// The doubt then lasts firstDoubt, since an honest operator can crash between its pass
	// and its verdict. One that withholds again within longestDoubt of the end of the
	// last is doubted four times as long.
	firstDoubt   = time.Minute
	longestDoubt = 24 * time.Hour
)

// An Audit asks who has said yes to one of this front door's orders.
type Audit struct {
	Request request.ID
	Passed  policy.Set // the operators that passed all of its names
	due     time.Duration
	// owedSince is set in an audit that follows up one operator's missing verdict.
	owedSince time.Duration
}

// pace is what a front door has seen of the operators since it started.
type pace struct {
	operators [policy.MaxOperator + 1]conduct
	// These are worked out at each review.
	late, silent, doubted policy.Set
	// gone have been silent for a site's time-out, and lagging miss the challenges' deadline.
	gone, lagging policy.Set

	audits []Audit // in order of due
}

type conduct struct {
	late, missing habit // of answering after the others, and after the deadline

	silentSince time.Duration // zero while it is up

	wasAway      bool // and has not been asked again since
	nextAskAgain time.Duration

	owes                     bool // a verdict, which an audit is following up
	doubtedUntil, doubtedFor time.Duration
}

// A habit begins once over half of the recent cases show it, and lasts until under a quarter do.
type habit struct {
	share float64
	since time.Duration // zero if there is none
}

func (h *habit) note(shown bool, now time.Duration) {
	const weight = 1.0 / 8
	if h.share *= 1 - weight; shown {
		h.share += weight
	}
	if h.share > 0.5 && h.since == 0 {
		h.since = now
	} else if h.share < 0.25 {
		h.since = 0
	}
}

// awaited returns the operators to wait for, given those that have passed a challenge.
func (m *Machine) awaited(passed policy.Set) policy.Set {
	switch p := &m.pace; {
	case passed.Len() < m.Policy.Quorum:
	case (passed &^ (p.doubted | p.silent)).Len() < m.Policy.Quorum:
		return m.members &^ p.lagging
	case (passed &^ p.silent).Len() == m.Policy.Quorum:
		return m.members &^ (p.gone | p.lagging)
	}
	return m.members &^ (m.pace.late | m.pace.silent)
}

// Pace returns the operators that this front door does not wait for, and those whose
// passes it does not count on.
func (m *Machine) Pace() (lateOrSilent, doubted policy.Set) {
	return m.pace.late | m.pace.silent, m.pace.doubted
}

// up returns the operators that the node has heard from. While it is cut off or starting, that
// says nothing of the others.
func (m *Machine) up() policy.Set {
	if up := m.Up(); up.Len() >= m.Policy.Quorum {
		return up
	}
	return m.members
}

// PassersUp reports whether five operators that passed a ready order are up. Without them its
// request is likely to be rejected, since no other operator can say yes.
func (m *Machine) PassersUp(o *Order) bool { return (m.countedOn(o) & m.Up()).Len() >= m.Policy.Quorum }

// learnFrom notes who was late for a challenge that a quorum passed, and reports whether the
// inquiry has nothing more to show. It then also notes who missed the deadline.
func (m *Machine) learnFrom(in *inquiry) (done bool) {
	if in.overdue == 0 {
		return true
	}
	unheard := m.members &^ in.heard()
	if !in.scored && (m.now >= in.overdue || unheard == 0) {
		in.scored = true
		for operator := range m.members.All() {
			m.pace.operators[operator].late.note(unheard.Has(operator), m.now)
		}
	}
	if !in.scored || !in.concluded || unheard&^m.pace.silent != 0 && m.now-in.began < m.patience() {
		return false
	}
	for operator := range (m.members &^ m.pace.silent).All() {
		m.pace.operators[operator].missing.note(unheard.Has(operator), m.now)
	}
	return true
}

// PlanAudit takes the news that five operators hold the request of an order.
func (m *Machine) PlanAudit(o *Order, id request.ID) {
	if o.IsOwn() {
		m.pace.audits = append(m.pace.audits, Audit{Request: id, Passed: m.countedOn(o), due: m.now + auditAfter})
	}
}

// Audited answers an [Audit] with the operators whose yes is known. If that cannot be
// had, or the order has been issued, give all: a yes may miss its batch in all honesty.
func (m *Machine) Audited(a Audit, yes policy.Set) {
	missing := a.Passed &^ yes
	if a.owedSince != 0 {
		for operator := range a.Passed.All() {
			m.followUp(a, operator, missing != 0)
		}
		return
	}
	if missing.Len() > m.Policy.Faults() || missing.Has(m.Self) {
		return // that is no lie: this operator is behind, or all are
	}
	a.owedSince = m.now
	for operator := range missing.All() {
		if !m.pace.operators[operator].owes {
			m.followUp(a, operator, true)
		}
	}
}

func (m *Machine) followUp(a Audit, operator int, missing bool) {
	c := &m.pace.operators[operator]
	c.owes = missing && m.now-a.owedSince < min(withheldAfter, m.Policy.Period/2)
	if c.owes {
		a.Passed, a.due = policy.Set(0).With(operator), m.now+auditAfter
		m.pace.audits = append(m.pace.audits, a)
	}
	if c.owes || !missing {
		return
	}
	switch {
	case c.doubtedFor == 0 || m.now > c.doubtedUntil+longestDoubt:
		c.doubtedFor = firstDoubt
	case m.now > c.doubtedUntil:
		c.doubtedFor = min(4*c.doubtedFor, longestDoubt)
	}
	c.doubtedUntil = m.now + c.doubtedFor
}

func (m *Machine) reviewPace() {
	p := &m.pace
	for len(p.audits) > 0 && p.audits[0].due <= m.now {
		m.out.Audits, p.audits = append(m.out.Audits, p.audits[0]), p.audits[1:]
	}
	p.late, p.silent, p.gone, p.lagging, p.doubted = 0, m.members&^m.up(), 0, 0, 0
	// Signatures on the newest batch may still be on their way.
	if next := NextBatch(m.Log); next >= 2 {
		p.doubted = m.Policy.At(next-2).Members() &^ m.Log.Signers(next-2)
	}
	for operator := range m.members.All() {
		c := &p.operators[operator]
		if c.late.since != 0 && m.now-c.late.since >= lateFor {
			p.late = p.late.With(operator)
		}
		if c.missing.since != 0 && p.late.Has(operator) {
			p.lagging = p.lagging.With(operator)
		}
		if !p.silent.Has(operator) {
			// A liar can come and go at will, and there may be many questions.
			if c.wasAway = c.wasAway || c.silentSince != 0; c.wasAway && m.now >= c.nextAskAgain {
				c.wasAway, c.nextAskAgain = false, m.now+askAfter
				m.askAgain(operator)
			}
			c.silentSince = 0
		} else if c.silentSince = cmp.Or(c.silentSince, m.now); m.now-c.silentSince >= m.Timeout {
			p.gone = p.gone.With(operator)
		}
		if c.owes || m.now < c.doubtedUntil {
			p.doubted = p.doubted.With(operator)
		}
	}
}
