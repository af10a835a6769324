package account

import (
	"bytes"
	"errors"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/request"
)

const (
	// A peer can make up keys without end. In a period it may have this operator
	// store budgetUnit bytes for each request of the policy's capacity, and for at
	// least leastBudget.
	budgetUnit  = 256
	leastBudget = 100_000
	// maxForgeries statements that do not verify use that up. An honest peer sends none.
	maxForgeries = 64
	// maxRevisionStep keeps a liar from using up an account's revisions.
	maxRevisionStep = 1 << 20
)

var (
	errUnproved   = errors.New("the record has a key or a statement that does not verify")
	errOverBudget = errors.New("the peer has sent too many new records in this period")
)

// merge adds what another copy of a record has to this operator's own.
func (m *Machine) merge(from int, theirs Record) error {
	r, err := m.record(theirs.ID)
	if err != nil {
		return err
	}
	var before, after wire.Writer
	r.Write(&before)

	if r.Key == nil && theirs.Key != nil {
		if id, _ := request.Thumbprint(theirs.Key); id != r.ID {
			return errUnproved
		}
		r.Key, r.Contacts, r.Local = theirs.Key, theirs.Contacts, theirs.Local && from == m.Self
	}
	if r.Key != nil && hasNewerContacts(theirs, r) {
		r.Contacts, r.Revision = theirs.Contacts, theirs.Revision
	}
	if theirs.Closed && !r.Closed {
		r.Closers = r.Closers.With(from)
		r.Closed = r.Closers.Len() > m.Policy.Faults()
	}
	successors, err := m.mergeEnds(from, &r, theirs.Ends)
	if err != nil {
		return err
	}

	if r.Write(&after); bytes.Equal(before, after) {
		return nil
	}
	if m.isOverBudget(from) {
		return errOverBudget
	}
	m.spent[from] += uint64(max(len(after), budgetUnit))
	for _, next := range successors {
		m.changed[next.ID] = next
	}
	m.changed[r.ID] = r
	return nil
}

func (m *Machine) budget() uint64 { return budgetUnit * max(m.Policy.Capacity, leastBudget) }

func (m *Machine) isOverBudget(from int) bool { return from != m.Self && m.spent[from] > m.budget() }

// hasNewerContacts breaks a tie between two changes the same way everywhere.
// Registering again changes nothing.
func hasNewerContacts(theirs, ours Record) bool {
	if theirs.Revision == ours.Revision {
		return ours.Revision > 0 && slices.Compare(theirs.Contacts, ours.Contacts) > 0
	}
	return theirs.Revision > ours.Revision && theirs.Revision-ours.Revision <= maxRevisionStep
}

// mergeEnds adds the statements that say something new. It returns the records of
// the keys that they hand the account to.
func (m *Machine) mergeEnds(from int, r *Record, ends []End) (successors []Record, _ error) {
	for _, claimed := range ends {
		if len(r.Ends) == 2 || r.hasEnd(claimed.Next) {
			continue
		}
		if m.isOverBudget(from) {
			return nil, errOverBudget
		}
		e, account, err := ReadEnd(r.Key, claimed.Signed)
		if err != nil || !bytes.Equal(e.Next, claimed.Next) {
			m.spent[from] += m.budget() / maxForgeries
			return nil, errUnproved
		}
		r.Ends = append(slices.Clip(r.Ends), e)
		if e.Next == nil {
			continue
		}
		id, err := request.Thumbprint(e.Next)
		if err != nil {
			return nil, errUnproved
		}
		next, err := m.record(id)
		if err != nil {
			return nil, err
		}
		if next.Account == "" {
			next.Key, next.Account = e.Next, account
			successors = append(successors, next)
		}
	}
	return successors, nil
}
