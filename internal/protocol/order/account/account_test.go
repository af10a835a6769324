package account_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/policy"
)

// An operator is number 1 of seven.
type operator struct {
	*account.Machine
	store *ordertest.Accounts
}

func newOperator() operator {
	p, _ := policytest.New(policy.Policy{Capacity: 1000}, 7)
	store := new(ordertest.Accounts)
	return operator{account.New(account.Config{Policy: p, Self: 1, Life: 7, Storage: store}), store}
}

func (o operator) step() account.Ready {
	ready := o.Ready()
	o.store.Commit(o.Life, ready)
	return ready
}

// offer reports whether the operator says that it has kept a record.
func (o operator) offer(from int, r account.Record) bool {
	o.Receive(from, account.Offer{Record: r})
	return slices.ContainsFunc(o.step().Send, func(m account.Addressed) bool {
		_, kept := m.Message.(account.Kept)
		return kept
	})
}

func (o operator) allows(k *ordertest.Key) error {
	a, _ := account.ByKey(o.store, k.Thumbprint)
	return a.Allows(k.Thumbprint)
}

func recordOf(k *ordertest.Key, ends ...account.End) account.Record {
	return account.Record{ID: k.Thumbprint, Key: k.SPKI, Ends: ends}
}

func TestKeyWithTwoSuccessorsClosesTheAccountInEitherOrder(t *testing.T) {
	first, second, thief := ordertest.NewKey(1), ordertest.NewKey(2), ordertest.NewKey(3)
	ends := []account.End{first.ChangeTo(first.Thumbprint, second), first.ChangeTo(first.Thumbprint, thief)}
	for i := range ends {
		o := newOperator()
		o.offer(2, recordOf(first, ends[i]))
		if _, err := o.End(first.Thumbprint, ends[1-i]); !errors.Is(err, account.ErrReplaced) {
			t.Errorf("as a front door it says %v to a second change", err)
		}
		o.offer(3, recordOf(first, ends[1-i]))
		for _, k := range []*ordertest.Key{first, second, thief} {
			if o.allows(k) == nil {
				t.Error("a key still acts for the account")
			}
		}
	}
}

func TestDeactivationWithNoStatementNeedsThreePeers(t *testing.T) {
	o, k := newOperator(), ordertest.NewKey(1)
	for i, from := range []int{2, 2, 3, 4} {
		o.offer(from, account.Record{ID: k.Thumbprint, Closed: true, Closers: 0xfe})
		if closed := o.allows(k) != nil; closed != (i == 3) {
			t.Errorf("after %d offers, closed is %v", i+1, closed)
		}
	}
}

func TestPeerCannotMakeAKeyLocal(t *testing.T) {
	o, k := newOperator(), ordertest.NewKey(1)
	o.offer(2, account.Record{ID: k.Thumbprint, Key: k.SPKI, Local: true, Account: ordertest.NewKey(2).Thumbprint})
	if r, _ := o.store.Record(k.Thumbprint); r.Key == nil || r.Local || r.Account != "" {
		t.Errorf("got %+v", r)
	}
}

func TestPeerHasABudgetOfRecords(t *testing.T) {
	o, k := newOperator(), ordertest.NewKey(1)
	long := recordOf(k)
	long.Contacts = slices.Repeat([]string{string(make([]byte, account.MaxContactSize))}, account.MaxContacts)
	for long.Revision = 1; o.offer(2, long); long.Revision++ {
		if long.Revision > 10_000 {
			t.Fatal("a peer has had 30 MB stored in one period")
		}
	}
	if !o.offer(3, recordOf(ordertest.NewKey(2))) {
		t.Error("another peer is refused too")
	}
	if o.Tick(o.Policy.Period); !o.offer(2, long) {
		t.Error("the budget does not come back")
	}
}

func TestAnswerFromAnEarlierLifeIsNoRecovery(t *testing.T) {
	o := newOperator()
	for _, life := range []uint64{o.Life - 1, o.Life} {
		for peer := 2; peer <= 5; peer++ {
			if o.step().Recovered {
				t.Fatalf("it has recovered before peer %d answers in life %d", peer, life)
			}
			o.Receive(peer, account.Page{Pull: account.Pull{Life: life, Feed: account.Endings}})
		}
	}
	if !o.step().Recovered {
		t.Error("four peers are not enough")
	}
}

