package ration

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

const (
	gb     = 1_000_000_000
	window = 336
	// usual is a request for two names with an RSA-2048 key.
	usual = 1000
)

// A disk keeps what its ledger lets in for a window, beside fixed bytes of other things.
type disk struct {
	*Ledger
	policy *policy.Policy
	room   int
	kept   []int // by batch
}

func newDisk(room int) *disk {
	p, _ := policytest.New(policy.Policy{}, 7)
	return &disk{Ledger: Open(nil), policy: p, room: room}
}

func (d *disk) spare() int {
	spare := d.room
	for _, bytes := range d.kept[max(len(d.kept)-window, 0):] {
		spare -= bytes
	}
	return spare
}

func (d *disk) next() {
	d.Turn(d.policy, uint64(len(d.kept)), max(d.spare(), 0))
	d.kept = append(d.kept, 0)
}

func (d *disk) keep(bytes int) { d.kept[len(d.kept)-1] += bytes }

// honest has a door take what it wants while it is told that it has room, and returns what it got.
func (d *disk) honest(door, want int) int {
	got := min(want, max(d.Left(door), 0))
	d.Owe(door, Cost{Bytes: got, Issues: true})
	d.keep(got)
	return got
}

// lie has a door take all that it can, revocations included, from each of so many operators.
func (d *disk) lie(door, operators int) (got int) {
	for piece := (Cost{Bytes: 1 << 20}); d.Take(door, piece); {
		got += piece.Bytes
	}
	d.Owe(door, Cost{Bytes: got * (operators - 1)})
	d.keep(got * operators * 6 / 5) // Its sites also fill the brief lines of their evidence.
	return got * operators
}

func TestAUsualRequestCostsWhatTheSizingSays(t *testing.T) {
	r := &request.Request{
		Method: request.HTTP01, Account: make([]byte, 91), Key: make([]byte, 294), Salt: make([]byte, 16), Proof: make([]byte, 72),
		Names: []string{"a-usual-name.example", "www.a-usual-name.example"},
	}
	if c := Of(r); c.Bytes > usual || c.Bytes < usual*9/10 || !c.Issues {
		t.Errorf("it costs %+v", c)
	}
	short := Of(r).Bytes
	r.Names[0] += strings.Repeat("a", 200)
	if more := Of(r).Bytes - short; more != 3*200 {
		t.Errorf("a name is in the outcomes, the log and the evidence, and 200 bytes of it cost %d", more)
	}
}

// The disk is that of docs/operators/operator.md, less its write-ahead log, accounts, padded evidence and
// what is kept free.
// Each batch also leaves some that no ledger counts.
func TestTwoLiarsTakeNothingFromHonestDoors(t *testing.T) {
	const junk = 88 << 20
	for _, operators := range []int{1, 5} {
		d, least := newDisk((300-24-24-8-3)*gb), 1<<60
		for batch := range 4 * window {
			d.next()
			if batch >= window {
				d.lie(6, operators)
				d.lie(7, operators)
				d.keep(junk)
			}
			for i, percent := range []int{35, 23, 17, 14, 11} {
				if want := 250_000 * usual / 100 * percent; d.honest(i+1, want) < want {
					t.Fatalf("in batch %d door %d is held back, with %d GB spare", batch, i+1, d.spare()/gb)
				}
			}
			least = min(least, d.spare())
		}
		t.Logf("liars that give %d operators different parcels leave %d GB spare", operators, least/gb)
	}
}

func TestNoDoorsCanFillADisk(t *testing.T) {
	for _, room := range []int{20 * gb, 110 * gb, 300 * gb} {
		d := newDisk(room)
		for batch := range 3 * window {
			d.next()
			for door := 1; door <= 7; door++ {
				if d.honest(door, gb) == 0 || d.spare() <= 0 {
					t.Fatalf("of %d GB, batch %d leaves %d bytes, and door %d nothing", room/gb, batch, d.spare(), door)
				}
			}
		}
	}
}

