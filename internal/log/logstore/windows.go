package logstore

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// Publish durably stores a window whose signatures the caller has verified,
// or adds its signatures to those already stored. Numbers may skip. The window
// is served at once if its batch is staged, held or empty, and so are its
// revocation lists; otherwise, when they have been copied. After an error, calling it again is safe.
//
// The store takes the amendments that the window carries. If one that it names is
// neither among them nor held, the error is ErrNotYet.
func (s *Store) Publish(w *window.Signed) error {
	defer s.lockWriter(w.Number)()
	err := s.publish(w)
	if errors.Is(err, ErrConflict) {
		return errors.Join(err, s.keepFork(batchName(w.Number, w.Hash()), w.MarshalAlone()))
	}
	if err != nil {
		return err
	}
	return errors.Join(s.keepCosigned(nil, true), s.KeepSlices())
}

// keepFork saves a conflicting head as evidence. The first few are enough.
func (s *Store) keepFork(name string, signed []byte) error {
	const maxForks = 64
	if s.Progress().Forks >= maxForks {
		return nil
	}
	if err := s.writeFile(filepath.Join(s.dir, forksDir, name), signed); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forks[name] = true
	return nil
}

func (s *Store) publish(w *window.Signed) error {
	chain, err := s.chainFor(w)
	if err != nil {
		return err
	}
	w = w.WithChain(chain)
	if s.record(w.Number).hasWindow {
		held, err := s.readWindow(w.Number)
		switch {
		case isDamage(err): // overwritten below
		case err != nil:
			return err
		case held.Hash() != w.Hash():
			return fmt.Errorf("%w: two different windows are numbered %d", ErrConflict, w.Number)
		case w.Signers()&^held.Signers() == 0 && s.record(w.Number).signers != 0: // not so if Open skipped it
			return nil
		default:
			w = held.Merge(w.Signatures...)
		}
	}

	if shown := s.Shown(); shown != nil && shown.Batch == w.Number && shown.Size > w.Size {
		return fmt.Errorf("%w: window %d has a smaller log than slice %d of its batch", ErrConflict, w.Number, shown.Number)
	}
	s.mu.Lock()
	err = s.learn(w.Window)
	s.mu.Unlock()
	if err != nil {
		return err
	}
	if err := s.keepChain(chain); err != nil {
		return err
	}
	if err := s.writeChecked(s.windowPath(w.Number), w.Marshal()); err != nil {
		return fmt.Errorf("storing window %d: %w", w.Number, err)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.admit(w)
	s.notify()
	return nil
}

// Window returns window n with every signature held.
func (s *Store) Window(n uint64) (*window.Signed, error) {
	if r := s.record(n); !r.visible() {
		return nil, notYet("window", n)
	}
	for _, w := range s.View() {
		if w.Number == n {
			return w, nil
		}
	}
	return s.checkedWindow(n)
}

// checkedWindow reads window n from disk, and makes it a gap if it is damaged.
func (s *Store) checkedWindow(n uint64) (*window.Signed, error) {
	w, err := s.readWindow(n)
	if !isDamage(err) {
		return w, err
	}
	s.log.Error("stored window is damaged, and will be fetched again", "window", n, "error", err)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records[n].hasWindow, s.records[n].signers = false, 0
	s.complete = min(s.complete, n)
	s.notify()
	return nil, notYet("window", n)
}

// storedWindow returns window n from disk, or nil if it is missing or damaged.
func (s *Store) storedWindow(n uint64) (*window.Signed, error) {
	if !s.record(n).hasWindow {
		return nil, nil
	}
	w, err := s.readWindow(n)
	if isDamage(err) {
		return nil, nil
	}
	return w, err
}

func (s *Store) readWindow(n uint64) (*window.Signed, error) {
	data, err := readChecked(s.windowPath(n))
	if err != nil {
		return nil, err
	}
	chain := s.Chain()
	w, err := window.ParseSigned(chain.Policy(), data)
	if err == nil {
		err = w.CheckKnown(chain.Policy())
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	if w.Number != n {
		return nil, fmt.Errorf("%w: holds window %d", errCorrupt, w.Number)
	}
	return w.WithChain(chain), nil
}

// The methods below need mu.

// learn records the heads and hashes that w states, if none contradicts an
// earlier window.
func (s *Store) learn(w *window.Window) error {
	s.grow(w.Number + 1)
	hashes := map[uint64]mtc.Hash{w.Number: w.Hash()}
	if w.Number > 0 {
		hashes[w.Number-1] = w.Previous
	}
	for n, hash := range hashes {
		if held := s.records[n].windowHash; held != (mtc.Hash{}) && held != hash {
			return fmt.Errorf("%w: window %d is not of the same chain as window %d held here", ErrConflict, w.Number, n)
		}
	}
	oldest := w.First()
	for i, head := range w.Batches {
		if r := &s.records[oldest+uint64(i)]; r.known && (r.head != head || r.cover != coverOf(w, oldest+uint64(i)) || r.list != w.RevocationsOf(oldest+uint64(i))) {
			return fmt.Errorf("%w: window %d has another head or other revocations for batch %d", ErrConflict, w.Number, oldest+uint64(i))
		}
	}

	for n, hash := range hashes {
		s.records[n].windowHash = hash
	}
	for i, head := range w.Batches {
		if n := oldest + uint64(i); !s.records[n].known {
			s.settle(n, head)
			s.settleCover(n, coverOf(w, n))
			s.settleList(n, w.RevocationsOf(n))
		}
	}
	return nil
}

// settle fixes the head of batch n, and clears the candidates that lost.
func (s *Store) settle(n uint64, head mtc.Subtree) {
	s.records[n].head, s.records[n].known = head, true
	if head.Start == head.End || slices.Contains(s.staged[n], head.Hash) {
		s.setHolding(n, holdsEntries)
	}
	for _, candidate := range s.staged[n] {
		if candidate != head.Hash {
			s.remove(s.batchPath(n, candidate))
		}
	}
	delete(s.staged, n)
}

// offer follows the coming of a part of batch n, whose window storedWindow gave.
func (s *Store) offer(n uint64, w *window.Signed) {
	if s.records[n].hasWindow = w != nil; w != nil {
		s.admit(w)
	}
	s.notify()
}

// admit notes that w is on disk and, if it may be served, offers it to the view.
func (s *Store) admit(w *window.Signed) {
	r := &s.records[w.Number]
	r.hasWindow, r.signers, r.awaitsList = true, w.Signers(), s.awaitLists(w)
	if !r.visible() {
		return
	}
	s.enterView(w)
}

// enterView offers a served window to the view. Signatures only accumulate, so one that
// has left the view can return only by gaining one, which brings it here again.
func (s *Store) enterView(w *window.Signed) {
	s.view = s.withLists(window.NewView(append(window.View{w.Carrying(s.carried(w.Number)...)}, s.view...)...))
}
