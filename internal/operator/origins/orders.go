package origins

import (
	"encoding/binary"
	"fmt"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

func isOrder(r apply.Record) bool { return r.Request.Method == request.ACME && r.Revoked == nil }

func (c *commit) indexOrder(r apply.Record) {
	if isOrder(r) {
		order := r.Request.OrderID(c.o.policy)
		c.put(&c.recent, kindOrder, kindOrder.key(order[:]), binary.BigEndian.AppendUint64(nil, r.Index))
	}
}

// FindOrder returns the record of an entry of an ACME order that was made in a batch between two, both
// included. It fails with [ErrNotFound], or with [ErrGap] while it cannot tell.
func (o *Origins) FindOrder(order mtc.Hash, from, to uint64) (apply.Record, error) {
	r, err := o.findOrder(order, from)
	if err == nil && (r.Request.Batch < from || r.Request.Batch > to) {
		return apply.Record{}, ErrNotFound
	}
	return r, err
}

func (o *Origins) findOrder(order mtc.Hash, from uint64) (apply.Record, error) {
	switch index, err := read(o.recent, kindOrder.key(order[:])); { // first, so that what is dropped meanwhile is looked for below
	case err != nil:
		return apply.Record{}, err
	case len(index) == 8:
		return o.FoundRequest(binary.BigEndian.Uint64(index))
	}
	o.mu.RLock()
	m := o.marks
	o.mu.RUnlock()
	absence := ErrNotFound
	for n := max(from, o.oldest(m.open)); n < m.whole; n++ {
		if m.gap.From <= n && n < m.gap.To {
			absence = fmt.Errorf("%w: batch %d", ErrGap, n)
			continue
		}
		records, err := o.candidates(n, order[:])
		if err != nil {
			absence = err
		}
		for _, r := range records {
			if isOrder(r) && r.Request.OrderID(o.policy) == order {
				return r, nil
			}
		}
	}
	return apply.Record{}, absence
}
