package order

import (
	"time"

	"github.com/lantern-trust/lantern/policy"
)

const (
	// An answer is late if it is lateBy behind the fifth pass, and as long again as that pass took.
	lateBy = time.Second
	// An operator is late once that has been its habit for lateFor.
	lateFor = time.Second
)

// pace is what a front door has seen of the operators since it started.
type pace struct {
	operators [policy.MaxOperator + 1]conduct
	// These are worked out at each review. None of them is a scout, and the silent are not waited for.
	late, silent, doubted policy.Set
	// gone have been silent for a site's time-out. Until then they may only be restarting, and are awaited in place of the doubted.
	// If f are silent they are gone at once, since the rest must then be sound.
	gone policy.Set
	// mute are up, but have given no result for as long as a challenge may take. They are not waited for either.
	mute policy.Set
	// idle are the same, but only for as long as some name waited for them. Their resolver may be down.
	idle policy.Set
}

type conduct struct {
	late             habit // of answering after the others
	answeredAt, upAt time.Duration
	promptAt         time.Duration // when it last passed a challenge in time, and had no habit of being late

	wasAway      bool // and has not been asked again since
	nextAskAgain time.Duration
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

// Pace returns the operators that are late or silent, and those whose passes this front door does not count on.
func (m *Machine) Pace() (lateOrSilent, doubted policy.Set) {
	return m.pace.late | m.pace.silent, m.pace.doubted
}

// up returns the operators that the slicer has heard from. While it is cut off or starting, that
// says nothing of the others.
func (m *Machine) up() policy.Set {
	if up := m.Up(); up.Len() >= m.Policy.Quorum {
		return up
	}
	return m.members
}

// learnFrom notes who was late for a challenge that a quorum passed, and reports whether no
// answer that could make one more passer is likely to come.
func (m *Machine) learnFrom(in *inquiry) (done bool) {
	if in.overdue == 0 {
		return true
	}
	unheard := m.members &^ in.heard()
	if !in.scored && (m.now >= in.overdue || unheard == 0) {
		in.scored = true
		for operator := range m.members.All() {
			c := &m.pace.operators[operator]
			if c.late.note(unheard.Has(operator), m.now); in.Passed.Has(operator) && c.late.since == 0 {
				c.promptAt = m.now
			}
		}
	}
	if m.now-in.began < m.patience() {
		return in.scored && unheard&^m.pace.silent == 0
	}
	m.pace.mute |= m.resultless(in)
	return in.scored
}

// resultless returns the operators that are up, and have given no result at all since an inquiry began.
func (m *Machine) resultless(in *inquiry) (operators policy.Set) {
	for operator := range (m.members &^ (in.heard() | m.pace.silent)).All() {
		if m.pace.operators[operator].answeredAt < in.began {
			operators = operators.With(operator)
		}
	}
	return operators
}

func (m *Machine) reviewPace() {
	p := &m.pace
	p.late, p.gone, p.silent, p.doubted = 0, 0, m.members&^m.up(), m.members&m.Doubted()
	for operator := range m.members.All() {
		c := &p.operators[operator]
		if c.late.since != 0 && m.now-c.late.since >= lateFor {
			p.late = p.late.With(operator)
		}
		if !p.silent.Has(operator) {
			c.upAt = m.now
		} else if m.now-c.upAt >= m.Timeout || p.silent.Len() >= m.Policy.Faults() {
			p.gone = p.gone.With(operator)
		}
		if p.silent.Has(operator) {
			c.wasAway = true
		} else if c.wasAway && m.now >= c.nextAskAgain { // A liar can come and go at will, and there may be many questions.
			c.wasAway, c.nextAskAgain = false, m.now+askAfter
			m.askAgain(operator)
		}
	}
}
