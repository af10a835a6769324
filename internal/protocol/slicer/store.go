package slicer

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
)

const (
	// maxUnstored is how many decided slices may wait for the disk before agreement does.
	maxUnstored = 16
	// keepBehind is how many batches before its own horizon an operator keeps for slower peers.
	keepBehind = 3
)

// A storer takes decided slices to the log and the index of requests.
type storer struct {
	*env
	stored *apply.State // after the last slice that they have
	queue  []Step
	busy   bool // an Append or a Follow is running
	// closed is how many windows the log has published.
	closed uint64
}

func (s *storer) store() {
	if s.busy || len(s.queue) == 0 || s.closed < s.stored.Batch() {
		return
	}
	count := len(s.queue)
	if i := slices.IndexFunc(s.queue, Step.Closes); i >= 0 {
		count = i + 1
	}
	s.busy = true
	s.start(&Append{Steps: slices.Clone(s.queue[:count]), Horizon: back(s.horizon(s.stored.Batch()), keepBehind), voted: s.promised})
}

func (s *storer) appended(t *Append) {
	s.busy, s.stored, s.queue = false, t.Steps[len(t.Steps)-1].After, slices.Delete(s.queue, 0, len(t.Steps))
}

// isOpen reports whether the stores are in the open batch, and have published the window before it.
func (s *storer) isOpen() bool { return s.closed == s.state.Batch() }
