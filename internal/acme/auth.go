package acme

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
)

func badSignature(err error) *problem {
	switch {
	case errors.Is(err, jws.ErrAlgorithm):
		p := badRequest(typeBadSignatureAlgorithm, "%v", err)
		p.Algorithms = jws.Algorithms()
		return p
	case errors.Is(err, jws.ErrKey):
		return badRequest(typeBadPublicKey, "%v", err)
	}
	return malformed("%.300v", err.Error())
}

// verify checks the call's signature under a key. A call that arrives while the
// operator is stopping is still answered.
func (s *Server) verify(c *call, key []byte) (err error) {
	if vouches := s.workerFor(c); vouches != nil && vouches(key) {
		c.payload = c.message.Unverified()
		return nil
	}
	c.payload, err = c.message.Verify(key)
	if err != nil {
		return badSignature(err)
	}
	return nil
}

// workerFor returns how to ask a worker whether a call is signed by a key, or nil if none may say.
func (s *Server) workerFor(c *call) func(key []byte) bool {
	switch relay := RelayOf(c.Context()); {
	case relay != nil && MayBeVouchedFor(c.Pattern, c.message):
		return relay.Vouches
	case s.Checked != nil && strings.HasPrefix(c.Pattern, pathFinalize):
		return func(key []byte) bool {
			c.subject = s.Checked(c.signed, key, c.names)
			return c.subject != nil
		}
	}
	return nil
}

// lookUp finds an account in this operator's own copy. The others may know how a dispute in that has ended.
func (s *Server) lookUp(c *call, by func(account.Records, string) (account.Account, error), thumbprint string) (account.Account, error) {
	records := account.RecordsFunc(func(id string) (account.Record, error) { return s.record(c, id) })
	a, err := by(records, thumbprint)
	if err != nil || !a.Disputed {
		return a, err
	}
	if err := s.askPeers(c, a.Thumbprint); err != nil {
		return a, err
	}
	if a, err = by(records, thumbprint); a.Settling {
		err = tryLater(time.Minute, "two changes of this account's key have failed, and the operators have yet to settle which of them stands")
	}
	return a, err
}

// record waits, if this operator has to ask its peers first.
func (s *Server) record(c *call, thumbprint string) (account.Record, error) {
	for {
		r, err := s.Accounts.Record(thumbprint)
		if !errors.Is(err, runner.ErrRecovering) || !c.pause() {
			return r, err
		}
	}
}

// askPeers fetches a key that this operator has not copied yet.
func (s *Server) askPeers(c *call, thumbprint string) error {
	if err := s.limits.seek(c.Request); err != nil {
		return err
	}
	return s.ask(c, thumbprint)
}

// refresh brings the call's account up to date with a quorum. Any front door may have
// missed a change, and must do this before it takes a step that cannot be undone.
func (s *Server) refresh(c *call) error {
	for asked := []string(nil); c.account.Doubt(asked) != ""; {
		asked = append(asked, c.account.Doubt(asked))
		if err := s.ask(c, asked[len(asked)-1]); err != nil {
			return err
		}
		a, err := s.lookUp(c, account.ByID, c.account.ID)
		if err != nil {
			return err
		}
		c.account = a
	}
	return nil
}

// checkStillAllowed checks with a quorum that the key which signed a call still acts for its account.
func (s *Server) checkStillAllowed(c *call) error {
	signer := c.account.Thumbprint
	if err := s.refresh(c); err != nil {
		return err
	}
	return c.account.Allows(signer)
}

// checkBriefly is checkStillAllowed, but takes this operator's own word while that is current, and waits only for the overtime.
func (s *Server) checkBriefly(c *call) error {
	if s.Accounts.IsCurrent() {
		return s.checkOwnCopy(c)
	}
	brief := *c
	brief.deadline = time.Now()
	return s.checkStillAllowed(&brief)
}

func (s *Server) checkOwnCopy(c *call) error {
	a, err := s.lookUp(c, account.ByID, c.account.ID)
	return cmp.Or(err, a.Allows(c.account.Thumbprint))
}

// checkMayBegin lets a new order queue while the others do not answer. It shows nothing of the
// account and binds nothing, and its finalize asks again.
func (s *Server) checkMayBegin(c *call) error {
	return c.spare(s.checkBriefly(c))
}

// spare lets a call go on unless its key is known to have ended.
func (c *call) spare(err error) error {
	if err == nil || errors.Is(err, account.ErrDeactivated) || errors.Is(err, account.ErrReplaced) {
		return err
	}
	c.unconfirmed = c.account.Thumbprint
	return nil
}

// checkOnce is checkBriefly, but a door whose peers are there all along, and only slow to answer, goes by its own copy.
func (s *Server) checkOnce(c *call) error {
	wasOpen := s.Issuer.Closed() == nil
	err := s.checkBriefly(c)
	if isPassing(err) && wasOpen && s.current(c.Context()) == nil {
		return s.checkOwnCopy(c)
	}
	return err
}

// checkMayOrder keeps a key that may have ended from an order. A stock client gives up at a 503, so a door that
// is cut off holds the call.
func (s *Server) checkMayOrder(c *call) error {
	for {
		if err := s.checkOnce(c); !isPassing(err) || !c.pause() {
			return err
		}
	}
}

