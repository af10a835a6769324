package account_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/ending/endingtest"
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
	o := operator{account.New(account.Config{Policy: p, Self: 1, Life: 7, Storage: store, Keys: ordertest.NewKeeper()}), store}
	o.Clock, o.LoneCopies = today, true // A peer can then have the most stored.
	return o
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

func recordOf(k *ordertest.Key) account.Record { return account.Record{ID: k.Thumbprint, Key: k.SPKI} }

// today is every operator's clock.
var today = time.Unix(1_800_000_000, 0)

// updated returns a key's record with contacts that it has signed so many seconds from today.
func updated(k *ordertest.Key, seconds int, urls ...string) account.Record {
	return account.Record{ID: k.Thumbprint, Key: k.SPKI, Contacts: k.Contacts(ending.PathAccount+k.Thumbprint, today.Add(time.Duration(seconds)*time.Second), urls...)}
}

func (o operator) has(k *ordertest.Key) account.Record { return must(o.store.Record(k.Thumbprint)) }

func TestPeerCannotMakeAKeyLocalOrEndIt(t *testing.T) {
	o, k := newOperator(), ordertest.NewKey(1)
	o.offer(2, account.Record{ID: k.Thumbprint, Key: k.SPKI, Local: true, Old: &account.Old{Closed: true}})
	if r, _ := o.store.Record(k.Thumbprint); r.Key == nil || r.Local || r.Old != nil {
		t.Errorf("got %+v", r)
	}
}

func TestPeerHasABudgetOfRecords(t *testing.T) {
	o, n := newOperator(), 0
	for ; o.offer(2, padded(n)); n++ {
		if n > 10_000 {
			t.Fatal("a peer has had 30 MB stored in one period")
		}
	}
	if !o.offer(3, recordOf(ordertest.NewKey("other"))) {
		t.Error("another peer is refused too")
	}
	if o.Tick(o.Policy.Period); !o.offer(2, padded(n)) {
		t.Error("the budget does not come back")
	}
}

func TestAnswerFromAnEarlierLifeIsNoRecovery(t *testing.T) {
	o := newOperator()
	for _, life := range []uint64{o.Life - 1, o.Life} {
		for peer := 2; peer <= 5; peer++ {
			if o.step().Copied {
				t.Fatalf("it has recovered before peer %d answers in life %d", peer, life)
			}
			o.Receive(peer, account.Page{Pull: account.Pull{Life: life}})
		}
	}
	if !o.step().Copied {
		t.Error("four peers are not enough")
	}
}

func TestLongFeedIsCopiedToItsEndBeforeItCounts(t *testing.T) {
	o, peer := newOperator(), newOperator()
	for i := range 2*account.PageRecords + 1 {
		k := ordertest.NewKey(i)
		peer.offer(2, recordOf(k))
	}
	for ready := o.step(); !ready.Copied; ready = o.step() {
		for _, m := range ready.Send {
			if pull := m.Message.(account.Pull); m.To <= 5 {
				records, next, _ := peer.store.Changes(pull.After)
				o.Receive(m.To, account.Page{Pull: pull, Records: records, Next: next})
			}
		}
	}
	if o.has(ordertest.NewKey(2*account.PageRecords)).Key == nil {
		t.Error("it has recovered without the last page")
	}
}

func TestAPageHasSeveralReadsUnlessTheyAreLarge(t *testing.T) {
	for size, want := range map[int][]int{100: {1024, 513}, 4096: {256, 256, 256, 256, 256, 256, 1}} {
		o, at := newOperator(), account.Cursor{}
		var records []account.Record
		for i := range 6*account.PageRecords + 1 {
			records = append(records, account.Record{ID: fmt.Sprintf("%043d", i), Key: make([]byte, size)})
		}
		o.store.Commit(1, account.Ready{Records: records})
		for _, count := range want {
			o.Receive(2, account.Pull{After: at})
			var page account.Page
			for _, m := range o.step().Send {
				if sent, ok := m.Message.(account.Page); ok {
					page = sent
				}
			}
			if at = page.Next; len(page.Records) != count {
				t.Fatalf("with keys of %d bytes a page has %d records, want %d", size, len(page.Records), count)
			}
		}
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
				records, next, _ := peer.store.Changes(pull.After)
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
		account.Offer{Record: updated(k, 0, "mailto:a@a.test")}, account.Kept{Record: recordOf(k)}, account.Pull{},
		account.Question{ID: k.Thumbprint}, account.Reply{ID: k.Thumbprint, Stance: account.Stance{Kind: account.Backs, Next: next.Thumbprint}},
		account.Page{Pull: account.Pull{Life: 7}, Records: []account.Record{recordOf(next)}},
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
		if o.step(); o.has(bystander).Contacts.URLs != nil {
			t.Error("one peer has given an account contacts")
		}
	})
}

