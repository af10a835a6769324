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
	// one door's kept orders, and mostTried bytes of their requests are in memory.
	mostReviewed = 4096
	mostTried    = Budget / 16
)

// Inherit is the [Task] by which a slicer reaches the kept orders on its operator's disk. Its parts are done in this order.
type Inherit struct {
	task
	Policy *policy.Policy
	// Ended are the orders whose requests need no longer be kept.
	Ended []mtc.Hash
	// If List is set, KeptOrders is a result: all that the ACME orders have.
	List       bool
	KeptOrders []seal.KeptOrder
	Copies     []Copying
	Items      []Inheriting
	// OldestOrder is a result, as in [Prepare].
	OldestOrder uint64
}

// A Place is an item of a parcel in the write-ahead log.
type Place struct {
	Parcel mtc.Hash
	Item   int
}

// Copying is one kept order whose request an [Inherit] copies from its parcel to the ACME orders. It comes again until it is done.
type Copying struct {
	seal.KeptOrder
	Place Place
	// Done is a result: the orders have it on disk, or never can.
	Done bool
}

// Inheriting is one kept order that an [Inherit] looks up.
type Inheriting struct {
	seal.KeptOrder
	Place Place // of its request; zero if the ACME orders have that
	// Entries and Copying are results, as in [Preparing].
	Entries []Entry
	Copying bool
	// If Load is set, so is Request, unless it cannot be read.
	Load    bool
	Request *request.Request
}

// A mender owes a certificate to each ACME order that this operator has said yes to. It enters again those that their
// own door leaves short, since an ACME client, unlike a native one, cannot send its request to another door. It never
// packs an order that has no entry: operators that have not seen the stamp would take any.
type mender struct {
	*env
	peers      *peers
	storer     *storer
	headSigner *headSigner
	pool       *pool
	door       *door

	keptOrders map[request.ID]*keptOrder
	parcels    []*keptOrderParcel
	doorOrders [policy.MaxOperator + 1]doorOrders
	listed     int // the door's epoch at the last [Inherit.List], plus one
	lookAt     time.Time
	busy       bool // a task is running

	reachable policy.Set
	hopeAt    time.Time // when a peer last came back, or a batch opened
}

// doorOrders has the kept orders of one door.
type doorOrders struct {
	waiting  []*keptOrder // by the time of their next look
	trying   []*keptOrder
	doorSeen time.Time // when that was last reachable
}

// A keptOrder is a ticket without its request. For each try, the door gets a copy with it.
type keptOrder struct {
	seal.KeptOrder
	ticket ticket
	in     *keptOrderParcel // nil once the ACME orders have its request
	item   int              // in that
	copied bool             // they may have it
	// lookUpAt is set if slices that the mender has not seen may have entries of it.
	lookUpAt time.Time
	shortAt  time.Time // when it was first found so
	try      *ticket
	triedAt  time.Time
	// The rest after a try doubles with tries. New hope starts that count again, at hopes, since a liar can come and go at will.
	tries, hopes int
}

func (h *mender) keep(kept seal.KeptOrder, lookUpAt time.Time) *keptOrder {
	w := h.keptOrders[kept.ID]
	if w == nil {
		e := &h.doorOrders[kept.Door]
		w = &keptOrder{KeptOrder: kept, lookUpAt: lookUpAt, ticket: ticket{Item: seal.Item{ID: kept.ID, Stamp: kept.Stamp}, epoch: -1, adopted: true}}
		h.keptOrders[kept.ID], e.waiting = w, append(e.waiting, w)
	}
	return w
}

// keepAll takes the new kept orders among some items of a parcel that is written. It returns nil if there are none.
func (h *mender) keepAll(parcel *seal.Parcel, until uint64, has func(item int) bool, lookUpAt time.Time) []*keptOrderParcel {
	c := &keptOrderParcel{name: parcel.Name, until: until}
	for i, it := range parcel.Items {
		if has(i) && h.keptOrders[it.ID] == nil && it.MustBeKept() {
			w := h.keep(it.KeptOrder(it.Request.OrderID(h.newest), parcel.Door), lookUpAt)
			w.in, w.item, c.keptOrders = c, i, append(c.keptOrders, w)
		}
	}
	if c.keptOrders == nil {
		return nil
	}
	h.parcels = append(h.parcels, c)
	return []*keptOrderParcel{c}
}

