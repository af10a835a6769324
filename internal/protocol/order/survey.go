package order

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// Two ends of an order do not follow from the log, so an operator asks a quorum before it tells the owner of either.
//
// An order with no entry ends by its stamp, but a front door that has lost its disk may have given others a later one.
//
// An order ends if it is revoked while its entry is short, and the log does not say whether the last signature came first.
// An operator that is asked while it finds the entry so stores that it is barred. The order is valid if a quorum is not when the
// certificate is there. That is not before a quorum stores its signatures, so those never will be.
//
// Any other end takes a quorum's votes. Each operator votes once, after a survey of its own. So a failure that has been
// told is on a quorum's disks, and any f+1 of those bring it back to the rest.
//
// Surveys differ while bars and signatures come in, so an operator first stores which way it leans, and votes only as most
// lean. Honest operators all find the same majority, and there is one once all are heard.

// Revoked is what an operator's log has of a revoked order. It is zero for any other.
type Revoked uint8

// Its entry lacks signatures, or it has its certificate.
const (
	RevokedShort Revoked = 1 + iota
	RevokedIssued
)

// A Vote is on how a revoked order ends. Zero is none.
type Vote uint8

// The votes. Their numbers are stored.
const (
	VoteInvalid Vote = 1 + iota
	VoteValid
	leansInvalid
	leansValid
)

func (v Vote) isCast() bool { return v == VoteInvalid || v == VoteValid }

func readVote(r *wire.Reader) Vote {
	v := Vote(r.U8())
	if v == 0 || v > leansValid {
		r.Fail("unknown vote %d", v)
	}
	return v
}

// mostSurveysFor bounds the surveys that one peer can have this operator make at a time.
const mostSurveysFor = 32

// Findings are what a [Machine.Survey] has learnt of an order.
type Findings struct {
	// PeersShareStamp says that so many have this operator's stamp that no quorum can endorse another.
	PeersShareStamp bool
	// Barred have found its entry revoked while short.
	Barred policy.Set
	// End is how it ends if it is revoked, or zero if that is open. It is valid only if the survey began with the certificate there.
	End Vote
}

// A survey is the part of a [seek] that hears those.
type survey struct {
	order   *Order
	revoked Revoked
	barred  policy.Set
	votes   [leansValid + 1]policy.Set
	// calledAt is how long after its beginning it last asked for votes, and calledWith this operator's at the time.
	calledAt   time.Duration
	calledWith Vote
	// peer, if it is not zero, awaits this operator's vote under that number.
	peer   int
	number uint64
}

func (u *survey) note(operator int, barred bool, vote Vote) {
	if u.votes[vote] = u.votes[vote].With(operator); barred {
		u.barred = u.barred.With(operator)
	}
}

// Survey is [Machine.Seek] that waits for a quorum, and a moment for the rest.
func (m *Machine) Survey(known *Order, revoked Revoked) uint64 {
	if revoked == RevokedShort {
		m.bar(known)
	}
	return m.beginSurvey(&survey{order: known, revoked: revoked})
}

func (m *Machine) beginSurvey(u *survey) uint64 {
	number := m.Seek(u.order.ID)
	m.seeks[len(m.seeks)-1].survey = u
	return number
}

func (m *Machine) surveyFor(peer int, asked Seek) {
	open := 0
	for _, s := range m.seeks {
		if s.survey != nil && s.survey.peer == peer {
			open++
		}
	}
	if open < mostSurveysFor {
		m.beginSurvey(&survey{order: asked.Entered, revoked: asked.Revoked, peer: peer, number: asked.Number})
	}
}

