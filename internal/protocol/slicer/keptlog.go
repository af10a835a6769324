package slicer

import (
	"math"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
)

// Nearly every kept order ends within seconds, so at first its request is only in the parcel that its yes has put in the
// write-ahead log. A list of kept orders is written with that, and all are listed again with each snapshot. The request of
// one that outlasts its endorsement is copied to the ACME orders, and the parcel is not pruned until it is on disk there.

// mostCopied is how many bytes of requests one task copies, give or take a parcel.
const mostCopied = 32 << 20

// A keptOrderParcel is a parcel in the write-ahead log that has the only copy of some kept orders' requests.
type keptOrderParcel struct {
	name       mtc.Hash
	until      uint64 // of its write
	keptOrders []*keptOrder
}

// A keptOrderList names the items of some parcels. Its encoding is the body of a [message.SliceKeptOrders].
type keptOrderList []*keptOrderParcel

func (l keptOrderList) Marshal() []byte {
	var w wire.Writer
	for _, c := range l {
		var items seal.Bitmap
		for _, keptOrder := range c.keptOrders {
			items = items.With(keptOrder.item)
		}
		w.Hash(c.name)
		for _, word := range items {
			w.U64(word)
		}
	}
	return w
}

func (h *mender) list(parcels ...*keptOrderParcel) {
	if len(parcels) > 0 {
		h.write(h.next(), mtc.Hash{}, frame(message.SliceKeptOrders, keptOrderList(parcels)))
	}
}

// forgetSpent drops the kept orders that no longer need their parcels, and the parcels that then have none.
func (h *mender) forgetSpent() {
	h.parcels = slices.DeleteFunc(h.parcels, func(c *keptOrderParcel) bool {
		c.keptOrders = slices.DeleteFunc(c.keptOrders, func(w *keptOrder) bool { return w.in != c })
		return len(c.keptOrders) == 0
	})
}

// oldestParcel returns the least Until of the parcels that must not be pruned.
func (h *mender) oldestParcel() uint64 {
	oldest := uint64(math.MaxUint64)
	for _, c := range h.parcels {
		oldest = min(oldest, c.until)
	}
	return oldest
}

// copyLasting has a task copy the requests of the parcels that only their kept orders still need.
func (h *mender) copyLasting(task *Inherit) {
	room := mostCopied
	for _, c := range h.parcels {
		if c.until >= h.state.Number() || room <= 0 {
			continue
		}
		for _, w := range c.keptOrders {
			if w.in == c && h.isOver(w) {
				w.in = nil
			} else if w.in == c {
				room, w.copied, task.Copies = room-w.Size, true, append(task.Copies, Copying{KeptOrder: w.KeptOrder, Place: w.place()})
			}
		}
	}
}

func (w *keptOrder) place() Place {
	if w.in == nil {
		return Place{}
	}
	return Place{w.in.name, w.item}
}

// restore takes up the kept orders of the newest snapshot, and those listed since. A parcel that is gone was no longer needed.
func (h *mender) restore(writes []Write) error {
	parcels, lists := map[mtc.Hash]Write{}, []byte(nil)
	for _, w := range writes {
		switch kind, body, _ := message.Split(w.Raw); kind {
		case message.SliceParcel:
			parcels[w.Name] = w
		case message.SliceSnapshot:
			lists = nil
		case message.SliceKeptOrders:
			lists = append(lists, body...)
		}
	}
	r := wire.NewReader(lists)
	for r.More() {
		name, items := r.Hash(), seal.Bitmap{r.U64(), r.U64(), r.U64(), r.U64()}
		if w, ok := parcels[name]; ok {
			m, err := message.ParseSliced(h.newest, w.Raw)
			if err != nil {
				return err
			}
			h.keepAll(m.Body.(*seal.Parcel), w.Until, items.Has, h.now)
		}
	}
	return r.Done()
}
