package account_test

import (
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
)

func claimOf(from, to *ordertest.Key) account.Claim {
	outer, _ := jws.Parse(from.ChangeTo(from.Thumbprint, to).Signed)
	return account.Claim{Signed: outer.Unverified()}
}

func (o operator) promises(from int, c account.Claim) bool {
	o.Receive(from, c)
	return slices.ContainsFunc(o.step().Send, func(m account.Addressed) bool {
		p, ok := m.Message.(account.Promise)
		return ok && p.Given
	})
}

func TestAKeyIsPromisedToOneAccountForGood(t *testing.T) {
	o, key, first, second := newOperator(), ordertest.NewKey("new"), ordertest.NewKey(1), ordertest.NewKey(2)
	forged := claimOf(second, key)
	forged.Signed[len(forged.Signed)-10] ^= 1
	if o.promises(2, forged) || !o.promises(3, claimOf(first, key)) {
		t.Fatal("a forged claim counts")
	}
	stored, _ := o.store.Record(key.Thumbprint)
	if read := account.Unmarshal(stored.Marshal()); read.Promised != first.Thumbprint {
		t.Errorf("the disk has %+v", read)
	}
	o.Machine = account.New(o.Config)
	if o.promises(2, claimOf(second, key)) || !o.promises(2, claimOf(first, key)) {
		t.Error("a restart has changed the promise")
	}
	if a, _ := account.ByKey(o.store, key.Thumbprint); a.Exists() {
		t.Errorf("a claim alone has made %+v", a)
	}
}

func TestALiarThatRegistersTheNewKeyStopsNoChange(t *testing.T) {
	o, key := newOperator(), ordertest.NewKey("new")
	if o.offer(2, recordOf(key)); !o.promises(3, claimOf(ordertest.NewKey(1), key)) {
		t.Error("the claim is refused")
	}
}

func TestAKeyChangeLeavesOnlyWithFivePromises(t *testing.T) {
	for _, given := range []int{3, 4} {
		o, k := newOperator(), ordertest.NewKey(1)
		o.offer(2, recordOf(k))
		ticket, _ := o.End(k.Thumbprint, k.ChangeTo(k.Thumbprint, ordertest.NewKey(2)))
		o.Receive(7, account.Kept{Ticket: ticket, Record: recordOf(k)}) // a lie
		for i := range 6 {
			o.Receive(2+i, account.Promise{Ticket: ticket, Given: i < given})
		}
		ready := o.step()
		left := slices.ContainsFunc(ready.Send, func(m account.Addressed) bool {
			offer, ok := m.Message.(account.Offer)
			return ok && len(offer.Record.Ends) > 0
		})
		if left != (given == 4) || left == slices.Contains(ready.Taken, ticket) || o.allows(k) != nil {
			t.Errorf("with %d peers' promises: the change has left: %v; taken: %v; the old key: %v", given, left, ready.Taken, o.allows(k))
		}
	}
}

// The change has not left its door, so the door that took the other end could not see it.
func TestNoPromiseForAChangeThatWouldCloseTheAccount(t *testing.T) {
	old, held, other := ordertest.NewKey(1), ordertest.NewKey(2), ordertest.NewKey(3)
	o := newOperator()
	o.offer(2, recordOf(old, old.ChangeTo(old.Thumbprint, other)))
	if o.promises(3, claimOf(old, held)) {
		t.Error("a key that has a successor is promised a second")
	}
	if !o.promises(3, claimOf(old, other)) {
		t.Error("the same change is refused at a second door")
	}
}
