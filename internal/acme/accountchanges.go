package acme

import (
	"bytes"
	"cmp"
	"errors"
	"net/http"

	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/request"
)

// updateAccount reads, changes or deactivates an account (sections 7.3.2 and 7.3.6).
func (s *Server) updateAccount(r *http.Request) (response, error) {
	c, err := s.asOwner(r)
	if errors.Is(err, account.ErrDeactivated) && s.limits.seek(r) == nil {
		// A client that tries again takes this refusal for success.
		return response{}, cmp.Or(s.confirmAccount(c, &c.account), err)
	} else if err != nil {
		return response{}, err
	}
	var in struct {
		Contact []string // nil if absent
		Status  string
	}
	if len(c.payload) > 0 {
		if err := c.decode(&in); err != nil {
			return response{}, err
		}
	}
	if in.Contact != nil {
		err = s.setContacts(c, in.Contact)
	} else if in.Status != statusDeactivated {
		err = s.refreshContacts(c)
		// An owner whose change has failed finds out so which key to keep.
		if n := len(c.account.Former); err == nil && n > 0 && !c.account.Former[n-1].Settled {
			err = s.confirmChange(c)
		}
	}
	if err != nil {
		return response{}, err
	}
	if in.Status == statusDeactivated {
		end, _, err := account.ReadEnd(c.account.Key, c.signed)
		if err != nil {
			return response{}, badSignature(err)
		} else if end.Next != nil {
			return response{}, malformed("a key change must be sent to %s", c.base+pathKeyChange)
		}
		if err := s.end(c, end); err != nil {
			return response{}, err
		}
		c.account.Closed = true
	}
	return c.showAccount(http.StatusOK, &c.account), nil
}

func (s *Server) setContacts(c *call, contacts []string) error {
	if err := checkContacts(contacts); err != nil {
		return err
	}
	if err := s.refreshContacts(c); err != nil { // or the change would not count as the newest
		return err
	}
	if err := s.count(c, limit.AccountChanges, 1); err != nil {
		return err
	}
	if err := s.charge(c, contactWrites*sizeOf(nil, contacts)); err != nil {
		return err
	}
	read, err := s.record(c, c.account.ID)
	if err == nil {
		err = s.propose(c, func(m *account.Machine) (account.Ticket, error) { return m.Confirm(read.ID) })
	}
	for revision := read.Revision + 1; err == nil && revision <= read.Revision+contactWrites; revision++ {
		err = s.propose(c, func(m *account.Machine) (account.Ticket, error) { return m.SetContacts(read.ID, contacts, revision) })
	}
	c.account.Contacts = contacts
	return err
}

// refreshContacts is checkStillAllowed that also brings the contacts up to date.
func (s *Server) refreshContacts(c *call) error {
	signer := c.account.Thumbprint
	if err := s.refreshWhole(c); err != nil {
		return err
	}
	return c.account.Allows(signer)
}

// refreshWhole is refresh with the contacts. They are in the record of the account's first key.
func (s *Server) refreshWhole(c *call) error {
	if c.account.Thumbprint != c.account.ID {
		if err := s.ask(c, c.account.ID); err != nil {
			return err
		}
	}
	return s.refresh(c)
}

func (s *Server) end(c *call, end account.End) error {
	if err := s.checkStillAllowed(c); err != nil {
		return err
	}
	if err := s.charge(c, len(end.Signed)+2*len(end.Next)); err != nil {
		return err
	}
	return s.propose(c, func(m *account.Machine) (account.Ticket, error) { return m.End(c.account.Thumbprint, end) })
}

// changeKey gives an account a new key (section 7.3.5). Its URL stays, and so do its
// orders and the CAA records that name it.
func (s *Server) changeKey(r *http.Request) (response, error) {
	c, err := s.byAccount(r)
	if c != nil && isRepeatedChange(c) {
		return c.showAccount(http.StatusOK, &c.account), s.confirmChange(c)
	} else if err != nil {
		return response{}, err
	}
	end, id, err := account.ReadEnd(c.account.Key, c.signed)
	switch {
	case err != nil:
		return response{}, badSignature(err)
	case id != c.account.ID:
		return response{}, malformed(`the inner payload's "account" is another account`)
	case len(c.account.Former) == account.MaxKeys-1:
		return response{}, unauthorized("an account has at most %d keys in its life; register a new one", account.MaxKeys)
	}
	if err := s.awaitCurrent(c); err != nil {
		return response{}, err
	}
	if err := s.count(c, limit.AccountChanges, 1); err != nil {
		return response{}, err
	}
	// Operators say no to what a former key has signed, so the orders that are being finalized here go first.
	// One that is stuck must not keep a stolen key in use.
	leave, _ := s.gates.enter(c.Context(), c.deadline.Add(-holdPoll/2), c.account.ID, alone)
	defer leave()
	if err = s.checkNewKey(c, end.Next); err == nil {
		err = s.end(c, end)
	}
	if errors.Is(err, account.ErrTaken) {
		err = cmp.Or(s.checkStillAllowed(c), s.checkNewKey(c, end.Next), error(newProblem(http.StatusConflict, typeMalformed, "%v; use another", err)))
	}
	if err != nil && !isPassing(err) && s.refresh(c) == nil && isRepeatedChange(c) { // made at another front door
		err = s.confirmChange(c)
	}
	return c.showAccount(http.StatusOK, &c.account), err
}

// confirmChange confirms a change that is repeated. Another may have been confirmed in its place.
func (s *Server) confirmChange(c *call) error {
	if err := s.confirmAccount(c, &c.account); err != nil && !errors.Is(err, account.ErrTaken) {
		return err
	}
	return s.checkOwnCopy(c)
}

// isRepeatedChange reports whether the call asks, by the key before, for the key that
// the account now has, as a client does whose first answer was lost.
func isRepeatedChange(c *call) bool {
	a := &c.account
	if len(a.Former) == 0 || a.Closed {
		return false
	}
	end, _, err := account.ReadEnd(a.Former[len(a.Former)-1].Key, c.signed)
	return err == nil && bytes.Equal(end.Next, a.Key)
}

func (s *Server) checkNewKey(c *call, key []byte) error {
	if err := s.checkKey(c, key); err != nil {
		return err
	}
	thumbprint, err := request.Thumbprint(key)
	if err != nil {
		return badRequest(typeBadPublicKey, "%v", err)
	}
	if err := s.ask(c, thumbprint); err != nil {
		return err
	}
	other, err := s.lookUp(c, account.ByKey, thumbprint)
	if err != nil || !other.Exists() {
		return err
	}
	conflict := newProblem(http.StatusConflict, typeMalformed, "the new key is, or was, an account's")
	conflict.location = c.base + pathAccount + other.ID
	return conflict
}
