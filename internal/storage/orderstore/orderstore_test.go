package orderstore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/simdisk"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

func open(t *testing.T, fs wal.FS) (*Store, []*order.Order) {
	t.Helper()
	s, unfinalized, err := Open(fs)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s, unfinalized
}

func placedIn(batch uint64) *order.Order {
	return &order.Order{
		ID: mtc.Hash{byte(batch)}, Terms: order.Terms{Batch: batch, Names: []string{"a.test"}}, Owner: "owner", Replaces: "old",
		Results: make([]order.Result, 1), Authzs: make([]order.Authz, 1),
	}
}

func TestFailedCommitShowsNothingAndCanBeRepeated(t *testing.T) {
	for fails := range 8 {
		d := simdisk.New(rand.New(rand.NewPCG(uint64(fails), 1)))
		s, _ := open(t, d)
		o := placedIn(1)
		d.Fail(fails, 1)
		for s.Commit([]*order.Order{o}) != nil {
			if ids, _ := s.List(o.Owner, 0, 10); len(ids) > 0 {
				t.Fatal("an order is listed that may not be on disk")
			}
		}
		d.Crash()
		s, unfinalized := open(t, d)
		if ids, _ := s.List(o.Owner, 0, 10); len(unfinalized) != 1 || !slices.Equal(ids, []mtc.Hash{o.ID}) {
			t.Errorf("after a failure at step %d: %d orders, listed as %v", fails, len(unfinalized), ids)
		}
	}
}

func TestCommittedMeansItSurvivesAPowerFailure(t *testing.T) {
	for after := range 24 {
		d := simdisk.New(rand.New(rand.NewPCG(2, uint64(after))))
		s, _ := open(t, d)
		d.Fail(after, 1)
		var durable uint64
		for o := placedIn(1); ; durable = o.Due {
			o = new(*o)
			if o.Due++; s.Commit([]*order.Order{o}) != nil {
				break
			}
		}
		d.Crash()
		s, _ = open(t, d)
		if o, err := s.Order(placedIn(1).ID); durable > 0 && (err != nil || o.Due < durable) {
			t.Errorf("failing after %d steps: version %d was durable, and now there is %+v, %v", after, durable, o, err)
		}
		if files, _ := d.List(); len(files) > 1 {
			t.Errorf("one batch has the files %v", files)
		}
	}
}

func TestPrune(t *testing.T) {
	fs := wal.Dir(t.TempDir())
	s, _ := open(t, fs)
	if err := errors.Join(s.Commit([]*order.Order{placedIn(1)}), s.Commit([]*order.Order{placedIn(2)}), s.Prune(2)); err != nil {
		t.Fatal(err)
	}
	reopened, _ := open(t, fs)
	for _, s := range []*Store{s, reopened} {
		ids, _ := s.List("owner", 0, 10)
		if o, err := s.Replacing("owner", "old"); err != nil || o.Batch != 2 || len(ids) != 1 {
			t.Errorf("left are %v and %+v, %v", ids, o, err)
		}
	}
}

// The first release wrote testdata/release, as the front door of one account.
func TestReleasedOrdersAreRead(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/release")); err != nil {
		t.Fatal(err)
	}
	s, unfinalized := open(t, wal.Dir(dir))
	ids, _ := s.List("4y80ekG1mIE5BqzWeiTyv1tXoo3tqHdYSKbdf6QVupg", 0, 10)
	if len(ids) != 4 || len(unfinalized) != 3 {
		t.Fatalf("the account has %d orders, and %d are not finalized", len(ids), len(unfinalized))
	}
	for i, is := range []func(*order.Order) bool{
		func(o *order.Order) bool { return o.IsFinalized() && len(o.Receipt) > 0 && o.Results[1].Passed() },
		func(o *order.Order) bool { return o.IsReady() && len(o.Passes) == 7*len(order.Pass{}) },
		func(o *order.Order) bool {
			return bytes.Contains(o.Authzs[0].Problem, []byte("timed out")) && o.Results[0].Failed()
		},
		func(o *order.Order) bool { return o.Has(order.Processing) && o.Names[0] == "e.test" },
	} {
		o, err := s.Order(ids[i])
		if err != nil || !is(o) {
			t.Fatalf("order %d is %+v, %v", i, o, err)
		}
		if again, err := order.Unmarshal(o.ID, o.Append(nil)); err != nil || !is(again) || again.Owner != o.Owner {
			t.Errorf("written again, order %d is %+v, %v", i, again, err)
		}
	}
}

