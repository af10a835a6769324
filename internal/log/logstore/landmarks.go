package logstore

import (
	"github.com/lantern-trust/lantern/window"
)

// Landmarks returns the list of active landmarks as of a window. It also has the
// log's size before the oldest live batch, which only an earlier window tells.
func (s *Store) Landmarks(w *window.Window) ([]byte, error) {
	var size uint64
	if w.First() > 0 {
		before := s.record(w.First() - 1)
		if !before.known {
			return nil, notYet("window", w.Number-1)
		}
		size = before.head.End
	}
	return w.Landmarks(s.Policy(), size), nil
}
