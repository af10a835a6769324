package orderstore

import (
	"bytes"
	"crypto/sha256"
	"errors"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

// A long order changes at least once for each name, and to write it whole each time would
// take megabytes. So it is stored in parts, each in the encoding of an order, and a change
// writes only those that it touches:
//
//	the head, under the order's ID   all but the terms, results and authorizations; it has no names
//	the terms                        written once
//	each name that is not blank      its result and its authorization

const (
	// partMark begins a part other than the head, which no order does.
	partMark = 0
	// termsPart follows the indexes of the names.
	termsPart = 255
)

func partKey(id mtc.Hash, part int) mtc.Hash { return sha256.Sum256(append(id[:], byte(part))) }

func headOf(o *order.Order) *order.Order {
	head := *o
	head.Terms, head.Results, head.Authzs = order.Terms{Batch: o.Batch}, nil, nil
	return &head
}

func authzOf(o *order.Order, name int) order.Authz {
	if o.IsOwn() {
		return o.Authzs[name]
	}
	return order.Authz{}
}

// addParts appends the entries that make o of old, which is nil unless it is stored in parts.
func (d *draft) addParts(old, o *order.Order) {
	add := func(part int, content *order.Order) {
		d.add(wal.Entry{Batch: o.Batch, Key: partKey(o.ID, part)}, content, partMark)
	}
	first := old == nil
	if first {
		old = &order.Order{Terms: o.Terms, Results: make([]order.Result, len(o.Names))}
		add(termsPart, old)
	}
	for name := range o.Names {
		if authz := authzOf(o, name); o.Results[name] != old.Results[name] || !sameAuthz(authz, authzOf(old, name)) {
			add(name, &order.Order{Terms: order.Terms{Names: []string{""}}, Results: o.Results[name : name+1], Authzs: []order.Authz{authz}})
		}
	}
	if first || tagOf(o) != tagOf(old) || !d.alike(headOf(o), headOf(old)) {
		d.add(wal.Entry{Batch: o.Batch, Key: o.ID, Tag: tagOf(o)}, headOf(o))
	}
}

// alike compares two orders' encodings, which it makes in the draft's spare room.
func (d *draft) alike(a, b *order.Order) bool {
	first := a.Append(d.data[len(d.data):])
	return bytes.Equal(first, b.Append(first[len(first):]))
}

// sameAuthz relies on this: nothing in an authorization changes unless its state does.
func sameAuthz(a, b order.Authz) bool { return a.State == b.State }

// readParts completes an order of which only the head has been read.
func (s *Store) readParts(o *order.Order) error {
	terms, err := s.readPart(o.ID, termsPart)
	if err != nil {
		return err
	}
	o.Terms, o.Results = terms.Terms, terms.Results
	if o.Owner != "" {
		o.Authzs = make([]order.Authz, len(o.Names))
	}
	for name := range o.Names {
		part, err := s.readPart(o.ID, name)
		if errors.Is(err, wal.ErrNotFound) {
			continue
		} else if err != nil {
			return err
		}
		if o.Results[name] = part.Results[0]; o.IsOwn() {
			o.Authzs[name] = part.Authzs[0]
		}
	}
	return nil
}

func (s *Store) readPart(id mtc.Hash, part int) (*order.Order, error) {
	data, err := s.log.Load().Read(partKey(id, part))
	if err != nil {
		return nil, err
	}
	return order.Unmarshal(id, data[1:])
}
