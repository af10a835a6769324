package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"weak"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// revocations is a store's revocation lists. They are never pruned, since an operator must
// know every key that was ever listed. Only the live ones stay in memory.
type revocations struct {
	held map[uint64]heldList
	live map[uint64]*revocation.List // those held that the view has not left behind
	// staged has the files whose window has not come. One that was found at the start is
	// nil, and is read when a window names it.
	staged  map[uint64]map[mtc.Hash]*revocation.List
	missing map[uint64]bool           // batches whose list is named, and not held
	waiting map[uint64]*window.Signed // windows that name a missing list
	keys    *keySet                   // of all that are held
	// complete is a number below which every batch's list is known, and held.
	complete uint64
}

// A heldList is on disk. All who use it at one time share one copy.
type heldList struct {
	hash  mtc.Hash
	inUse weak.Pointer[revocation.List]
}

func newRevocations() revocations {
	return revocations{
		held: make(map[uint64]heldList), live: make(map[uint64]*revocation.List), staged: make(map[uint64]map[mtc.Hash]*revocation.List),
		missing: make(map[uint64]bool), waiting: make(map[uint64]*window.Signed), keys: newKeySet(),
	}
}

func (r *revocations) stage(n uint64, hash mtc.Hash, list *revocation.List) {
	if r.staged[n] == nil {
		r.staged[n] = make(map[mtc.Hash]*revocation.List)
	}
	r.staged[n][hash] = list
}

// StageRevocations durably stores a list for batch n, before or after a window names
// it. As with Stage, candidates that lose are cleared, and a second call is safe.
func (s *Store) StageRevocations(n uint64, list *revocation.List) error {
	if list.Size() > revocation.MaxSize {
		return fmt.Errorf("the revocation list of batch %d is larger than %d bytes", n, revocation.MaxSize)
	}
	if list == nil {
		return nil
	}
	defer s.lockWriter(n)()
	if s.hasList(n, list.Hash()) {
		return nil
	}
	if err := s.writeFile(s.listPath(n, list.Hash()), list.Marshal()); err != nil {
		return fmt.Errorf("storing the revocation list of batch %d: %w", n, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lists.stage(n, list.Hash(), list)
	if n < s.count() && s.records[n].known {
		s.settleList(n, s.records[n].list)
		s.admitWaiting()
		s.notify()
	}
	return nil
}

func (s *Store) hasList(n uint64, hash mtc.Hash) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.lists.held[n].hash == hash || s.lists.staged[n][hash] != nil
}

// Revocations returns the list of batch n, which is nil if it revoked nothing.
func (s *Store) Revocations(n uint64) (*revocation.List, error) {
	held, err := s.heldList(n)
	if list := held.inUse.Value(); list != nil || held.hash == (mtc.Hash{}) {
		return list, err
	}
	return s.readOldList(n)
}

func (s *Store) heldList(n uint64) (heldList, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if n >= s.lists.complete && !s.settled(n) {
		return heldList{}, notYet("revocation list", n)
	}
	return s.lists.held[n], nil
}

// readOldList reads a list that nobody is using. If it is damaged, it is missing again.
func (s *Store) readOldList(n uint64) (*revocation.List, error) {
	defer s.lockWriter(n)() // Those who ask at once wait for one reading.
	held, err := s.heldList(n)
	if list := held.inUse.Value(); list != nil || err != nil {
		return list, err
	}
	list, err := s.readList(n, held.hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case err == nil:
		s.lists.held[n] = heldList{held.hash, weak.Make(list)}
	case isDamage(err) && !s.readOnly:
		s.log.Error("stored revocation list is damaged, and will be fetched again", "batch", n, "error", err)
		delete(s.lists.held, n)
		s.lists.missing[n], s.lists.complete = true, min(s.lists.complete, n)
		s.notify()
		return nil, notYet("revocation list", n)
	}
	return list, err
}

// Revoked returns the live lists of the newest window served, merged.
func (s *Store) Revoked() *revocation.List {
	if latest := s.Latest(); latest != nil {
		return latest.Revoked()
	}
	return nil
}

// KeyListed reports whether any batch, however old, has listed a key as compromised.
// It says no only if it holds every list up to batch through, and otherwise ErrNotYet.
func (s *Store) KeyListed(key mtc.Hash, through uint64) (bool, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	listed := s.lists.keys.has(key)
	if !listed && s.lists.complete <= through {
		return false, notYet("revocation list", s.lists.complete)
	}
	return listed, nil
}

// ListsHeld returns the number of batches, from the first on, of which the store has
// every revocation.
func (s *Store) ListsHeld() uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.lists.complete
}

