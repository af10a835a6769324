package orderstore

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/volatile"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/storage/kv"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func open(t testing.TB, dir string) (*Store, []*order.Order) { return openOn(t, nil, dir) }

func openOn(t testing.TB, d disk.Disk, dir string) (*Store, []*order.Order) {
	t.Helper()
	s, unsent, err := Open(Options{
		Disk: d, Dir: dir, Period: time.Hour, Logger: slog.New(slog.DiscardHandler),
		Entered:  func(mtc.Hash, uint64) (*order.Order, error) { return nil, order.ErrUnknown },
		HasEntry: func(uint64, mtc.Hash, mtc.Hash) bool { return false },
	})
	must(t, err)
	t.Cleanup(s.Close)
	return s, unsent
}

func must(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func (s *Store) put(orders ...*order.Order) error { return s.Commit(orders, nil) }

func (s *Store) uncached(id mtc.Hash) (*order.Order, error) {
	s.cache.forget()
	return s.Order(id)
}

func placedIn(batch uint64) *order.Order {
	return &order.Order{
		ID: mtc.Hash{byte(batch)}, Terms: order.Terms{Batch: batch, Names: []string{"a.test"}}, Owner: "owner", Replaces: "old",
		Results: make([]order.Result, 1), Authzs: make([]order.Authz, 1),
	}
}

// The first release wrote testdata/release, as the front door of one account.
func TestReleasedOrdersAreRead(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/release")); err != nil {
		t.Fatal(err)
	}
	s, unsent := open(t, dir)
	ids, _ := s.List("4y80ekG1mIE5BqzWeiTyv1tXoo3tqHdYSKbdf6QVupg", 0, 10)
	if len(ids) != 4 || len(unsent) != 0 {
		t.Fatalf("the account has %d orders, and %d are unsent", len(ids), len(unsent))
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
		if err != nil || !is(o) || o.Run != 0 {
			t.Fatalf("order %d is %+v, %v", i, o, err)
		}
		changed := new(*o)
		changed.Abandoned = "a reason"
		err = s.Commit([]*order.Order{changed}, nil)
		if again, readErr := s.uncached(o.ID); errors.Join(err, readErr) != nil || !is(again) || again.Owner != o.Owner || again.Abandoned == "" {
			t.Errorf("after a change, order %d is %+v, %v, %v", i, again, err, readErr)
		}
	}
}

// full has something in each field that the second release stored. That wrote it to testdata/second,
// and the fourth to testdata/fourth, both with a receipt. testdata/fifth has it as a chain of changes.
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

func TestEveryChangeIsStored(t *testing.T) {
	s, _ := open(t, t.TempDir())
	want := full()
	o := &order.Order{ID: want.ID, Terms: want.Terms, Owner: want.Owner, Replaces: want.Replaces, Results: make([]order.Result, 2), Authzs: make([]order.Authz, 2)}
	for i, change := range []func(){
		func() { o.Owner, o.Replaces, o.Authzs = "", "", nil },
		func() { o.Owner, o.Replaces, o.Authzs = want.Owner, want.Replaces, []order.Authz{want.Authzs[0], {}} },
		func() { o.Authzs = []order.Authz{{Problem: []byte{}}, {}} },
		func() { o.Authzs = []order.Authz{o.Authzs[0], want.Authzs[1]} },
		func() { o.Results = want.Results },
		func() { o.Authzs = want.Authzs },
		func() { o.Passes = want.Passes },
		func() { o.Run = 7 },
		func() { o.Failed = want.Failed },
		func() { o.Missed = want.Missed },
		func() { o.Reserved = want.Reserved },
		func() { o.Unsent = []byte("a request") },
		func() { o.Unsent = nil },
		func() { o.KeyHash = want.KeyHash },
		func() { o.Stamp, o.Stamped = 4, true },
		func() { o.Refusals = want.Authzs[1].Results },
		func() { o.Abandoned = "a reason" },
	} {
		o = new(*o)
		change()
		err := s.Commit([]*order.Order{o}, nil)
		if got, readErr := s.uncached(o.ID); errors.Join(err, readErr) != nil || !reflect.DeepEqual(got, o) {
			t.Fatalf("after change %d: %+v, %v, %v", i, got, err, readErr)
		}
	}
}