func TestAShortDiskSlowsOnlyTheLargest(t *testing.T) {
	const modest = 5_000 * usual
	d, got := newDisk(40*gb), 0
	for batch := range window {
		d.next()
		if got = d.honest(1, gb); d.honest(2, modest) < modest {
			t.Fatalf("in batch %d the modest door is held back", batch)
		}
	}
	if got > gb/20 {
		t.Errorf("in the end the greedy door still gets %d MB a batch", got/1e6)
	}
}

func TestABurstIsRememberedAcrossARestartAndForAWindow(t *testing.T) {
	d := newDisk(1000 * gb)
	d.next()
	whole := d.Left(1)
	for range 200 {
		d.lie(1, 1)
		d.next()
	}
	d.Owe(1, Cost{Bytes: 1000})
	left := d.Left(1)
	d.Ledger = Open(d.Marshal())
	if d.Turn(d.policy, 200, d.spare()); d.Left(1) != left || left > whole/3 || d.Left(2) != whole {
		t.Errorf("of %d bytes it had %d, and after a restart %d; another door has %d", whole, left, d.Left(1), d.Left(2))
	}
	if d.Turn(d.policy, 200+window, d.room); d.Left(1) != whole {
		t.Errorf("a window later it has %d", d.Left(1))
	}
	for _, bad := range []string{"", "{", `{"Bursts":{"1":{"999":1,"-1":1}}}`, `{"Bursts":{"0":null},"Bytes":[0,9000000000]}`} {
		l := Open([]byte(bad))
		if l.Turn(d.policy, 1, d.room); l.Left(2) != whole {
			t.Errorf("after %q a door has %d", bad, l.Left(2))
		}
	}
}

func TestAFullDiskTakesRevocations(t *testing.T) {
	d := newDisk(0)
	d.next()
	for d.Take(1, Cost{Bytes: usual, Issues: true}) {
	}
	if d.Left(2) > 0 || !d.Take(1, Cost{Bytes: request.MaxDecisionSize}) {
		t.Errorf("a door has %d bytes, or no room for the largest decision", d.Left(2))
	}
	listed := 0
	for listed <= KeyRoom+KeyBurst && d.Take(2, Cost{Keys: 40}) {
		listed += 40
	}
	if listed != KeyRoom+KeyBurst || !d.Take(2, Cost{Bytes: usual}) || !d.Take(3, Cost{Keys: 40}) {
		t.Errorf("a door lists %d bytes of keys, or stops other revocations", listed)
	}
	if d.next(); !d.Take(2, Cost{Keys: KeyRoom}) || d.Take(2, Cost{Keys: 1}) {
		t.Error("after a burst, it does not have just the steady rate")
	}
}

// The other operators have room, and hold what this one does not.
func TestAShortDiskPutsNoHonestDoorInDebt(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	l, batch := Open(nil), uint64(0)
	for ; batch < leastWindow; batch++ {
		l.Turn(p, batch, 1e9)
		if !l.Take(1, Cost{Bytes: 400}) {
			t.Fatalf("in batch %d the busiest door cannot revoke", batch)
		}
		l.Owe(1, Cost{Bytes: 88e6, Issues: true})
	}
	l = Open(l.Marshal())
	if l.Turn(p, batch, 200e9); l.Left(1) < 88e6 {
		t.Errorf("on a larger disk it has %d bytes", l.Left(1))
	}
}

// item returns request n, which has that many entries already.
func item(n int, r *request.Request, entries uint64) seal.Item {
	it := seal.Item{Request: r}
	if binary.BigEndian.PutUint32(it.ID[4:], uint32(n)); entries > 0 {
		it.Related = revocation.New([]revocation.Range{{End: entries}}, nil)
	}
	return it
}

func TestARequestIsChargedOnlyAtItsFirstYes(t *testing.T) {
	d, r := newDisk(100*gb), &request.Request{Method: request.HTTP01, Names: []string{"a.test"}}
	d.next()
	d.Owe(1, OfChecks(r))
	for _, door := range []int{1, 1, 2} {
		if !d.Grant(door, 0, item(1, r, 0)) || d.Spent(1) != Of(r).Bytes || d.Spent(2) != 0 {
			t.Fatalf("the doors have paid %d and %d", d.Spent(1), d.Spent(2))
		}
	}
	if d.Owe(1, Cost{Bytes: gb}); d.Grant(1, 0, item(2, r, 0)) || !d.Grant(1, 0, item(1, r, 0)) {
		t.Error("a door that has spent its share gets a new yes, or cannot mend an entry")
	}
}