// examined follows the endorser's, and lists the kept orders in the commit that its yeses wait for.
func (h *mender) examined(t *Examine) {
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

func (h *mender) appended(t *Append) {
	for _, step := range t.Steps {
		for _, r := range step.Change.Records {
			if w := h.keptOrders[r.ID]; w != nil {
				w.ticket.note(h.newest, entryOf(step, r))
			}
		}
	}
}

// review runs twice in a tick.
func (h *mender) review() {
	list := h.listed <= h.door.epoch
	if list || h.door.reachable&^h.reachable != 0 {
		h.hopeAt = h.now
	}
	task := &Inherit{Policy: h.newest, List: list && h.peers.recovered}
	if h.reachable = h.door.reachable; h.busy || !task.List && (len(h.keptOrders) == 0 || !h.due(h.lookAt)) {
		return
	}
	h.lookAt = h.now.Add(h.tick / 2)
	if h.due(h.lookAt); h.peers.recovered {
		h.reviewDoors(task)
	}
	h.copyLasting(task) // Catching up fills the write-ahead log too.
	h.forgetSpent()
	if h.busy = task.List || len(task.Ended)+len(task.Copies)+len(task.Items) > 0; h.busy {
		h.start(task)
	}
}

func (h *mender) reviewDoors(task *Inherit) {
	h.listed = h.door.epoch + 1
	for door := range h.doorOrders {
		if h.reachable.Has(door) {
			h.doorOrders[door].doorSeen = h.now
		}
		h.reviewDoorOrders(&h.doorOrders[door], task)
	}
}

func (h *mender) reviewDoorOrders(e *doorOrders, task *Inherit) {
	room := mostTried
	e.trying = slices.DeleteFunc(e.trying, func(w *keptOrder) bool {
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
			delete(h.keptOrders, w.ID)
			if w.in = nil; w.copied {
				task.Ended = append(task.Ended, w.Order)
			}
		case h.isDue(w, e) && room > 0:
			w.begin(h.now, h.hopeAt)
			room, e.trying, task.Items = room-w.Size, append(e.trying, w), append(task.Items, Inheriting{KeptOrder: w.KeptOrder, Place: w.place(), Load: true})
		case !w.lookUpAt.IsZero() && !h.now.Before(w.lookUpAt):
			e.waiting, task.Items = append(e.waiting, w), append(task.Items, Inheriting{KeptOrder: w.KeptOrder})
		default:
			e.waiting = append(e.waiting, w)
		}
	}
}

// isOver reports whether an order needs no other entry, or can get none. Any quorum completes one that all have validated.
func (h *mender) isOver(w *keptOrder) bool {
	unentered := len(w.ticket.entries) == 0 && w.lookUpAt.IsZero() && h.storer.stored.Batch() > w.Stamp+1
	expired := w.ID.Batch() < h.oldestOrder && h.state.Batch() > w.Stamp && !w.ID.CountsIn(h.newest, h.state.Batch())
	return unentered || expired || slices.ContainsFunc(w.ticket.entries, func(e Entry) bool {
		_, missing := h.headSigner.synced.best(h.newest, e)
		return e.Revoked || isComplete(h.newest, e, missing) || e.Validators == h.newest.At(e.Batch).Members()
	})
}

// isDue reports whether all of an order's entries are short, those who are reachable might do better, and it is time to try.
func (h *mender) isDue(w *keptOrder, e *doorOrders) bool {
	t := &w.ticket
	t.passers = h.reachable // Only a try shows who has passed it.
	if len(t.entries) == 0 || len(h.headSigner.synced) == 0 || !h.peers.acts() || h.door.measure(t) != nil || t.spares > 0 && !h.door.seeksSpares(t) {
		return false
	}
	w.shortAt = cmp.Or(w.shortAt, h.now)
	rested := h.now.Sub(w.triedAt)
	return (rested >= h.rest(w.tries) || h.hopeAt.After(w.triedAt) && rested >= h.rest(w.hopes)) &&
		h.isNext(w, e) && h.door.isPackable(t, h.reachable)
}

func (h *mender) rest(tries int) time.Duration { return min(h.tick<<min(tries, 16), h.newest.Period/4) }

func (w *keptOrder) begin(now, hopeAt time.Time) {
	if w.tries > 0 && hopeAt.After(w.triedAt) {
		w.tries, w.hopes = w.hopes, w.hopes+1
	}
	w.tries, w.triedAt = w.tries+1, now
}

// isNext reports whether it is this operator's turn. The turns go round from the order's door.
func (h *mender) isNext(w *keptOrder, e *doorOrders) bool {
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

func (h *mender) inherited(task *Inherit) {
	h.busy, h.oldestOrder = false, task.OldestOrder
	for _, kept := range task.KeptOrders {
		h.keep(kept, h.now).copied = true
	}
	for _, c := range task.Copies {
		if c.Done {
			h.keptOrders[c.ID].in = nil
		}
	}
	for _, found := range task.Items {
		w := h.keptOrders[found.ID]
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