func sizeOf(t testing.TB, dir string) (size int) {
	t.Helper()
	files, _ := os.ReadDir(dir)
	for _, f := range files {
		info, err := f.Info()
		if errors.Is(err, os.ErrNotExist) { // It has been compacted.
			continue
		}
		must(t, err)
		size += int(info.Size())
	}
	return size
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

func TestLongOrderIsWrittenOnceAndReadWhole(t *testing.T) {
	dir := t.TempDir()
	s, _ := open(t, dir)
	o := placedIn(1)
	o.Names, o.Results, o.Authzs = slices.Repeat([]string{strings.Repeat("a", 250)}, 100), make([]order.Result, 100), make([]order.Authz, 100)
	err := s.Commit([]*order.Order{o}, nil)
	for name := range o.Names {
		for _, state := range []order.State{order.Processing, order.Valid} {
			o = new(*o)
			o.Results, o.Authzs = slices.Clone(o.Results), slices.Clone(o.Authzs)
			o.Results[name].Tried, o.Authzs[name].State, o.Passes = true, state, []byte{byte(name)}
			err = errors.Join(err, s.Commit([]*order.Order{o}, nil))
		}
	}
	must(t, err)
	if got, err := s.uncached(o.ID); err != nil || !bytes.Equal(got.Append(nil, nil), o.Append(nil, nil)) {
		t.Fatalf("got %+v, %v", got, err)
	}
	if whole := len(o.Append(nil, nil)); sizeOf(t, dir) > 2*2*whole { // for the log, and for its twin
		t.Errorf("an order of %d bytes took %d", whole, sizeOf(t, dir))
	}
}

func TestLaterReleasesOrdersAreRead(t *testing.T) {
	for release, unsent := range map[string]int{"second": 0, "fourth": 1, "fifth": 1} {
		dir := t.TempDir()
		for range 2 { // The second time is as after a crash before the old files were removed.
			must(t, os.CopyFS(dir, os.DirFS("testdata/"+release)))
			s, left := open(t, dir)
			if o, err := s.Order(full().ID); err != nil || !reflect.DeepEqual(o, full()) {
				t.Errorf("%s: got %+v, %v", release, o, err)
			}
			if len(left) != unsent || unsent > 0 && string(left[0].Unsent) != "a request" {
				t.Errorf("%s: under way are %+v", release, left)
			}
			if _, err := s.Order(mtc.Hash{1, 1}); !errors.Is(err, order.ErrUnknown) {
				t.Errorf("%s: an order whose beginning was pruned gives %v", release, err)
			}
			for _, o := range left {
				o, unsent = new(*o), 0
				o.Unsent = nil
				must(t, s.put(o))
			}
			s.Close()
		}
	}
}

// onFailingDisk runs a test with a disk that fails from each of its first calls on, while the count is positive.
func onFailingDisk(t *testing.T, test func(_ *testing.T, _ *Store, calls *atomic.Int64, cutPower func() *Store)) {
	for after := range int64(12) {
		synctest.Test(t, func(t *testing.T) {
			var calls atomic.Int64
			calls.Store(-1 << 30)
			root := filepath.Join(t.TempDir(), "root")
			must(t, os.Mkdir(root, 0o700))
			tree, err := volatile.New(root, func(volatile.Op, string) error {
				if calls.Add(1) > 0 {
					return syscall.ENOSPC
				}
				return nil
			})
			must(t, err)
			s, _ := openOn(t, tree.Open, filepath.Join(root, "orders"))
			calls.Store(-after)
			test(t, s, &calls, func() *Store {
				image := tree.Cut()
				s.Close()
				_, err := image.Restore(volatile.Outage{})
				must(t, err)
				s, _ = open(t, s.Dir)
				return s
			})
		})
	}
}

func TestFailedCommitShowsNothingAndCanBeRepeated(t *testing.T) {
	onFailingDisk(t, func(t *testing.T, s *Store, calls *atomic.Int64, cutPower func() *Store) {
		o := placedIn(1)
		for ; s.put(o) != nil; time.Sleep(time.Second) {
			s.cache.of(o.ID).recent = nil
			_, err := s.Order(o.ID)
			if ids, _ := s.List(o.Owner, 0, 10); len(ids) > 0 || err == nil {
				t.Fatal("an order is shown that may not be on disk")
			}
			calls.Store(-1 << 30)
		}
		if ids, _ := cutPower().List(o.Owner, 0, 10); !slices.Equal(ids, []mtc.Hash{o.ID}) {
			t.Errorf("it is listed as %v", ids)
		}
	})
}

func TestCommittedMeansItSurvivesAPowerFailure(t *testing.T) {
	onFailingDisk(t, func(t *testing.T, s *Store, _ *atomic.Int64, cutPower func() *Store) {
		var durable policy.Set
		for o := placedIn(1); durable < 100; durable = o.Missed {
			o = new(*o)
			if o.Missed++; s.put(o) != nil {
				break
			}
		}
		if o, err := cutPower().Order(placedIn(1).ID); durable > 0 && (err != nil || o.Missed < durable) {
			t.Errorf("version %d was durable, and now there is %+v, %v", durable, o, err)
		}
	})
}

func TestPrune(t *testing.T) {
	s, _ := open(t, t.TempDir())
	must(t, s.put(placedIn(1)), s.put(placedIn(2)), s.Prune(2))
	for range 2 {
		ids, _ := s.List("owner", 0, 10)
		if o, err := s.Replacing("owner", "old"); err != nil || o.Batch != 2 || len(ids) != 1 {
			t.Errorf("left are %v and %+v, %v", ids, o, err)
		}
		s.Close()
		s, _ = open(t, s.Dir)
	}
}

func TestPruneSparesWhatAnUpgradeMayHold(t *testing.T) {
	s, _ := open(t, t.TempDir())
	must(t, s.put(placedIn(1)), s.put(placedIn(2)), s.put(placedIn(3)))
	for _, c := range []struct{ spared, left int }{{2, 2}, {0, 1}} {
		s.Spared = func() uint64 { return uint64(c.spared) }
		must(t, s.Prune(3))
		if ids, _ := s.List("owner", 0, 10); len(ids) != c.left {
			t.Errorf("%+v: %d are left", c, len(ids))
		}
	}
}

// A client can have its request put on the disk as often as it likes.
func TestOrderThatKeepsChangingIsReadInOnePiece(t *testing.T) {
	s, _ := open(t, t.TempDir())
	for i := range 3 {
		o := placedIn(1)
		o.Unsent = []byte{byte(i)}
		must(t, s.put(o))
		if data, _ := s.newest(orderKind, o.ID[:], []shelf{1}); !bytes.Equal(data[4:], o.Append(nil, nil)) {
			t.Errorf("it is stored as %x", data)
		}
	}
}

// A peer can ask about one as often as it likes, and each answer is made under the orders' lock.
func TestWarmOrderIsReadWithoutTheDisk(t *testing.T) {
	var c cache
	reads, o := 0, full()
	for range 2 {
		for range 2 {
			_, _ = c.of(o.ID).get(o.ID, func() (*order.Order, error) { reads++; return o, nil })
		}
		c.endCommit(nil, []mtc.Hash{o.ID})
	}
	if reads != 2 {
		t.Errorf("it was read %d times, before and after it shrank", reads)
	}
}

func TestLongNamesCannotSwellTheCache(t *testing.T) {
	var c cache
	o := &order.Order{Terms: order.Terms{Names: slices.Repeat([]string{strings.Repeat("a", 253)}, 100)}}
	for n := range 20_000 {
		id := mtc.Hash{byte(n), byte(n >> 8)}
		part := c.of(id)
		part.keep(id, cached{}, o)
		if size := shards * (len(part.recent) + len(part.older)) * 100 * 253; size > 48<<20 {
			t.Fatalf("it has %d bytes of names", size)
		}
	}
}

func TestASlowReaderBringsBackNoOlderVersion(t *testing.T) {
	for _, shrunk := range [][]mtc.Hash{nil, {full().ID}} {
		var c cache
		onDisk, newer := full(), full()
		read := func() (was *order.Order, _ error) {
			if was, onDisk = onDisk, newer; was != newer {
				c.endCommit([]*order.Order{newer}, shrunk)
			}
			return was, nil
		}
		if got, _ := c.of(newer.ID).get(newer.ID, read); got != newer {
			t.Errorf("with %d shrunk, it has the older one", len(shrunk))
		}
	}
}

func TestAnOrderShrinksOnlyOnceTheLogHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := open(t, t.TempDir())
		o, absent := full(), s.Entered
		o.Stamp, o.Stamped = 3, true
		entered := &order.Order{Terms: o.Terms, KeyHash: mtc.Hash{9}, Stamp: 3}
		later := func() (*order.Order, error) {
			time.Sleep(shrinkAfter)
			must(t, s.put())
			return s.uncached(o.ID)
		}
		must(t, s.put(o))
		for _, log := range []string{"no entry", "another key"} {
			if got, err := later(); err != nil || !reflect.DeepEqual(got, o) {
				t.Fatalf("with %s it is %+v, %v", log, got, err)
			}
			s.Entered = func(mtc.Hash, uint64) (*order.Order, error) { return entered, nil }
			s.HasEntry = func(_ uint64, _, key mtc.Hash) bool { return key == entered.KeyHash }
		}
		must(t, s.put(o))
		want := *o
		entered.KeyHash, want.Passes, want.Shrunk = o.KeyHash, nil, true
		if got, err := later(); err != nil || !reflect.DeepEqual(got, &want) || s.IsShrinking() {
			t.Fatalf("with its entry it is %+v, %v", got, err)
		}
		s.Entered = absent
		if _, err := later(); !errors.Is(err, order.ErrUnsure) {
			t.Errorf("with a log that is behind: %v", err)
		}
	})
}