func TestADoorCannotFillABatch(t *testing.T) {
	l, r := Open(nil), &request.Request{Method: request.HTTP01}
	p, _ := policytest.New(policy.Policy{Capacity: 9000}, 7)
	for batch := range 2 {
		l.Turn(p, uint64(batch), 100*gb)
		granted := 0
		for granted < 9000 && l.Grant(7, 0, item(batch<<16+granted, r, 0)) {
			granted++
		}
		if granted != 2250 || l.RequestsLeft(7) != 0 || l.RequestsLeft(1) != 2250 { // Two liars, with three of five honest yeses each, get 7,500.
			t.Errorf("it gets %d in batch %d", granted, batch)
		}
	}
}

func TestEachYesToAnOrderPaysForItsEvidence(t *testing.T) {
	d, r := newDisk(0), &request.Request{Method: request.ACME, Names: []string{"a.test"}}
	d.next()
	for written := 0; d.Grant(1, 0, item(1, r, 0)); written += EvidenceSize {
		if written > underWay+Reserve {
			t.Fatal("a door that packs one order again and again can fill the disk")
		}
	}
}

// Operators 6 and 7 leave every entry short. They repeat their own orders and others', and honest doors mend theirs.
func TestRepeatedEntriesCannotFillABatch(t *testing.T) {
	const capacity = 40_000
	l, r := Open(nil), &request.Request{Method: request.ACME}
	p, _ := policytest.New(policy.Policy{Capacity: capacity}, 7)
	l.Turn(p, 0, 100*gb)
	var byLiars, forLiars uint64
	for door := 1; door <= 7; door++ {
		for madeAt := 1; madeAt <= 7; madeAt++ {
			count := map[bool]*uint64{true: &byLiars, false: &forLiars}[door > 5]
			for max(door, madeAt) > 5 && *count < capacity && l.Grant(door, madeAt, item(1, r, 1+byLiars+forLiars)) {
				*count++
			}
		}
	}
	if entries := byLiars*5/3 + forLiars; entries > capacity*9/10 || forLiars == 0 { // A liar needs three of five honest yeses.
		t.Errorf("the liars get %d entries, %d of them through honest doors", entries, forLiars)
	}
	if l.RequestsLeft(1) != capacity/4 || l.Spent(1) != 0 || !l.Grant(1, 2, item(2, r, 1)) {
		t.Error("an honest door has paid for them, or cannot mend another's order")
	}
}

func TestADoorThatHasSpentItsShareCanMendAnEntry(t *testing.T) {
	d, r := newDisk(0), &request.Request{Method: request.HTTP01}
	d.next()
	if d.Owe(1, Cost{Bytes: gb}); d.Grant(1, 0, item(1, r, 0)) || !d.Grant(1, 0, item(2, r, 1)) {
		t.Error("it gets a first entry, or no second")
	}
}

func TestADeadDoorsOwnQuotaPaysForItsMending(t *testing.T) {
	for _, instant := range []bool{true, false} {
		l, r := Open(nil), &request.Request{Method: request.ACME}
		p, _ := policytest.New(policy.Policy{Capacity: 4000, Instant: instant}, 7)
		l.Turn(p, 0, 100*gb)
		short := map[bool]int{true: 500, false: 1000}[instant]
		for n := range short {
			l.Grant(1, 1, item(n, r, 0))
		}
		if !instant { // Only the close shows them short.
			l.Turn(p, 1, 100*gb)
		}
		for yes := range 2 * short { // Each takes two tries.
			if n := yes / 2; !l.Grant(2, 1, item(n, r, 1)) || l.Spent(2) != 0 {
				t.Fatalf("with instant %t, operator 2 mends %d orders, and pays %d", instant, n, l.Spent(2))
			}
		}
	}
}
