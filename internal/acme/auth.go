package acme

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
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

// admitSigner is the one gate of every call that an account signs. It holds the call until this operator has every key
// change and deactivation that was confirmed before the call came. A door that is in touch passes at once, on its lease.
func (s *Server) admitSigner(c *call) error {
	for began := time.Now(); !s.Accounts.IsCurrentFor(c.arrived) || s.Issuer.CatchingUp(); {
		switch {
		case s.hasLeft() && time.Since(began) >= leaversSearch: // Its peers may never answer again.
			return errLeft()
		case !c.pauseForPeers(began):
			if why, _ := s.closed(); why != nil {
				return s.retry(c, tryLater(s.pause(), why.Reason))
			}
			return s.retry(c, account.ErrBehind)
		}
	}
	return nil
}

// pauseForPeers is [call.pause] in a wait for the peers' word. A stock client exits at a 503, so even a door with no room for held calls waits out a slow round.
func (c *call) pauseForPeers(began time.Time) bool {
	c.outlasted = c.outlasted || time.Since(began) >= leastOutage
	return c.pause() || time.Since(began) < overtime && pace.For(c.Context(), account.LeaseTime/10)
}

// isUnreadable reports whether this operator cannot tell of a key from its own log and records, and soon may.
func isUnreadable(err error) bool {
	return errors.Is(err, runner.ErrRecovering) || errors.Is(err, ending.ErrNotCopied) || errors.Is(err, account.ErrImporting)
}

// whenReadable calls read until it can tell, or the client can wait no longer.
func whenReadable[T any](c *call, read func() (T, error)) (T, error) {
	for {
		if found, err := read(); !isUnreadable(err) || !c.pause() {
			return found, err
		}
	}
}

// lookUp finds an account by this operator's own log and records.
func (s *Server) lookUp(c *call, by func(account.Keys, string) (account.Account, error), thumbprint string) (account.Account, error) {
	return whenReadable(c, func() (account.Account, error) { return by(s.Accounts, thumbprint) })
}

// lookUpSigner is lookUp for an account whose key is to be obeyed or refused. It may ask the peers, so a stranger's call must first meet a limit.
func (s *Server) lookUpSigner(c *call, by func(account.Keys, string) (account.Account, error), thumbprint string) (account.Account, error) {
	for began := time.Now(); ; {
		if found, err := s.Accounts.ForCall(by, thumbprint); !isUnreadable(err) || !c.pauseForPeers(began) {
			return found, err
		}
	}
}

func (s *Server) record(c *call, thumbprint string) (account.Record, error) {
	return whenReadable(c, func() (account.Record, error) { return s.Accounts.Record(thumbprint) })
}

// askPeers fetches a registration that this operator may not have copied yet.
func (s *Server) askPeers(c *call, thumbprint string) error {
	if err := s.limits.seek(c.Request); err != nil {
		return err
	}
	return s.ask(c, thumbprint)
}

// recheck looks again whether a call's signer acts for its account, after a wait.
func (s *Server) recheck(c *call) error {
	a, err := s.lookUp(c, account.ByID, c.account.ID)
	return cmp.Or(err, a.Allows(c.account.Thumbprint))
}

// claimedAccount returns the ID in the call's "kid". The rest of that URL may be any
// front door's.
func (c *call) claimedAccount() (string, error) {
	if c.message.Account == "" {
		return "", malformed(`only a request for a new account has a "jwk"; this one needs a "kid"`)
	}
	id, ok := ending.IDOf(c.message.Account)
	if !ok {
		return "", badRequest(typeAccountDoesNotExist, `the "kid" is not the URL of an account at this CA`)
	}
	return id, nil
}

// findAccount sets the call's account, whose Key is nil if no quorum has it. The call must have passed [Server.admitSigner].
func (s *Server) findAccount(c *call, id string) (err error) {
	known, err := s.lookUp(c, account.ByID, id)
	if err == nil && !known.Exists() {
		err = s.askPeers(c, id)
	}
	if err != nil {
		return err
	}
	if c.account, err = s.lookUpSigner(c, account.ByID, id); c.account.Exists() && !known.Exists() {
		s.limits.found(c.Request)
	}
	return err
}

// authenticate checks that the call's account is open, and has signed it.
func (s *Server) authenticate(c *call) error {
	switch {
	case c.account.Closed:
		return account.ErrDeactivated
	case c.account.Key == nil:
		return badRequest(typeAccountDoesNotExist, "there is no such account; register the key")
	}
	if err := s.verify(c, c.account.Key); err != nil {
		return err
	}
	if c.URL.Path == pathNewOrder {
		return s.checkNotListed(c.account.Key)
	}
	return nil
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

// awaitCurrent holds a call until this operator has all that the log had when the call came. It is for answers that
// rest on revocations, which wait for no lease.
func (s *Server) awaitCurrent(c *call) error {
	for {
		if err := s.current(c.Context()); err == nil {
			return nil
		} else if !c.pause() {
			return s.retry(c, err)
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
	if err == nil {
		err = s.admitSigner(c)
	}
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
	return c, err
}
