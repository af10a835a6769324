package load

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/pace"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const stockBackoff = 250 * time.Millisecond

// stock plays owners with stock ACME clients. One whose front door fails starts
// again at the next, or, once its order is finalized, polls it there.
type stock struct {
	policy *policy.Policy
	http   *http.Client

	clients  sync.Map // by door: *acmeclient.Client
	accounts sync.Map // by stockAccount: *acmeclient.Account
}

type stockAccount struct {
	door int
	key  crypto.Signer
}

// obtain takes an order from start to end, and returns the certificate in DER.
// The site answers any http-01 token by itself.
func (s *stock) obtain(ctx context.Context, wish wish) ([]byte, error) {
	var (
		account *acmeclient.Account
		order   *acmeclient.Order
		chain   [][]byte
	)
	door, err := s.failOver(ctx, wish.door, func(door int) (err error) {
		account, order, err = s.finalize(ctx, door, wish)
		return err
	})
	if err != nil {
		return nil, err
	}
	wish.acknowledged(order.Receipt)
	order.Receipt = nil // there may be 100,000 of these waiting

	_, err = s.failOver(ctx, door, func(door int) error {
		there, err := s.move(ctx, door, account, order)
		if err == nil {
			chain, err = there.Collect(ctx, order)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return chain[0], nil
}

// failOver calls try with one door after another until it succeeds, or the CA
// finds fault with the order itself. It returns the last door.
func (s *stock) failOver(ctx context.Context, door int, try func(door int) error) (int, error) {
	for {
		err := try(door)
		if err == nil || errors.Is(err, acmeclient.ErrInvalid) {
			return door, err
		}
		if !pace.For(ctx, stockBackoff+rand.N(stockBackoff)) {
			return door, fmt.Errorf("at operator %d: %w", door, err)
		}
		door = door%len(s.policy.Operators) + 1
	}
}

// finalize takes a new order as far as its acknowledgement.
func (s *stock) finalize(ctx context.Context, door int, wish wish) (*acmeclient.Account, *acmeclient.Order, error) {
	account, err := s.account(ctx, door, wish.account)
	if err != nil {
		return nil, nil, err
	}
	order, err := account.NewOrder(ctx, wish.names...)
	if problem, ok := errors.AsType[*acmeclient.Problem](err); ok && problem.Kind() == "accountDoesNotExist" {
		s.accounts.Delete(stockAccount{door, wish.account}) // the door has lost its disk
	}
	if err != nil {
		return nil, nil, err
	}
	err = account.Validate(ctx, order, request.HTTP01)
	if problem, ok := errors.AsType[*acmeclient.Problem](err); ok && problem.Status >= http.StatusInternalServerError {
		return nil, nil, problem // an outage, which is no verdict on the site
	} else if err != nil {
		return nil, nil, err
	}
	return account, order, account.Finalize(ctx, order, wish.key)
}

// move points a finalized order at another door, and returns the account there.
func (s *stock) move(ctx context.Context, door int, a *acmeclient.Account, o *acmeclient.Order) (*acmeclient.Account, error) {
	client, err := s.client(ctx, door)
	if err != nil {
		return nil, err
	}
	parsed, err := url.Parse(o.URL)
	if err != nil {
		return nil, err
	}
	if there := s.policy.Operator(door).URL + parsed.Path; there != o.URL {
		*o = acmeclient.Order{URL: there, Status: "processing"}
	}
	return &acmeclient.Account{Client: client, Key: a.Key, URL: a.URL}, nil
}

func (s *stock) client(ctx context.Context, door int) (*acmeclient.Client, error) {
	return remember(&s.clients, door, func() (*acmeclient.Client, error) {
		return acmeclient.Dial(ctx, s.http, s.policy.Operator(door).URL+acme.PathDirectory)
	})
}

func (s *stock) account(ctx context.Context, door int, key crypto.Signer) (*acmeclient.Account, error) {
	client, err := s.client(ctx, door)
	if err != nil {
		return nil, err
	}
	return remember(&s.accounts, stockAccount{door, key}, func() (*acmeclient.Account, error) { return client.Register(ctx, key) })
}

// remember returns the value of a key, and fetches it if there is none.
func remember[V any](values *sync.Map, key any, fetch func() (V, error)) (V, error) {
	value, ok := values.Load(key)
	if !ok {
		fetched, err := fetch()
		if err != nil {
			return fetched, err
		}
		value, _ = values.LoadOrStore(key, fetched)
	}
	return value.(V), nil
}