func TestLongOrderIsWrittenInPartsAndReadWhole(t *testing.T) {
	dir := t.TempDir()
	s, _ := open(t, wal.Dir(dir))
	o := placedIn(1)
	o.Names, o.Results, o.Authzs = slices.Repeat([]string{strings.Repeat("a", 250)}, 100), make([]order.Result, 100), make([]order.Authz, 100)
	// The release wrote it whole.
	err := s.log.Load().Commit([]wal.Entry{{Batch: 1, Key: o.ID, Tag: placed, Data: o.Append(nil)}})
	for name := range o.Names {
		for _, state := range []order.State{order.Processing, order.Valid} {
			o = new(*o)
			o.Results, o.Authzs = slices.Clone(o.Results), slices.Clone(o.Authzs)
			o.Results[name].Tried, o.Authzs[name].State, o.Passes = true, state, []byte{byte(name)}
			err = errors.Join(err, s.Commit([]*order.Order{o}))
		}
	}
	reopened, unfinalized := open(t, wal.Dir(dir))
	if err != nil || len(unfinalized) != 1 || !bytes.Equal(unfinalized[0].Append(nil), o.Append(nil)) {
		t.Fatalf("got %+v, %v", unfinalized, err)
	}
	if _, err := reopened.Order(partKey(o.ID, 0)); !errors.Is(err, order.ErrUnknown) {
		t.Errorf("a part is taken for an order: %v", err)
	}
	files, _ := os.ReadDir(dir)
	if info, _ := files[0].Info(); len(files) != 1 || info.Size() > 6*int64(len(o.Append(nil))) {
		t.Errorf("an order of %d bytes took %d", len(o.Append(nil)), info.Size())
	}
}

func TestWarmOrderIsReadWithoutTheDisk(t *testing.T) {
	dir, o := t.TempDir(), placedIn(1)
	s, _ := open(t, wal.Dir(dir))
	err := s.Commit([]*order.Order{o})
	s, _ = open(t, wal.Dir(dir))
	s.Warm(o.ID)
	if got, readErr := s.Order(o.ID); errors.Join(err, readErr) != nil {
		t.Fatal(err, readErr)
	} else if again, _ := s.Order(o.ID); again != got {
		t.Error("it was read again")
	}
}

func TestLongNamesCannotSwellTheCache(t *testing.T) {
	s, _ := open(t, wal.Dir(t.TempDir()))
	o := &order.Order{Terms: order.Terms{Names: slices.Repeat([]string{strings.Repeat("a", 253)}, 100)}}
	for n := range 20_000 {
		s.keep(mtc.Hash{byte(n), byte(n >> 8)}, stored{}, stored{Order: o})
		if size := (len(s.recent) + len(s.older)) * 100 * 253; size > 48<<20 {
			t.Fatalf("it has %d bytes of names", size)
		}
	}
}

func TestAnOrderThatIsDoneWithLeavesTheCacheAndNoOlderVersionTakesItsPlace(t *testing.T) {
	for _, names := range []int{1, 10} {
		s, _ := open(t, wal.Dir(t.TempDir()))
		tried := &order.Order{
			ID: mtc.Hash{1}, Terms: order.Terms{Names: slices.Repeat([]string{"a.test"}, names)},
			Results: slices.Repeat([]order.Result{{Tried: true}}, names),
		}
		finalized := new(*tried)
		finalized.KeyHash = mtc.Hash{2}
		abandoned := new(*finalized)
		abandoned.Abandoned = "a reason"
		for _, versions := range [][2]*order.Order{{tried, finalized}, {finalized, abandoned}} {
			before, after := versions[0], versions[1]
			err := s.Commit([]*order.Order{before})
			seen, _ := s.cachedVersion(before.ID)
			if err := errors.Join(err, s.Commit([]*order.Order{after})); err != nil {
				t.Fatal(err)
			}
			s.keep(before.ID, stored{}, stored{Order: before}) // as slow readers would
			s.keep(before.ID, seen, stored{Order: before})
			if cached, _ := s.cachedVersion(after.ID); cached.Order != nil {
				t.Errorf("the cache has %+v", cached.Order)
			}
			if got, err := s.Order(after.ID); err != nil || !bytes.Equal(got.Append(nil), after.Append(nil)) {
				t.Errorf("got %+v, %v, want %+v", got, err, after)
			}
		}
	}
}

// A peer can ask about one as often as it likes, and each answer is made under the orders' lock.
func TestWarmedOrderThatIsDoneWithNeedsNoDisk(t *testing.T) {
	dir := t.TempDir()
	s, _ := open(t, wal.Dir(dir))
	o := &order.Order{ID: mtc.Hash{1}, Terms: order.Terms{Names: []string{"a.test"}}, Results: []order.Result{{Tried: true}}, KeyHash: mtc.Hash{2}}
	err := s.Commit([]*order.Order{o})
	s.Warm(o.ID)
	if err := errors.Join(err, os.RemoveAll(dir)); err != nil {
		t.Fatal(err)
	}
	if got, err := s.Order(o.ID); err != nil || got.KeyHash != o.KeyHash {
		t.Errorf("got %+v, %v", got, err)
	}
}
