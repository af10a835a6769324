package acme

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"mime"
	"net/http"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// A call is a client's signed request.
type call struct {
	*http.Request
	signed  []byte // the body
	message *jws.Message
	// base is this front door's URL as the client signed it. Links lead back there, since after a
	// move the other one may not answer yet.
	base string
	// deadline is when the client must have its answer, whatever that is.
	deadline time.Time
	// outOfTurn says that it starts something for which this operator has no time yet: see [call.paced].
	outOfTurn bool
	// customer is the one whose external account binding it has, if any.
	customer *Override

	account account.Account
	payload []byte // set once the signature is verified; empty in a POST-as-GET
	// names are those of the order in the path. subject is the key in a CSR that is good for them.
	names   []string
	subject []byte
}

// read applies the rules of RFC 8555, sections 6.2 to 6.5, that need no key.
func (s *Server) read(r *http.Request) (*call, error) {
	if !isJOSE(r.Header.Get("Content-Type")) {
		return nil, newProblem(http.StatusUnsupportedMediaType, typeMalformed, "the Content-Type must be application/jose+json")
	}
	limit := MaxBody(r.URL.Path)
	body, err := readBody(r.Body, limit)
	if errors.Is(err, serve.ErrBusy) {
		return nil, err
	} else if err != nil {
		return nil, malformed("the body was cut short")
	}
	if len(body) > limit {
		return nil, newProblem(http.StatusRequestEntityTooLarge, typeMalformed, "the body is longer than %d bytes", limit)
	}
	m, err := jws.ParseUpTo(body, limit)
	fresh := m != nil && s.redeem(r, m.Nonce) // a nonce is spent once it has appeared
	if err != nil {
		return nil, badSignature(err)
	}
	if path := r.URL.RequestURI(); !s.isOwnURL(m.URL, path) {
		return nil, newProblem(http.StatusUnauthorized, typeUnauthorized, `the JWS "url" must be %.300q`, s.base()+path)
	}
	if !fresh {
		// acme.sh tries again only if it finds the first words.
		return nil, badRequest(typeBadNonce, "JWS has an invalid anti-replay nonce: it is missing, used, too old or from another operator; retry with the one in this response")
	}
	c := &call{Request: r, signed: body, message: m, base: strings.TrimSuffix(m.URL, r.URL.RequestURI()), deadline: deadlineOf(r)}
	if err := s.enter(c); err != nil {
		return nil, err
	}
	return c, nil
}

func isJOSE(contentType string) bool {
	const jose = "application/jose+json"
	if contentType != jose {
		contentType, _, _ = mime.ParseMediaType(contentType)
	}
	return contentType == jose
}

// MaxBody returns the size of the longest call to a path.
func MaxBody(path string) int {
	if path == pathRevoke {
		return order.MaxRevocationCall
	}
	return jws.MaxSize
}

func readBody(body io.Reader, limit int) ([]byte, error) {
	if relayed, ok := body.(interface{ Bytes() []byte }); ok {
		return relayed.Bytes(), nil
	}
	return io.ReadAll(io.LimitReader(body, int64(limit)+1))
}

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

// pause waits a moment for the operator to recover, and reports whether it is
// worth trying again. Many clients give up at the first 503.
func (c *call) pause() bool {
	const moment = 200 * time.Millisecond
	return time.Until(c.deadline) > moment && serve.MayHold(c.Context()) && pace.For(c.Context(), moment)
}

