package account

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/request"
)

var errUnproved = errors.New("the record has a key or contacts that do not verify")

// ErrDatedAhead means that contacts were signed with a nonce from the future. They would beat the owner's next change.
var ErrDatedAhead = errors.New("the nonce is dated ahead")

// ErrClockAhead means that this operator has issued such a nonce, by the clocks of its peers.
var ErrClockAhead = errors.New("this operator's clock is ahead of the others', so it can store no contacts; use another operator")

// isAheadOfPeers reports whether more peers than can lie would refuse contacts for their date.
func (m *Machine) isAheadOfPeers(date int64) bool {
	refusers := 0
	for peer := range (m.copier.heard & m.members).All() {
		if date > m.clocks[peer]+int64((m.now+clockSlack)/time.Second) {
			refusers++
		}
	}
	return refusers > m.Policy.Faults()
}

// merge adds what another copy of a record has to this operator's own, if a budget can pay for it.
func (m *Machine) merge(from int, p budgetKind, theirs Record) error {
	r, err := m.record(theirs.ID)
	if err != nil || theirs.Key == nil {
		return err
	}
	isNew, isNewer := r.Key == nil, theirs.Contacts.Signed != nil && theirs.Contacts.Beats(&r.Contacts) && !bytes.Equal(theirs.Contacts.Signed, r.Contacts.Signed)
	claim, isClaim := m.claimIn(from, &r, &theirs.Contacts)
	switch spent := m.isSpent(from, p); {
	case !isNew && !isNewer && (!isClaim || spent && p == answered):
		return nil
	case spent && p == answered && isNew: // A door can always afford a key that it has asked about.
		theirs.Contacts, isNewer, isClaim = Contacts{}, false, false
	case spent, isNewer && from != m.Self && m.isSpent(from, forged):
		return errOverBudget
	}
	if isNew {
		if id, _ := request.Thumbprint(theirs.Key); id != r.ID {
			return errUnproved
		}
		r.Key, r.Local = ending.Canonical(theirs.Key), theirs.Local && from == m.Self
	}
	if isNew && theirs.Contacts.Signed == nil && m.LoneCopies {
		r.Contacts = Contacts{URLs: theirs.Contacts.URLs}
	}
	if isClaim {
		m.countClaim(&r, claim, theirs.Contacts)
	}
	if isNewer {
		if err := m.takeContacts(from, &r, theirs.Contacts.Signed); err != nil {
			return err
		}
	}
	m.spend(from, p, max(len(r.Marshal()), budgetUnit))
	m.changed[r.ID] = r
	return nil
}

func (m *Machine) takeContacts(from int, r *Record, signed []byte) error {
	c, err := ReadContacts(r.Key, signed)
	switch {
	case err != nil, !c.Beats(&r.Contacts): // Its sender has said that it does.
		m.spend(from, forged, 1)
		return errUnproved
	case c.Date > m.Clock.Add(clockSlack).Unix():
		return ErrDatedAhead
	}
	r.Contacts, r.Claims = c, nil
	return nil
}

// claimIn returns a member's word on unsigned contacts, if that is news and they would replace a record's.
func (m *Machine) claimIn(from int, r *Record, theirs *Contacts) (_ Claim, ok bool) {
	fillsIn := r.Contacts.rank() == 0 && !slices.Equal(theirs.URLs, r.Contacts.URLs) && len(theirs.URLs) > 0
	if theirs.Signed != nil || !theirs.Beats(&r.Contacts) && !fillsIn || !m.members.Has(from) {
		return Claim{}, false
	}
	var w wire.Writer
	w.U64(m.inForceFrom) // A key that is retired may have been stolen.
	theirs.write(&w)
	claim := Claim{from, sha256.Sum256(w)}
	return claim, !slices.Contains(r.Claims, claim)
}

// countClaim takes an earlier release's contacts once more peers have given them than can lie.
func (m *Machine) countClaim(r *Record, claim Claim, theirs Contacts) {
	r.Claims = append(slices.DeleteFunc(slices.Clone(r.Claims), func(c Claim) bool { return c.Peer == claim.Peer }), claim)
	if len(slices.DeleteFunc(slices.Clone(r.Claims), func(c Claim) bool { return c.Hash != claim.Hash })) > m.Policy.Faults() {
		r.Contacts, r.Claims = theirs, nil
	}
}
