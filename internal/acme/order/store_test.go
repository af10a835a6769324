package order

import (
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"reflect"
	"strconv"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/simdisk"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

func sample() *Order {
	return &Order{
		Terms:   Terms{Batch: 3, Account: []byte("key"), Salt: []byte("salt"), Names: []string{"a.test", "b.test"}},
		Results: []Result{{Tried: true}, {Tried: true, Verdict: request.Verdict{Problem: request.DNS, Detail: "no record"}}},
		Authzs:  []Authz{{Processing, request.DNS01, 5, []byte("jws"), []byte{}}, {Invalid, request.HTTP01, 6, []byte{}, []byte("{}")}},
		Seals:   []byte("seals"), Failed: 2, Missed: 4, Replaces: ".AQ", KeyHash: mtc.Hash{1}, Due: 4, Receipt: []byte("{}"),
	}
}

func open(t *testing.T, disk *simdisk.Disk) *Store {
	t.Helper()
	s, err := Open(disk, Recaller{func(*Order) {}, func(*Order) {}})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func idOf(n int) mtc.Hash { return sha256.Sum256([]byte(strconv.Itoa(n))) }

func setDue(t *testing.T, s *Store, n int, due uint64) *Order {
	t.Helper()
	o, err := s.Upsert(idOf(n), &sample().Terms, func(o *Order) bool { o.Due = due; return true })
	if err != nil {
		t.Fatal(err)
	}
	return o
}

func TestOrdersLeaveMemoryOnlyOnceTheyAreOnDisk(t *testing.T) {
	s := open(t, simdisk.New(rand.New(rand.NewPCG(1, 1))))
	const count = 3 * generation
	check := func() {
		t.Helper()
		for n := range count {
			if o, err := s.Get(idOf(n)); err != nil || o.Due != uint64(n) {
				t.Fatalf("order %d: %+v, %v", n, o, err)
			}
		}
	}
	for n := range count {
		setDue(t, s, n, uint64(n))
	}
	check()
	if err := s.write(); err != nil {
		t.Fatal(err)
	}
	check()
	if kept := len(s.recent) + len(s.older) + len(s.next.orders) + len(s.writing.orders); kept > 2*generation {
		t.Errorf("%d orders are in memory", kept)
	}
	if _, err := s.Update(idOf(count), func(*Order) bool { return true }); !errors.Is(err, ErrUnknown) {
		t.Errorf("changing an order that does not exist: %v", err)
	}
}

func TestDurableMeansItSurvivesAPowerFailure(t *testing.T) {
	for after := range 8 {
		disk := simdisk.New(rand.New(rand.NewPCG(2, uint64(after))))
		s := open(t, disk)
		disk.Fail(after, 1)
		var durable uint64
		for due := uint64(1); ; due++ {
			o := setDue(t, s, 0, due)
			if _ = s.write(); o.Durable(t.Context()) != nil {
				break
			}
			durable = due
		}
		disk.Crash()
		if o, err := open(t, disk).Get(idOf(0)); durable > 0 && (err != nil || o.Due < durable) {
			t.Errorf("failing after %d steps: version %d was durable, and now there is %+v, %v", after, durable, o, err)
		}
	}
}

func TestStoreRecoversWhenSpaceReturns(t *testing.T) {
	disk := simdisk.New(rand.New(rand.NewPCG(3, 3)))
	s := open(t, disk)
	disk.SetCapacity(disk.Used())
	o := setDue(t, s, 0, 7)
	if s.write() == nil || s.retry() == nil || !errors.Is(o.Durable(t.Context()), ErrFailing) {
		t.Fatal("a write to a full disk passed")
	}
	if _, err := s.Update(o.ID, func(*Order) bool { return true }); !errors.Is(err, ErrFailing) {
		t.Errorf("a further change: %v", err)
	}
	disk.SetCapacity(-1)
	if err := s.retry(); err != nil {
		t.Fatal(err)
	}
	disk.Crash()
	if o, err := open(t, disk).Get(o.ID); err != nil || o.Due != 7 {
		t.Errorf("got %+v, %v", o, err)
	}
}

func TestEncodingKeepsEveryField(t *testing.T) {
	if got, err := parse(mtc.Hash{}, sample().marshal()); err != nil || !reflect.DeepEqual(got, sample()) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sample().marshal())
	f.Fuzz(func(t *testing.T, b []byte) {
		o, err := parse(mtc.Hash{}, b)
		if err != nil {
			return
		}
		if _, err := parse(mtc.Hash{}, o.marshal()); err != nil || len(o.Results) != len(o.Names) {
			t.Errorf("%+v does not read back: %v", o, err)
		}
	})
}

// stageVersion stages order n as it is at one of four steps, from placed to
// finalized. A seventh of the orders are this front door's. Of the others it has
// only a witness's two versions. One in twenty is never finalized.
func stageVersion(s *Store, n, step int) {
	o := &Order{ID: idOf(n), Terms: sample().Terms, Results: make([]Result, 2)}
	o.Batch, o.Account = uint64(n/250_000), make([]byte, 91)
	if n%7 == 0 {
		o.Authzs = []Authz{{State: min(State(step), Valid)}, {State: min(State(step), Valid)}}
	}
	if step == 3 {
		o.KeyHash, o.Due = mtc.Hash{1}, 1
	}
	if (n%7 == 0 || step < 2) && (n%20 > 0 || step < 3) {
		s.stage(o)
	}
}

func fill(t testing.TB, fs wal.FS, orders int) {
	together := min(orders, 2000)
	s, err := Open(fs, Recaller{})
	for first := 0; err == nil && first < orders; first += together {
		for step := 0; err == nil && step < 4; step++ {
			for n := range together {
				stageVersion(s, first+n, step)
			}
			err = s.write()
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestAStartRecallsOnlyThisFrontDoorsOrders(t *testing.T) {
	disk := simdisk.New(nil)
	fill(t, disk, 140)
	var placed, unfinalized []*Order
	_, err := Open(disk, Recaller{func(o *Order) { placed = append(placed, o) }, func(o *Order) { unfinalized = append(unfinalized, o) }})
	if err != nil || len(placed) != 20 || len(unfinalized) != 1 {
		t.Fatalf("%d orders were placed, and %d not finalized: %v", len(placed), len(unfinalized), err)
	}
	if o := unfinalized[0]; o.ID != idOf(0) || o.Authzs[0].State != Valid {
		t.Errorf("the order that is not finalized is %+v", o)
	}
}

// BenchmarkOpen restarts on seven batches of 250,000 orders, in the page cache.
func BenchmarkOpen(b *testing.B) {
	const orders = 7 * 250_000
	fs := wal.Dir(b.TempDir())
	fill(b, fs, orders)
	for b.Loop() {
		placed := 0
		if _, err := Open(fs, Recaller{func(*Order) { placed++ }, func(*Order) {}}); err != nil || placed != orders/7 {
			b.Fatalf("%d orders were placed: %v", placed, err)
		}
	}
}