func TestLongFeedIsCopiedToItsEndBeforeItCounts(t *testing.T) {
	o, peer := newOperator(), newOperator()
	for i := range 2*account.PageRecords + 1 {
		k := ordertest.NewKey(i)
		peer.offer(2, recordOf(k, k.Deactivate(k.Thumbprint)))
	}
	for ready := o.step(); !ready.Recovered; ready = o.step() {
		for _, m := range ready.Send {
			if pull := m.Message.(account.Pull); m.To <= 5 {
				records, next, _ := peer.store.Changes(pull.Feed, pull.After)
				o.Receive(m.To, account.Page{Pull: pull, Records: records, Next: next})
			}
		}
	}
	if o.allows(ordertest.NewKey(2*account.PageRecords)) == nil {
		t.Error("it has recovered without the last page")
	}
}

func TestACopyThatStopsAtTheBudgetIsNotComplete(t *testing.T) {
	o, peer := newOperator(), newOperator()
	o.Cramped = true // so that a few pages spend a budget
	var ids []string
	for i := range 10 * account.PageRecords {
		k := ordertest.NewKey(i)
		peer.offer(2, recordOf(k))
		ids = append(ids, k.Thumbprint)
	}
	var now time.Duration
	for ready := o.step(); !ready.Copied; ready = o.step() {
		for _, m := range ready.Send {
			if pull, ok := m.Message.(account.Pull); ok && m.To <= 5 {
				records, next, _ := peer.store.Changes(pull.Feed, pull.After)
				o.Receive(m.To, account.Page{Pull: pull, Records: records, Next: next})
			}
		}
		if now += o.Policy.Period / 20; now > 10*o.Policy.Period {
			t.Fatal("the copy never ends")
		}
		o.Tick(now)
	}
	for _, id := range ids {
		if r, _ := o.store.Record(id); r.Key == nil || now < o.Policy.Period {
			t.Fatalf("it is said to be complete after %v, and has %+v", now, r)
		}
	}
}

func FuzzPacket(f *testing.F) {
	k, next := ordertest.NewKey(1), ordertest.NewKey(2)
	var all wire.Writer
	for _, m := range []account.Message{
		account.Offer{Record: recordOf(k, k.ChangeTo(k.Thumbprint, next))}, account.Kept{Record: recordOf(k)}, account.Pull{Feed: account.Keys},
		claimOf(k, next), account.Promise{Given: true},
		account.Page{Pull: account.Pull{Life: 7}, Records: []account.Record{recordOf(next, next.Deactivate(k.Thumbprint))}},
	} {
		m.Write(&all)
		f.Add([]byte(all))
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		o, bystander := newOperator(), ordertest.NewKey("never signs")
		o.offer(3, recordOf(bystander))
		messages, _ := account.Parse(packet)
		for _, m := range messages {
			o.Receive(2, m)
		}
		if o.step(); o.allows(bystander) != nil {
			t.Error("one peer has ended an account")
		}
	})
}

func TestFloodOfOffersCostsLittle(t *testing.T) {
	o, k := newOperator(), ordertest.NewKey(1)
	forged := recordOf(k, ordertest.NewKey(2).Deactivate(k.Thumbprint))
	for range 10_000 {
		o.Receive(2, account.Offer{Record: forged})
		o.Receive(3, account.Offer{Record: recordOf(k)})
	}
	if answers := len(o.step().Send); answers > 2000 {
		t.Errorf("%d answers in one step", answers)
	}
	if ended := recordOf(k, k.Deactivate(k.Thumbprint)); o.offer(2, ended) || !o.offer(3, ended) {
		t.Error("the forger's statements are still read, or another peer's are not")
	}
}

