package ration

import (
	"cmp"
	"math"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/request"
)

// mendingParts is how many rooms for mending make a quota. Two liars can use 33 of them, and so get 90% of a batch in all.
const mendingParts = 128

// An entry is one that a yes can lead to. Yeses that know the same earlier entries of a request give it only one more.
type entry struct {
	id     request.ID
	before uint32
}

// Grant is Take for a yes to an item of a door's parcel. Each entry is charged once, and not for its checks.
// An ACME order comes with the door at which it was made, and any other request with zero.
func (l *Ledger) Grant(door, madeAt int, it seal.Item) bool {
	if l == nil {
		return true
	}
	if madeAt >= len(l.share) { // It comes from the order's salt.
		return false
	}
	r, e, madeAt := it.Request, entry{id: it.ID}, cmp.Or(madeAt, door)
	c := Of(r)
	if c.Bytes -= OfChecks(r).Bytes; c.Issues {
		e.before = uint32(it.Related.Count())
	}
	// Honest doors mend what a liar leaves short, which must not cost them their own shares.
	own := madeAt == door || e.before == 0
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case !l.isGranted(e):
	case !c.Issues || r.Method != request.ACME:
		return true
	case own: // Each yes to an order writes evidence, which may draw on the reserve.
		return l.spend(door, Cost{Bytes: EvidenceSize}, false)
	default:
		return l.mend(door, madeAt, EvidenceSize, math.MaxInt)
	}
	// An order's own door pays for its mending, once an entry can be known to be short. Until then a liar could repeat them all.
	paid := own && l.enter(door, c) || !own && (l.instant || it.Stamp < l.book.Open) && l.enter(madeAt, c)
	if !paid && (e.before == 0 || !l.mend(door, madeAt, max(c.Bytes, 1<<10), l.quota<<10/mendingParts)) {
		return false
	}
	if l.granted[0] == nil || len(l.granted[0]) == remembered {
		l.granted = [2]map[entry]struct{}{{}, l.granted[0]}
	}
	l.granted[0][e] = struct{}{}
	return true
}

// isGranted needs mu, like the next two.
func (l *Ledger) isGranted(e entry) bool {
	_, lately := l.granted[0][e]
	_, before := l.granted[1][e]
	return lately || before
}

// enter charges a door's own share and quota.
func (l *Ledger) enter(door int, c Cost) bool {
	if c.Issues && l.book.Certificates[door] >= l.quota || !l.spend(door, c, false) {
		return false
	}
	if c.Issues {
		l.book.Certificates[door]++
	}
	return true
}

// mend charges the room that each door has beside those, for more entries of each door's requests.
func (l *Ledger) mend(door, madeAt, bytes, room int) bool {
	if l.book.Mended == nil {
		l.book.Mended = map[int]*line.ByDoor{}
	}
	spent := cmp.Or(l.book.Mended[door], new(line.ByDoor))
	if spent[madeAt]+bytes > min(room, 1<<20+2*l.steady/mendingParts) {
		return false
	}
	spent[madeAt] += bytes
	l.book.Mended[door] = spent
	return true
}
