package order_test

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/storage/orderstore"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func castWithCapacity(capacity uint64) *cast {
	c := newCast()
	c.policy, _ = policytest.New(policy.Policy{Capacity: capacity}, 4)
	c.start(c.operators[1])
	c.start(c.operators[2])
	c.settle()
	return c
}

func (c *cast) longOrder(serial, names int) *order.Order {
	list := make([]string, names)
	for i := range list {
		list[i] = fmt.Sprintf("%03d.%06d.%s", i, serial, strings.Repeat("a", request.MaxNameSize-11))
	}
	return c.operators[1].machine.Draft(&account.Account{Key: c.key.SPKI}, list, order.Wishes{}, order.Random{})
}

// A lying door makes up orders whose names all fail at once, with the longest details.
func TestDoorIsChargedForWhatItPutsOnTheDisk(t *testing.T) {
	const (
		capacity = 500
		credit   = 3 * 512 * capacity
	)
	for _, shape := range []struct{ names, asked int }{{1, 1}, {4, 4}, {5, 5}, {100, 1}, {100, 100}} {
		c, dir := castWithCapacity(capacity), t.TempDir()
		store, _, err := orderstore.Open(orderstore.Options{Dir: dir, Period: c.policy.Period})
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		m := c.operators[2].machine
		m.Storage = store
		try := func(door int, terms order.Terms, name int) bool {
			ready := c.ask(door, 2, terms, name)
			_ = store.Commit(ready.Orders, nil)
			for _, check := range ready.Checks {
				m.Checked(check.Authz, request.Refusal(request.DNS, 0, strings.Repeat("x", request.MaxDetailSize)))
				_ = store.Commit(m.Ready().Orders, nil)
			}
			return len(ready.Checks) > 0
		}
		for n := 0; n < 10*capacity && try(1, c.longOrder(n/shape.asked, shape.names).Terms, n%shape.asked); {
			n++
		}
		var stored int64
		_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
			stored += info.Size()
			return err
		})
		if stored < credit/2 || stored > credit*11/10 {
			t.Errorf("%+v: %d bytes were stored on a credit of %d", shape, stored, credit)
		}
		if !try(3, c.operators[3].machine.Draft(&account.Account{Key: c.key.SPKI}, []string{"a.test"}, order.Wishes{}, order.Random{}).Terms, 0) {
			t.Errorf("%+v: another door's challenge is not tried", shape)
		}
		if m.Tick(c.policy.Start, c.now+c.policy.Period/10); !try(1, c.draft(c.key, 0), 0) {
			t.Errorf("%+v: the door earns nothing back", shape)
		}
	}
}

// Each source spends its whole allowance of 5,000 names, at the price of the moment. Twenty
// sources here are two thousand at the default capacity.
func TestSourcesCannotUseUpAnHonestDoorsCredit(t *testing.T) {
	c := castWithCapacity(10_000)
	door, serial := c.operators[1].machine, 0
	for range 20 {
		for left := 5000; left > 0; serial++ {
			left -= request.MaxNames * door.Scarcity()
			o := c.longOrder(serial, request.MaxNames)
			door.Place(o)
			for name := range o.Names {
				ready := c.ask(1, 2, o.Terms, name)
				if len(ready.Checks) != 1 {
					t.Fatalf("order %d is not tried", serial)
				}
				for _, o := range ready.Orders {
					c.operators[2].orders[o.ID] = o
				}
			}
		}
	}
	if door.Tick(c.policy.Start, c.now+time.Hour); door.Scarcity() != 1 {
		t.Errorf("an hour later a name counts %d times", door.Scarcity())
	}
}

func TestDoorHasABoundOnItsChallengesInFlight(t *testing.T) {
	for capacity, want := range map[uint64]int{1_000_000: 1 << 16, 36_000_000: 100_000} {
		c := castWithCapacity(capacity)
		m, owner := c.operators[2].machine, &account.Account{Key: c.key.SPKI}
		for i := range want + 1000 {
			terms := c.operators[1].machine.Draft(owner, []string{"a.test"}, order.Wishes{}, order.Random{byte(i), byte(i >> 8), byte(i >> 16)}).Terms
			m.Receive(1, order.Ask{Terms: terms, Method: request.DNS01})
		}
		checks := m.Ready().Checks
		if m.Checked(checks[0].Authz, request.Verdict{}); len(checks) != want || len(c.ask(1, 2, c.draft(c.key, 0), 0).Checks) != 1 {
			t.Errorf("%d challenges are tried at once, or the end of one makes no room", len(checks))
		}
	}
}
