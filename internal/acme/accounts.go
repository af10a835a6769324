package acme

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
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
)

type accountObject struct {
	Status  string          `json:"status"`
	Contact []string        `json:"contact,omitempty"`
	Orders  string          `json:"orders"`
	Binding json.RawMessage `json:"externalAccountBinding,omitempty"`
}

func (s *Server) showAccount(c *call, status int, contacts []string) response {
	path := pathAccount + c.account.ID
	object := &accountObject{Status: statusValid, Contact: contacts, Orders: s.home(c) + path + "/orders/0"}
	if c.account.Closed {
		object.Status = statusDeactivated
	}
	return response{status: status, location: c.base + path, body: object}
}

// propose returns once a quorum has a change, and this operator has what they know of its key.
func (s *Server) propose(c *call, change func(*account.Machine) (account.Ticket, error)) error {
	ctx, cancel := context.WithDeadline(c.Context(), c.deadline.Add(overtime))
	defer cancel()
	switch err := s.Accounts.Confirm(ctx, change); {
	case errors.Is(err, account.ErrFull), errors.Is(err, account.ErrClockAhead):
		return tryLater(s.pause(), err.Error())
	case errors.Is(err, account.ErrDatedAhead) && s.nonceTime().Sub(s.Now()) > time.Minute:
		return tryLater(s.pause(), "this operator's clock is behind the others', so it can store no contacts; use another operator")
	case errors.Is(err, account.ErrDatedAhead):
		return badNonce()
	case errors.Is(err, context.DeadlineExceeded):
		return runner.ErrNoQuorum
	default:
		return err
	}
}

func (s *Server) ask(c *call, thumbprint string) error {
	return s.propose(c, func(m *account.Machine) (account.Ticket, error) { return m.Ask(thumbprint) })
}

// confirmRecord has a quorum store a key's record, in case the call that made it failed.
func (s *Server) confirmRecord(c *call, thumbprint string) error {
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
func (s *Server) charge(c *call, size int) error { return s.chargeWhile(c, s.Accounts.IsShort(), size) }

func (s *Server) chargeWhile(c *call, short bool, size int) error {
	if short {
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

// sizeOf returns about how much a record takes on the disk.
func sizeOf(key []byte, contacts account.Contacts) int {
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
	if err := s.admitSigner(c); err != nil {
		return response{}, err
	}
	id := s.idOf(c)
	leave, err := s.takeTurn(c, string(id[:]))
	defer leave()
	if err != nil {
		return response{}, err
	}
	if c.account, err = s.lookUp(c, account.ByKey, thumbprint); err != nil {
		return response{}, err
	}
	c.retryState = s.retries.of(id)
	var in registration
	decodeErr := c.decode(&in)
	if decodeErr == nil {
		c.customer, decodeErr = s.customerIn(c, in.ExternalAccountBinding)
	}
	switch {
	case c.account.Closed, len(c.account.Changes) > 0: // The log has it.
	case c.account.Exists():
		err = s.confirmRecord(c, thumbprint)
	case decodeErr != nil:
		err = decodeErr
	case in.OnlyReturnExisting:
		err = s.askPeers(c, thumbprint)
	default:
		if err := s.awaitRoom(c, thumbprint, thumbprint); err != nil {
			return response{}, err
		}
		if err = s.register(c, thumbprint, &in); c.retryState != (retryState{}) {
			s.retries.note(id, c.retryState, c.arrived)
		}
		if err != nil { // No order follows, and such calls have no limit.
			s.forecast.forget(thumbprint)
		}
	}
	if err != nil {
		return response{}, err
	}

	c.account, err = s.lookUpSigner(c, account.ByKey, thumbprint) // the peers may have known more
	if err = cmp.Or(err, c.account.Allows(thumbprint)); in.OnlyReturnExisting && (errors.Is(err, account.ErrReplaced) || err == nil && !c.account.Exists()) {
		return response{}, badRequest(typeAccountDoesNotExist, "no account has this key")
	} else if err != nil {
		return response{}, err
	}
	r, err := s.contactsOf(c, len(c.account.Changes) > 0)
	out := s.showAccount(c, http.StatusOK, r.Contacts.URLs)
	// Its first try may have been at another door, and a change to the key may have overtaken it.
	// Without contacts nothing shows that, but certbot registers only a key that it has just made, and exits at a 200.
	newKey := !in.OnlyReturnExisting && strings.Contains(c.UserAgent(), "CertbotACMEClient/")
	if c.account.ID == thumbprint && (c.acted || newKey || bytes.Equal(r.Contacts.Signed, c.signed)) {
		out.status = http.StatusCreated
	}
	if err == nil && c.customer != nil {
		out.body.(*accountObject).Binding = in.ExternalAccountBinding
		err = s.limits.bindings.bind(c.account.ID, c.customer.binding())
	}
	return out, err
}

type registration struct {
	Contact                                  []string
	TermsOfServiceAgreed, OnlyReturnExisting bool
	ExternalAccountBinding                   json.RawMessage
}

func (s *Server) register(c *call, thumbprint string, in *registration) error {
	var (
		contacts account.Contacts
		err      error
	)
	if len(in.Contact) > 0 {
		if contacts, err = c.signedContacts(c.message.Key, in.Contact); err != nil {
			return err
		}
	}
	if err := s.checkRegistration(c, in, contacts); err != nil {
		return err
	}
	if len(in.Contact) > 0 { // They must not be added to an account that another front door has confirmed.
		if err := s.ask(c, thumbprint); err != nil {
			return err
		}
	}
	a, err := s.lookUpSigner(c, account.ByKey, thumbprint)
	if err != nil {
		return err
	}
	if a.Exists() {
		return s.confirmRecord(c, thumbprint)
	}
	c.acted = true
	return s.propose(c, func(m *account.Machine) (account.Ticket, error) { return m.Register(c.message.Key, contacts) })
}

func (s *Server) checkRegistration(c *call, in *registration, contacts account.Contacts) error {
	if s.Config.TermsOfService != "" && !in.TermsOfServiceAgreed {
		return malformed("you must agree to the terms of service at %s", s.Config.TermsOfService)
	}
	if err := s.awaitCurrent(c); err != nil {
		return err
	}
	if c.unfit { // Its customer has paid for that once.
		c.customer = nil
	}
	if !c.counted {
		if err := s.count(c, limit.NewAccounts, 1); err != nil {
			return err
		}
	}
	err := s.checkKey(c, c.message.Key)
	p, refused := errors.AsType[*problem](err)
	c.unfit = refused && p.Status == http.StatusBadRequest
	if c.counted = !c.unfit; err != nil || c.charged {
		return err
	}
	err = s.charge(c, sizeOf(c.message.Key, contacts))
	c.charged = err == nil
	return err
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

// listOrders lists the account's orders at this front door (section 7.1.2.1).
func (s *Server) listOrders(r *http.Request) (response, error) {
	c, err := s.asOwner(r)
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
