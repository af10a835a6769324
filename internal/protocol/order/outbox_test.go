package order_test

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// A burst is operator 1's challenges, as operator 2 is asked for them.
type burst struct {
	*cast
	orders map[mtc.Hash]bool
}

func newBurst(orders int, draft func(*cast, int) *order.Order) burst {
	b := burst{newCast(), map[mtc.Hash]bool{}}
	m := b.operators[1].machine
	for i := range orders {
		o := draft(b.cast, i)
		m.Place(o)
		for name := range o.Names {
			_ = m.Start(order.AuthzID{Order: o.ID, Name: name}, request.HTTP01)
		}
		m.Turn(o.ID, "")
		b.orders[o.ID] = true
	}
	return b
}

// pass lets time pass, and returns the questions and the last mark. None reaches operator 2.
func (b burst) pass(d time.Duration) (asks []order.Ask, mark order.Mark) {
	door := b.operators[1]
	for end := b.now + d; b.now < end; b.now += 250 * time.Millisecond {
		door.machine.Tick(b.policy.Start.Add(b.now), b.now)
		ready := door.machine.Ready()
		for _, o := range ready.Orders {
			door.orders[o.ID] = o
		}
		for _, m := range ready.Send {
			if ask, ok := m.Message.(order.Ask); ok && m.To == 2 && b.orders[ask.Order] {
				asks = append(asks, ask)
			} else if sent, ok := m.Message.(order.Mark); ok && m.To == 2 {
				mark = sent
			}
		}
	}
	return asks, mark
}

// answer has operator 2 read a mark, and operator 1 its answer.
func (b burst) answer(mark order.Mark) {
	peer := b.operators[2].machine
	peer.Receive(1, mark)
	b.operators[1].machine.Receive(2, peer.Ready().Send[0].Message)
}

func TestChallengeIsAskedForAgainOnlyOnceEarlierAnswersAreRead(t *testing.T) {
	b := newBurst(1, func(c *cast, i int) *order.Order { return c.longOrder(i, 1) })
	for range 3 {
		asks, mark := b.pass(20 * time.Second)
		if len(asks) != 1 {
			t.Fatalf("it was asked for %d times", len(asks))
		}
		b.answer(mark)
	}
}

func TestUnreadQuestionsAreBoundedAndTheRestFollow(t *testing.T) {
	const names = 100
	for shape, draft := range map[string]func(*cast, int) *order.Order{
		"long": func(c *cast, i int) *order.Order { return c.longOrder(i, names) },
		"short": func(c *cast, i int) *order.Order {
			return c.operators[1].machine.Draft(&account.Account{Key: c.key.SPKI}, make([]string, names), order.Wishes{}, order.Random{byte(i)})
		},
	} {
		b, asked := newBurst(200, draft), map[order.AuthzID]bool{}
		for range 2 {
			var sent wire.Writer
			asks, mark := b.pass(time.Second / 2)
			for _, ask := range asks {
				ask.Write(&sent)
				asked[order.AuthzID{Order: ask.Order, Name: ask.Name}] = true
			}
			if len(asks) > 1<<14 || len(sent) > 4<<20+64<<10 {
				t.Errorf("%s: %d questions of %d bytes are unread", shape, len(asks), len(sent))
			}
			if len(asked) < 200*names {
				b.answer(mark)
			}
		}
		if len(asked) != 200*names {
			t.Errorf("%s: only %d were asked for", shape, len(asked))
		}
	}
}
