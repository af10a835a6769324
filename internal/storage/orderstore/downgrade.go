package orderstore

import (
	"errors"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

// Downgrade copies every order into an empty folder, each whole and as the second release
// stored it. It returns how many there are, and how many of them lose a request that
// had no receipt yet.
func Downgrade(from, to wal.FS) (orders, unsent int, err error) {
	ids, err := keysIn(from)
	if err != nil {
		return 0, 0, err
	}
	s, _, err := Open(from)
	if err != nil {
		return 0, 0, err
	}
	defer s.Close()
	out, err := wal.Open(to, wal.Skip)
	if err != nil {
		return 0, 0, err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	const perCommit = 4096
	for some := range slices.Chunk(ids, perCommit) {
		var entries []wal.Entry
		for _, id := range some {
			o, err := s.Order(id)
			if errors.Is(err, order.ErrUnknown) { // It is holds, is damaged, or its beginning has been pruned.
				continue
			} else if err != nil {
				return 0, 0, err
			}
			if orders++; len(o.Unsent) > 0 {
				unsent++
			}
			entries = appendReleased(entries, *o)
		}
		if err := out.Commit(entries); err != nil {
			return 0, 0, err
		}
	}
	return orders, unsent, nil
}

func appendReleased(entries []wal.Entry, o order.Order) []wal.Entry {
	o.Unsent = nil
	e := wal.Entry{Batch: o.Batch, Key: o.ID, Tag: placed, Data: o.MarshalReleased()}
	tag := tagOf(&o)
	if o.IsOwn() && tag != placed {
		entries = append(entries, e) // A start lists an account's orders by this tag.
	}
	e.Tag = tag
	return append(entries, e)
}

// keysIn returns the keys of a log's entries, once each and oldest first.
func keysIn(fs wal.FS) (keys []mtc.Hash, _ error) {
	seen := map[mtc.Hash]bool{}
	log, err := wal.Open(fs, func(e wal.Entry, _ func() ([]byte, error)) error {
		if !seen[e.Key] {
			seen[e.Key], keys = true, append(keys, e.Key)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return keys, log.Close()
}
