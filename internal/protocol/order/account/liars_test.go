package account_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// honest is operators 1 to 5 on a perfect network. The other two say what a test has them say.
type honest struct {
	operators [6]operator
	now       time.Duration
	confirmed []account.Ticket
	liar      func(to int, m account.Addressed)
}

func newHonest() *honest {
	h := &honest{liar: func(int, account.Addressed) {}}
	for n := 1; n <= 5; n++ {
		h.operators[n] = newOperator()
		h.operators[n].Self = n
	}
	return h
}

func (h *honest) run(d time.Duration) {
	for end := h.now + d; h.now < end; h.now += 50 * time.Millisecond {
		for n := 1; n <= 5; n++ {
			h.operators[n].Tick(h.now)
			ready := h.operators[n].step()
			h.confirmed = append(h.confirmed, ready.Confirmed...)
			for _, m := range ready.Send {
				if m.To <= 5 {
					h.operators[m.To].Receive(n, m.Message)
				} else {
					h.liar(n, m)
				}
			}
		}
	}
}

// confirms reports whether a proposal is confirmed within a second.
func (h *honest) confirms(ticket account.Ticket, err error) bool {
	h.confirmed = nil
	h.run(time.Second)
	return err == nil && slices.Contains(h.confirmed, ticket)
}

// confirmsEnd also allows for the leases of the two that do not answer.
func (h *honest) confirmsEnd(ticket account.Ticket, err error) bool {
	h.run(time.Second + account.LeaseTime)
	return err == nil && slices.Contains(h.confirmed, ticket)
}

func padded(name ...any) account.Record {
	r := recordOf(ordertest.NewKey(name...))
	r.Contacts = slices.Repeat([]string{strings.Repeat("a", account.MaxContactSize)}, account.MaxContacts)
	return r
}

func TestKeyIsKeptInOneEncoding(t *testing.T) {
	changed, odd := ordertest.RSAKeyChange()
	poisoned := account.Record{ID: changed.ID, Key: odd}
	o := newOperator()
	o.offer(7, poisoned)
	if !o.offer(2, changed) {
		t.Error("after a liar's offer, an honest peer's statement is taken for a forgery")
	}
	if stored := account.Unmarshal(poisoned.Marshal()); !slices.Equal(stored.Key, changed.Key) {
		t.Error("a key that an earlier release stored is not mended")
	}
}

func TestWhatLiarsHavePassedOnStopsNoConfirmation(t *testing.T) {
	h := newHonest()
	for to := 1; to <= 5; to++ {
		for liar := 6; liar <= 7; liar++ {
			for n := range 8000 { // more than a budget
				h.operators[to].Receive(liar, account.Offer{Record: padded(to, liar, n)})
				if n%1000 == 0 {
					h.operators[to].step()
				}
			}
		}
	}
	h.run(2 * time.Minute)

	k := ordertest.NewKey("owner")
	if !h.confirms(h.operators[1].Register(k.SPKI, nil)) || !h.confirmsEnd(h.operators[2].End(k.Thumbprint, k.Deactivate(k.Thumbprint))) {
		t.Fatal("an honest front door cannot have its changes confirmed")
	}
	// An operator that lacks the ending gets it by asking, whatever is ahead of it in the feeds.
	rebuilt := h.operators[3]
	*rebuilt.store = ordertest.Accounts{}
	if rebuilt.step(); rebuilt.allows(k) != nil {
		t.Fatal("the disk was not lost")
	}
	if !h.confirms(rebuilt.Ask(k.Thumbprint)) || rebuilt.allows(k) == nil {
		t.Error("it does not learn of the deactivation")
	}
}

func TestFeedHasABudget(t *testing.T) {
	o, at := newOperator(), account.Cursor{}
	for pages := 0; ; pages++ {
		page := account.Page{Pull: account.Pull{Life: o.Life, Feed: account.Keys, After: at}, Next: account.Cursor{Change: at.Change + 1}}
		for n := range account.PageRecords {
			page.Records = append(page.Records, padded(pages, n))
		}
		o.Receive(7, page)
		if at = o.step().Cursors[account.Source{Peer: 7, Feed: account.Keys}]; at != page.Next {
			return
		}
		if pages > 8 {
			t.Fatal("a peer's feed has had 8 MB stored in one period")
		}
	}
}

func TestDoorStopsBeforeItsPeersWouldStopIt(t *testing.T) {
	o, peer := newOperator(), newOperator()
	for n, short := 0, false; ; n++ {
		r := padded(n)
		if _, err := o.Register(r.Key, r.Contacts); errors.Is(err, account.ErrFull) {
			if !short {
				t.Error("it was never short before it was full")
			}
			return
		}
		if short = o.IsShort(); !peer.offer(2, r) || !peer.offer(2, padded(n, "in its next period")) {
			t.Fatal("a peer has refused an honest front door")
		}
	}
}

