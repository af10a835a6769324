package acme

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/mail"
	"strconv"
	"strings"

	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/request"
)

const (
	ordersPerPage = 100
	// priceWhenShort keeps the second half of a front door's budget for sources that ask little.
	priceWhenShort = 25
	// contactWrites is how many revisions a change of contacts takes. Each is made only once a quorum has the one
	// before. So a call that failed has left at most one beyond what a later call reads, and the second beats that.
	contactWrites = 2
)

type accountObject struct {
	Status  string          `json:"status"`
	Contact []string        `json:"contact,omitempty"`
	Orders  string          `json:"orders"`
	Binding json.RawMessage `json:"externalAccountBinding,omitempty"`
}

func (c *call) showAccount(status int, a *account.Account) response {
	url := c.base + pathAccount + a.ID
	object := &accountObject{Status: statusValid, Contact: a.Contacts, Orders: url + "/orders/0"}
	if a.Closed {
		object.Status = statusDeactivated
	}
	return response{status: status, location: url, body: object}
}

// propose returns once a quorum has a change, and this operator has what they know of its key.
func (s *Server) propose(c *call, change func(*account.Machine) (account.Ticket, error)) error {
	ctx, cancel := context.WithDeadline(c.Context(), c.deadline.Add(overtime))
	defer cancel()
	switch err := s.Accounts.Confirm(ctx, change); {
	case errors.Is(err, account.ErrFull):
		return tryLater(s.pause(), err.Error())
	case errors.Is(err, context.DeadlineExceeded):
		return runner.ErrNoQuorum
	default:
		return err
	}
}

func (s *Server) ask(c *call, thumbprint string) error {
	return s.propose(c, func(m *account.Machine) (account.Ticket, error) { return m.Ask(thumbprint) })
}

// confirmAccount confirms an account's latest step, in case the call that made it failed.
func (s *Server) confirmAccount(c *call, a *account.Account) error {
	thumbprint := a.Thumbprint
	if n := len(a.Former); n > 0 && !a.Closed {
		thumbprint = a.Former[n-1].ID
	}
	// Peers that lack the record charge it to this front door, wherever it came from.
	r, err := s.record(c, thumbprint)
	if err != nil {
		return err
	}
	extra := len(r.Marshal()) - limit.AccountBytes.Unit
	if (!r.Local || extra > 0) && s.propose(c, func(m *account.Machine) (account.Ticket, error) { return m.Recall(thumbprint) }) == nil {
		return nil
	}
	if !r.Local {
		extra += limit.AccountBytes.Unit // Nobody has paid here, and a liar can give this operator alone any number.
	}
	if extra > 0 {
		if err := s.charge(c, extra); err != nil {
			return err
		}
	}
	return s.propose(c, func(m *account.Machine) (account.Ticket, error) { return m.Confirm(thumbprint) })
}

// charge counts bytes that every operator will keep for ever.
func (s *Server) charge(c *call, size int) error {
	if s.Accounts.IsShort() {
		size *= priceWhenShort
	}
	return s.count(c, limit.AccountBytes, size)
}

// count charges the call's source, or the customer whose binding it has.
func (s *Server) count(c *call, r *limit.Row, cost int) error {
	if c.customer != nil {
		return s.limits.take(s.limits.charge(r, c.customer.holder(), c.customer.PerHour, cost))
	}
	return s.limits.take(s.limits.bySource(r, c.Request, cost))
}

// sizeOf returns about how much a record takes on the disk, beyond its statements.
func sizeOf(key []byte, contacts []string) int {
	const keysAndFeed = 128
	return keysAndFeed + len((&account.Record{Key: key, Contacts: contacts}).Marshal())
}

// newAccount creates or finds an account (RFC 8555, section 7.3).
func (s *Server) newAccount(r *http.Request) (response, error) {
	c, err := s.read(r)
	if err != nil {
		return response{}, err
	}
	if c.message.Key == nil {
		return response{}, malformed(`a request for a new account needs a "jwk", not a "kid"`)
	}
	if err := s.verify(c, c.message.Key); err != nil {
		return response{}, err
	}
	thumbprint, err := request.Thumbprint(c.message.Key)
	if err != nil {
		return response{}, badRequest(typeBadPublicKey, "%v", err)
	}
	a, err := s.lookUp(c, account.ByKey, thumbprint)
	if err != nil {
		return response{}, err
	}
	var in registration
	decodeErr, status := c.decode(&in), http.StatusOK
	if decodeErr == nil {
		c.customer, decodeErr = s.customerIn(c, in.ExternalAccountBinding)
	}
	switch {
	case a.Exists():
		err = s.confirmAccount(c, &a)
	case decodeErr != nil:
		err = decodeErr
	case in.OnlyReturnExisting:
		err = s.askPeers(c, thumbprint)
	default:
		status, err = s.register(c, thumbprint, &in)
	}
	if err != nil {
		return response{}, err
	}

	a, err = s.lookUp(c, account.ByKey, thumbprint) // the peers may have known more
	if err == nil && len(a.Former) > 0 {            // Its contacts and its end are in other keys' records.
		c.account = a
		err = s.refreshWhole(c)
		a = c.account
	}
	switch {
	case err != nil:
		return response{}, err
	case in.OnlyReturnExisting && !a.Closed && (a.Key == nil || a.Thumbprint != thumbprint):
		return response{}, badRequest(typeAccountDoesNotExist, "no account has this key")
	case c.customer != nil && a.Allows(thumbprint) == nil:
		out := c.showAccount(status, &a)
		out.body.(*accountObject).Binding = in.ExternalAccountBinding
		return c.paced(out), s.limits.bindings.bind(a.ID, c.customer.Customer)
	}
	return c.paced(c.showAccount(status, &a)), a.Allows(thumbprint)
}

