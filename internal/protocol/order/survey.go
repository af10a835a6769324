package order

import (
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// Two ends of an order do not follow from the log, so an operator asks a quorum before it tells the owner of either.
//
// An order with no entry ends by its stamp, but a front door that has lost its disk may have given others a later one.
//
// An order ends if it is revoked while its entry is short, and the log does not say whether the last signature came first.
// An operator that is asked while it finds the entry so stores that, and repeats it for good. The order is invalid
// if a quorum has, and valid if a quorum has not when the certificate is there. That is not before a quorum stores its
// signatures, so those never will.

// Findings are what a [Machine.Survey] has learnt of an order.
type Findings struct {
	// PeersShareStamp says that so many have this operator's stamp that no quorum can endorse another.
	// DoorSharesStamp says that the front door has it, which alone could pack the order with another.
	PeersShareStamp, DoorSharesStamp bool
	// Barred have found its entry revoked while short, and Unbarred have not.
	Barred, Unbarred policy.Set
}

// Survey is [Machine.Seek] that waits for a quorum, and a moment for the rest. barred is that of a [Seek].
func (m *Machine) Survey(known *Order, barred bool) uint64 {
	if barred {
		m.bar(known)
	}
	number := m.Seek(known.ID)
	m.seeks[len(m.seeks)-1].surveyed = known
	return number
}

func (m *Machine) bar(known *Order) {
	if o, err := m.orderOrNew(known.ID, known.Terms); err == nil && !o.Barred {
		_ = m.finalize(o, known.KeyHash) // If it has another key here, that one can get no entry.
		m.edit(o).Barred = true
	}
}

// reviewSurvey ends one that has waited enough.
func (m *Machine) reviewSurvey(i int) (over bool) {
	s := m.seeks[i]
	heard := m.heard(s)
	switch waited := m.now - s.began; {
	case heard == m.members, heard.Len() >= m.Policy.Quorum && waited >= seekSettles && !m.mayBeRenounced(s):
		m.endSeek(i, Sought{Findings: m.findings(s, heard)})
	case waited >= SeekWithin:
		m.endSeek(i, Sought{Err: ErrUnsure})
	default:
		return false
	}
	return true
}

func (m *Machine) findings(s *seek, heard policy.Set) Findings {
	o, barred := s.surveyed, s.barred
	if own, err := m.order(o.ID); err == nil && own.Barred {
		barred = barred.With(m.Self)
	}
	// A door with two stamps is one of the faulty, so f+1 other peers and this operator are f+1 honest ones.
	sharing := s.saying(func(b Binding) bool { return b == Binding{o.KeyHash, o.Stamp, true} })
	return Findings{sharing.Len() > m.Policy.Faults(), sharing.Has(o.door()), heard & barred, heard &^ barred}
}

// Serve sets [Order.Served].
func (m *Machine) Serve(id mtc.Hash) {
	if o, err := m.order(id); err == nil && !o.Served {
		m.edit(o).Served = true
	}
}