// rotten returns a store of two orders that has yet to meet the damage to the files with a pattern.
func rotten(t *testing.T, d disk.Disk, pattern string) *Store {
	dir := filepath.Join(t.TempDir(), "orders")
	for range 2 { // An opening writes a table.
		s, _ := open(t, dir)
		must(t, s.put(placedIn(1), placedIn(2)), Check(dir))
		s.Close()
	}
	s, _ := openOn(t, d, dir)
	s.Close()
	files, _ := filepath.Glob(filepath.Join(dir, pattern))
	for _, file := range files {
		data, err := os.ReadFile(file)
		data[40] ^= 1
		must(t, err, os.WriteFile(file, data, 0o600))
	}
	db, err := kv.Open(d, dir, s.noteMended) // as if the store had stayed open, with nothing cached
	must(t, err)
	s.db.Store(db)
	return s
}

func TestADamagedTableLosesNoOrder(t *testing.T) {
	s, log := rotten(t, nil, "*.sst"), new(strings.Builder)
	s.Logger = slog.New(slog.NewTextHandler(log, nil))
	for batch := range uint64(2) {
		if _, err := s.uncached(placedIn(batch + 1).ID); err != nil || s.Damage() != nil {
			t.Errorf("order %d gives %v, and it reports %v", batch+1, err, s.Damage())
		}
	}
	if !strings.Contains(log.String(), ".sst") {
		t.Errorf("the log names no table: %s", log)
	}
}

