package slicer

import (
	"cmp"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// neglect is how many times [env.shortWait] a door that is up has to mend an entry. It may have lost its disk.
	neglect = 10
	// A lying door can leave any number of entries short. So each review looks at mostReviewed of
	// one door's wards, and mostTried bytes of their requests are in memory.
	mostReviewed = 4096
	mostTried    = Budget / 16
)

// Inherit is the [Task] by which a core reaches the wards on its operator's disk. Its parts are done in this order.
type Inherit struct {
	task
	Policy *policy.Policy
	// Ended are the orders whose requests need no longer be kept.
	Ended []mtc.Hash
	// If List is set, Wards is a result: all that the ACME orders have.
	List   bool
	Wards  []seal.Ward
	Copies []Copying
	Items  []Inheriting
	// OldestOrder is a result, as in [Prepare].
	OldestOrder uint64
}

// A Place is an item of a parcel in the write-ahead log.
type Place struct {
	Parcel mtc.Hash
	Item   int
}

// Copying is one ward whose request an [Inherit] copies from its parcel to the ACME orders. It comes again until it is done.
type Copying struct {
	seal.Ward
	Place Place
	// Done is a result: the orders have it on disk, or never can.
	Done bool
}

// Inheriting is one ward that an [Inherit] looks up.
type Inheriting struct {
	seal.Ward
	Place Place // of its request; zero if the ACME orders have that
	// Entries and Copying are results, as in [Preparing].
	Entries []Entry
	Copying bool
	// If Load is set, so is Request, unless it cannot be read.
	Load    bool
	Request *request.Request
}

// An heir owes a certificate to each ACME order that this operator has said yes to. It enters again those that their
// own door leaves short, since an ACME client, unlike a native one, cannot send its request to another door. It never
// packs an order that has no entry: operators that have not seen the stamp would take any.
type heir struct {
	*env
	peers  *peers
	storer *storer
	notary *notary
	pool   *pool
	door   *door

	wards   map[request.ID]*ward
	parcels []*wardParcel
	estates [policy.MaxOperator + 1]estate
	listed  int // the door's epoch at the last [Inherit.List], plus one
	lookAt  time.Time
	busy    bool // a task is running

	reachable policy.Set
	hopeAt    time.Time // when a peer last came back, or a batch opened
}

// An estate has the wards of one door.
type estate struct {
	waiting  []*ward // by the time of their next look
	trying   []*ward
	doorSeen time.Time // when that was last reachable
}

// A ward is a ticket without its request. For each try, the door gets a copy with it.
type ward struct {
	seal.Ward
	ticket ticket
	in     *wardParcel // nil once the ACME orders have its request
	item   int         // in that
	copied bool        // they may have it
	// lookUpAt is set if slices that the heir has not seen may have entries of it.
	lookUpAt time.Time
	shortAt  time.Time // when it was first found so
	try      *ticket
	triedAt  time.Time
	// The rest after a try doubles with tries. New hope starts that count again, at hopes, since a liar can come and go at will.
	tries, hopes int
}

func (h *heir) keep(kept seal.Ward, lookUpAt time.Time) *ward {
	w := h.wards[kept.ID]
	if w == nil {
		e := &h.estates[kept.Door]
		w = &ward{Ward: kept, lookUpAt: lookUpAt, ticket: ticket{Item: seal.Item{ID: kept.ID, Stamp: kept.Stamp}, epoch: -1, adopted: true}}
		h.wards[kept.ID], e.waiting = w, append(e.waiting, w)
	}
	return w
}

// keepAll takes the new wards among some items of a parcel that is written. It returns nil if there are none.
func (h *heir) keepAll(parcel *seal.Parcel, until uint64, has func(item int) bool, lookUpAt time.Time) []*wardParcel {
	c := &wardParcel{name: parcel.Name, until: until}
	for i, it := range parcel.Items {
		if has(i) && h.wards[it.ID] == nil && it.MakesWard() {
			w := h.keep(it.Ward(it.Request.OrderID(h.newest), parcel.Door), lookUpAt)
			w.in, w.item, c.wards = c, i, append(c.wards, w)
		}
	}
	if c.wards == nil {
		return nil
	}
	h.parcels = append(h.parcels, c)
	return []*wardParcel{c}
}

// examined follows the endorser's, and lists the wards in the commit that its yeses wait for.
func (h *heir) examined(t *Examine) {
	var lookUpAt time.Time
	if t.Slice != h.storer.stored.Number() {
		lookUpAt = h.now.Add(h.shortWait()) // Most have ended by then.
	}
	for i, parcel := range t.Parcels {
		if held := h.pool.byName[parcel.Name]; parcel.Door != h.Self && held != nil && held.reply != nil {
			h.list(h.keepAll(parcel, held.written, func(item int) bool { return t.Verdicts[i][item].Yes() }, lookUpAt)...)
		}
	}
}

func (h *heir) appended(t *Append) {
	for _, step := range t.Steps {
		for _, r := range step.Change.Records {
			if w := h.wards[r.ID]; w != nil {
				w.ticket.note(h.newest, entryOf(step, r))
			}
		}
	}
}

// review runs twice in a tick.
func (h *heir) review() {
	list := h.listed <= h.door.epoch
	if list || h.door.reachable&^h.reachable != 0 {
		h.hopeAt = h.now
	}
	task := &Inherit{Policy: h.newest, List: list && h.peers.recovered}
	if h.reachable = h.door.reachable; h.busy || !task.List && (len(h.wards) == 0 || !h.due(h.lookAt)) {
		return
	}
	h.lookAt = h.now.Add(h.tick / 2)
	if h.due(h.lookAt); h.peers.recovered {
		h.reviewEstates(task)
	}
	h.copyLasting(task) // Catching up fills the write-ahead log too.
	h.forgetSpent()
	if h.busy = task.List || len(task.Ended)+len(task.Copies)+len(task.Items) > 0; h.busy {
		h.start(task)
	}
}

