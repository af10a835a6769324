package account

import (
	"maps"
	"time"
)

const (
	// maxPolls bounds the keys that a liar can have this operator ask about.
	maxPolls = 4096
	// pollEvery is the least time between two rounds of questions about one key. A stance can change as the log grows.
	pollEvery = time.Second
)

type poll struct {
	stances Stances
	next    time.Duration
}

// Poll is a [Poll]. It counts this operator too.
func (m *Machine) Poll(thumbprint string) Stances {
	p := m.polls[thumbprint]
	if p == nil {
		if len(m.polls) == maxPolls {
			clear(m.polls)
		}
		p = &poll{stances: Stances{}}
		m.polls[thumbprint] = p
	}
	if m.now >= p.next {
		p.next = m.now + pollEvery
		for n := range m.members.All() {
			if n == m.Self {
				m.answerQuestion(n, Question{thumbprint})
			} else {
				m.send(n, Question{thumbprint})
			}
		}
	}
	maps.DeleteFunc(p.stances, func(n int, _ Stance) bool { return !m.members.Has(n) })
	return maps.Clone(p.stances)
}

func (m *Machine) answerQuestion(from int, q Question) {
	if logged, _ := m.Keys.Ended(q.ID); logged != nil { // The asker will find that in its log. A stance costs signature checks.
		return
	}
	if took, _ := m.Keys.Took(q.ID); took == nil && checkNotAwaited(m.Keys, q.ID) != nil { // The asker must not take it for no account's.
		return
	}
	switch stance, _, err := stanceOn(m.Keys, q.ID); {
	case err != nil: // It is asked again.
	case from == m.Self:
		m.takeReply(from, Reply{q.ID, stance})
	default:
		m.send(from, Reply{q.ID, stance})
	}
}

func (m *Machine) takeReply(from int, r Reply) {
	if p := m.polls[r.ID]; p != nil {
		p.stances[from] = r.Stance
	}
}
