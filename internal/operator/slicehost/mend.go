package slicehost

import (
	"errors"
	"fmt"
	"os"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/storage/wal"
)

// standInIfBehind puts a stand-in in the slicer's place if the origins are older than the slicer, which would
// endorse by an index that lacks entries and revocations. The stand-in starts from nothing, and catches
// up as a newcomer does. It has no keys and no write-ahead log, so the operator forgets no promise.
func (h *Host) standInIfBehind(config slicer.Config) (err error) {
	last, _ := h.origins.Last()
	if needed := h.machine.Summary().Stored; last < needed {
		h.config.Logger.Warn("the index of requests is lost or old; fetching it from the peers", "has_slice", last, "had_slice", needed)
		h.lacking, config.StandsFor = needed, h.machine
		h.lackingEndings = h.machine.Summary().Endings.Count
		h.machine, err = slicer.Restore(config, h.config.Now(), nil)
	}
	return err
}

// discardIfDamaged moves the origins aside if that is what an error of theirs calls for. They must be closed.
func (h *Host) discardIfDamaged(cause error) error {
	if !errors.Is(cause, wal.ErrDamaged) {
		return cause
	}
	for _, folder := range []string{h.config.Dir.Recent, h.config.Dir.Requests} {
		if err := moveAside(folder); err != nil {
			return err
		}
	}
	return errors.New("moved the index of requests aside, to fetch it again: " + cause.Error())
}

// discardEndingsIfDamaged does the same for the endings.
func (h *Host) discardEndingsIfDamaged(cause error) error {
	if !errors.Is(cause, ending.ErrDamaged) {
		return cause
	}
	if err := moveAside(h.config.Dir.Endings); err != nil {
		return err
	}
	return errors.New("moved the endings aside, to fetch them again: " + cause.Error())
}

func moveAside(folder string) error {
	return errors.Join(os.RemoveAll(folder+".damaged"), os.Rename(folder, folder+".damaged"))
}

// mend makes the last slice's batch again from the origins, if the log has lost it.
func (h *Host) mend() error {
	last, _ := h.origins.Last()
	head, err := h.index().Head(last)
	if head == nil {
		return err
	}
	batch, log, ok := h.open.Head()
	if _, err := h.store.Outline(head.Batch); err == nil || ok && (batch > head.Batch || batch == head.Batch && log.End >= head.Size) {
		return nil
	}
	return h.remake(head.Batch, last)
}

// awaitMending reports whether the log was mended before Run ended. Until then nothing may be signed. The
// slicer runs meanwhile, since the peers that have the windows may need its word before they serve them.
func (h *Host) awaitMending() bool {
	select {
	case <-h.mended:
		return true
	case <-h.ctx.Done():
		return false
	}
}

// after does a write that needs the log to have a batch up to a slice. A start repeats the last few
// slices, and an old copy of the log may lack those before them.
func (h *Host) after(batch, slice uint64, write func() error) error {
	if err := write(); !errors.Is(err, logstore.ErrBehind) {
		return err
	}
	if err := h.remake(batch, slice); err != nil {
		return err
	}
	return write()
}

// remake gives the log a batch up to a slice. If the origins lack that, the batch has closed and is copied.
func (h *Host) remake(batch, slice uint64) error {
	if change, err := h.origins.Change(slice); change == nil {
		if err == nil {
			_, err = h.awaitWindow(batch)
		}
		return err
	}
	state, err := h.opening(batch)
	for err == nil && state.Number() < slice {
		state, err = h.redo(state)
	}
	if err != nil {
		return fmt.Errorf("making batch %d again: %w", batch, err)
	}
	return nil
}

// opening returns the state before a batch's first slice.
func (h *Host) opening(batch uint64) (*apply.State, error) {
	start := h.config.Start
	if start == nil {
		start = apply.Found(h.store.Policy())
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
