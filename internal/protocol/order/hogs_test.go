package order_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/request"
)

// try has operator 1 place an order and begin all of its challenges. Some operators give the same result for each.
func (c *cast) try(names []string, result request.Verdict, by ...int) {
	m := c.operators[1].machine
	o := m.Draft(&account.Account{Key: c.key.SPKI}, names, order.Wishes{}, order.Random{})
	m.Place(o)
	for name := range names {
		_ = m.Start(order.AuthzID{Order: o.ID, Name: name}, request.HTTP01)
	}
	m.Turn(o.ID, "")
	c.settle()
	for _, n := range by {
		p := c.operators[n]
		for _, check := range p.checks {
			p.machine.Checked(check.Authz, result)
		}
	}
	for _, p := range c.operators[1:] {
		p.checks = nil
	}
	c.settle()
}

func TestSitesThatAnswerOnlyTheDoorDoNotCountAsLag(t *testing.T) {
	c, lag := newCast(), 0
	wait := func(d time.Duration) {
		c.now += d
		m := c.operators[1].machine
		m.Tick(c.policy.Start.Add(c.now), c.now)
		lag += m.Ready().Lag
	}
	c.try([]string{"a.test", "b.test"}, request.Verdict{}, 1)
	if wait(10 * time.Second); lag != 2 {
		t.Fatalf("while nothing shows that the others keep up, the lag is %d", lag)
	}
	c.try([]string{"junk.test"}, request.Refusal(request.DNS, 0, "no such name"), 1, 2, 3, 4)
	if wait(time.Second); lag != 2 {
		t.Fatalf("after a failure, which may have cost them nothing, the lag is %d", lag)
	}
	c.try([]string{"good.test"}, request.Verdict{}, 1, 2, 3)
	if wait(time.Second); lag != 0 {
		t.Errorf("once a quorum has passed a later name at once, the lag is %d", lag)
	}
}

// A source spends 5,000 names a period, at the price of the moment, on short orders that
// fail with the longest details. One source here is a thousand at the default capacity.
func TestLongFailuresCannotUseUpAnHonestDoorsCredit(t *testing.T) {
	c, serial := castWithCapacity(1000), 0
	door, failure := c.operators[1].machine, request.Refusal(request.DNS, 0, strings.Repeat("x", request.MaxDetailSize))
	for step := range 40 { // ten to a period
		for left := 500; left > 0; serial++ {
			left -= 4 * door.Scarcity()
			c.try(strings.Fields(fmt.Sprintf("a.%[1]d.test b.%[1]d.test c.%[1]d.test d.%[1]d.test", serial)), failure, 1, 2, 3, 4)
			probe := door.Draft(&account.Account{Key: c.key.SPKI}, []string{fmt.Sprint(serial, ".test")}, order.Wishes{}, order.Random{})
			if left <= 0 && len(c.ask(1, 2, probe.Terms, 0).Checks) != 1 {
				t.Fatalf("after %d tenths of a period, another owner's challenge is not tried", step)
			}
		}
		if c.now += c.policy.Period / 10; step%10 == 9 {
			c.log.Publish()
		}
		c.settle()
	}
}

// knownKeys are the accounts that can be read.
type knownKeys struct {
	*ordertest.Keeper
	ids map[string]bool
}

func (known knownKeys) Record(id string) (account.Record, error) {
	if !known.ids[id] {
		return account.Record{}, account.ErrImporting
	}
	return account.Record{ID: id}, nil
}

func TestAccountThatIsNotKnownYetHoldsUpNoOtherVerdict(t *testing.T) {
	c, known := newCast(), knownKeys{ordertest.NewKeeper(), map[string]bool{}}
	m := c.operators[2].machine
	m.Accounts = known
	for i := range 4 {
		terms := c.draft(ordertest.NewKey(i), 0)
		known.ids[ordertest.NewKey(i).Thumbprint] = i%2 == 1
		if fact := m.Facts(order.NewCase(c.policy, terms.Request(c.key.SPKI, nil)), 0).Account; fact.Known != (i%2 == 1) {
			t.Errorf("of account %d it has %+v", i, fact)
		}
	}
}
