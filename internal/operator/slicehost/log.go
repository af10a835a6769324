package slicehost

import (
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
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
	return l.open.Append(last.Batch(), last.Frontier(), entries)
}

func (l publicLog) Close(w *window.Window, before mtc.Edge, revoked *revocation.List) error {
	if err := l.open.Close(w, before); err != nil {
		return err
	}
	return l.store.StageRevocations(w.Number, revoked)
}

func (l publicLog) Cosign(s *window.SignedSlice) error {
	if !s.Closes() {
		return l.store.Cosign(s.Cosignatures()...)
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

// mend makes the last slice's batch again from the origins, if the log has lost it. That comes
// before the core's first step, which may sign that slice.
func (h *Host) mend() error {
	last, _ := h.origins.Last()
	head, err := index{h}.Head(last)
	if head == nil {
		return err
	}
	batch, log, ok := h.open.Head()
	if _, err := h.store.Outline(head.Batch); err == nil || ok && (batch > head.Batch || batch == head.Batch && log.End >= head.Size) {
		return nil
	}
	if change, err := h.origins.Change(last); change == nil {
		if err == nil { // It leapt to this close.
			_, err = h.awaitWindow(head.Batch)
		}
		return err
	}
	state, err := h.opening(head.Batch)
	for err == nil && state.Number() < last {
		state, err = h.redo(state)
	}
	if err != nil {
		return fmt.Errorf("making batch %d again: %w", head.Batch, err)
	}
	return nil
}

// opening returns the state before a batch's first slice.
func (h *Host) opening(batch uint64) (*apply.State, error) {
	start := h.config.Start
	if start == nil {
		start = apply.Found(h.config.Policy)
	}
	if batch == start.Batch() {
		return start, nil
	}
	w, err := h.awaitWindow(batch - 1)
	if err != nil {
		return nil, err
	}
	body, err := h.origins.Opening(batch - 1)
	if err != nil {
		return nil, err
	}
	return apply.ParseOpening(h.store.Policy(), w.Window, body)
}

// redo gives the log the stored slice after a state.
func (h *Host) redo(before *apply.State) (*apply.State, error) {
	body, err := h.origins.Change(before.Number() + 1)
	if err != nil {
		return nil, err
	}
	change, err := apply.ParseChange(before.Policy(), body)
	if err != nil {
		return nil, err
	}
	after, err := before.Next(change)
	switch {
	case err != nil:
		return nil, err
	case after.Head().Closes():
		return after, publicLog{h}.Close(after.Window(), before.Frontier().Before(), before.Revocations())
	}
	return after, h.open.Append(after.Batch(), after.Frontier(), after.Entries())
}