// checkMayUse is checkMayOrder for a call about an order. A 503 in an outage would lose the order, so its challenges may
// queue as it did, and a client that only waits for the operators is spared. What that learns of a finalized order is public.
func (s *Server) checkMayUse(c *call, o *order.Order) error {
	switch status := s.statusBeforeOutcome(o); {
	case len(c.payload) == 0 && c.isAboutHeld(o): // It would wait for the outcome anyway.
		return c.spare(s.checkMayOrder(c))
	case slices.ContainsFunc(o.Authzs, isHeld):
		return c.spare(s.checkOnce(c))
	case status == statusProcessing, o.Has(order.Processing) && len(c.payload) == 0:
		return nil
	case status == statusPending:
		return c.spare(s.checkOnce(c))
	case strings.HasPrefix(c.Pattern, pathFinalize) && (!s.Accounts.IsCurrent() || s.Issuer.Closed() != nil):
		if err := s.awaitCurrent(c); err != nil { // It may have been cut off, and would bind the order to a key that was listed meanwhile.
			return err
		}
	}
	return s.checkMayOrder(c)
}

// claimedAccount returns the ID in the call's "kid". The rest of that URL may be any
// front door's.
func (c *call) claimedAccount() (string, error) {
	if c.message.Account == "" {
		return "", malformed(`only a request for a new account has a "jwk"; this one needs a "kid"`)
	}
	id, ok := account.IDOf(c.message.Account)
	if !ok {
		return "", badRequest(typeAccountDoesNotExist, `the "kid" is not the URL of an account at this CA`)
	}
	return id, nil
}

// findAccount sets the call's account, whose Key is nil if no operator has it.
func (s *Server) findAccount(c *call, id string) (err error) {
	c.account, err = s.lookUp(c, account.ByID, id)
	if err == nil && !c.account.Exists() {
		if err = s.askPeers(c, id); err == nil {
			c.account, err = s.lookUp(c, account.ByID, id)
		}
		if err == nil && len(c.account.Former) > 0 { // The first key's record says nothing of the next one's end.
			err = s.refresh(c)
		}
		if c.account.Exists() {
			s.limits.found(c.Request)
		}
	}
	if err != nil {
		return err
	}
	// A key that took an account over began none.
	if r, err := s.record(c, id); err != nil || r.Account != "" && r.Account != id {
		c.account = account.Account{ID: id, Thumbprint: id}
		return err
	}
	return nil
}

// authenticate checks that the call's account is open, and has signed it.
func (s *Server) authenticate(c *call) error {
	switch {
	case c.account.Closed:
		return account.ErrDeactivated
	case c.account.Key == nil:
		return badRequest(typeAccountDoesNotExist, "there is no such account; register the key")
	}
	tried := c.account.Thumbprint
	wrong := s.verify(c, c.account.Key)
	if wrong == nil && c.URL.Path == pathNewOrder {
		return s.checkNotListed(c.account.Key)
	} else if wrong == nil {
		return nil
	}
	// The refusal is final, and this may be the account's new key.
	if err := s.limits.seek(c.Request); err != nil {
		return err
	}
	if err := s.refresh(c); err != nil {
		return err
	}
	if c.account.Allows(tried) == nil {
		return wrong
	}
	return s.authenticate(c)
}

// checkNotListed lets an account whose key is known to be compromised order nothing.
// It may still revoke, change its key and be deactivated. The endorsers have the last word.
func (s *Server) checkNotListed(keys ...[]byte) error {
	if !slices.ContainsFunc(keys, func(key []byte) bool { return s.Revoker.ScreenKey(key).Final }) {
		return nil
	}
	return badRequest(typeBadPublicKey, "the account's key, or one that it had for this order, has been revoked as compromised; "+
		"change it, or register a new account, and then order again")
}

// awaitCurrent holds a call until this operator has all that the log had when the call came.
func (s *Server) awaitCurrent(c *call) error {
	for {
		if err := s.current(c.Context()); err == nil {
			return nil
		} else if !c.pause() {
			return s.encore(c, err)
		}
	}
}

// byAccount returns a call that is signed by an open account. If only that is in
// doubt, the call comes with the error.
func (s *Server) byAccount(r *http.Request) (*call, error) {
	c, err := s.read(r)
	if err != nil {
		return nil, err
	}
	if err := s.findClaimed(c); err != nil {
		return nil, err
	}
	return c, s.authenticate(c)
}

func (s *Server) findClaimed(c *call) error {
	id, err := c.claimedAccount()
	if err != nil {
		return err
	}
	return s.findAccount(c, id)
}

// asOwner is byAccount for the account that the path names.
func (s *Server) asOwner(r *http.Request) (*call, error) {
	c, err := s.byAccount(r)
	if err == nil && c.account.ID != r.PathValue("account") {
		return nil, unauthorized("the URL is another account's")
	}
	if err == nil && s.isGuest(r, c.message) && !s.redeemGuest(c) {
		return nil, badNonce()
	}
	return c, err
}
