package order

import (
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"reflect"
	"strconv"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/simdisk"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

func sample() *Order {
	return &Order{
		Terms:   Terms{Batch: 3, Account: []byte("key"), Salt: []byte("salt"), Names: []string{"a.test", "b.test"}},
		Results: []Result{{Tried: true}, {Tried: true, Verdict: request.Verdict{Problem: request.DNS, Detail: "no record"}}},
		Authzs:  []Authz{{Processing, request.DNS01, 5, []byte("jws"), []byte{}}, {Invalid, request.HTTP01, 6, []byte{}, []byte("{}")}},
		Seals:   []byte("seals"), Replaces: ".AQ", KeyHash: mtc.Hash{1}, Due: 4, Receipt: []byte("{}"),
	}
}

func open(t *testing.T, disk *simdisk.Disk) *Store {
	t.Helper()
	s, err := Open(disk, func(*Order) {})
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
