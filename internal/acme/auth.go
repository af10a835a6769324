package acme

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"mime"
	"net/http"
	"strings"

	"github.com/lantern-trust/lantern/internal/acme/account"
	"github.com/lantern-trust/lantern/internal/acme/jws"
	"github.com/lantern-trust/lantern/internal/acme/order"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// A call is a client's signed request.
type call struct {
	*http.Request
	signed  []byte // the body
	message *jws.Message

	// These are set once the signature is verified.
	thumbprint string
	account    account.Account
	payload    []byte // empty in a POST-as-GET
}

// read applies the rules of RFC 8555, sections 6.2 to 6.5, that need no key.
func (s *Service) read(r *http.Request) (*call, error) {
	if kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); kind != "application/jose+json" {
		return nil, newProblem(http.StatusUnsupportedMediaType, typeMalformed, "the Content-Type must be application/jose+json")
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, jws.MaxSize+1))
	if err != nil {
		return nil, malformed("the body was cut short")
	}
	if len(body) > jws.MaxSize {
		return nil, newProblem(http.StatusRequestEntityTooLarge, typeMalformed, "the body is longer than %d bytes", jws.MaxSize)
	}
	m, err := jws.Parse(body)
	if err != nil {
		return nil, badSignature(err)
	}
	fresh := s.nonces.Redeem(m.Nonce) // a nonce is spent once it has appeared
	if url := s.base + r.URL.RequestURI(); m.URL != url {
		return nil, newProblem(http.StatusUnauthorized, typeUnauthorized, `the JWS "url" must be %.300q`, url)
	}
	if !fresh {
		return nil, badRequest(typeBadNonce, "the nonce is missing, used, too old or from another operator; retry with the one in this response")
	}
	return &call{Request: r, signed: body, message: m}, nil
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

// verify checks the call's signature under the given key, and then loads that
// key's account, which need not exist at this front door.
func (s *Service) verify(c *call, key []byte) (err error) {
	if err := s.cores.Acquire(c.Context(), 1); err != nil {
		return err
	}
	defer s.cores.Release(1)
	if c.payload, err = c.message.Verify(key); err != nil {
		return badSignature(err)
	}
	if c.thumbprint, err = request.Thumbprint(key); err != nil {
		return badSignature(jws.ErrKey)
	}
	if c.account, err = s.accounts.Get(c.thumbprint); err != nil && !errors.Is(err, account.ErrUnknown) {
		return err
	}
	if c.account.Deactivated {
		return errDeactivated()
	}
	return nil
}

func errDeactivated() *problem {
	return newProblem(http.StatusUnauthorized, typeUnauthorized, "the account is deactivated")
}

// claimedAccount returns the thumbprint in the call's "kid". The rest of that
// URL may be any front door's.
func (c *call) claimedAccount() (string, error) {
	if c.message.Account == "" {
		return "", malformed(`only a request for a new account has a "jwk"; this one needs a "kid"`)
	}
	_, thumbprint, ok := strings.Cut(c.message.Account, pathAccount)
	if !ok {
		return "", badRequest(typeAccountDoesNotExist, `the "kid" is not the URL of an account at this CA`)
	}
	return thumbprint, nil
}

// byAccount returns a call that is signed by an account of this front door.
func (s *Service) byAccount(r *http.Request) (*call, error) {
	c, err := s.read(r)
	if err != nil {
		return nil, err
	}
	thumbprint, err := c.claimedAccount()
	if err != nil {
		return nil, err
	}
	a, err := s.accounts.Get(thumbprint)
	switch {
	case errors.Is(err, account.ErrUnknown):
		return nil, badRequest(typeAccountDoesNotExist, "this operator has no such account; register the key here")
	case err != nil:
		return nil, err
	case a.Deactivated:
		return nil, errDeactivated()
	}
	return c, s.verify(c, a.Key)
}

// asOwner admits only the account that the path names.
func (s *Service) asOwner(h func(*call) (response, error)) handler {
	return func(r *http.Request) (response, error) {
		c, err := s.byAccount(r)
		if err != nil {
			return response{}, err
		}
		if c.thumbprint != r.PathValue("account") {
			return response{}, unauthorized("the URL is another account's")
		}
		return h(c)
	}
}

// inOrder admits only the account of the order that the path names. The order
// has that account's key, so this works at any operator.
func (s *Service) inOrder(h func(*call, *order.Order) (response, error)) handler {
	return func(r *http.Request) (response, error) {
		c, err := s.read(r)
		if err != nil {
			return response{}, err
		}
		claimed, err := c.claimedAccount()
		if err != nil {
			return response{}, err
		}
		o, err := s.findOrder(r)
		if err != nil {
			return response{}, err
		}
		if owner, _ := request.Thumbprint(o.Account); owner != claimed {
			return response{}, unauthorized("the order is another account's")
		}
		if err := s.verify(c, o.Account); err != nil {
			return response{}, err
		}
		return h(c, o)
	}
}

// findOrder returns the order in the path, if it was made here or is finalized.
func (s *Service) findOrder(r *http.Request) (*order.Order, error) {
	var id mtc.Hash
	if id.UnmarshalText([]byte(r.PathValue("order"))) != nil {
		return nil, notFound("that is not an order's URL")
	}
	o, err := s.orders.Get(id)
	if errors.Is(err, order.ErrUnknown) || err == nil && len(o.Authzs) == 0 && !o.IsFinalized() {
		if err := s.limits.seek(r); err != nil {
			return nil, err
		}
		o, err = s.seek(r.Context(), id)
	}
	if errors.Is(err, order.ErrUnknown) || err == nil && o.Batch < s.oldestKept() {
		return nil, notFound("there is no such order: it is too old, or was made at another operator and is not finalized")
	}
	return o, err
}

// decode reads the payload, which must be a JSON object. Unknown fields are
// ignored, as RFC 8555 requires.
func (c *call) decode(into any) error {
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
