package order

import (
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// Whom a front door waits for beyond the fifth pass.
//
// It waits in full for an operator that is usually prompt, since an honest one can
// lose a packet. It does not wait at all for one that is silent, or has been late for
// a while, or every order would be as slow as the slowest operator. That bets on the
// five that have passed. So the door audits each of its orders, and an operator
// that passed one and then gave no verdict, or that has not signed a batch, is
// doubted. While fewer than five of the passes are beyond doubt and from operators
// that still answer, it waits for all but those that have been silent for longer
// than it would wait.

const (
	// An answer is late if it is grace behind the fifth pass, and as long again as
	// that pass took.
	grace = time.Second
	// An operator is late once over half of its recent answers have been, for lateFor,
	// and until under a quarter are. Each answer has this weight in that average.
	lateFor    = time.Second
	lateWeight = 1.0 / 8

	// An operator is silent once a ping has had no answer for silentFor.
	pingEvery = 500 * time.Millisecond
	silentFor = 2 * time.Second
	// rollEvery takes the place of pingEvery while a client waits for the answers.
	rollEvery = 100 * time.Millisecond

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
	late, silent, gone, doubted policy.Set

	nextPing time.Duration // pingEvery after the last
	audits   []Audit       // in order of due
}

type conduct struct {
	lateShare float64
	lateSince time.Duration // when lateShare passed a half; zero if it is not late

	pinged   bool // and has not answered
	pingedAt time.Duration
	ponged   bool // ever
	pongedAt time.Duration

	owes                     bool // a verdict, which an audit is following up
	doubtedUntil, doubtedFor time.Duration
}

// awaited returns the operators to wait for, given those that have passed a challenge.
func (m *Machine) awaited(passed policy.Set) policy.Set {
	p := &m.pace
	if passed.Len() >= m.Policy.Quorum && (passed&^(p.doubted|p.silent)).Len() < m.Policy.Quorum {
		return m.members &^ p.gone
	}
	return m.members &^ (p.late | p.silent)
}

// Pace returns the operators that this front door does not wait for, and those whose
// passes it does not count on.
func (m *Machine) Pace() (lateOrSilent, doubted policy.Set) {
	return m.pace.late | m.pace.silent, m.pace.doubted
}

// PassersUp reports whether five operators that passed a ready order have answered a ping
// within the given time, and pings again if not. Without them a receipt is likely to end in a
// rejection, since no other operator can say yes.
func (m *Machine) PassersUp(o *Order, within time.Duration) bool {
	passers := m.countedOn(o)
	var up policy.Set
	for operator := range passers.All() {
		if len(o.Passes) > 0 && !o.Passes.has(m.Policy, operator) { // all that another front door knows
			passers &^= policy.Set(0).With(operator)
		} else if c := &m.pace.operators[operator]; operator == m.Self || c.ponged && m.now-c.pongedAt <= within {
			up = up.With(operator)
		}
	}
	// If all passed it, the receipt itself shows that five are up.
	if passers == m.lasting || up.Len() >= m.Policy.Quorum {
		return true
	}
	if m.now >= m.pace.nextPing-pingEvery+rollEvery {
		m.pace.nextPing = m.now
		m.ping()
	}
	return false
}

func (m *Machine) ping() {
	if m.now < m.pace.nextPing {
		return
	}
	m.pace.nextPing = m.now + pingEvery
	for operator := range m.members.All() {
		if c := &m.pace.operators[operator]; !c.pinged {
			c.pinged, c.pingedAt = true, m.now
		}
		m.send(operator, Ping{})
	}
}

func (m *Machine) pong(from int) {
	c := &m.pace.operators[from]
	c.pinged, c.ponged, c.pongedAt = false, true, m.now
	m.pace.silent &^= policy.Set(0).With(from)
	m.pace.gone &= m.pace.silent
}

// score takes the operators that answered a challenge in time.
func (m *Machine) score(prompt policy.Set) {
	for operator := range m.members.All() {
		c := &m.pace.operators[operator]
		c.lateShare *= 1 - lateWeight
		if !prompt.Has(operator) {
			c.lateShare += lateWeight
		}
		if c.lateShare > 0.5 && c.lateSince == 0 {
			c.lateSince = m.now
		} else if c.lateShare < 0.25 {
			c.lateSince = 0
		}
	}
}

func (m *Machine) planAudit(o *Order) {
	passed := m.countedOn(o)
	m.pace.audits = append(m.pace.audits, Audit{Request: o.RequestID(m.Policy), Passed: passed, due: m.now + auditAfter})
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
	p.late, p.silent, p.gone, p.doubted = 0, 0, 0, 0
	// Signatures on the newest batch may still be on their way.
	if next := NextBatch(m.Log); next >= 2 {
		p.doubted = m.Policy.At(next-2).Members() &^ m.Log.Signers(next-2)
	}
	for operator := range m.members.All() {
		c := &p.operators[operator]
		if c.lateSince != 0 && m.now-c.lateSince >= lateFor {
			p.late = p.late.With(operator)
		}
		if c.pinged && m.now-c.pingedAt >= silentFor {
			p.silent = p.silent.With(operator)
		}
		if c.pinged && m.now-c.pingedAt >= ChallengeTime(m.Policy) {
			p.gone = p.gone.With(operator)
		}
		if c.owes || m.now < c.doubtedUntil {
			p.doubted = p.doubted.With(operator)
		}
	}
}
