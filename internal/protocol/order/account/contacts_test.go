package account_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
)

func unsigned(k *ordertest.Key, revision uint64, urls ...string) account.Record {
	return account.Record{ID: k.Thumbprint, Key: k.SPKI, Contacts: account.Contacts{URLs: urls, Revision: revision}}
}

func registered(k *ordertest.Key, seconds int, urls ...string) account.Record {
	return account.Record{ID: k.Thumbprint, Key: k.SPKI, Contacts: k.Contacts(account.PathNewAccount, today.Add(time.Duration(seconds)*time.Second), urls...)}
}

func TestOneOperatorCannotRewriteContacts(t *testing.T) {
	k := ordertest.NewKey("owner")
	byAnother, relabelled, forOrder := updated(ordertest.NewKey("liar"), 9, "false"), updated(k, -9, "earlier"), updated(k, 9, "false")
	byAnother.ID, byAnother.Key, relabelled.Contacts.Date = k.Thumbprint, k.SPKI, today.Unix()+9
	forOrder.Contacts.Signed = k.Contacts("/acme/new-order", today.Add(9*time.Second), "false").Signed
	for name, lie := range map[string]account.Record{
		"with no signature":             unsigned(k, 1<<60, "false"),
		"with its own":                  byAnother,
		"with the owner's earlier call": updated(k, -9, "earlier"),
		"with that dated later":         relabelled,
		"with a registration":           registered(k, 9, "first"),
		"with a call of another kind":   forOrder,
		"with a nonce from next year":   updated(k, 365*86400, "ahead"),
	} {
		o := newOperator()
		o.offer(2, updated(k, 0, "true"))
		if o.offer(7, lie); !slices.Equal(o.has(k).Contacts.URLs, []string{"true"}) {
			t.Errorf("%s: the contacts are %v", name, o.has(k).Contacts.URLs)
		}
	}
	o, swapped := newOperator(), updated(k, 0, "true")
	swapped.Contacts.URLs = []string{"false"}
	if o.offer(7, swapped); !slices.Equal(o.has(k).Contacts.URLs, []string{"true"}) {
		t.Errorf("beside a true signature it takes %v", o.has(k).Contacts.URLs)
	}
}

func TestContactsAgreeInEitherOrder(t *testing.T) {
	k := ordertest.NewKey("owner")
	for _, pair := range [][2]account.Record{ // The first stands.
		{updated(k, 1, "a"), updated(k, 0, "z")},
		{updated(k, 0), registered(k, 1, "z")},
		{registered(k, 0, "a"), registered(k, 1, "z")},
		{registered(k, 0, "a"), recordOf(k)},
		{updated(k, 0, "a"), unsigned(k, 3, "z")},
	} {
		for i := range pair {
			o := newOperator()
			o.offer(2, pair[i])
			if o.offer(3, pair[1-i]); !slices.Equal(o.has(k).Contacts.URLs, pair[0].Contacts.URLs) {
				t.Errorf("of %v and %v it keeps %v", pair[i].Contacts.URLs, pair[1-i].Contacts.URLs, o.has(k).Contacts.URLs)
			}
		}
	}
}

func TestUnsignedContactsAreCopiedAndThreeCorrectThem(t *testing.T) {
	o, k := newOperator(), ordertest.NewKey("owner")
	o.offer(7, unsigned(k, 1<<60, "false"))
	ticket := must(o.Ask(k.Thumbprint))
	for i, from := range []int{2, 2, 3, 4} {
		o.Receive(from, account.Kept{Ticket: ticket, Record: unsigned(k, 3, "true")})
		if o.step(); (o.has(k).Contacts.URLs[0] == "true") != (i == 3) {
			t.Errorf("after %d answers it has %v", i+1, o.has(k).Contacts.URLs)
		}
	}
	if o.offer(7, registered(k, -9, "first")); o.has(k).Contacts.URLs[0] != "true" {
		t.Error("the owner's registration has undone its later change")
	}
}