// ListGap returns the newest batch whose revocations the store lacks, and the
// hash of its list. That is zero if a window that lists the batch is needed first.
func (s *Store) ListGap() (n uint64, hash mtc.Hash, ok bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for n := s.count(); n > s.lists.complete; n-- {
		if !s.settled(n - 1) {
			return n - 1, s.records[n-1].list, true
		}
	}
	return 0, mtc.Hash{}, false
}

func (s *Store) listPath(n uint64, hash mtc.Hash) string {
	return filepath.Join(s.dir, revocationsDir, batchName(n, hash))
}

// loadLists takes every list as staged, for the windows to confirm.
func (s *Store) loadLists() error {
	files, err := os.ReadDir(filepath.Join(s.dir, revocationsDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // a snapshot of a store in format 1 has no such folder
		return err
	}
	for _, f := range files {
		if n, hash, ok := parseBatchName(f.Name()); ok {
			s.lists.stage(n, hash, nil)
		}
	}
	return nil
}

func (s *Store) readList(n uint64, hash mtc.Hash) (*revocation.List, error) {
	data, err := os.ReadFile(s.listPath(n, hash))
	if err != nil {
		return nil, err
	}
	list, err := revocation.ParseHashed(hash, data)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return list, nil
}

// scrubList mends the file of batch n's list from memory, or has it fetched again.
func (s *Store) scrubList(n uint64, pace func(int) error) error {
	list, err := s.Revocations(n)
	if list == nil || s.readOnly {
		return err
	}
	if _, err = s.readList(n, list.Hash()); isDamage(err) {
		s.log.Error("stored revocation list is damaged, and is written again", "batch", n, "error", err)
		err = s.writeFile(s.listPath(n, list.Hash()), list.Marshal())
	}
	return errors.Join(err, pace(list.Size()))
}

// The methods below need mu.

// settled reports whether batch n is known to have no list, or its list is held.
func (s *Store) settled(n uint64) bool {
	return n < s.count() && s.records[n].known && !s.lists.missing[n]
}

// settleList fixes which list batch n has, and clears the candidates that lost.
func (s *Store) settleList(n uint64, hash mtc.Hash) {
	s.records[n].list = hash
	for candidate, list := range s.lists.staged[n] {
		if candidate == hash {
			s.holdList(n, hash, list)
		} else {
			s.remove(s.listPath(n, candidate))
		}
	}
	delete(s.lists.staged, n)
	delete(s.lists.missing, n)
	if s.lists.held[n].hash != hash {
		s.lists.missing[n] = true
	}
}

// holdList takes a staged list as batch n's. If it is nil and cannot be read, it stays missing.
func (s *Store) holdList(n uint64, hash mtc.Hash, list *revocation.List) {
	if list == nil {
		var err error
		if list, err = s.readList(n, hash); err != nil {
			s.log.Error("cannot read a stored revocation list", "batch", n, "error", err)
			if isDamage(err) {
				s.damaged = append(s.damaged, s.listPath(n, hash))
			}
			return
		}
	}
	s.lists.held[n] = heldList{hash, weak.Make(list)}
	for _, key := range list.Keys() {
		s.lists.keys.add(key)
	}
	if len(s.view) == 0 || n >= s.view[0].First() {
		s.lists.live[n] = list
	}
}

// countLists moves the mark of completeness on. No batch of format 1 has a list, so
// one window settles them all.
func (s *Store) countLists() {
	if len(s.view) > 0 && s.view[0].Format >= window.Format2 {
		s.lists.complete = max(s.lists.complete, s.view[0].Boundary)
	} else if len(s.view) > 0 {
		s.lists.complete = max(s.lists.complete, s.view[0].Number+1)
	}
	for s.settled(s.lists.complete) {
		s.lists.complete++
	}
}

// awaitLists reports whether w names a missing list, and if so keeps it until that comes.
func (s *Store) awaitLists(w *window.Signed) bool {
	for n := range s.lists.missing {
		if w.RevocationsOf(n) != (mtc.Hash{}) {
			s.lists.waiting[w.Number] = w
			return true
		}
	}
	delete(s.lists.waiting, w.Number)
	return false
}

func (s *Store) admitWaiting() {
	for n, w := range s.lists.waiting {
		if s.records[n].hasWindow {
			s.admit(w)
		}
	}
}

// withLists returns a view whose newest window carries its lists, and lets older ones go.
func (s *Store) withLists(view window.View) window.View {
	maps.DeleteFunc(s.lists.live, func(n uint64, _ *revocation.List) bool { return n < view[0].First() })
	var live []*revocation.List
	for n := view[0].First(); n <= view[0].Number; n++ {
		if list := s.lists.live[n]; list != nil {
			live = append(live, list)
		}
	}
	return view.WithLists(s.view, live...)
}