func TestDamageIsAProblemOnlyUntilItIsSetAside(t *testing.T) {
	s := rotten(t, nil, "*sst")
	_, _ = s.uncached(placedIn(1).ID)
	if must(t, s.put()); s.Damage() != nil || Check(s.Dir) == nil {
		t.Errorf("it reports %v, and a check %v", s.Damage(), Check(s.Dir))
	}
}

func TestDamageAfterAFailedWriteStopsNoLaterOne(t *testing.T) {
	for _, pattern := range []string{"*.sst", "*sst"} { // The second has the twins too.
		synctest.Test(t, func(t *testing.T) {
			var full atomic.Bool
			s := rotten(t, func(path string, flag int, perm os.FileMode) (disk.File, error) {
				f, err := disk.Disk(nil).Open(path, flag, perm)
				return filling{f, &full}, err
			}, pattern)
			if full.Store(true); s.Prune(2) == nil {
				t.Fatal("a full disk takes a write")
			}
			_, _ = s.uncached(placedIn(2).ID)
			full.Store(false)
			time.Sleep(time.Second)
			must(t, s.put(placedIn(3)))
			if _, err := s.uncached(placedIn(3).ID); err != nil || (Check(s.Dir) != nil) != (pattern == "*sst") {
				t.Errorf("it says %v, and a check %v", err, Check(s.Dir))
			}
		})
	}
}

