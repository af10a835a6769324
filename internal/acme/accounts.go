package acme

import (
	"net/http"
	"net/mail"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/lantern-trust/lantern/internal/acme/account"
	"github.com/lantern-trust/lantern/internal/acme/order"
	"github.com/lantern-trust/lantern/mtc"
)

const (
	maxContactSize = 320
	ordersPerPage  = 100
)

type accountObject struct {
	Status  string   `json:"status"`
	Contact []string `json:"contact,omitempty"`
	Orders  string   `json:"orders"`
}

func (s *Service) showAccount(status int, thumbprint string, a account.Account) response {
	url := s.base + pathAccount + thumbprint
	object := accountObject{Status: statusValid, Contact: a.Contacts, Orders: url + "/orders/0"}
	if a.Deactivated {
		object.Status = statusDeactivated
	}
	return response{status: status, location: url, body: object}
}

// newAccount creates or finds an account (RFC 8555, section 7.3).
func (s *Service) newAccount(r *http.Request) (response, error) {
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
	var in struct {
		Contact                                  []string
		TermsOfServiceAgreed, OnlyReturnExisting bool
	}
	switch err := c.decode(&in); {
	case c.account.Key != nil:
		return s.showAccount(http.StatusOK, c.thumbprint, c.account), nil
	case err != nil:
		return response{}, err
	case in.OnlyReturnExisting:
		return response{}, badRequest(typeAccountDoesNotExist, "this operator has no account for the key")
	case s.Config.TermsOfService != "" && !in.TermsOfServiceAgreed:
		return response{}, malformed("you must agree to the terms of service at %s", s.Config.TermsOfService)
	}
	if err := checkContacts(in.Contact); err != nil {
		return response{}, err
	}
	if err := s.limits.newAccount(r); err != nil {
		return response{}, err
	}
	if err := s.Validator.CheckKey(c.message.Key); err != nil {
		return response{}, badRequest(typeBadPublicKey, "%v", err)
	}
	a, err := s.accounts.Update(c.thumbprint, func(a *account.Account) { a.Key, a.Contacts = c.message.Key, in.Contact })
	return s.showAccount(http.StatusCreated, c.thumbprint, a), err
}

// updateAccount reads, changes or deactivates an account (sections 7.3.2 and 7.3.6).
func (s *Service) updateAccount(c *call) (response, error) {
	var in struct {
		Contact []string // nil if absent
		Status  string
	}
	if len(c.payload) > 0 {
		if err := c.decode(&in); err != nil {
			return response{}, err
		}
	}
	deactivate := in.Status == statusDeactivated
	if in.Contact == nil && !deactivate {
		return s.showAccount(http.StatusOK, c.thumbprint, c.account), nil
	}
	if err := checkContacts(in.Contact); err != nil {
		return response{}, err
	}
	a, err := s.accounts.Update(c.thumbprint, func(a *account.Account) {
		if a.Deactivated = a.Deactivated || deactivate; in.Contact != nil {
			a.Contacts = in.Contact
		}
	})
	if err == nil && deactivate {
		s.broadcast(marshalDeactivation(a.Key, c.signed))
	}
	return s.showAccount(http.StatusOK, c.thumbprint, a), err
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
		if err != nil || parsed.Address != address || len(contact) > maxContactSize || strings.ContainsAny(address, "?,") {
			return badRequest(typeInvalidContact, "%.100q must be one plain email address", contact)
		}
	}
	return nil
}

// listOrders lists the account's orders at this front door (section 7.1.2.1).
func (s *Service) listOrders(c *call) (response, error) {
	page, err := strconv.ParseUint(c.PathValue("page"), 10, 16)
	if err != nil {
		return response{}, notFound("there is no such page")
	}
	var (
		ids, more = s.lists.page(c.thumbprint, int(page))
		urls      = []string{}
		out       response
	)
	for _, id := range ids {
		if o, err := s.orders.Get(id); err == nil && s.statusBeforeOutcome(o) != statusInvalid {
			urls = append(urls, s.base+pathOrder+id.String())
		}
	}
	if more {
		out.next = s.base + pathAccount + c.thumbprint + "/orders/" + strconv.Itoa(int(page)+1)
	}
	out.body = map[string][]string{"orders": urls}
	return out, c.onlyRead()
}

// orderLists has each account's orders, oldest first. It is safe for concurrent use.
type orderLists struct {
	mu        sync.Mutex
	byAccount map[string][]listed
}

type listed struct {
	id    mtc.Hash
	batch uint64
}

func (l *orderLists) add(account string, o *order.Order) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.byAccount[account] = append(l.byAccount[account], listed{o.ID, o.Batch})
}

func (l *orderLists) page(account string, page int) (ids []mtc.Hash, more bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	rest := l.byAccount[account]
	rest = rest[min(len(rest), page*ordersPerPage):]
	for _, entry := range rest[:min(len(rest), ordersPerPage)] {
		ids = append(ids, entry.id)
	}
	return ids, len(rest) > ordersPerPage
}

func (l *orderLists) prune(below uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for account, orders := range l.byAccount {
		l.byAccount[account] = slices.DeleteFunc(orders, func(entry listed) bool { return entry.batch < below })
		if len(l.byAccount[account]) == 0 {
			delete(l.byAccount, account)
		}
	}
}