type registration struct {
	Contact                                  []string
	TermsOfServiceAgreed, OnlyReturnExisting bool
	ExternalAccountBinding                   json.RawMessage
}

// register returns the status of the answer.
func (s *Server) register(c *call, thumbprint string, in *registration) (int, error) {
	if err := s.checkRegistration(c, in); err != nil {
		return 0, err
	}
	if len(in.Contact) > 0 { // They could take the place of those that another front door has confirmed.
		if err := s.ask(c, thumbprint); err != nil {
			return 0, err
		}
	}
	a, err := s.lookUp(c, account.ByKey, thumbprint)
	if err != nil {
		return 0, err
	}
	if a.Exists() {
		return http.StatusOK, s.confirmAccount(c, &a)
	}
	return http.StatusCreated, s.propose(c, func(m *account.Machine) (account.Ticket, error) { return m.Register(c.message.Key, in.Contact) })
}

func (s *Server) checkRegistration(c *call, in *registration) error {
	if s.Config.TermsOfService != "" && !in.TermsOfServiceAgreed {
		return malformed("you must agree to the terms of service at %s", s.Config.TermsOfService)
	}
	if err := checkContacts(in.Contact); err != nil {
		return err
	}
	if err := s.count(c, limit.NewAccounts, 1); err != nil {
		return err
	}
	if err := s.checkKey(c.message.Key); err != nil {
		return err
	}
	return s.charge(c, sizeOf(c.message.Key, in.Contact))
}

// checkKey refuses a key that is not fit to be an account's.
func (s *Server) checkKey(key []byte) error {
	if err := s.Rules.CheckKey(key); err != nil {
		return badRequest(typeBadPublicKey, "%v", err)
	}
	if verdict := s.Revoker.ScreenKey(key); !verdict.Yes() {
		return badRequest(typeBadPublicKey, "%s", verdict.Detail)
	}
	return nil
}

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
	if err := s.count(c, limit.AccountChanges, 1); err != nil {
		return err
	}
	if err := s.charge(c, contactWrites*sizeOf(nil, contacts)); err != nil {
		return err
	}
	if err := s.refreshContacts(c); err != nil { // or the change would not count as the newest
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
	if err := s.charge(c, len(end.Signed)+2*len(end.Next)); err != nil {
		return err
	}
	if err := s.checkStillAllowed(c); err != nil {
		return err
	}
	return s.propose(c, func(m *account.Machine) (account.Ticket, error) { return m.End(c.account.Thumbprint, end) })
}

// changeKey gives an account a new key (section 7.3.5). Its URL stays, and so do its
// orders and the CAA records that name it.
func (s *Server) changeKey(r *http.Request) (response, error) {
	c, err := s.byAccount(r)
	if c != nil && isRepeatedChange(c) {
		return c.showAccount(http.StatusOK, &c.account), s.confirmAccount(c, &c.account)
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
		err = s.confirmAccount(c, &c.account)
	}
	return c.showAccount(http.StatusOK, &c.account), err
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
	if err := s.checkKey(key); err != nil {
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

// listOrders lists the account's orders at this front door (section 7.1.2.1).
func (s *Server) listOrders(r *http.Request) (response, error) {
	c, err := s.asOwner(r)
	if err == nil {
		err = s.checkStillAllowed(c)
	}
	if err != nil {
		return response{}, err
	}
	page, err := strconv.ParseUint(c.PathValue("page"), 10, 16)
	if err != nil {
		return response{}, notFound("there is no such page")
	}
	var (
		ids, more = s.Orders.Store.List(c.account.ID, int(page)*ordersPerPage, ordersPerPage)
		urls      = []string{}
		out       response
	)
	for _, id := range ids {
		if o, err := s.Orders.Store.Order(id); err == nil && s.statusBeforeOutcome(o) != statusInvalid {
			urls = append(urls, c.base+pathOrder+id.String())
		}
	}
	if more {
		out.next = c.base + pathAccount + c.account.ID + "/orders/" + strconv.Itoa(int(page)+1)
	}
	out.body = map[string][]string{"orders": urls}
	return out, c.onlyRead()
}
