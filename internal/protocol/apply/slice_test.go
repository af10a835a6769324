package apply_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func TestAnEntryNamesThoseWhoSaidYes(t *testing.T) {
	l := newLog(t, policy.Policy{})
	s := l.sealAt(4, 7, l.item(0), l.item(1))
	s.Endorsements[0].Yes, s.Endorsements[1].Yes, s.Endorsements[2].Yes = seal.Bitmap{}, seal.Bitmap{}, seal.Bitmap{}.With(1)
	records := l.expect(all(s), apply.Short, apply.Entered).Change.Records
	if r := records[0]; len(records) != 1 || r.ID != l.item(1).ID || r.Door != 4 || r.Index != 256 || r.Request.Proof != nil {
		t.Errorf("the records are %+v", records)
	}
	entry := must(mtc.ParseEntry(l.Entries()[0]))(t)
	if got := policy.Set(entry.Validators).String(); got != "3, 4, 5, 6, 7" || entry.Names[0] != "site1.test" || !entry.NotBefore.Equal(l.Policy().Start) {
		t.Errorf("the entry is %+v, by %s", entry, got)
	}
}

func TestWhenAYesCounts(t *testing.T) {
	for name, c := range map[string]struct {
		slices int64 // from the last slice, which is the 70th of batch 1
		clock  time.Duration
		want   apply.Fate
	}{
		"at the last slice":     {0, 0, apply.Entered},
		"at one to come":        {1, 0, apply.Short},
		"a minute back":         {-59, 0, apply.Entered},
		"further back":          {-60, 0, apply.Short},
		"five minutes ago":      {0, -apply.MaxSkew, apply.Entered},
		"longer ago":            {0, -apply.MaxSkew - time.Millisecond, apply.Short},
		"five minutes ahead":    {0, apply.MaxSkew, apply.Entered},
		"further in the future": {0, apply.MaxSkew + time.Millisecond, apply.Short},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLog(t, policy.Policy{})
			for l.close(); l.Number() <= 70; {
				l.slice()
			}
			s := l.seal(l.item(0))
			s.Endorsements[4].Slice, s.Endorsements[4].Clock = uint64(int64(l.Number())+c.slices), l.Earliest().Add(c.clock)
			l.expect(all(s), c.want)
		})
	}
}

func TestAYesFromBeforeTheCloseDoesNotCount(t *testing.T) {
	l := newLog(t, policy.Policy{})
	l.slice()
	l.close()
	s := l.seal(l.item(0))
	s.Endorsements[0].Slice--
	l.expect(all(s), apply.Short)
}

func TestAnEndorsementHasLapsedJustWhenItCannotCount(t *testing.T) {
	l := newLog(t, policy.Policy{})
	s := l.seal(l.item(0))
	for range l.Policy().Lapse() + 2 {
		c, parcels := l.propose(l.Earliest(), s)
		counts := must(apply.Slice(l.State, c, parcels, nil))(t).Fates[0][0] == apply.Entered
		if l.Lapsed(s.Endorsements[0]) == counts {
			t.Fatalf("after slice %d it counts: %v, and has lapsed too", l.Number(), counts)
		}
		l.slice()
	}
	old := l.seal(l.item(1)).Endorsements[0]
	l.decide(l.propose(l.Time().Add(apply.MaxSkew + time.Second)))
	closed := l.seal(l.item(2)).Endorsements[0]
	closed.Clock = l.Policy().Close(0)
	if !l.Lapsed(old) || l.Lapsed(closed) {
		t.Error("the time of a slice must end just the old endorsement")
	}
	if l.close(); !l.Lapsed(closed) {
		t.Error("an endorsement outlasts its batch")
	}
}

func TestARequestIsEnteredOnceForEachKnowingYes(t *testing.T) {
	l := newLog(t, policy.Policy{})
	first, rival, late := l.seal(l.item(0)), l.sealAt(2, 5, l.item(0)), l.sealAt(3, 5, l.item(0))
	l.expect(all(first, rival), apply.Entered, apply.Short)
	for l.Number() < l.Policy().Lapse()+2 {
		l.expect(all(first, late), apply.Short, apply.Short)
	}
	again := l.item(0)
	again.Related = sealtest.Entries(256)
	l.enter(again)
}

func TestAStampEndsWithTheNextBatch(t *testing.T) {
	l := newLog(t, policy.Policy{})
	second, third := l.item(0), l.item(1)
	l.close()
	l.enter(second)
	l.close()
	l.expect(all(l.seal(third)), apply.Stale)
}

func TestCapacityBoundsABatch(t *testing.T) {
	l := newLog(t, policy.Policy{Capacity: 3})
	index := l.enter(l.item(0))
	l.expect(all(l.seal(l.item(1), l.item(2), l.item(3)), l.seal(l.revocation(0, index, false))), apply.Entered, apply.Entered, apply.Full, apply.Entered)
	l.close()
	l.enter(l.item(3))
}

// A slice that was locked before an upgrade must fill up where it did then.
func TestAChangeFitsOneMessage(t *testing.T) {
	for rules, room := range map[seal.Rules]int{seal.Rules0: 7 << 20, seal.Rules1: 15 << 20} {
		l := newLog(t, policy.Policy{})
		var items []seal.Item
		for n := range 640 {
			r := l.item(n).Request
			for i := range request.MaxNames - 1 {
				r.Names = append(r.Names, fmt.Sprintf("z%03d%s", i, strings.Repeat("x", 249)))
			}
			items = append(items, sealtest.Wrap(l.Policy(), r))
		}
		var seals []sealed
		for some := range slices.Chunk(items, 40) {
			seals = append(seals, l.seal(some...))
		}
		result := l.sliceOfAllUnder(rules, rules, seals...)
		if size := len(result.Change.Marshal()); size > min(room, apply.MaxChangeSize) || size < room-request.MaxSize || result.Fates[15][39] != apply.Short {
			t.Errorf("under rules %d the change has %d bytes, and the last request is %v", rules, size, result.Fates[15][39])
		}
	}
}