func TestThePresentKeysContactsBeatAFormerKeys(t *testing.T) {
	keys, first, second := ordertest.NewKeeper(), ordertest.NewKey(1), ordertest.NewKey(2)
	keys.Add(first.ChangeTo(first.Thumbprint, second))
	a, bySecond := must(account.ByID(keys, first.Thumbprint)), recordOf(second)
	bySecond.Contacts = second.Contacts(ending.PathAccount+a.ID, today.Add(2*time.Second), "c")
	for _, step := range []struct {
		stored account.Record
		want   string
	}{{updated(first, 0, "a"), "a"}, {registered(second, 1, "b"), "a"}, {updated(second, 1, "its own"), "a"}, {bySecond, "c"}, {updated(first, 3, "thief"), "c"}} {
		keys.Commit(1, account.Ready{Records: []account.Record{step.stored}})
		if got := must(account.ContactsOf(keys, &a)).Contacts.URLs; got[0] != step.want {
			t.Errorf("after %v they are %v", step.stored.Contacts.URLs, got)
		}
	}
}

func TestTwoLiarsPlantNoContactsWhereThereIsNoRecord(t *testing.T) {
	for revision := range uint64(2) {
		o, k := newOperator(), ordertest.NewKey("owner")
		o.LoneCopies = false
		for _, liar := range []int{6, 7, 6, 7} {
			o.offer(liar, unsigned(k, revision, "false"))
		}
		if o.offer(2, recordOf(k)); o.has(k).Key == nil || o.has(k).Contacts.URLs != nil {
			t.Errorf("it has %+v", o.has(k))
		}
	}
}

// The liars come first, and the operator restarts between any two feeds.
func TestARebuiltOperatorCopiesUnsignedContactsFromThreeFeeds(t *testing.T) {
	for revision := range uint64(2) {
		o, k := newOperator(), ordertest.NewKey("owner")
		for i, peer := range []int{6, 7, 2, 3, 4} {
			theirs := unsigned(k, revision, map[bool]string{true: "true", false: "false"}[peer < 6])
			o.Machine = account.New(o.Config)
			o.Receive(peer, account.Page{Pull: account.Pull{Life: o.Life}, Records: []account.Record{theirs}})
			o.step()
			stored := o.has(k)
			stored = account.Unmarshal(stored.Marshal())
			o.store.Commit(o.Life, account.Ready{Records: []account.Record{stored}})
			if got := stored.Contacts.URLs; i < 4 && got != nil || i == 4 && !slices.Equal(got, []string{"true"}) {
				t.Errorf("after %d feeds it has %v", i+1, got)
			}
		}
	}
}

// Otherwise two keys that were stolen, and one that is stolen after their replacement, could set any old account's contacts.
func TestOnlyKeysInForceVouchForUnsignedContacts(t *testing.T) {
	o, k := newOperator(), ordertest.NewKey("owner")
	o.LoneCopies = false
	o.offer(6, unsigned(k, 1, "false"))
	o.offer(7, unsigned(k, 1, "false"))
	o.Follow(must(o.Policy.Amend(policytest.Amendment(o.Policy, policytest.Rotate(6), policytest.Rotate(7)), 10)), 12)
	if o.offer(2, unsigned(k, 1, "false")); o.has(k).Contacts.URLs != nil {
		t.Errorf("it has %v", o.has(k).Contacts.URLs)
	}
}

// The door has dated the owner's nonce ahead, and kept the call. docs/design/threat-model.md states that limit.
func TestALyingDoorCanHoldBackContactsThatTheOwnerHasSigned(t *testing.T) {
	o, k := newOperator(), ordertest.NewKey("owner")
	held := updated(k, 86400, "earlier")
	o.offer(2, updated(k, 0, "later"))
	for _, want := range []string{"later", "earlier", "latest"} {
		if o.offer(7, held); o.has(k).Contacts.URLs[0] != want {
			t.Errorf("they are %v, and not %s", o.has(k).Contacts.URLs, want)
		}
		if o.Clock = o.Clock.Add(24 * time.Hour); want == "earlier" {
			o.offer(2, updated(k, 86401, "latest"))
		}
	}
}
