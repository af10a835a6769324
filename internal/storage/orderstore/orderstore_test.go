package orderstore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/simdisk"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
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
		var durable policy.Set
		for o := placedIn(1); ; durable = o.Missed {
			o = new(*o)
			if o.Missed++; s.Commit([]*order.Order{o}) != nil {
				break
			}
		}
		d.Crash()
		s, _ = open(t, d)
		if o, err := s.Order(placedIn(1).ID); durable > 0 && (err != nil || o.Missed < durable) {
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
		func(o *order.Order) bool { return o.IsFinalized() && o.Results[1].Passed() },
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
		changed := new(*o)
		changed.Abandoned = "a reason"
		err = s.Commit([]*order.Order{changed})
		if again, readErr := s.read(o.ID); errors.Join(err, readErr) != nil || !is(again) || again.Owner != o.Owner || again.Abandoned == "" {
			t.Errorf("after a change, order %d is %+v, %v, %v", i, again, err, readErr)
		}
	}
}

// full has something in each field that the second release stored. That wrote it to testdata/second,
// and the fourth to testdata/fourth, both with a receipt.
func full() *order.Order {
	no := request.Refusal(request.DNS, 1, "no such name")
	return &order.Order{
		ID: mtc.Hash{1}, Terms: order.Terms{Batch: 3, Account: []byte("key"), Salt: []byte("salt"), Names: []string{"a.test", "b.test"}},
		Results: []order.Result{{Tried: true, Method: request.DNS01, Verdict: request.Verdict{Checked: 1000}}, {Tried: true, Verdict: no}},
		KeyHash: mtc.Hash{2}, Owner: "owner", Replaces: "old",
		Authzs: []order.Authz{
			{State: order.Valid, Method: request.DNS01, At: 1001, Problem: []byte{}},
			{State: order.Valid, Method: request.HTTP01, At: 1002, Problem: []byte{}, Results: []order.OperatorResult{{Operator: 1, Verdict: no}}},
		},
		Passes: []byte("passes"), Failed: 2, Missed: 8, Reserved: mtc.Hash{2},
	}
}

func TestLaterReleasesOrdersAreRead(t *testing.T) {
	for release, unsent := range map[string]int{"second": 0, "fourth": 1} {
		dir := t.TempDir()
		if err := os.CopyFS(dir, os.DirFS("testdata/"+release)); err != nil {
			t.Fatal(err)
		}
		s, left := open(t, wal.Dir(dir))
		if o, err := s.Order(full().ID); err != nil || !reflect.DeepEqual(o, full()) {
			t.Errorf("%s: got %+v, %v", release, o, err)
		}
		if len(left) != unsent || unsent > 0 && string(left[0].Unsent) != "a request" {
			t.Errorf("%s: under way are %+v", release, left)
		}
	}
}

func TestEveryChangeIsStored(t *testing.T) {
	s, _ := open(t, wal.Dir(t.TempDir()))
	want := full()
	o := &order.Order{ID: want.ID, Terms: want.Terms, Owner: want.Owner, Replaces: want.Replaces, Results: make([]order.Result, 2), Authzs: make([]order.Authz, 2)}
	for i, change := range []func(){
		func() { o.Owner, o.Replaces, o.Authzs = "", "", nil },
		func() { o.Owner, o.Replaces, o.Authzs = want.Owner, want.Replaces, []order.Authz{want.Authzs[0], {}} },
		func() { o.Authzs = make([]order.Authz, 2) },
		func() { o.Authzs = []order.Authz{{}, want.Authzs[1]} },
		func() { o.Results = want.Results },
		func() { o.Authzs = want.Authzs },
		func() { o.Passes = want.Passes },
		func() { o.Failed = want.Failed },
		func() { o.Missed = want.Missed },
		func() { o.Reserved = want.Reserved },
		func() { o.Unsent = []byte("a request") },
		func() { o.Unsent = []byte{} },
		func() { o.KeyHash = want.KeyHash },
		func() { o.Stamp, o.Stamped = 4, true },
		func() { o.Refusals = want.Authzs[1].Results },
		func() { o.Abandoned = "a reason" },
	} {
		o = new(*o)
		change()
		err := s.Commit([]*order.Order{o})
		if got, readErr := s.read(o.ID); errors.Join(err, readErr) != nil || !reflect.DeepEqual(got, o) {
			t.Fatalf("after change %d: %+v, %v, %v", i, got, err, readErr)
		}
	}
}