func TestARevocationCoversEveryEntryOfItsRequest(t *testing.T) {
	for name, revoke := range map[string]func(l *log, index uint64) seal.Item{
		"by the owner": func(l *log, index uint64) seal.Item { return l.revocation(0, index, false) },
		"by the operators": func(l *log, index uint64) seal.Item {
			return sealtest.Decision(l.Policy(), l.Batch(), revocation.New([]revocation.Range{{Start: 1, End: index + 1}}, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLog(t, policy.Policy{})
			it, entries := l.item(0), []uint64(nil)
			again := func() seal.Item {
				it.Related = sealtest.Entries(entries...)
				return it
			}
			entries = append(entries, l.enter(again()))
			l.close()
			entries = append(entries, l.enter(again()))
			revoking := revoke(l, entries[0])
			revoking.Related = sealtest.Entries(entries[1])
			s := l.seal(revoking)
			entries = append(entries, l.enter(again()))
			bystander := l.enter(l.item(1))
			entries = append(entries, l.expect(all(l.seal(again()), s), apply.Entered, apply.Entered).Change.Records[0].Index)
			l.expect(all(l.seal(again()), s), apply.Barred, apply.Short)

			list := l.Revocations()
			if !list.Includes(sealtest.Entries(entries...)) || list.HasIndex(bystander) {
				t.Errorf("%v are revoked, of %v", slices.Collect(list.Ranges()), entries)
			}
			if l.close(); l.Window().RevocationsOf(1) != list.Hash() || l.Revocations() != nil {
				t.Error("the window lacks the list, or the next batch has it")
			}
		})
	}
}

func TestAListedKeyBarsItsNegationToo(t *testing.T) {
	key, negated := sealtest.Key(0), revocation.Negated(sealtest.Key(0))
	for _, byOwner := range []bool{true, false} {
		l := newLog(t, policy.Policy{})
		listing := sealtest.Decision(l.Policy(), 0, revocation.New(nil, []mtc.Hash{sha256.Sum256(key)}))
		if byOwner {
			listing = l.revocation(0, l.enter(l.item(0)), true)
		}
		same, twin := l.item(1).Request, l.item(2).Request
		same.Key, twin.Key = key, negated
		s := l.seal(sealtest.Wrap(l.Policy(), same), sealtest.Wrap(l.Policy(), twin), l.item(3))
		l.expect(all(l.seal(listing), s), apply.Entered, apply.Barred, apply.Barred, apply.Entered)
		l.expect(all(s), apply.Barred, apply.Barred, apply.Short)
		if l.Revocations().HasKey(sha256.Sum256(negated)) != byOwner {
			t.Errorf("listed by its owner: %v; the list must have the negation just then", byOwner)
		}
	}
}

func TestOwnersCannotTakeTheOperatorsReserve(t *testing.T) {
	l := newLog(t, policy.Policy{})
	index, keys, serial := l.enter(l.item(0)), make([]mtc.Hash, 1000), 0
	fill := func(lists int) (fates []apply.Fate) { // Each list has 32,003 bytes.
		for range lists / 25 {
			var items []seal.Item
			for range 25 {
				for i := range keys {
					serial++
					keys[i] = mtc.Hash{byte(serial >> 16), byte(serial >> 8), byte(serial)}
				}
				items = append(items, sealtest.Decision(l.Policy(), 0, revocation.New(nil, slices.Clone(keys))))
			}
			c, parcels := l.propose(l.Earliest(), l.seal(items...))
			result := must(apply.Slice(l.State, c, parcels, nil))(t)
			l.State, fates = result.State, append(fates, result.Fates[0]...)
		}
		return fates
	}
	if slices.Contains(fill(525), apply.Full) {
		t.Fatal("the operators cannot fill half of the list")
	}
	c, parcels := l.propose(l.Earliest(), l.seal(l.revocation(0, index, false)))
	if fate := must(apply.Slice(l.State, c, parcels, nil))(t).Fates[0][0]; fate != apply.Full {
		t.Errorf("an owner's revocation in the reserve is %v", fate)
	}
	if got, want := slices.Index(fill(525), apply.Full), revocation.MaxSize/32003-525; got != want || l.Revocations().Size() > revocation.MaxSize {
		t.Errorf("%d more lists fit, want %d; the list has %d bytes", got, want, l.Revocations().Size())
	}
}

// A slice of the size that 1,500 and 6,400 certificates a second make, in a batch that is a minute old.
func BenchmarkSlice(b *testing.B) {
	for _, count := range []int{1500, 6400} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			l, site := newLog(b, policy.Policy{}), 0
			next := func() (*apply.Proposal, []*seal.Parcel) {
				var seals []sealed
				for i := range 70 {
					items := make([]seal.Item, (count+i)/70)
					for j := range items {
						site++
						items[j] = l.item(site)
					}
					seals = append(seals, l.sealAt(1+i%7, 7, items...))
				}
				return l.propose(l.Earliest(), seals...)
			}
			c, parcels := next()
			for range 60 {
				l.State = must(apply.Slice(l.State, c, parcels, message.NewVerifier()))(b).State
				c, parcels = next()
			}
			for b.Loop() {
				if result := must(apply.Slice(l.State, c, parcels, nil))(b); len(result.State.Entries()) != count {
					b.Fatalf("%d entries", len(result.State.Entries()))
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/entry")
		})
	}
}
