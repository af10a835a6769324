package orderstore

import (
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/storage/wal"
)

// A draft is the entries of a commit. Its memory serves the next.
type draft struct {
	entries []wal.Entry
	data    []byte
}

// add appends an entry whose data is a prefix and then an order.
func (d *draft) add(e wal.Entry, o *order.Order, prefix ...byte) {
	start := len(d.data)
	d.data = o.Append(append(d.data, prefix...))
	e.Data = d.data[start:]
	d.entries = append(d.entries, e)
}

func (d *draft) reset() {
	const mostKept = 8 << 20
	clear(d.entries)
	if d.entries, d.data = d.entries[:0], d.data[:0]; cap(d.data) > mostKept {
		*d = draft{}
	}
}
