package acmeclient

import (
	"context"
	"crypto"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/request"
)

// ErrInvalid means that an order will never have a certificate. It comes
// joined with the server's *Problem, if there is one.
var ErrInvalid = errors.New("the order is invalid")

// ErrExpired means that an order grew too old before its names were valid.
var ErrExpired = errors.New("the order has expired")

// defaultPoll is the wait between polls when the server names none.
const defaultPoll = 20 * time.Millisecond

// An Identifier is a name in an order.
type Identifier struct {
	Type  string `json:"type"`
	Value string `json:"value"`
}

// An Order is the last that the server said of an order.
type Order struct {
	URL            string `json:"-"`
	Status         string
	Identifiers    []Identifier
	Authorizations []string
	Finalize       string
	Certificate    string
	Replaces       string
	Error          *Problem
	Request        request.ID `json:"lanternRequest"`

	RetryAfter time.Duration `json:"-"`
}

// Err returns ErrInvalid, with the order's reason if it has one.
func (o *Order) Err() error {
	if o.Error != nil {
		return errors.Join(ErrInvalid, o.Error)
	}
	return ErrInvalid
}

// An Authorization is the server's demand for proof of one name.
type Authorization struct {
	Status     string
	Identifier Identifier
	Wildcard   bool
	Challenges []Challenge
}

// Err returns ErrInvalid, with the reason if one of the challenges has it. An
// authorization that has only grown too old is no fault of the order's names.
func (a *Authorization) Err() error {
	if a.Status == "expired" {
		return ErrExpired
	}
	for _, c := range a.Challenges {
		if c.Error != nil {
			return errors.Join(ErrInvalid, c.Error)
		}
	}
	return fmt.Errorf("%w: an authorization is %s", ErrInvalid, a.Status)
}

// A Challenge is one way to meet it.
type Challenge struct {
	Type, URL, Status, Token, Validated string
	Error                               *Problem
}

// NewOrder orders a certificate.
func (a *Account) NewOrder(ctx context.Context, names ...string) (*Order, error) {
	var identifiers []Identifier
	for _, name := range names {
		identifiers = append(identifiers, Identifier{"dns", name})
	}
	o := new(Order)
	resp, err := a.Post(ctx, a.Directory.NewOrder, map[string]any{"identifiers": identifiers}, o)
	if err != nil {
		return nil, err
	}
	o.URL = resp.Header.Get("Location")
	return o, nil
}

// Challenge returns an authorization's challenge of the given type.
func (a *Account) Challenge(ctx context.Context, authzURL string, method request.Method) (Challenge, error) {
	var authz Authorization
	if _, err := a.Post(ctx, authzURL, nil, &authz); err != nil {
		return Challenge{}, err
	}
	i := slices.IndexFunc(authz.Challenges, func(c Challenge) bool { return c.Type == method.String() })
	if i < 0 {
		return Challenge{}, fmt.Errorf("%s has no %v challenge", authzURL, method)
	}
	return authz.Challenges[i], nil
}

// Validate has each name of the order tried, and waits for the outcomes. The
// responses must be in place. It may be called again after an error.
func (a *Account) Validate(ctx context.Context, o *Order, method request.Method) error {
	for _, url := range o.Authorizations {
		challenge, err := a.Challenge(ctx, url, method)
		if err == nil && challenge.Status == "pending" {
			_, err = a.Post(ctx, challenge.URL, struct{}{}, nil)
		}
		if err != nil {
			return err
		}
	}
	for _, url := range o.Authorizations {
		if err := a.awaitAuthorization(ctx, url); err != nil {
			return err
		}
	}
	return nil
}

func (a *Account) awaitAuthorization(ctx context.Context, url string) error {
	for {
		var authz Authorization
		resp, err := a.Post(ctx, url, nil, &authz)
		switch {
		case err != nil || authz.Status == "valid":
			return err
		case authz.Status != "pending":
			return authz.Err()
		}
		if !pace.For(ctx, max(resp.RetryAfter(), defaultPoll)) {
			return ctx.Err()
		}
	}
}

// Finalize asks for the order's certificate with the given key.
func (a *Account) Finalize(ctx context.Context, o *Order, key crypto.Signer) error {
	var names []string
	for _, id := range o.Identifiers {
		names = append(names, id.Value)
	}
	payload, err := CSR(key, names...)
	if err != nil {
		return err
	}
	return a.refresh(ctx, o, o.Finalize, payload)
}

// Poll brings o up to date.
func (a *Account) Poll(ctx context.Context, o *Order) error { return a.refresh(ctx, o, o.URL, nil) }

func (a *Account) refresh(ctx context.Context, o *Order, url string, payload any) error {
	resp, err := a.Post(ctx, url, payload, o)
	if err == nil {
		o.RetryAfter = resp.RetryAfter()
	}
	return err
}

// Collect polls a finalized order as its Retry-After says, and returns the
// certificates of its chain in DER.
func (a *Account) Collect(ctx context.Context, o *Order) ([][]byte, error) {
	for o.Status == "processing" {
		if !pace.For(ctx, max(o.RetryAfter, defaultPoll)) {
			return nil, ctx.Err()
		}
		if err := a.Poll(ctx, o); err != nil {
			return nil, err
		}
	}
	if o.Status != "valid" {
		return nil, o.Err()
	}
	resp, err := a.Post(ctx, o.Certificate, nil, nil)
	if err != nil {
		return nil, err
	}
	var chain [][]byte
	for block, rest := pem.Decode(resp.Body); block != nil; block, rest = pem.Decode(rest) {
		chain = append(chain, block.Bytes)
	}
	if len(chain) == 0 {
		return nil, errors.New("the chain has no certificate")
	}
	return chain, nil
}
