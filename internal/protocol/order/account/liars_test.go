package account_test

import (
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/request"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// honest is operators 1 to 5 on a perfect network. The other two are silent.
type honest struct {
	operators [6]operator
	now       time.Duration
	confirmed []account.Ticket
}

func newHonest() *honest {
	h := new(honest)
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

func padded(name ...any) account.Record {
	r := recordOf(ordertest.NewKey(name...))
	r.Contacts.URLs = slices.Repeat([]string{strings.Repeat("a", account.MaxContactSize)}, account.MaxContacts)
	return r
}

func TestKeyIsKeptInOneEncoding(t *testing.T) {
	der := must(x509.MarshalPKIXPublicKey(&rsa.PublicKey{N: new(big.Int).Lsh(big.NewInt(3), 2046), E: 65537}))
	odd := append(slices.Clone(der), 5, 0) // a NULL after the bit string
	odd[3] += 2
	o, id := newOperator(), must(request.Thumbprint(der))
	if o.offer(7, account.Record{ID: id, Key: odd}); !slices.Equal(must(o.store.Record(id)).Key, der) {
		t.Error("a liar has chosen the encoding")
	}
	stored := wire.Writer(id)
	if stored.Bytes(odd); !slices.Equal(account.Unmarshal(stored).Key, der) {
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
	if !h.confirms(h.operators[1].Register(k.SPKI, account.Contacts{})) || !h.confirms(h.operators[2].SetContacts(k.SPKI, updated(k, 0, "mailto:a@a.test").Contacts)) {
		t.Fatal("an honest front door cannot have its changes confirmed")
	}
	// An operator that lacks the contacts gets them by asking, whatever is ahead of it in the feeds.
	rebuilt := h.operators[3]
	*rebuilt.store = ordertest.Accounts{}
	if rebuilt.step(); rebuilt.has(k).Key != nil {
		t.Fatal("the disk was not lost")
	}
	if !h.confirms(rebuilt.Ask(k.Thumbprint)) || rebuilt.has(k).Contacts.URLs == nil {
		t.Error("it does not learn of the contacts")
	}
}

func TestFeedHasABudget(t *testing.T) {
	o, at := newOperator(), account.Cursor{}
	for pages := 0; ; pages++ {
		page := account.Page{Pull: account.Pull{Life: o.Life, After: at}, Next: account.Cursor{Change: at.Change + 1}}
		for n := range account.PageRecords {
			page.Records = append(page.Records, padded(pages, n))
		}
		o.Receive(7, page)
		if at = o.step().Cursors[7]; at != page.Next {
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

func TestAnswersHaveABudget(t *testing.T) {
	o := newOperator()
	answer := func(r account.Record) account.Record {
		o.Receive(7, account.Kept{Ticket: must(o.Ask(r.ID)), Record: r})
		o.step()
		return must(o.store.Record(r.ID))
	}
	for n := 0; len(answer(padded(n)).Contacts.URLs) > 0; n++ {
		if n > 2000 {
			t.Fatal("a peer's answers have had 7 MB stored in one period")
		}
	}
	k := ordertest.NewKey("owner")
	if r := answer(updated(k, 0, "mailto:a@a.test")); r.Key == nil || r.Contacts.Signed != nil {
		t.Error("a bare key is refused, or contacts are still stored")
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
			o.Receive(peer, account.Page{Pull: account.Pull{Sent: time.Duration(i) * time.Hour}})
		}
		if copied := o.step().Copied; copied != (next == 12) {
			t.Errorf("in batch %d, copied is %v", next, copied)
		}
	}
}

// Otherwise two keys that were stolen, and one that is stolen after their replacement, could close any account.
func TestOnlyKeysInForceCloseAnAccount(t *testing.T) {
	for name, changes := range map[string][]policytest.Change{
		"evicted": {policytest.Evict(6), policytest.Evict(7), policytest.Admit(8), policytest.Admit(9)},
		"rekeyed": {policytest.Rotate(6), policytest.Rotate(7)},
	} {
		o, id := newOperator(), ordertest.NewKey(1).Thumbprint
		closesAfter := func(from int) bool {
			o.Poll(id)
			o.Receive(from, account.Reply{ID: id, Stance: account.Stance{Kind: account.Deactivated}})
			return account.Vouch(o.Keys, o.Policy, o.Poll, ending.Unsigned(id, id))
		}
		closesAfter(6)
		closesAfter(7)
		o.Follow(must(o.Policy.Amend(policytest.Amendment(o.Policy, changes...), 10)), 12)
		for from := 2; from <= 4; from++ {
			if closesAfter(from) != (from == 4) {
				t.Errorf("with two %s, the word of %d in force closes it: %t", name, from-1, from != 4)
			}
		}
	}
}
