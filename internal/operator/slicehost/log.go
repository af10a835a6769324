package slicehost

import (
	"errors"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// publicLog is the [slicedriver.Log].
type publicLog struct{ *Host }

// Append makes one write of all the steps.
func (l publicLog) Append(steps []slicer.Step) error {
	var entries [][]byte
	for _, s := range steps {
		entries = append(entries, s.After.Entries()...)
	}
	last := steps[len(steps)-1].After
	return l.after(last.Batch(), steps[0].Before.Number(), func() error { return l.open.Append(last.Batch(), last.Frontier(), entries) })
}

func (l publicLog) Close(w *window.Window, before mtc.Edge, revoked *revocation.List) error {
	if err := l.after(w.Number, w.Closing.Number-1, func() error { return l.open.Close(w, before) }); err != nil {
		return err
	}
	return l.store.StageRevocations(w.Number, revoked)
}

func (l publicLog) Cosign(s *window.SignedSlice) error {
	if !s.Closes() {
		return l.store.PublishSlice(s)
	}
	held, err := l.Window(s.Batch)
	if held == nil || held.Hash() != s.Hash() {
		return err
	}
	return l.store.Publish(held.Merge(s.Signatures...))
}

func (l publicLog) Publish(w *window.Signed) error { return l.store.Publish(w) }

func (l publicLog) Window(batch uint64) (*window.Signed, error) {
	w, err := l.store.Window(batch)
	if errors.Is(err, logstore.ErrNotYet) {
		return nil, nil
	}
	return w, err
}

// Follow leaves the copying to the follower. The next Append takes the open batch's place.
func (l publicLog) Follow(w *window.Signed) error {
	_, err := l.awaitWindow(w.Number)
	return err
}

// awaitWindow returns a window once the log serves it.
func (h *Host) awaitWindow(n uint64) (*window.Signed, error) {
	for {
		changed := h.store.Changed()
		if w, err := (publicLog{h}).Window(n); w != nil || err != nil {
			return w, err
		}
		select {
		case <-changed:
		case <-h.ctx.Done():
			return nil, h.ctx.Err()
		}
	}
}
