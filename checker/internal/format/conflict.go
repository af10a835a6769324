package format

// These tests leave out conflicts about the policy: a head that names another
// than the amendments give is refused before it is compared.

// Conflicts reports whether no one log has both heads.
func (s *Slice) Conflicts(other *Slice) bool {
	a, b := s, other
	if a.Number == b.Number {
		return a.Hash != b.Hash
	}
	if a.Number > b.Number {
		a, b = b, a
	}
	next, between := a.Batch, b.Number-a.Number-1
	if a.closes {
		next++
	}
	return b.Batch < next || b.Batch-next > between || b.Time.Before(a.Time) ||
		b.Size < a.Size || b.Size == a.Size && b.Root != a.Root || b.Batch > a.Batch && b.Size < denseStart(a.Size) ||
		between == 0 && b.previous != a.Hash
}

// ConflictsWithSlice reports whether no one log has both w and s.
func (w *Window) ConflictsWithSlice(s *Slice) bool {
	switch {
	case s.Batch <= w.Number && !w.Dense(s.Batch):
		return true
	case w.Closing == nil:
		return s.Size < denseStart(w.Size) || s.Number == 1 && s.Batch == w.Number+1 && s.previous != w.Hash
	case w.lists(s.Batch):
		if b := w.row(s.Batch); s.Size < b.Start || s.Size > b.End || s.closes && s.Size != b.End {
			return true
		}
	}
	return w.Closing.Conflicts(s)
}

// conflicts reports whether no one log has both windows.
func (w *Window) conflicts(other *Window) bool {
	a, b := w, other
	if a.Number == b.Number {
		return a.Hash != b.Hash
	}
	if a.Number > b.Number {
		a, b = b, a
	}
	for n := b.Oldest(); n <= a.Number; n++ {
		if a.row(n) != b.row(n) {
			return true
		}
	}
	next := a.Number + 1 // a knows of no boundary from here on
	return min(a.Boundary, next) != min(b.Boundary, next) || min(a.boundary3, next) != min(b.boundary3, next) ||
		b.Number == next && b.Previous != a.Hash || b.Size < a.Size || b.Size == a.Size && b.Root != a.Root ||
		b.Closing != nil && a.ConflictsWithSlice(b.Closing)
}
