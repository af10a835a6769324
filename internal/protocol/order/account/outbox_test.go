package account_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
)

// offersOver returns what the operator offers to peer 2 in some time, during which it reads nothing.
func (o operator) offersOver(from, to time.Duration) (offers []account.Offer) {
	for now := from; now < to; now += 100 * time.Millisecond {
		o.Tick(now)
		for _, m := range o.step().Send {
			if offer, ok := m.Message.(account.Offer); ok && m.To == 2 {
				offers = append(offers, offer)
			}
		}
	}
	return offers
}

func TestDoorThatReadsNothingOffersLittleAndNothingTwice(t *testing.T) {
	long := slices.Repeat([]string{strings.Repeat("a", account.MaxContactSize)}, account.MaxContacts)
	for accounts, contacts := range map[int][]string{10: nil, 1000: long, 2000: nil} {
		o, peer, times := newOperator(), newOperator(), map[account.Ticket]int{}
		for i := range accounts {
			ticket, err := o.Register(ordertest.NewKey(i).SPKI, account.Contacts{URLs: contacts})
			if err != nil {
				t.Fatal(err)
			}
			times[ticket] = 1
		}
		var sent wire.Writer
		offers := o.offersOver(0, 19*time.Second)
		for _, offer := range offers {
			if offer.Record.Key != nil {
				if times[offer.Ticket]--; times[offer.Ticket] < 0 {
					t.Fatal("an offer was repeated")
				}
			}
			offer.Write(&sent)
			peer.Receive(2, offer)
		}
		answers := slices.DeleteFunc(peer.step().Send, func(m account.Addressed) bool {
			_, kept := m.Message.(account.Kept)
			return !kept
		})
		if len(answers) != len(offers) || len(sent) > 2<<20+32<<10 {
			t.Errorf("%d offers of %d bytes got %d answers", len(offers), len(sent), len(answers))
		}
	}
}

func TestLostOffersAreMadeAgain(t *testing.T) {
	o := newOperator()
	var first account.Ticket
	for i := range 2000 {
		if ticket, _ := o.Ask(ordertest.NewKey(i).Thumbprint); i == 0 {
			first = ticket
		}
	}
	o.offersOver(0, time.Second) // Those are lost, and then the link is back.
	for _, offer := range o.offersOver(time.Second, 2*time.Second) {
		o.Receive(2, account.Kept(offer))
	}
	if again := o.offersOver(2*time.Second, 2100*time.Millisecond); len(again) < 500 || again[0].Ticket != first {
		t.Errorf("%d were made again, or not the oldest first", len(again))
	}
}

// Slow disks make each answer take 3 s, so that a little more is asked than can be answered.
func TestDoorThatCannotKeepUpConfirmsWhatItCan(t *testing.T) {
	const tick, delay, perTick, measured = 100 * time.Millisecond, 3 * time.Second, 40, 30 * time.Second
	o, answers, confirmed := newOperator(), map[time.Duration][]account.Addressed{}, 0
	id := ordertest.NewKey(0).Thumbprint
	for now := time.Duration(0); now < 4*measured; now += tick {
		o.Tick(now)
		for _, m := range answers[now] {
			o.Receive(m.To, m.Message)
		}
		for range perTick {
			_, _ = o.Ask(id)
		}
		ready := o.step()
		for _, m := range ready.Send {
			if offer, ok := m.Message.(account.Offer); ok && m.To <= 5 {
				due := now + delay - time.Duration(m.To-2)*3*tick
				answers[due] = append(answers[due], account.Addressed{To: m.To, Message: account.Kept(offer)})
			}
		}
		if now >= 3*measured {
			confirmed += len(ready.Confirmed)
		}
	}
	if can := int(768 * measured / delay); confirmed < can*3/4 {
		t.Errorf("%d were confirmed, of %d that its peers could have answered", confirmed, can)
	}
}