func TestFloodOfOffersCostsLittle(t *testing.T) {
	o, k := newOperator(), ordertest.NewKey(1)
	forged := updated(ordertest.NewKey(2), 0)
	forged.ID, forged.Key = k.Thumbprint, k.SPKI
	for range 10_000 {
		o.Receive(2, account.Offer{Record: forged})
		o.Receive(3, account.Offer{Record: recordOf(k)})
	}
	if answers := len(o.step().Send); answers > 2000 {
		t.Errorf("%d answers in one step", answers)
	}
	if genuine := updated(k, 0); o.offer(2, genuine) || !o.offer(3, genuine) {
		t.Error("the forger's contacts are still read, or another peer's are not")
	}
}

func TestRecallCountsOnlyThoseThatHaveTheRecord(t *testing.T) {
	k := ordertest.NewKey(1)
	whole := updated(k, 0, "mailto:a@a.test")
	for i, last := range []account.Record{{ID: k.Thumbprint}, recordOf(k), whole} {
		o := newOperator()
		o.offer(2, whole)
		ticket, _ := o.Recall(k.Thumbprint)
		for i, r := range []account.Record{whole, whole, whole, last} {
			o.Receive(2+i, account.Kept{Ticket: ticket, Record: r})
		}
		o.Tick(time.Second)
		if ready := o.step(); len(ready.Confirmed) != i/2 || len(ready.Failed) != 1-i/2 {
			t.Errorf("when the fifth has %+v: %d are confirmed and %d have failed", last, len(ready.Confirmed), len(ready.Failed))
		}
	}
}

func TestAKeyThatTheLogHasGivenAwayIsNoAccount(t *testing.T) {
	keys, first, second := ordertest.NewKeeper(), ordertest.NewKey(1), ordertest.NewKey(2)
	keys.Commit(1, account.Ready{Records: []account.Record{recordOf(first), recordOf(second)}})
	keys.Add(first.ChangeTo(first.Thumbprint, second))
	if own := must(account.ByID(keys, second.Thumbprint)); own.Exists() {
		t.Error("its registration counts")
	}
	if a := must(account.ByKey(keys, second.Thumbprint)); a.ID != first.Thumbprint || a.Allows(second.Thumbprint) != nil || a.Allows(first.Thumbprint) == nil {
		t.Errorf("it has the account %+v", a)
	}
}

// A client signs the same payload to give an authorization up. That does not close its account, unless the
// door has given the account's URL for it. docs/design/threat-model.md states that limit.
func TestALyingDoorCanCloseAnAccount(t *testing.T) {
	k := ordertest.NewKey(1)
	for path, closes := range map[string]bool{"/acme/authz/0/0": false, ending.PathAccount + k.Thumbprint: true} {
		if _, err := ending.Read(k.SPKI, k.Sign(path, `{"status":"deactivated"}`)); (err == nil) != closes {
			t.Errorf("for %s: %v", path, err)
		}
	}
}

// A lying door has given another account's URL as the client's, which its next key change then names.
func TestAFalseLocationClosesNoAccount(t *testing.T) {
	k := ordertest.NewKey(1)
	if ending.Judge(endingtest.New(), k.ChangeTo(ordertest.NewKey("other").Thumbprint, ordertest.NewKey(2))) == nil {
		t.Error("the log takes the change")
	}
}
