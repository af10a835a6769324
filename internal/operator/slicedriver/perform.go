package slicedriver

import (
	"fmt"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/window"
)

// Perform does a task, and fills in its results. It does not touch the slicer.
func (with Tools) Perform(task slicer.Task) (err error) {
	switch t := task.(type) {
	case *slicer.Prepare:
		return with.prepare(t)
	case *slicer.Examine:
		return with.examine(t)
	case *slicer.Inherit:
		return with.inherit(t)
	case *slicer.Append:
		return with.append(t)
	case *slicer.Sign:
		t.Signature, err = with.Sign(t.Policy, t.Head, t.At)
	case *slicer.Publish:
		return with.publish(t)
	case *slicer.Follow:
		return with.follow(t)
	case *slicer.Recall:
		return t.Run(archive{with.Origins, with.Log, with.Endings})
	case *slicer.Compare:
		return t.Run(archive{with.Origins, with.Log, with.Endings})
	case *slicer.Backfill:
		return t.Run(archive{with.Origins, with.Log, with.Endings})
	case *slicer.CopyEndings:
		return t.Run(with.Endings)
	case *slicer.Prune:
		return with.Prune(t.Below)
	case *slicer.Accuse:
		with.Keep(evidence.New(t.First, t.Second))
	default:
		return fmt.Errorf("a task of unknown type %T", task)
	}
	return err
}

// append writes the log first, so that the origins never name an entry which the log lacks.
func (with Tools) append(t *slicer.Append) error {
	ordinary, last := t.Steps, t.Steps[len(t.Steps)-1]
	closes := last.After.Head().Closes()
	if closes {
		ordinary = ordinary[:len(ordinary)-1]
	}
	if len(ordinary) > 0 {
		if err := with.Log.Append(ordinary); err != nil {
			return err
		}
	}
	if closes {
		if err := with.Log.Close(last.After.Window(), last.Before.Frontier().Before(), last.Before.Revocations()); err != nil {
			return err
		}
	}
	if err := with.Origins.Append(t.Steps, t.Horizon); err != nil {
		return err
	}
	return with.appendEndings(t.Steps)
}

func (with Tools) publish(t *slicer.Publish) (err error) {
	for _, h := range t.Heads {
		if h.Window == nil {
			err = with.Log.Cosign(h.SignedSlice)
		} else {
			err = with.Log.Publish((&window.Signed{Window: h.Window, Signatures: h.Signatures}).WithChain(t.Chain))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (with Tools) follow(t *slicer.Follow) error {
	signed := t.Signed.WithChain(t.Chain)
	if err := with.Log.Follow(signed); err != nil {
		return err
	}
	return with.Origins.Follow(signed, t.Opening)
}

// An archive is a [slicer.Archive] and a [slicer.Fillable].
type archive struct {
	Origins
	log     Log
	endings *ending.Log
}

func (a archive) Endings(from, to uint64, size int) (ending.Page, error) {
	return a.endings.Page(from, to, size)
}

func (a archive) Window(batch uint64) (*window.Signed, error) { return a.log.Window(batch) }

func (a archive) Closing(batch uint64) (*window.Signed, []byte, error) {
	signed, err := a.log.Window(batch)
	if signed == nil || err != nil {
		return nil, nil, err
	}
	opening, err := a.Opening(batch)
	if opening == nil || err != nil {
		return nil, nil, err
	}
	return signed, opening, nil
}
