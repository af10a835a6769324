package acme

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
)

// updateAccount reads, changes or deactivates an account (sections 7.3.2 and 7.3.6).
func (s *Server) updateAccount(r *http.Request) (response, error) {
	c, err := s.asOwner(r)
	if errors.Is(err, account.ErrDeactivated) && len(c.message.Unverified()) > 0 && s.limits.seek(r) == nil {
		// A client that tries again takes this refusal for success.
		if logged, _ := s.Accounts.Ended(c.account.Thumbprint); logged != nil {
			if s.retries.of(s.idOf(c)).acted { // The very call, whose answer was lost.
				return s.showAccount(c, http.StatusOK, nil), s.confirmEnd(c, logged)
			}
			err = cmp.Or(s.confirmEnd(c, logged), err)
		}
	}
	if err != nil {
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
	present, err := s.contactsOf(c, true)
	switch {
	case err != nil:
	case in.Status == statusDeactivated:
		err = s.deactivate(c)
	case in.Contact != nil:
		return s.showAccount(c, http.StatusOK, in.Contact), s.setContacts(c, present, in.Contact)
	}
	return s.showAccount(c, http.StatusOK, present.Contacts.URLs), err
}

func (s *Server) deactivate(c *call) error {
	e, err := ending.Read(c.account.Key, c.signed)
	if err != nil {
		return badSignature(err)
	} else if e.IsChange() {
		return malformed("a key change must be sent to %s", c.base+pathKeyChange)
	}
	s.noteActed(c)
	if err := s.end(c, e); err != nil {
		return err
	}
	c.account.Closed = true
	return nil
}

// end has the log take a new ending.
func (s *Server) end(c *call, e *ending.Ending) error {
	if err := s.chargeWhile(c, s.Issuer.FewEndingsLeft(), len(e.Signed)+len(e.Key)+len(e.Next)); err != nil {
		return err
	}
	err := s.confirmEnd(c, e)
	if errors.Is(err, ending.ErrEnded) || errors.Is(err, ending.ErrOtherAccount) {
		return cmp.Or(s.recheck(c), account.ErrReplaced)
	}
	return err
}

// confirmEnd returns once a signed slice has an ending, and no door obeys its key any more.
func (s *Server) confirmEnd(c *call, e *ending.Ending) error {
	ctx, cancel := context.WithDeadline(c.Context(), c.deadline.Add(overtime-account.LeaseTime))
	defer cancel()
	for {
		err := s.Accounts.ConfirmEnd(ctx, e)
		retry, closed := errors.AsType[*api.RetryError](err)
		switch {
		case err == nil, ending.IsSettled(err):
			return err
		case ctx.Err() != nil:
			return tryLater(s.pause(), "too few operators have signed the change into the log so far, and it may still take effect; repeat the call")
		case !closed:
			return err
		case !c.pause():
			return tryLater(retry.After, retry.Reason)
		}
	}
}

// changeKey gives an account a new key (section 7.3.5). Its URL stays, and so do its
// orders and the CAA records that name it.
func (s *Server) changeKey(r *http.Request) (response, error) {
	c, err := s.byAccount(r)
	if c == nil {
		return response{}, err
	}
	if logged := c.repeatedChange(); logged != nil { // Its signer is a former key, which may see no contacts.
		return s.showAccount(c, http.StatusOK, nil), s.confirmEnd(c, logged)
	}
	if err != nil {
		return response{}, err
	}
	e, err := ending.Read(c.account.Key, c.signed)
	switch {
	case err != nil:
		return response{}, badSignature(err)
	case e.Account != c.account.ID:
		return response{}, malformed(`the inner payload's "account" is another account`)
	case len(c.account.Changes) == ending.MaxKeys-1:
		return response{}, unauthorized("an account has at most %d keys in its life; register a new one", ending.MaxKeys)
	}
	if err := s.awaitCurrent(c); err != nil {
		return response{}, err
	}
	if err := s.count(c, limit.AccountChanges, 1); err != nil {
		return response{}, err
	}
	// The change voids the yeses to what the old key has signed, so the orders that are being finalized here go first.
	// One that is stuck must not keep a stolen key in use.
	leave, _ := s.gates.enter(c.Context(), c.deadline.Add(-holdPoll/2), c.account.ID, alone)
	defer leave()
	if err = s.checkNewKey(c, e); err == nil {
		err = s.end(c, e)
	}
	if errors.Is(err, ending.ErrTaken) {
		err = cmp.Or(s.checkNewKey(c, e), err)
	}
	present, _ := s.contactsOf(c, false) // They are a courtesy here.
	return s.showAccount(c, http.StatusOK, present.Contacts.URLs), err
}

// repeatedChange returns the account's last change if the call asks for that again, as a client does whose first answer was lost.
func (c *call) repeatedChange() *ending.Ending {
	if len(c.account.Changes) == 0 || c.account.Closed {
		return nil
	}
	last := c.account.Changes[len(c.account.Changes)-1]
	if e, err := ending.Read(last.Key, c.signed); err != nil || !e.Same(last) {
		return nil
	}
	return last
}

// checkNewKey refuses a key that is in use. For one that is only registered, that is a courtesy: the log does not know of it.
func (s *Server) checkNewKey(c *call, e *ending.Ending) error {
	if err := s.checkKey(c, e.Next); err != nil {
		return err
	}
	if err := s.ask(c, e.NextThumbprint); err != nil {
		return err
	}
	other, err := s.lookUpSigner(c, account.ByKey, e.NextThumbprint)
	if err != nil || !other.Exists() || errors.Is(ending.Judge(s.Accounts, e), ending.ErrLogged) { // That is by another call for this change.
		return err
	}
	conflict := newProblem(http.StatusConflict, typeMalformed, "the new key is, or was, an account's")
	conflict.location = c.base + pathAccount + other.ID
	return conflict
}
