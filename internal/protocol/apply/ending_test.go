package apply_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func (l *log) ending(e *ending.Ending) seal.Item {
	return sealtest.Wrap(l.Policy(), e.Request(l.Batch()))
}

// signedBy returns an item as if an account key had signed it.
func (l *log) signedBy(key int, it seal.Item) seal.Item {
	it.Request.Account = sealtest.Account(key).SPKI
	it.ID = it.Request.ID(l.Policy())
	return it
}

func TestAnEndingVoidsEarlierYesesToAnyOtherThatNamesItsKeys(t *testing.T) {
	for name, test := range map[string]struct {
		second *ending.Ending
		want   apply.Fate
	}{
		"the same":                    {sealtest.Change(1, 1, 2), apply.Short},
		"another change of the key":   {sealtest.Change(1, 1, 3), apply.Short},
		"a deactivation by the key":   {sealtest.Deactivation(1, 1), apply.Short},
		"another's change to the new": {sealtest.Change(3, 3, 2), apply.Short},
		"another's change to the old": {sealtest.Change(3, 3, 1), apply.Short},
		"the new key's as its own":    {sealtest.Deactivation(2, 2), apply.Short},
		"a stranger's change":         {sealtest.Change(3, 3, 4), apply.Entered},
		"a stranger's deactivation":   {sealtest.Deactivation(3, 3), apply.Entered},
	} {
		t.Run(name, func(t *testing.T) {
			first := sealtest.Change(1, 1, 2)
			l := newLog(t, policy.Policy{})
			l.expect(all(l.seal(l.ending(first)), l.seal(l.ending(test.second))), apply.Entered, test.want)

			l = newLog(t, policy.Policy{})
			late := l.seal(l.ending(test.second))
			l.expect(all(l.seal(l.ending(first))), apply.Entered)
			l.slice()
			l.expect(all(late), test.want)
		})
	}
}

func TestYesesThatHaveSeenAnEndingCount(t *testing.T) {
	l := newLog(t, policy.Policy{})
	old := l.seal(l.item(0)) // It keeps the ending among the slices that some endorser has not seen.
	l.expect(all(l.seal(l.ending(sealtest.Change(1, 1, 2)))), apply.Entered)
	l.expect(all(old, l.seal(l.ending(sealtest.Change(1, 2, 3)))), apply.Entered, apply.Entered)
}

func TestAnEndingVoidsEarlierYesesToWhatItsKeySigned(t *testing.T) {
	order := func(l *log, made, finalized int) seal.Item {
		it := l.item(1)
		it.Request.Method = request.ACME
		if it = l.signedBy(made, it); finalized != made {
			it.Signer = sealtest.Account(finalized).Thumbprint
		}
		return it
	}
	for name, test := range map[string]struct {
		item func(*log) seal.Item
		want apply.Fate
	}{
		"a request":                         {func(l *log) seal.Item { return l.signedBy(1, l.item(1)) }, apply.Short},
		"an order":                          {func(l *log) seal.Item { return order(l, 1, 1) }, apply.Short},
		"an order that an earlier key made": {func(l *log) seal.Item { return order(l, 0, 1) }, apply.Short},
		"a revocation":                      {func(l *log) seal.Item { return l.signedBy(1, l.revocation(0, 256, false)) }, apply.Short},
		"a stranger's request":              {func(l *log) seal.Item { return l.signedBy(3, l.item(1)) }, apply.Entered},
		"a mending": {func(l *log) seal.Item {
			it := l.signedBy(1, l.item(1))
			it.Related = sealtest.Entries(l.enter(it))
			return it
		}, apply.Entered},
		"a revocation by its certificate's key": {func(l *log) seal.Item {
			it := l.revocation(0, 256, false)
			it.Request.Key = sealtest.Account(1).SPKI
			return l.signedBy(1, it)
		}, apply.Entered},
	} {
		for _, e := range []*ending.Ending{sealtest.Change(0, 1, 2), sealtest.Deactivation(0, 1)} {
			t.Run(name, func(t *testing.T) {
				l := newLog(t, policy.Policy{})
				early := l.seal(test.item(l))
				l.expect(all(l.seal(l.ending(e)), early), apply.Entered, test.want)

				l = newLog(t, policy.Policy{})
				early = l.seal(test.item(l))
				l.expect(all(l.seal(l.ending(e))), apply.Entered)
				l.expect(all(early), test.want)
			})
		}
	}
}