func TestRecallCountsOnlyThoseThatHaveTheRecord(t *testing.T) {
	k := ordertest.NewKey(1)
	ended := recordOf(k, k.Deactivate(k.Thumbprint))
	for _, last := range []account.Record{{ID: k.Thumbprint}, recordOf(k), ended} {
		o := newOperator()
		o.offer(2, ended)
		ticket, _ := o.Recall(k.Thumbprint)
		for i, r := range []account.Record{ended, ended, ended, last} {
			o.Receive(2+i, account.Kept{Ticket: ticket, Record: r})
		}
		o.step()
		o.Tick(max(time.Second, time.Duration(len(last.Ends))*account.LeaseTime))
		if ready := o.step(); len(ready.Confirmed) != len(last.Ends) || len(ready.Failed) != 1-len(last.Ends) {
			t.Errorf("when the fifth has %+v: %d are confirmed and %d have failed", last, len(ready.Confirmed), len(ready.Failed))
		}
	}
}

func TestEndingIsStoredOnlyOnceAPeerHasAnswered(t *testing.T) {
	o, k := newOperator(), ordertest.NewKey(1)
	o.offer(2, recordOf(k))
	end := k.ChangeTo(k.Thumbprint, ordertest.NewKey(2))
	ticket, _ := o.End(k.Thumbprint, end)
	for peer := 2; peer <= 5; peer++ {
		o.Receive(peer, account.Promise{Ticket: ticket, Given: true})
	}
	if o.step(); o.allows(k) != nil {
		t.Error("the disk has an ending that may never have left")
	}
	if _, err := o.End(k.Thumbprint, k.ChangeTo(k.Thumbprint, ordertest.NewKey(3))); !errors.Is(err, account.ErrReplaced) {
		t.Errorf("it says %v to a second change", err)
	}
	o.Receive(2, account.Kept{Ticket: ticket, Record: recordOf(k)})
	if o.step(); o.allows(k) == nil {
		t.Error("the disk lacks an ending that has left")
	}
}

func TestFirstContactsAgreeInEitherOrder(t *testing.T) {
	k, contacts := ordertest.NewKey(1), []string{"mailto:a@a.test", "mailto:b@a.test"}
	for i := range contacts {
		o := newOperator()
		o.offer(2, account.Record{ID: k.Thumbprint, Key: k.SPKI, Contacts: contacts[i : i+1]})
		o.offer(3, account.Record{ID: k.Thumbprint, Key: k.SPKI, Contacts: contacts[1-i : 2-i]})
		if r, _ := o.store.Record(k.Thumbprint); !slices.Equal(r.Contacts, contacts[1:]) {
			t.Errorf("it has %v", r.Contacts)
		}
	}
}

// handOver has a front door offer an account's change to a key.
func (o operator) handOver(from, to *ordertest.Key) error {
	o.offer(2, recordOf(from))
	_, err := o.End(from.Thumbprint, from.ChangeTo(from.Thumbprint, to))
	return err
}

func TestDoorHandsAKeyToOneAccount(t *testing.T) {
	o, key := newOperator(), ordertest.NewKey("new")
	if first, second := o.handOver(ordertest.NewKey(1), key), o.handOver(ordertest.NewKey(2), key); first != nil || !errors.Is(second, account.ErrTaken) {
		t.Errorf("it says %v and %v", first, second)
	}
	if err := o.handOver(ordertest.NewKey(3), ordertest.NewKey(1)); !errors.Is(err, account.ErrTaken) {
		t.Errorf("to a key that is an account's it says %v", err)
	}
}

// This test and the next show limits that docs/design/threat-model.md states.
//
// The door has given the account's URL as that of an authorization, which the client gives up.
func TestALyingDoorCanCloseAnAccount(t *testing.T) {
	o, k := newOperator(), ordertest.NewKey(1)
	o.offer(2, recordOf(k, account.End{Signed: k.Sign(account.Path+k.Thumbprint, `{"status":"deactivated"}`)}))
	if err := o.allows(k); !errors.Is(err, account.ErrDeactivated) {
		t.Errorf("got %v", err)
	}
}

// The door has given another account's URL as the client's, which its next key change then names.
func TestAFalseLocationClosesAnAccount(t *testing.T) {
	o, k, next := newOperator(), ordertest.NewKey(1), ordertest.NewKey(2)
	o.offer(2, recordOf(k, k.ChangeTo(ordertest.NewKey("other").Thumbprint, next)))
	if err := o.allows(next); !errors.Is(err, account.ErrDeactivated) {
		t.Errorf("got %v", err)
	}
}
