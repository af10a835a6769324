package acme

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/mail"
	"strconv"
	"strings"
	"time"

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

// count charges the call's source, or the customer whose binding it has. Callers first hear from a quorum, so that an outage costs nothing.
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
func (s *Server) newAccount(c *call) (response, error) {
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
	s.encores.resume(c)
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
	if c.created = status == http.StatusCreated || c.created; c.created {
		status = http.StatusCreated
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
	case in.OnlyReturnExisting && (!a.Had(thumbprint) || !a.Closed && (a.Key == nil || a.Thumbprint != thumbprint)):
		return response{}, badRequest(typeAccountDoesNotExist, "no account has this key")
	case !a.Had(thumbprint):
		return response{}, newProblem(http.StatusConflict, typeMalformed, "another account has asked to change to this key; use another key")
	case c.customer != nil && a.Allows(thumbprint) == nil:
		out := c.showAccount(status, &a)
		out.body.(*accountObject).Binding = in.ExternalAccountBinding
		return c.paced(out), s.limits.bindings.bind(a.ID, c.customer.binding())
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
	err = s.propose(c, func(m *account.Machine) (account.Ticket, error) { return m.Register(c.message.Key, in.Contact) })
	if errors.Is(err, account.ErrTaken) {
		err = newProblem(http.StatusConflict, typeMalformed, "another account has asked to change to this key, and that may still take effect; use another key")
	}
	return http.StatusCreated, err
}

func (s *Server) checkRegistration(c *call, in *registration) error {
	if s.Config.TermsOfService != "" && !in.TermsOfServiceAgreed {
		return malformed("you must agree to the terms of service at %s", s.Config.TermsOfService)
	}
	if err := checkContacts(in.Contact); err != nil {
		return err
	}
	if err := s.awaitCurrent(c); err != nil {
		return err
	}
	if !c.counted {
		if err := s.count(c, limit.NewAccounts, 1); err != nil {
			return err
		}
	}
	c.counted = true
	if err := s.checkKey(c, c.message.Key); err != nil || c.charged {
		return err
	}
	c.charged = true
	return s.charge(c, sizeOf(c.message.Key, in.Contact))
}

// checkKey refuses a key that is not fit to be an account's. No other operator looks at it, so [Server.awaitCurrent] must come first.
func (s *Server) checkKey(c *call, key []byte) error {
	if err := s.Rules.CheckKey(key); err != nil {
		return badRequest(typeBadPublicKey, "%v", err)
	}
	for {
		switch verdict := s.Revoker.ScreenKey(key); {
		case verdict.Yes():
			return nil
		case verdict.Final:
			return badRequest(typeBadPublicKey, "%s", verdict.Detail)
		case !c.pause():
			return tryLater(time.Second, verdict.Detail)
		}
	}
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
	list, more, err := s.ordersOf(c, int(page))
	if err != nil {
		return response{}, err
	}
	out := response{body: list}
	if more {
		out.next = c.base + pathAccount + c.account.ID + "/orders/" + strconv.Itoa(int(page)+1)
	}
	return out, c.onlyRead()
}