func sizeOf(t *testing.T, dir string) (size int) {
	t.Helper()
	files, _ := os.ReadDir(dir)
	for _, f := range files {
		info, err := f.Info()
		if err != nil {
			t.Fatal(err)
		}
		size += int(info.Size())
	}
	return size
}

// A commit that has failed is repeated, though it may have reached the disk.
func TestOrderThatWasPlacedTwiceOpensWithoutItsFirstEntry(t *testing.T) {
	fs := wal.Dir(t.TempDir())
	s, _ := open(t, fs)
	if err := errors.Join(s.Commit([]*order.Order{placedIn(1)}), s.Commit([]*order.Order{placedIn(2), placedIn(1)}), s.Prune(2)); err != nil {
		t.Fatal(err)
	}
	if _, unfinalized := open(t, fs); len(unfinalized) != 2 {
		t.Errorf("%d are not finalized", len(unfinalized))
	}
}

func TestChangeThatDoesNotFitItsOrderIsAnError(t *testing.T) {
	long := full()
	before := new(*long)
	before.Results = make([]order.Result, 2)
	if _, err := order.Unmarshal(long.ID, placedIn(1).Append(nil, nil), long.Append(nil, before)); err == nil {
		t.Error("a result is taken for a name that the order lacks")
	}
	if _, err := order.Unmarshal(long.ID, long.Append(nil, long)); err == nil {
		t.Error("a change is taken for a whole order")
	}
}

func TestOrderWhoseBeginningIsPrunedIsUnknown(t *testing.T) {
	fs := wal.Dir(t.TempDir())
	s, _ := open(t, fs)
	changed := placedIn(1)
	changed.Authzs[0].State = order.Processing
	if err := errors.Join(s.Commit([]*order.Order{placedIn(1)}), s.Commit([]*order.Order{placedIn(2), changed}), s.Prune(2)); err != nil {
		t.Fatal(err)
	}
	s, unfinalized := open(t, fs)
	if o, err := s.Order(changed.ID); !errors.Is(err, order.ErrUnknown) || len(unfinalized) != 1 {
		t.Errorf("got %+v, %v, and %d are not finalized", o, err, len(unfinalized))
	}
}

// A client can have its request put on the disk as often as it likes.
func TestOrderThatKeepsChangingIsReadInOnePiece(t *testing.T) {
	s, _ := open(t, wal.Dir(t.TempDir()))
	for i := range 3 {
		o := placedIn(1)
		o.Unsent = []byte{byte(i)}
		err := s.Commit([]*order.Order{o})
		if data, _ := s.log.Load().Read(o.ID); err != nil || !bytes.Equal(data, o.Append(nil, nil)) {
			t.Errorf("it is stored as %x, %v", data, err)
		}
	}
}

func TestLongOrderIsWrittenOnceAndReadWhole(t *testing.T) {
	dir := t.TempDir()
	s, _ := open(t, wal.Dir(dir))
	o := placedIn(1)
	o.Names, o.Results, o.Authzs = slices.Repeat([]string{strings.Repeat("a", 250)}, 100), make([]order.Result, 100), make([]order.Authz, 100)
	err := s.Commit([]*order.Order{o})
	for name := range o.Names {
		for _, state := range []order.State{order.Processing, order.Valid} {
			o = new(*o)
			o.Results, o.Authzs = slices.Clone(o.Results), slices.Clone(o.Authzs)
			o.Results[name].Tried, o.Authzs[name].State, o.Passes = true, state, []byte{byte(name)}
			err = errors.Join(err, s.Commit([]*order.Order{o}))
		}
	}
	_, unfinalized := open(t, wal.Dir(dir))
	if err != nil || len(unfinalized) != 1 || !bytes.Equal(unfinalized[0].Append(nil, nil), o.Append(nil, nil)) {
		t.Fatalf("got %+v, %v", unfinalized, err)
	}
	if whole := len(o.Append(nil, nil)); sizeOf(t, dir) > 2*whole {
		t.Errorf("an order of %d bytes took %d", whole, sizeOf(t, dir))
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
			if got, err := s.Order(after.ID); err != nil || !bytes.Equal(got.Append(nil, nil), after.Append(nil, nil)) {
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
