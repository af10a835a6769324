package account_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/policy"
)

// A race has five honest operators, and two liars that say yes to everything. Messages
// come in any order, or never, and operators restart.
type race struct {
	*rand.Rand
	honest   [6]operator // by number
	inFlight []flight
}

type flight struct {
	from int
	account.Addressed
}

func newRace(p *policy.Policy, seed uint64, registered ...*ordertest.Key) *race {
	r := &race{Rand: rand.New(rand.NewPCG(seed, 0))}
	for n := 1; n <= 5; n++ {
		store := new(ordertest.Accounts)
		r.honest[n] = operator{account.New(account.Config{Policy: p, Self: n, Life: r.Uint64(), Storage: store}), store}
		for _, k := range registered {
			r.honest[n].offer(7, recordOf(k))
		}
	}
	return r
}

func (r *race) step(n int) {
	for _, m := range r.honest[n].step().Send {
		r.inFlight = append(r.inFlight, flight{n, m})
	}
}

func (r *race) deliverOne() {
	i := r.IntN(len(r.inFlight))
	f := r.inFlight[i]
	r.inFlight = slices.Delete(r.inFlight, i, i+1)
	switch claim, isClaim := f.Message.(account.Claim); {
	case r.IntN(20) == 0:
	case f.To <= 5:
		if o := &r.honest[f.To]; r.IntN(20) == 0 {
			o.Life = r.Uint64()
			o.Machine = account.New(o.Config)
		}
		r.honest[f.To].Receive(f.from, f.Message)
		r.step(f.To)
	case isClaim:
		r.inFlight = append(r.inFlight, flight{f.To, account.Addressed{To: f.from, Message: account.Promise{Ticket: claim.Ticket, Given: true}}})
	}
}

func TestNoRaceHandsAKeyToTwoAccounts(t *testing.T) {
	p, key, owners := newOperator().Policy, ordertest.NewKey("new"), []*ordertest.Key{ordertest.NewKey(1), ordertest.NewKey(2)}
	var wins [2]int
	for seed := range uint64(200) {
		r := newRace(p, seed, owners...)
		for try := range 3 {
			for _, k := range owners {
				door := 1 + r.IntN(5)
				r.honest[door].Tick(time.Duration(try) * time.Second)
				_, _ = r.honest[door].End(k.Thumbprint, k.ChangeTo(k.Thumbprint, key)) // It may well be refused.
				r.step(door)
			}
			for len(r.inFlight) > 0 {
				r.deliverOne()
			}
		}
		winners := 0
		for i, k := range owners {
			if slices.ContainsFunc(r.honest[1:], func(o operator) bool { return o.allows(k) != nil }) {
				wins[i], winners = wins[i]+1, winners+1
			}
		}
		if winners == 2 {
			t.Fatalf("seed %d: both accounts have changed to the key", seed)
		}
	}
	if min(wins[0], wins[1]) < 20 {
		t.Errorf("the accounts won %v races", wins)
	}
}
