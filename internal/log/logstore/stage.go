package logstore

import (
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// Stage durably stores the entries of w's own batch, which stay invisible
// until a window that lists it is published. Several candidates may be staged
// for one number; they survive restarts, and the losers are cleared on
// publication. After an error, calling it again is safe. A batch of format 3 also
// needs [Store.KeepEdge].
func (s *Store) Stage(w *window.Window, bundles []bundle.Bundle) error {
	n, head := w.Number, w.Batches[len(w.Batches)-1]
	outline := bundle.OutlineOf(bundles).Marshal()
	if _, err := bundle.ParseOutline(head, outline); err != nil {
		return fmt.Errorf("staging batch %d: %w", n, err)
	}
	defer s.lockWriter(n)()
	if len(bundles) == 0 || s.hasFile(n, head.Hash) {
		return nil
	}
	if err := s.writeFile(s.batchPath(n, head.Hash), batchFile(head, outline, bundles)...); err != nil {
		return fmt.Errorf("staging batch %d: %w", n, err)
	}
	return s.installed(n, head.Hash, holdsEntries)
}

// WriteStaged writes the outline of the batch that is staged for w, and then a frame for each of its bundles.
func (s *Store) WriteStaged(out io.Writer, w *window.Window) error {
	f, err := os.Open(s.batchPath(w.Number, w.Head().Hash))
	if err != nil {
		return err
	}
	defer f.Close()
	outline, err := readOutline(f, w.Head())
	if err != nil {
		return err
	}
	slots, err := readSlots(f, w.Head())
	if err == nil {
		_, err = out.Write(outline.Marshal())
	}
	for i := 0; i < len(slots) && err == nil; i++ {
		var data []byte
		_, root := outline.Bundle(i)
		if data, err = slots[i].read(f, root, nil); err == nil {
			_, err = out.Write(append(bundle.AppendFrameHeader(nil, len(data)), data...))
		}
	}
	return err
}

// batchFile returns the parts of a batch's file.
func batchFile(head mtc.Subtree, outline []byte, bundles []bundle.Bundle) [][]byte {
	parts, offset := [][]byte{outline}, slotOffset(head, len(bundles))
	for _, b := range bundles {
		parts[0] = newSlot(offset, b.Hash, b.Data).append(parts[0])
		parts, offset = append(parts, b.Data), offset+int64(len(b.Data))
	}
	return parts
}

// hasFile reports whether batch n is staged or held with this head.
func (s *Store) hasFile(n uint64, head mtc.Hash) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Contains(s.staged[n], head) ||
		n < s.count() && s.records[n].holding == holdsEntries && s.records[n].head.Hash == head
}

// installed notes a new file of batch n, and serves the batch's window if that
// was waiting for it. The caller holds the writer's lock.
func (s *Store) installed(n uint64, head mtc.Hash, h holding) error {
	w, err := s.storedWindow(n)
	if err != nil {
		return err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case n >= s.count() || !s.records[n].known:
		s.staged[n] = append(s.staged[n], head)
	case s.records[n].head.Hash != head:
		s.remove(s.batchPath(n, head))
	default:
		s.setHolding(n, h)
		s.offer(n, w)
	}
	return nil
}