// stance returns an order that has this operator's Barred and Vote.
func (m *Machine) stance(id mtc.Hash) *Order {
	if o, err := m.order(id); err == nil {
		return o
	}
	return &blank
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
	u, heard, waited := s.survey, m.heard(s), m.now-s.began
	if heard != m.members && (heard.Len() < m.Policy.Quorum || waited < seekSettles || m.mayBeRenounced(s)) {
		if over = waited >= SeekWithin; over {
			m.endSeek(i, Sought{Err: ErrUnsure})
		}
		return over
	}
	own, found := m.vote(u, heard), m.findings(s, heard)
	undecided := m.members &^ (u.votes[VoteInvalid] | u.votes[VoteValid]).With(m.Self)
	switch {
	case u.peer != 0:
		m.send(u.peer, u.order.found(u.number, true, own))
	case found.End != 0, own.Vote == 0, undecided == 0:
	case u.calledWith != own.Vote:
		u.calledWith, u.calledAt = own.Vote, waited
		m.sendAll(undecided, Seek{Number: s.number, Order: s.order, ForVote: true})
		return false
	case waited-u.calledAt < 2*seekSettles:
		return false
	}
	m.endSeek(i, Sought{Findings: found})
	return true
}

// vote takes this operator's as far as the survey allows, and returns its stance.
func (m *Machine) vote(u *survey, heard policy.Set) *Order {
	o, err := m.orderOrNew(u.order.ID, u.order.Terms)
	if err != nil {
		return &blank
	}
	for {
		u.note(m.Self, o.Barred, o.Vote)
		next := m.nextVote(u, heard, o.Vote)
		if next == o.Vote {
			return o
		}
		_ = m.finalize(o, u.order.KeyHash) // as in bar
		o = m.edit(o)
		o.Vote = next
	}
}

// nextVote returns own, or the step after it. An honest operator first leans against an order when a quorum is barred.
// None is for one unless a quorum still can be, since it may have failed.
func (m *Machine) nextVote(u *survey, heard policy.Set, own Vote) Vote {
	invalid, valid := heard&u.votes[VoteInvalid], heard&u.votes[VoteValid]
	against, inFavour := (heard & u.against()).Len(), (valid | heard&u.votes[leansValid]).Len()
	mayBeValid := u.revoked == RevokedIssued && (heard&^invalid).Len() >= m.Policy.Quorum
	switch f, all := m.Policy.Faults(), m.members.Len(); {
	case own.isCast(), u.revoked == 0, u.isUnbarred(m.Policy, heard):
		return own
	case invalid.Len() > f, 2*against > all && valid.Len() <= f:
		return VoteInvalid
	case mayBeValid && (valid.Len() > f || 2*inFavour >= all):
		return VoteValid
	case own != 0:
		return own
	case against > f, (heard&u.barred).Len() >= m.Policy.Quorum && inFavour <= f:
		return leansInvalid
	case mayBeValid:
		return leansValid
	}
	return own
}

func (u *survey) against() policy.Set { return u.votes[VoteInvalid] | u.votes[leansInvalid] }

func (u *survey) isUnbarred(p *policy.Policy, heard policy.Set) bool {
	return (heard &^ (u.barred | u.against())).Len() >= p.Quorum
}

func (m *Machine) findings(s *seek, heard policy.Set) Findings {
	u, o := s.survey, s.survey.order
	// A door with two stamps is one of the faulty, so f+1 other peers and this operator are f+1 honest ones.
	sharing := s.saying(func(b Binding) bool { return b == Binding{o.KeyHash, o.Stamp, true} }) &^ policy.Set(0).With(o.door())
	found := Findings{PeersShareStamp: sharing.Len() > m.Policy.Faults(), Barred: heard & u.barred}
	switch {
	case (heard & u.votes[VoteInvalid]).Len() >= m.Policy.Quorum:
		found.End = VoteInvalid
	case (heard & u.votes[VoteValid]).Len() >= m.Policy.Quorum, u.isUnbarred(m.Policy, heard):
		found.End = VoteValid
	}
	return found
}

// Serve sets [Order.Served].
func (m *Machine) Serve(id mtc.Hash) {
	if o, err := m.order(id); err == nil && !o.Served {
		m.edit(o).Served = true
	}
}