func TestAChangeVoidsNothingThatItsNewKeySigned(t *testing.T) {
	l := newLog(t, policy.Policy{})
	early := l.seal(l.signedBy(2, l.item(1)))
	l.expect(all(l.seal(l.ending(sealtest.Change(1, 1, 2))), early), apply.Entered, apply.Entered)
}

func TestEachDoorHasItsShareOfEndingsInAFullBatch(t *testing.T) {
	l := newLog(t, policy.Policy{Capacity: 3})
	l.expect(all(l.seal(l.item(0), l.item(1), l.item(2), l.item(3))), apply.Entered, apply.Entered, apply.Entered, apply.Full)
	keys := 0
	padded := func(change bool) seal.Item { // Only endorsers read a key.
		keys++
		e := &ending.Ending{Account: fmt.Sprintf("%043d", keys), Key: make([]byte, request.MaxKeySize)}
		if e.Thumbprint = e.Account; change {
			e.NextThumbprint = fmt.Sprintf("%043d", -keys)
		}
		return l.ending(e)
	}
	large := func() seal.Item { return padded(false) }
	for _, share := range []int{apply.ChangesShare, apply.EndingsShare} {
		for full := false; !full && l.ShareUsed(1) <= share; {
			var items []seal.Item
			for range 200 {
				items = append(items, padded(share == apply.ChangesShare))
			}
			full = slices.Contains(l.slice(l.seal(items...)).Fates[0], apply.Full)
		}
		next := ending.Of(padded(share == apply.ChangesShare).Request).Record(1)
		if left := share - l.ShareUsed(1); left < 0 || left >= next.Size() || l.HasRoomFor(next) {
			t.Fatalf("a door has %d bytes left of %d", left, share)
		}
	}
	over := &apply.Change{Rules: seal.CurrentRules, Number: l.Number() + 1, Time: l.Earliest(), Endings: []ending.Record{ending.Of(large().Request).Record(1)}}
	if _, err := l.Next(over); err == nil {
		t.Error("a peer's change can pass the share")
	}
	l.expect(all(l.seal(large()), l.sealAt(2, 5, large())), apply.Full, apply.Entered)
	l.close()
	l.expect(all(l.seal(large())), apply.Entered)
}

func TestHeadsAndWindowsCoverAllEndings(t *testing.T) {
	l := newLog(t, policy.Policy{})
	before := l.State
	change := *l.slice(l.seal(l.ending(sealtest.Change(1, 1, 2)))).Change
	chain := l.Endings()
	change.Endings = []ending.Record{sealtest.Change(1, 1, 3).Record(1)}
	forged := must(before.Next(&change))(t)
	if forged.Head().Hash() == l.Head().Hash() {
		t.Error("a peer can replay a slice with another ending")
	}
	if change.Rules = seal.Rules0; func() error { _, err := before.Next(&change); return err }() == nil {
		t.Error("a slice under the first rules can have an ending, which its head would not cover")
	}

	for range 3 {
		l.close()
	}
	opening := l.Opening()
	if landed := must(apply.ParseOpening(l.Policy(), l.Window(), opening))(t); landed.Endings() != chain || chain.Count != 1 {
		t.Errorf("a leap finds the endings %v, want %v", landed.Endings(), chain)
	}
	for i := range opening {
		opening[i] ^= 1
		if landed, err := apply.ParseOpening(l.Policy(), l.Window(), opening); err == nil && landed.Endings() != chain {
			t.Fatalf("a peer can change the endings by byte %d of an opening", i)
		}
		opening[i] ^= 1
	}
}
