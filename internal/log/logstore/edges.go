package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// A batch of format 3 is kept with the log's right edge before it. Its proofs reach back
// into earlier batches, which a store may copy later, and the edge stands in for them all.

// ErrNoEdge is the error for the edge of a batch that needs none.
var ErrNoEdge = errors.New("only a batch of format 3 has an edge")

// KeepEdge durably stores the log's edge before batch n, which the caller has checked.
// That may be before or after the batch and its window come.
func (s *Store) KeepEdge(n uint64, before mtc.Edge) error {
	defer s.lockWriter(n)()
	if err := s.writeChecked(s.edgePath(n), before.Marshal()); err != nil {
		return fmt.Errorf("storing the edge before batch %d: %w", n, err)
	}
	w, err := s.storedWindow(n)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if n >= s.count() || !s.records[n].known {
		s.stagedEdges[n] = true
		return nil
	}
	s.records[n].lacksEdge = false
	s.offer(n, w)
	return nil
}

// Edge returns the log's edge before batch n, at the size of window n-1. It outlives pruning.
func (s *Store) Edge(n uint64) (mtc.Edge, error) {
	r := s.record(n)
	switch {
	case !r.known || r.lacksEdge:
		return mtc.Edge{}, notYet("the edge before batch", n)
	case !r.dense():
		return mtc.Edge{}, fmt.Errorf("batch %d: %w", n, ErrNoEdge)
	}
	edge, err := s.readEdge(n, r)
	if !isDamage(err) {
		return edge, err
	}
	s.log.Error("stored edge is damaged, and will be fetched again", "batch", n, "error", err)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records[n].lacksEdge, s.complete = true, min(s.complete, n)
	s.notify()
	return edge, notYet("the edge before batch", n)
}

func (s *Store) readEdge(n uint64, r record) (mtc.Edge, error) {
	data, err := readChecked(s.edgePath(n))
	if err != nil {
		return mtc.Edge{}, err
	}
	edge, err := mtc.ParseEdge(data)
	if err != nil || edge.Size != r.cover.From {
		return mtc.Edge{}, fmt.Errorf("%w: it is not the edge at size %d", errCorrupt, r.cover.From)
	}
	return edge, nil
}

func (s *Store) scrubEdge(n uint64) error {
	if !s.record(n).dense() {
		return nil
	}
	_, err := s.Edge(n)
	return err
}

// AwaitingWindow returns window n if it is stored, even if it is not served yet: what it
// waits for is checked against it.
func (s *Store) AwaitingWindow(n uint64) (*window.Signed, error) {
	if !s.record(n).hasWindow {
		return nil, notYet("window", n)
	}
	return s.checkedWindow(n)
}

// loadEdges takes every edge as staged, for the windows to confirm.
func (s *Store) loadEdges() error {
	files, err := os.ReadDir(filepath.Join(s.dir, edgesDir))
	if errors.Is(err, fs.ErrNotExist) { // a snapshot of an earlier release's store
		return nil
	}
	for _, f := range files {
		if n, err := strconv.ParseUint(f.Name(), 10, 63); err == nil {
			s.stagedEdges[n] = true
		}
	}
	return err
}

func (s *Store) edgePath(n uint64) string {
	return filepath.Join(s.dir, edgesDir, fmt.Sprintf("%010d", n))
}

// coverOf returns the two subtrees that w has for batch n, which are zero before format 3.
func coverOf(w *window.Window, n uint64) mtc.Cover {
	if w.FormatOf(n) != window.Format3 {
		return mtc.Cover{}
	}
	return w.Covers[n-w.First()]
}

// settleCover fixes the subtrees of batch n. It needs mu.
func (s *Store) settleCover(n uint64, cover mtc.Cover) {
	r := &s.records[n]
	r.cover = cover
	r.lacksEdge = r.dense() && !s.stagedEdges[n]
	delete(s.stagedEdges, n)
}
