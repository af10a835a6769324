package account

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// maxRevisionStep keeps a liar from using up an account's revisions.
const maxRevisionStep = 1 << 20

var errUnproved = errors.New("the record has a key or a statement that does not verify")

// merge adds what another copy of a record has to this operator's own, if a purse
// can pay for it.
func (m *Machine) merge(from int, p purse, theirs Record) error {
	return m.mergeWithin(from, p, !m.isSpent(from, p), theirs)
}

// mergeAnswer is merge for a record that this operator asked for. A bare key is always
// affordable, so a spent purse puts off only the keys whose endings it has missed.
func (m *Machine) mergeAnswer(from int, theirs Record) error {
	spent := m.isSpent(from, answered)
	if spent {
		theirs.Contacts, theirs.Revision = nil, 0
	}
	return m.mergeWithin(from, answered, !spent || len(theirs.Ends) == 0, theirs)
}

func (m *Machine) mergeWithin(from int, p purse, affordable bool, theirs Record) error {
	err := m.unite(from, p, affordable, theirs)
	if e, stands := theirs.change(); err == nil && stands && theirs.Backed {
		return m.countBacker(from, theirs.ID, e)
	}
	return err
}

func (m *Machine) unite(from int, p purse, affordable bool, theirs Record) error {
	r, err := m.record(theirs.ID)
	if err != nil {
		return err
	}
	before := r.Marshal()

	// A successor comes with the change that names it. If that was dropped, the key must not become an account.
	if r.Key == nil && theirs.Key != nil && (p == offered || theirs.Account == "" || theirs.Feed() == Endings) {
		if id, _ := request.Thumbprint(theirs.Key); id != r.ID {
			return errUnproved
		}
		r.Key, r.Contacts, r.Local = canonical(theirs.Key), theirs.Contacts, theirs.Local && from == m.Self
	}
	if r.Key != nil && hasNewerContacts(theirs, r) {
		r.Contacts, r.Revision = theirs.Contacts, theirs.Revision
	}
	if theirs.Closed && !r.Closed {
		m.countCloser(&r, from)
	}
	var successors []Record
	for _, e := range theirs.Ends {
		if r.hasEnd(e.Next) || e.Next != nil && (len(r.Ends) == maxEnds && !m.wouldChoose(r, e) || r.Settled) {
			continue
		}
		r.Ends = r.Ends[:min(len(r.Ends), maxEnds-1)] // A deactivation always has room.
		if !affordable || m.isSpent(from, forged) {
			return errOverBudget
		}
		if successors, err = m.addEnd(from, &r, e, successors); err != nil {
			return err
		}
	}

	if bytes.Equal(before, r.Marshal()) {
		return nil
	}
	if !affordable {
		return errOverBudget
	}
	for _, changed := range append(successors, r) {
		m.spend(from, p, max(len(changed.Marshal()), budgetUnit))
		m.changed[changed.ID] = changed
	}
	return nil
}

// countCloser counts a peer's word that an account is closed.
func (m *Machine) countCloser(r *Record, from int) {
	m.recount(r)
	r.Closers = r.Closers.With(from) & m.members
	r.Closed = r.Closers.Len() > m.Policy.Faults()
}

// recount drops the word of each operator that has since left, or changed its key.
func (m *Machine) recount(r *Record) {
	then, now := m.Policy.At(r.Counted), m.Policy.At(m.next)
	var same policy.Set
	for n := range (then.Members() & m.members).All() {
		if then.Operator(n).PeerKey.Equal(now.Operator(n).PeerKey) {
			same = same.With(n)
		}
	}
	r.Closers, r.Backers, r.Counted = r.Closers&same, maps.Clone(r.Backers), now.First()
	maps.DeleteFunc(r.Backers, func(n int, _ string) bool { return !same.Has(n) })
}

// hasNewerContacts breaks a tie between two changes the same way everywhere, as it does between
// two front doors that have each registered the key.
func hasNewerContacts(theirs, ours Record) bool {
	if theirs.Revision == ours.Revision {
		return slices.Compare(theirs.Contacts, ours.Contacts) > 0
	}
	return theirs.Revision > ours.Revision && theirs.Revision-ours.Revision <= maxRevisionStep
}

// addEnd adds a statement to r. If that hands the account to another key, it appends
// that key's record to successors.
func (m *Machine) addEnd(from int, r *Record, claimed End, successors []Record) ([]Record, error) {
	e, account, err := ReadEnd(r.Key, claimed.Signed)
	if err != nil || !bytes.Equal(e.Next, claimed.Next) {
		m.spend(from, forged, 1)
		return nil, errUnproved
	}
	r.Ends = append(slices.Clip(r.Ends), e)
	if e.Next == nil {
		return successors, nil
	}
	id, err := request.Thumbprint(e.Next)
	if err != nil {
		return nil, errUnproved
	}
	next, err := m.record(id)
	if err != nil || next.Account != "" {
		return successors, err
	}
	next.Key, next.Account = e.Next, account
	return append(successors, next), nil
}
