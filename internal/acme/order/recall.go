package order

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

// A Recaller rebuilds what a front door keeps only in memory.
type Recaller struct {
	// Placed gets each order as it was placed, oldest first. That version is
	// durable before the client can change it.
	Placed func(*Order)
	// Unfinalized gets the newest version of each that is not finalized.
	Unfinalized func(*Order)
}

// The tags of stored versions, which spare a start the reading of nearly all.
// Their numbers are stored.
const (
	witnessed uint8 = iota // another front door's
	placed
	underWay
	finalized
)

func (o *Order) tag() uint8 {
	switch {
	case len(o.Authzs) == 0:
		return witnessed
	case o.IsFinalized():
		return finalized
	case slices.ContainsFunc(o.Authzs, func(a Authz) bool { return a.State != Pending }):
		return underWay
	}
	return placed
}

// A recollection is a start in progress.
type recollection struct {
	Recaller
	unfinalized map[mtc.Hash]bool
}

func (r recollection) replay(e wal.Entry, load func() ([]byte, error)) error {
	switch e.Tag {
	case finalized:
		delete(r.unfinalized, e.Key)
	case underWay:
		r.unfinalized[e.Key] = true
	case placed:
		r.unfinalized[e.Key] = true
		data, err := load()
		if err != nil {
			return err
		}
		o, err := parse(e.Key, data)
		if err != nil {
			return err
		}
		r.Placed(o)
	}
	return nil
}

func (r recollection) finish(s *Store) error {
	for id := range r.unfinalized {
		o, err := s.Get(id)
		if err != nil {
			return err
		}
		r.Unfinalized(o)
	}
	return nil
}
