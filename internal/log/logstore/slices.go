package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lantern-trust/lantern/window"
)

// A standalone certificate needs a quorum of its validators on one head. If one of them has signed a slice
// and then no window, only that slice will do. So a store keeps each until a later head has all its signers.
type keptSlices struct {
	all     atomic.Pointer[[]*window.SignedSlice]
	mu      sync.Mutex // held while all and the file change. Take it before the store's
	saved   []*window.SignedSlice
	damaged bool
}

func (k *keptSlices) clone() []*window.SignedSlice {
	if all := k.all.Load(); all != nil {
		return slices.Clone(*all)
	}
	return nil
}

// covers reports whether a makes every standalone certificate that b does.
func covers(a, b *window.SignedSlice) bool {
	return a.Number >= b.Number && a.InForce == b.InForce && b.Signers()&^a.Signers() == 0
}

func (s *Store) isSpent(slice *window.SignedSlice) bool {
	return s.Expired(slice.Batch) || slices.ContainsFunc(s.View(), func(w *window.Signed) bool {
		return w.Number >= slice.Batch && slice.Signers()&^w.Signers() == 0
	})
}

// Slices returns the kept slices of closed batches.
func (s *Store) Slices() []*window.SignedSlice {
	count := s.Count()
	closed := slices.DeleteFunc(s.slices.clone(), func(slice *window.SignedSlice) bool { return slice.Batch >= count || s.isSpent(slice) })
	return closed[max(0, len(closed)-window.MaxSlices):]
}

// KeepSlices takes slices with a quorum's verified signatures, and drops those that are of no more use.
// One is durable once its batch has closed. Until then its operator keeps it too.
func (s *Store) KeepSlices(offered ...*window.SignedSlice) error {
	k := &s.slices
	k.mu.Lock()
	defer k.mu.Unlock()
	all := k.clone()
	for _, slice := range offered {
		if slice.Cosignatures() == nil || slices.ContainsFunc(all, func(held *window.SignedSlice) bool { return covers(held, slice) }) {
			continue
		}
		if i := slices.IndexFunc(all, func(held *window.SignedSlice) bool { return *held.Slice == *slice.Slice }); i >= 0 {
			slice = slice.Merge(all[i].Signatures...)
		}
		all = append(slices.DeleteFunc(all, func(held *window.SignedSlice) bool { return covers(slice, held) }), slice)
	}
	all = slices.DeleteFunc(all, s.isSpent)
	k.all.Store(&all)
	if closed := s.Slices(); k.damaged || !slices.Equal(closed, k.saved) {
		if err := s.writeChecked(filepath.Join(s.dir, slicesFile), window.MarshalSlices(closed)); err != nil {
			return fmt.Errorf("storing signed slices: %w", err)
		}
		k.saved, k.damaged = closed, false
	}
	return nil
}

func (s *Store) loadSlices() error {
	path, k := filepath.Join(s.dir, slicesFile), &s.slices
	data, err := readChecked(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil && !isDamage(err) {
		return err
	}
	if err == nil {
		k.saved, err = window.ParseSlices(s.Policy(), data)
	}
	if k.all.Store(new(k.saved)); err != nil {
		s.log.Error("stored slices are damaged, and will be fetched again", "error", err)
		s.damaged, k.damaged = append(s.damaged, path), true
	}
	return nil
}