func TestFalseClaimDelaysNoConfirmation(t *testing.T) {
	h, lookUps := newHonest(), 0
	h.liar = func(from int, m account.Addressed) {
		if offer, ok := m.Message.(account.Offer); ok {
			lookUps++
			offer.Record.Account = ordertest.NewKey("another").Thumbprint
			h.operators[from].Receive(m.To, account.Kept(offer))
		}
	}
	k := ordertest.NewKey("owner")
	if !h.confirms(h.operators[1].Register(k.SPKI, nil)) {
		t.Error("the account is not confirmed")
	}
	if h.run(time.Minute); lookUps > 6 || h.operators[1].allows(k) != nil {
		t.Errorf("after %d look-ups the key has %v", lookUps, h.operators[1].allows(k))
	}
}

func TestOnlyKeysInForceCloseAnAccount(t *testing.T) {
	for name, changes := range map[string][]policytest.Change{
		"evicted": {policytest.Evict(6), policytest.Evict(7), policytest.Admit(8), policytest.Admit(9)},
		"rekeyed": {policytest.Rotate(6), policytest.Rotate(7)},
	} {
		o, k := newOperator(), ordertest.NewKey(1)
		closed := account.Record{ID: k.Thumbprint, Closed: true}
		o.offer(6, closed)
		o.offer(7, closed)
		o.Follow(must(o.Policy.Amend(policytest.Amendment(o.Policy, changes...), 10)), 12)
		for from := 2; from <= 4; from++ {
			if o.offer(from, closed); (o.allows(k) != nil) != (from == 4) {
				t.Errorf("with two %s, and the word of %d in force: %v", name, from-1, o.allows(k))
			}
		}
	}
}

func TestARecordOfAnEarlierReleaseIsRead(t *testing.T) {
	k := ordertest.NewKey(1)
	r, stored := recordOf(k, k.Deactivate(k.Thumbprint)), wire.Writer{}
	r.Write(&stored)
	stored.U64(10) // when its end was learnt of
	stored.U64(3)
	if got := account.Unmarshal(stored); len(got.Ends) != 1 || got.Counted != 3 || account.Unmarshal(got.Marshal()).Counted != 3 {
		t.Errorf("it reads %+v", got)
	}
}

func TestAnswersHaveABudget(t *testing.T) {
	o := newOperator()
	answer := func(r account.Record) account.Record {
		o.Receive(7, account.Kept{Ticket: must(o.Ask(r.ID)), Record: r})
		o.step()
		return must(o.store.Record(r.ID))
	}
	for n := 0; len(answer(padded(n)).Contacts) > 0; n++ {
		if n > 2000 {
			t.Fatal("a peer's answers have had 7 MB stored in one period")
		}
	}
	open, closed := ordertest.NewKey("open"), ordertest.NewKey("closed")
	if answer(recordOf(open)).Key == nil || answer(recordOf(closed, closed.Deactivate(closed.Thumbprint))).Key != nil {
		t.Error("a bare key is refused, or a statement is still stored")
	}
}

func TestLargeStoreSlowsOnlyTheDoorsThatTakeMost(t *testing.T) {
	o, next := newOperator(), 0
	o.Large = true
	flood := func(door int) (stored int) {
		for ; o.offer(door, padded(next)); next++ {
			stored++
		}
		return stored
	}
	whole := flood(7)
	for period := range time.Duration(3) {
		o.Tick((period + 1) * o.Policy.Period)
		if stored := flood(7); stored == 0 || stored > whole/100+1 {
			t.Fatalf("a liar has %d records stored in a period, and at first had %d", stored, whole)
		}
	}
	for range whole / 10 {
		if next++; !o.offer(2, padded(next)) {
			t.Fatal("an honest door has no more than the liar")
		}
	}
}

func TestShortDiskTakesLittleFromEachDoor(t *testing.T) {
	o := newOperator()
	o.Cramped = true
	for n := 0; o.offer(7, padded(n)); n++ {
		if n > 100 {
			t.Fatal("a peer has had 300 kB stored in one period")
		}
	}
	if !o.offer(2, recordOf(ordertest.NewKey("owner"))) {
		t.Error("an honest door is refused too")
	}
}

func TestANewcomersCopyIsCompleteOnlyOnceItIsInForce(t *testing.T) {
	p, store := newOperator().Policy, new(ordertest.Accounts)
	p = must(p.Amend(policytest.Amendment(p, policytest.Evict(7), policytest.Admit(8)), 10))
	o := operator{account.New(account.Config{Policy: p, Self: 8, Storage: store}), store}
	for i, next := range []uint64{11, 12} {
		o.Tick(time.Duration(i) * time.Hour)
		o.Follow(p, next)
		for peer := 1; peer <= 4; peer++ {
			for _, feed := range []account.Feed{account.Endings, account.Keys} {
				o.Receive(peer, account.Page{Pull: account.Pull{Feed: feed, Sent: time.Duration(i) * time.Hour}})
			}
		}
		if copied := o.step().Copied; copied != (next == 12) {
			t.Errorf("in batch %d, copied is %v", next, copied)
		}
	}
}
