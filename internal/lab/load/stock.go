package load

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	stockBackoff = 250 * time.Millisecond
	// stockDoubt is how long an owner tries to learn whether a finalize took effect.
	stockDoubt = 10 * time.Second
)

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

// obtain takes an order from start to end, and returns the certificate in DER
// with the door that served it. The site answers any http-01 token by itself.
func (s *stock) obtain(ctx context.Context, wish wish) (der []byte, door int, err error) {
	var placed placed
	placing, cancel := context.WithTimeout(ctx, wish.toPlace)
	defer cancel()
	_, err = s.failOver(placing, wish.door, func(door int) (err error) {
		if placed, err = s.validate(placing, door, wish); err != nil {
			return err
		}
		return s.finalize(placing, &placed, wish.key)
	})
	if err != nil {
		return nil, wish.door, err
	}
	wish.acknowledged(placed.door, placed.order)
	placed.order.Receipt = nil // there may be 100,000 of these waiting

	ctx, cancel = context.WithTimeout(ctx, wish.toCollect)
	defer cancel()
	door, err = s.failOver(ctx, placed.door, func(door int) error {
		if err := s.move(ctx, &placed, door); err != nil {
			return err
		}
		chain, err := placed.account.Collect(ctx, placed.order)
		if err == nil {
			der = chain[0]
		}
		return err
	})
	return der, door, err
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
		door = s.next(door)
	}
}

func (s *stock) next(door int) int { return door%len(s.policy.Operators) + 1 }

// A placed is an order, with the door at which its owner is asking about it.
type placed struct {
	door    int
	account *acmeclient.Account
	order   *acmeclient.Order
}

// validate makes an order and has its challenges tried.
func (s *stock) validate(ctx context.Context, door int, wish wish) (p placed, err error) {
	p.door = door
	if p.account, err = s.account(ctx, door, wish.account); err != nil {
		return p, err
	}
	if p.order, err = p.account.NewOrder(ctx, wish.names...); err == nil {
		err = p.account.Validate(ctx, p.order, request.HTTP01)
	}
	problem, _ := errors.AsType[*acmeclient.Problem](err)
	switch {
	case problem != nil && problem.Kind() == "accountDoesNotExist": // the door has lost its disk
		s.accounts.Delete(stockAccount{door, wish.account})
	case problem != nil && problem.Status >= http.StatusInternalServerError:
		return p, problem // an outage, which is no verdict on the site
	}
	return p, err
}

// finalize gets an order acknowledged. A call that fails may yet have taken
// effect, and a new order would then bring a second certificate, so it first
// repeats the call for a while, at the same door and the others by turns.
func (s *stock) finalize(ctx context.Context, p *placed, key crypto.Signer) error {
	err := p.account.Finalize(ctx, p.order, key)
	home, other := p.door, p.door
	for giveUp, turn := time.Now().Add(stockDoubt), 0; err != nil && time.Now().Before(giveUp) && pace.For(ctx, stockBackoff); turn++ {
		door := home
		if turn%2 == 0 {
			other = s.next(other)
			door = other
		}
		if err = s.move(ctx, p, door); err == nil {
			err = p.account.Finalize(ctx, p.order, key)
		}
	}
	return err
}

// move points an order at a door. Its paths are the same at all of them.
func (s *stock) move(ctx context.Context, p *placed, door int) error {
	if door == p.door {
		return nil
	}
	client, err := s.client(ctx, door)
	if err != nil {
		return err
	}
	from, to := s.policy.Operator(p.door).URL, s.policy.Operator(door).URL
	for _, url := range []*string{&p.order.URL, &p.order.Finalize} {
		*url = strings.Replace(*url, from, to, 1)
	}
	p.door, p.account = door, &acmeclient.Account{Client: client, Key: p.account.Key, URL: p.account.URL}
	p.order.Status, p.order.RetryAfter = "processing", 0
	return nil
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