func (h *heir) reviewEstates(task *Inherit) {
	h.listed = h.door.epoch + 1
	for door := range h.estates {
		if h.reachable.Has(door) {
			h.estates[door].doorSeen = h.now
		}
		h.reviewEstate(&h.estates[door], task)
	}
}

func (h *heir) reviewEstate(e *estate, task *Inherit) {
	room := mostTried
	e.trying = slices.DeleteFunc(e.trying, func(w *ward) bool {
		if w.try != nil && !w.try.ended {
			room -= w.Size
			return false
		}
		w.try, e.waiting = nil, append(e.waiting, w)
		return true
	})
	for range min(len(e.waiting), mostReviewed) {
		w := e.waiting[0]
		switch e.waiting[0], e.waiting = nil, e.waiting[1:]; {
		case h.isOver(w):
			delete(h.wards, w.ID)
			if w.in = nil; w.copied {
				task.Ended = append(task.Ended, w.Order)
			}
		case h.isDue(w, e) && room > 0:
			w.begin(h.now, h.hopeAt)
			room, e.trying, task.Items = room-w.Size, append(e.trying, w), append(task.Items, Inheriting{Ward: w.Ward, Place: w.place(), Load: true})
		case !w.lookUpAt.IsZero() && !h.now.Before(w.lookUpAt):
			e.waiting, task.Items = append(e.waiting, w), append(task.Items, Inheriting{Ward: w.Ward})
		default:
			e.waiting = append(e.waiting, w)
		}
	}
}

// isOver reports whether an order needs no other entry, or can get none. Any quorum completes one that all have validated.
func (h *heir) isOver(w *ward) bool {
	unentered := len(w.ticket.entries) == 0 && w.lookUpAt.IsZero() && h.storer.stored.Batch() > w.Stamp+1
	expired := w.ID.Batch() < h.oldestOrder && h.state.Batch() > w.Stamp && !w.ID.CountsIn(h.newest, h.state.Batch())
	return unentered || expired || slices.ContainsFunc(w.ticket.entries, func(e Entry) bool {
		_, missing := h.notary.synced.best(h.newest, e)
		return e.Revoked || isComplete(h.newest, e, missing) || e.Validators == h.newest.At(e.Batch).Members()
	})
}

// isDue reports whether all of an order's entries are short, those who are reachable might do better, and it is time to try.
func (h *heir) isDue(w *ward, e *estate) bool {
	t := &w.ticket
	t.passers = h.reachable // Only a try shows who has passed it.
	if len(t.entries) == 0 || len(h.notary.synced) == 0 || !h.peers.acts() || h.door.measure(t) != nil || t.spares > 0 && !h.door.seeksSpares(t) {
		return false
	}
	w.shortAt = cmp.Or(w.shortAt, h.now)
	rested := h.now.Sub(w.triedAt)
	return (rested >= h.rest(w.tries) || h.hopeAt.After(w.triedAt) && rested >= h.rest(w.hopes)) &&
		h.isNext(w, e) && h.door.isPackable(t, h.reachable)
}

func (h *heir) rest(tries int) time.Duration { return min(h.tick<<min(tries, 16), h.newest.Period/4) }

func (w *ward) begin(now, hopeAt time.Time) {
	if w.tries > 0 && hopeAt.After(w.triedAt) {
		w.tries, w.hopes = w.hopes, w.hopes+1
	}
	w.tries, w.triedAt = w.tries+1, now
}

// isNext reports whether it is this operator's turn. The turns go round from the order's door.
func (h *heir) isNext(w *ward, e *estate) bool {
	distance := func(operator int) int { return (operator - w.Door + policy.MaxOperator) % (policy.MaxOperator + 1) }
	wait := h.tick
	for operator := range (h.reachable & w.ticket.entries[0].Validators).All() {
		if distance(operator) < distance(h.Self) {
			wait += h.shortWait()
		}
	}
	short := h.now.Sub(w.shortAt)
	return min(short, h.now.Sub(e.doorSeen)) >= wait || short >= wait+neglect*h.shortWait()
}

func (h *heir) inherited(task *Inherit) {
	h.busy, h.oldestOrder = false, task.OldestOrder
	for _, kept := range task.Wards {
		h.keep(kept, h.now).copied = true
	}
	for _, c := range task.Copies {
		if c.Done {
			h.wards[c.ID].in = nil
		}
	}
	for _, found := range task.Items {
		w := h.wards[found.ID]
		if found.Copying {
			w.lookUpAt = h.now.Add(h.shortWait())
			continue
		}
		for _, e := range found.Entries {
			w.ticket.note(h.newest, e)
		}
		slices.SortFunc(w.ticket.entries, func(a, b Entry) int { return cmp.Compare(a.Index, b.Index) })
		if w.lookUpAt = (time.Time{}); found.Request != nil && h.door.tickets[w.ID] == nil {
			w.try = new(w.ticket)
			w.try.Request, w.try.entries, w.try.packs = found.Request, slices.Clone(w.ticket.entries), w.tries-1
			w.ticket.spared += min(w.ticket.spares, 1)
			h.door.adopt(w.try)
		}
	}
}

// adopt takes another door's order for one parcel. Nobody is told how that ends.
func (d *door) adopt(t *ticket) {
	d.tickets[t.ID], d.idle, d.fresh = t, append(d.idle, t), d.fresh+1
}
