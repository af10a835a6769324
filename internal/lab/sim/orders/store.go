package orders

import (
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

// A store has the orders' real encoding in a log, since the real map has goroutines and would not replay.
type store struct {
	ordertest.Orders
	ids []mtc.Hash // that it was opened with
	log *wal.Log
}

const whole = 1 // the tag of an entry that is no change

func openStore(fs wal.FS) (s *store, err error) {
	s = &store{Orders: ordertest.Orders{}}
	versions := map[mtc.Hash][][]byte{}
	s.log, err = wal.Open(fs, func(e wal.Entry, load func() ([]byte, error)) error {
		if versions[e.Key] == nil {
			s.ids = append(s.ids, e.Key)
		} else if e.Tag == whole {
			versions[e.Key] = nil
		}
		data, err := load()
		if versions[e.Key] = append(versions[e.Key], data); err == nil {
			s.Orders[e.Key], err = order.Unmarshal(e.Key, versions[e.Key]...)
		}
		return err
	})
	return s, err
}

func (s *store) commit(orders []*order.Order) error {
	entries := make([]wal.Entry, len(orders))
	for i, o := range orders {
		old := s.Orders[o.ID]
		if entries[i].Key = o.ID; old == nil || old.IsOwn() != o.IsOwn() {
			old, entries[i].Tag = nil, whole
		}
		entries[i].Data, s.Orders[o.ID] = o.Append(nil, old), o
	}
	return s.log.Commit(entries)
}
