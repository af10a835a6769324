package order

import "github.com/lantern-trust/lantern/policy"

// An order with no entry ends by its stamp, but a front door that has lost its disk may have given others a
// later one. So an operator asks a quorum before it tells the owner.

// Survey is [Machine.Seek] that waits for a quorum, and a moment for the rest. It sets [Sought.PeersShareStamp].
func (m *Machine) Survey(known *Order) uint64 {
	number := m.Seek(known.ID)
	m.seeks[len(m.seeks)-1].surveyed = known
	return number
}

// reviewSurvey ends one that has waited enough.
func (m *Machine) reviewSurvey(i int) (over bool) {
	s := m.seeks[i]
	o, heard, waited := s.surveyed, m.heard(s), m.now-s.began
	if heard != m.members && (heard.Len() < m.Policy.Quorum || waited < seekSettles) {
		if over = waited >= SeekWithin; over {
			m.endSeek(i, Sought{Err: ErrUnsure})
		}
		return over
	}
	// A door with two stamps is one of the faulty, so f+1 other peers and this operator are f+1 honest ones.
	sharing := s.saying(func(b Binding) bool { return b == Binding{o.KeyHash, o.Stamp, true} }) &^ policy.Set(0).With(o.door())
	m.endSeek(i, Sought{PeersShareStamp: sharing.Len() > m.Policy.Faults()})
	return true
}
