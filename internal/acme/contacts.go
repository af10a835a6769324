package acme

import (
	"bytes"
	"net/mail"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
)

// contactsOf returns the record that has the contacts of the call's account, perhaps after asking a quorum.
func (s *Server) contactsOf(c *call, ask bool) (account.Record, error) {
	for _, thumbprint := range slices.Backward(c.account.Thumbprints()) {
		if !ask {
			break
		}
		if err := s.ask(c, thumbprint); err != nil {
			return account.Record{}, err
		}
		r, _ := s.record(c, thumbprint) // The last line meets any error again.
		ask = !r.Contacts.Update(c.account.ID)
	}
	return whenReadable(c, func() (account.Record, error) { return account.ContactsOf(s.Accounts, &c.account) })
}

// setContacts replaces the contacts in a record, which [Server.contactsOf] has just had from a quorum.
func (s *Server) setContacts(c *call, present account.Record, urls []string) error {
	contacts, err := c.signedContacts(c.account.Key, urls)
	switch {
	case err != nil:
		return err
	case slices.Equal(urls, present.Contacts.URLs): // Some clients send theirs at every run.
		return s.confirmRecord(c, present.ID)
	case present.ID == c.account.Thumbprint && present.Contacts.IsUpdate && contacts.Date <= present.Contacts.Date:
		return s.tooOld(c, present.Contacts)
	}
	if err := s.count(c, limit.AccountChanges, 1); err != nil {
		return err
	}
	if err := s.charge(c, sizeOf(nil, contacts)); err != nil {
		return err
	}
	if err := s.propose(c, func(m *account.Machine) (account.Ticket, error) { return m.SetContacts(c.account.Key, contacts) }); err != nil {
		return err
	}
	r, err := s.record(c, c.account.Thumbprint)
	if err == nil && !bytes.Equal(r.Contacts.Signed, contacts.Signed) {
		return s.tooOld(c, r.Contacts)
	}
	s.outlast(c, contacts) // Some clients take badNonce as final.
	return err
}

// tooOld refuses a change that other contacts beat, with a nonce that will beat those.
func (s *Server) tooOld(c *call, winner account.Contacts) error {
	s.outlast(c, winner)
	return badNonce()
}

// outlast waits, if the client can, until this door's nonces are dated after some contacts.
func (s *Server) outlast(c *call, contacts account.Contacts) {
	pace.For(c.Context(), min(time.Unix(contacts.Date+1, 0).Sub(s.nonceTime()), time.Until(c.deadline)))
}

// signedContacts returns a call's contacts as the other operators will read them.
func (c *call) signedContacts(key []byte, urls []string) (account.Contacts, error) {
	if err := checkContacts(urls); err != nil {
		return account.Contacts{}, err
	}
	contacts, err := account.ReadContacts(key, c.signed)
	if err != nil {
		return contacts, badSignature(err)
	}
	return contacts, nil
}

func checkContacts(contacts []string) error {
	if len(contacts) > account.MaxContacts {
		return badRequest(typeInvalidContact, "an account has at most %d contacts", account.MaxContacts)
	}
	for _, contact := range contacts {
		address, ok := strings.CutPrefix(contact, "mailto:")
		if !ok {
			return badRequest(typeUnsupportedContact, "%.100q is not a mailto: URL, the only kind of contact that is taken", contact)
		}
		parsed, err := mail.ParseAddress(address)
		if err != nil || parsed.Address != address || len(contact) > account.MaxContactSize || strings.ContainsAny(address, "?,") {
			return badRequest(typeInvalidContact, "%.100q must be one plain email address", contact)
		}
	}
	return nil
}
