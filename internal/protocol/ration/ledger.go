package ration

import (
	"encoding/json"
	"maps"
	"sync"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// A door is told that it has no room once its share of a batch is spent. What it has
	// let in by then may take underWay more, and revocations may take Reserve beyond that.
	underWay = 4 << 20
	Reserve  = 8 << 20

	// KeyRoom is each door's Keys in a batch: about a thousand keys.
	KeyRoom = 40 << 10
	// KeyBurst is how far a door may be ahead of that rate, for a provider whose keys are all stolen.
	KeyBurst = 280 << 10
	// EntryRoom is its Entries: about 60,000 certificates. All doors' together fit in a list.
	EntryRoom = 440 << 10

	// LeastCapacity and leastWindow give the smallest shares, whatever the policy says.
	LeastCapacity, leastWindow = 1_000_000, 336
	// In a small batch, a door's quota is one call's worth.
	leastQuota = 1000
	// burstBatches spreads the last of a burst, so that a door slows and does not stop.
	burstBatches = 4
	// remembered is how many granted requests a ledger knows, at least: minutes of them at any rate.
	remembered = 1 << 18
)

// A Ledger has what each front door has put on one operator's disk.
//
// A door's share of a window is its equal part of the policy's capacity, at 1 KiB a request, or
// three times the disk that is spare if that is less. It gets two thirds at a steady rate,
// whatever it took before. The last third is for bursts, and comes back as they expire. So a disk
// that is getting short first slows the doors that take most, and no door can take the last of it.
//
// It is safe for concurrent use. A nil Ledger has room for everything.
type Ledger struct {
	mu      sync.Mutex
	book    book
	steady  int // in each batch
	share   line.ByDoor
	quota   int // of entries, for each door in a batch
	instant bool
	// granted has the entries that have lately been paid for: the newest, and then those before.
	granted [2]map[entry]struct{}
}

// A book is what a Ledger must remember across a restart.
type book struct {
	Open                               uint64
	Bytes, Keys, Entries, Certificates line.ByDoor            // in the open batch; Keys has what is left of a burst too
	Mended                             map[int]*line.ByDoor   // in the open batch, by packer and by the request's own door: see [Ledger.mend]
	Bursts                             map[uint64]map[int]int // by batch and door: what was taken beyond the steady rate
	Slowed                             map[uint64]int         // by batch: how much less that rate was, for want of disk
}

// Open returns a ledger that goes on from the result of Marshal, or an empty one if saved is
// not that. It has no shares until the first Turn.
func Open(saved []byte) *Ledger {
	l := new(Ledger)
	if json.Unmarshal(saved, &l.book) != nil || l.book.Bursts == nil {
		l.book = book{Bursts: map[uint64]map[int]int{}}
	}
	if l.book.Slowed == nil {
		l.book.Slowed = map[uint64]int{}
	}
	return l
}

// Marshal encodes the ledger for Open.
func (l *Ledger) Marshal() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	data, _ := json.Marshal(l.book) // It has only numbers.
	return data
}

// QuotaParts returns how many doors' quotas make a batch. The liars cannot fill it, though each needs only
// f+1 honest yeses, and so can get nearly twice its quota by asking different operators.
func QuotaParts(p *policy.Policy) int { return max(2*p.Faults(), 1) }

// Turn sets the shares, for the open batch and the bytes of disk that are spare.
func (l *Ledger) Turn(p *policy.Policy, open uint64, spare int) {
	capacity, window := int(max(p.Capacity, LeastCapacity))<<10, max(p.WindowLength, leastWindow)
	most := capacity / len(p.Operators) * window
	whole := min(most, 3*spare)

	l.mu.Lock()
	defer l.mu.Unlock()
	l.instant = p.Instant
	l.quota = int(max(p.Capacity/uint64(QuotaParts(p)), leastQuota))
	if l.steady = whole / 3 * 2 / window; open != l.book.Open {
		l.book.Slowed[l.book.Open] = most/3*2/window - l.steady
		l.close(open, uint64(window))
	}
	var bursts, debts line.ByDoor
	for batch, taken := range l.book.Bursts {
		for door, bytes := range taken {
			if door >= 0 && door < len(bursts) { // The file may be damaged.
				bursts[door] += bytes
				debts[door] += max(bytes-l.book.Slowed[batch], 0)
			}
		}
	}
	for door, burst := range bursts {
		// A liar can pass its share, by giving each operator other parcels to hold. It then owes that.
		// A door that has only passed what this disk had for it owes nothing.
		left := min(max(whole/3-burst, 0), most/3-debts[door])
		l.share[door] = min(l.steady+left/burstBatches, capacity/(p.Faults()+1))
	}
}

func (l *Ledger) close(next, window uint64) {
	b := &l.book
	for door, bytes := range b.Bytes {
		if bytes > l.steady {
			if b.Bursts[b.Open] == nil {
				b.Bursts[b.Open] = map[int]int{}
			}
			b.Bursts[b.Open][door] += bytes - l.steady
		}
	}
	maps.DeleteFunc(b.Bursts, func(batch uint64, _ map[int]int) bool { return batch+window < next || batch > next+1 })
	maps.DeleteFunc(b.Slowed, func(batch uint64, _ int) bool { return b.Bursts[batch] == nil })
	for door, keys := range b.Keys {
		b.Keys[door] = Drain(keys, KeyRoom, b.Open, next)
	}
	*b = book{Open: next, Keys: b.Keys, Bursts: b.Bursts, Slowed: b.Slowed}
}

// Drain returns what is still owed of a debt that shrinks by rate in each batch. A clock that goes back counts as one.
func Drain(debt, rate int, from, to uint64) int {
	return max(debt-rate*int(min(max(to, from+1)-from, 1<<16)), 0)
}

// Left returns the bytes of a door's share of the open batch that it has not spent. It may be negative.
func (l *Ledger) Left(door int) int {
	if l == nil {
		return 1 << 40
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.share[door] - l.book.Bytes[door]
}

// RequestsLeft returns how many more entries a door may have in the open batch.
func (l *Ledger) RequestsLeft(door int) int {
	if l == nil {
		return 1 << 40
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.quota - l.book.Certificates[door]
}

// HasHadQuota reports whether a door may have no more entries, and in which batch. That can have just closed.
func (l *Ledger) HasHadQuota(door int) (batch uint64, _ bool) {
	if l == nil {
		return 0, false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.book.Open, l.quota > 0 && l.book.Certificates[door] >= l.quota
}

// Spent returns the bytes that a door has had in the open batch.
func (l *Ledger) Spent(door int) int {
	if l == nil {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.book.Bytes[door]
}

// Take charges a door if it can afford the cost, and reports whether it could.
func (l *Ledger) Take(door int, c Cost) bool { return l.charge(door, c, false) }

// Owe charges a door for what is on the disk already.
func (l *Ledger) Owe(door int, c Cost) { l.charge(door, c, true) }

func (l *Ledger) charge(door int, c Cost, owed bool) bool {
	if l == nil {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.spend(door, c, owed)
}

// spend needs mu.
func (l *Ledger) spend(door int, c Cost, owed bool) bool {
	bytes := l.share[door] + underWay - l.book.Bytes[door]
	if !c.Issues {
		bytes += Reserve
	}
	if !owed && (c.Bytes > bytes || c.Keys > max(KeyRoom+KeyBurst-l.book.Keys[door], 0) || c.Entries > max(EntryRoom-l.book.Entries[door], 0)) {
		return false
	}
	l.book.Bytes[door] += c.Bytes
	l.book.Keys[door] += c.Keys
	l.book.Entries[door] += c.Entries
	return true
}
