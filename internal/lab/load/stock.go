package load

import (
	"context"
	"crypto"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/policy"
)

const (
	stockBackoff = 250 * time.Millisecond
	// stockDoubt is how long an owner tries to learn whether a finalize took effect.
	stockDoubt = 10 * time.Second
)

// stock is what the owners with stock ACME clients share.
type stock struct {
	policy *policy.Policy
	http   *http.Client

	clients  sync.Map // by door: *acmeclient.Client
	accounts sync.Map // by stockAccount: *acmeclient.Account
	urls     sync.Map // by key: its account's URL, if owners have only the consortium's
}

type stockAccount struct {
	door int
	key  crypto.Signer
}

func (s *stock) next(door int) int { return door%len(s.policy.Operators) + 1 }

// soonest returns the door that may be asked first, given until when each is to be left alone.
// Of several it takes the next after the one that failed, or else any.
func (s *stock) soonest(failed int, away map[int]time.Time, scatter bool) int {
	door, other := failed, failed
	if scatter {
		other = rand.IntN(len(s.policy.Operators))
	}
	for range s.policy.Operators {
		if other = s.next(other); away[other].Before(away[door]) {
			door = other
		}
	}
	return door
}

// A placed is an order, with the door at which its owner is asking about it.
type placed struct {
	door    int
	account *acmeclient.Account
	order   *acmeclient.Order
}

// finalizeAgain follows a finalize that failed. That may yet have taken effect,
// and a new order would then bring a second certificate, so it first repeats the
// call for a while, at the same door and the others by turns.
func (s *stock) finalizeAgain(ctx context.Context, p *placed, key crypto.Signer, err error) error {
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
