package logstore

import "github.com/lantern-trust/lantern/window"

// KeepRival keeps, as evidence of a fork, a verified slice that the open batch's entries contradict.
func (s *Store) KeepRival(slice *window.SignedSlice) error {
	return s.keepFork(batchName(slice.Batch, slice.Root), slice.Marshal())
}