type filling struct {
	disk.File
	full *atomic.Bool
}

func (f filling) WriteAt(p []byte, at int64) (int, error) {
	if f.full.Load() {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(p, at)
}

func TestADamagedOrderIsAsOnALostDisk(t *testing.T) {
	s := rotten(t, nil, "*sst") // and the twins too
	dir := s.Dir
	if _, err := s.uncached(placedIn(1).ID); !errors.Is(err, order.ErrUnknown) || s.Damage() == nil || Check(dir) == nil {
		t.Fatalf("it says %v, and reports %v", err, s.Damage())
	}
	must(t, s.put(placedIn(1)))
	if _, err := s.uncached(placedIn(1).ID); err != nil || Check(dir) == nil {
		t.Errorf("stored again it gives %v, and a check %v", err, Check(dir))
	}
}

func TestAStartUndoesHalfADowngrade(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "orders")
	must(t, os.CopyFS(dir+".replaced", os.DirFS("testdata/second")))
	s, _ := open(t, dir)
	if _, err := s.Order(full().ID); err != nil {
		t.Errorf("it started with no orders: %v", err)
	}
}

func TestAnotherDoorsRequestIsResumedUnderEitherMarkUntilItIsReleased(t *testing.T) {
	dir, old, kept := t.TempDir(), placedIn(1), placedIn(2)
	old.Unsent, old.Authzs, kept.Unsent, kept.Authzs = []byte("old"), nil, []byte("kept"), nil
	s, _ := open(t, dir)
	must(t, s.put(old, kept))
	var asReleased kv.Batch // as dae14858 marked it
	asReleased.Delete(s.shelfOf(old.Batch).key(unsentKind, old.ID[:]))
	asReleased.Set(s.shelfOf(old.Batch).key(keptKind, old.ID[:]), old.ID[:])
	must(t, s.db.Load().Commit(&asReleased))
	s.Close()
	s, unsent := open(t, dir)
	if len(unsent) != 2 {
		t.Fatalf("it resumes %d orders", len(unsent))
	}
	for _, o := range unsent {
		released := *o
		released.Unsent = nil
		must(t, s.put(&released))
	}
	s.Close()
	s, unsent = open(t, dir)
	if left, err := s.scan(unsentKind, nil, 0, -1); err != nil || len(left)+len(unsent) > 0 {
		t.Errorf("it resumes %d orders, and marks are left: %v, %v", len(unsent), left, err)
	}
}