// lookUp finds an account in this operator's own copy.
func (s *Server) lookUp(c *call, by func(account.Records, string) (account.Account, error), thumbprint string) (account.Account, error) {
	return by(account.RecordsFunc(func(id string) (account.Record, error) { return s.record(c, id) }), thumbprint)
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
	for asked := ""; asked != c.account.Thumbprint && !c.account.Closed; {
		asked = c.account.Thumbprint
		if err := s.ask(c, asked); err != nil {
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

// checkMayOrder is checkStillAllowed, but takes this operator's own word if that is current, or the others are
// slow to give theirs. A stock client gives up if its newOrder or finalize fails, and each verdict asks again.
func (s *Server) checkMayOrder(c *call) (err error) {
	brief := *c
	brief.deadline = time.Now() // which leaves the overtime
	if !s.Accounts.IsCurrent() {
		err = s.checkStillAllowed(&brief)
	} else if a, unread := account.ByID(s.Accounts, c.account.ID); unread == nil {
		err = a.Allows(c.account.Thumbprint)
	}
	if errors.Is(err, account.ErrDeactivated) || errors.Is(err, account.ErrReplaced) {
		return err
	}
	return nil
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
		return s.checkNotListed(c)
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
// It may still revoke, change its key and be deactivated.
func (s *Server) checkNotListed(c *call) error {
	if s.Revoker.ScreenKey(c.account.Key).Yes() {
		return nil
	}
	return badRequest(typeBadPublicKey, "the account's key has been revoked as compromised; change it, or register a new account")
}

// byAccount returns a call that is signed by an open account. If only that is in
// doubt, the call comes with the error.
func (s *Server) byAccount(r *http.Request) (*call, error) {
	c, err := s.read(r)
	if err != nil {
		return nil, err
	}
	id, err := c.claimedAccount()
	if err == nil {
		err = s.findAccount(c, id)
	}
	if err != nil {
		return nil, err
	}
	return c, s.authenticate(c)
}

// asOwner is byAccount for the account that the path names.
func (s *Server) asOwner(r *http.Request) (*call, error) {
	c, err := s.byAccount(r)
	if err == nil && c.account.ID != r.PathValue("account") {
		return nil, unauthorized("the URL is another account's")
	}
	return c, err
}

// inOrder admits only the account of the order that the path names.
func (s *Server) inOrder(h func(*call, *order.Order) (response, error)) handler {
	return func(r *http.Request) (response, error) {
		c, err := s.read(r)
		if err != nil {
			return response{}, err
		}
		id, err := c.claimedAccount()
		if err != nil {
			return response{}, err
		}
		o, err := s.findOrder(c)
		if err != nil {
			return response{}, err
		}
		c.names = o.Names
		if err := s.authenticateFor(c, id, o); err != nil {
			return response{}, err
		}
		return h(c, o)
	}
}

// authenticateFor checks that the call is signed by an order's account. While the
// account cannot be had, the order's own key may still wait for its certificate,
// which is public: a client that has waited for an hour must not be turned away.
func (s *Server) authenticateFor(c *call, id string, o *order.Order) error {
	err := s.findAccount(c, id)
	lacking := isPassing(err) || err == nil && !c.account.Exists()
	if lacking && o.IsFinalized() && s.mayStandIn(o, err == nil) && s.verify(c, o.Account) == nil && len(c.payload) == 0 {
		return nil
	}
	if err != nil {
		return err
	}
	if err := s.authenticate(c); err != nil {
		return err
	}
	if c.account.ID == o.Owner {
		return nil
	}
	if orderKey, _ := request.Thumbprint(o.Account); !c.account.Had(orderKey) { // without one it is nobody's
		return unauthorized("the order is another account's")
	}
	return nil
}

// mayStandIn reports whether an order's key may do without the account that a call claims. The caller
// chooses that, so what counts is what is known of the key's own.
func (s *Server) mayStandIn(o *order.Order, claimIsFalse bool) bool {
	orderKey, _ := request.Thumbprint(o.Account)
	own, err := account.ByKey(s.Accounts, orderKey)
	return err != nil || !own.Exists() || !claimIsFalse && own.Allows(orderKey) == nil
}

// findOrder returns the order in the path, if it was made here or is finalized.
func (s *Server) findOrder(c *call) (*order.Order, error) {
	r, id := c.Request, mtc.Hash{}
	if id.UnmarshalText([]byte(r.PathValue("order"))) != nil {
		return nil, notFound("that is not an order's URL")
	}
	o, err := s.untilSure(c, id, func(_ context.Context, id mtc.Hash) (*order.Order, error) { return s.Orders.Find(id) })
	switch {
	case errors.Is(err, order.ErrUnknown) || err == nil && !o.IsOwn() && !o.IsFinalized():
		if err := s.limits.seek(r); err != nil {
			return nil, err
		}
		if o, err = s.untilSure(c, id, s.Orders.Seek); err == nil {
			s.limits.found(r)
		}
	case err == nil && r.PathValue("name") == "" && s.Orders.Doubts(o):
		o, err = s.untilSure(c, id, s.Orders.Reassure)
	case err == nil && s.lacksStamp(r.Context(), o) && s.limits.seek(r) == nil:
		if found, err := s.Orders.Seek(r.Context(), id); err == nil && found.Stamped { // Otherwise it ends with its lifetime.
			s.limits.found(r)
			o = found
		}
	}
	if err == nil && s.isGone(r.Context(), o) {
		return nil, order.ErrUnknown
	}
	return o, err
}

// untilSure repeats a look for an order while this operator or its peers cannot tell, and the client can wait.
func (s *Server) untilSure(c *call, id mtc.Hash, look func(context.Context, mtc.Hash) (*order.Order, error)) (*order.Order, error) {
	o, err := look(c.Context(), id)
	if errors.Is(err, order.ErrUnsure) {
		if s.hasLeft() { // Its peers may never answer again.
			return nil, errLeft()
		}
		ctx, cancel := context.WithDeadline(c.Context(), c.deadline)
		defer cancel()
		for errors.Is(err, order.ErrUnsure) && c.pause() {
			o, err = look(ctx, id)
		}
	}
	return o, err
}

// lacksStamp reports whether an order may have ended by a stamp that this operator, which has not endorsed it, does not know.
func (s *Server) lacksStamp(ctx context.Context, o *order.Order) bool {
	return o.IsFinalized() && !o.Stamped && len(o.Unsent) == 0 && s.published() > o.Batch+1 && s.outcome(ctx, o) == outcome{}
}

// isGone reports whether an order has ended, and has no failure to show. One that was told
// that it has expired must not turn valid.
func (s *Server) isGone(ctx context.Context, o *order.Order) bool {
	if o.Batch >= s.Orders.OldestLive() {
		return false
	}
	if o.Batch < s.Orders.OldestKept() {
		return true
	}
	return s.outcome(ctx, o).failure == nil
}

// decode reads the payload, which must be a JSON object. Unknown fields are
// ignored, as RFC 8555 requires.
func (c *call) decode(into any) error {
	if string(c.payload) == "{}" { // as in every call that starts a challenge
		return nil
	}
	if !bytes.HasPrefix(bytes.TrimSpace(c.payload), []byte("{")) {
		return malformed("the payload must be a JSON object")
	}
	if err := json.Unmarshal(c.payload, into); err != nil {
		return malformed("the payload: %.200v", err.Error())
	}
	return nil
}

// onlyRead refuses a call that is not a POST-as-GET.
func (c *call) onlyRead() error {
	if len(c.payload) > 0 {
		return malformed("this resource can only be read: the payload must be empty")
	}
	return nil
}
