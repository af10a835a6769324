package audit

import (
	"context"
	"fmt"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// checkOpen is for a verified checkpoint that is ahead of the source's newest window, if it has one. It
// checks that the source has the tiles of the last entry, and that they extend that window's log.
func (t *tree) checkOpen(ctx context.Context) error {
	c, err := t.checkEntries(ctx, (t.log.End-1)/bundle.Width)
	if err != nil || len(t.windows) == 0 {
		return err
	}
	w := t.windows[0]
	before, err := t.nodes(ctx, c).Subtree(0, w.Size)
	if err == nil && before.Hash != w.Root {
		err = &logclient.WrongError{Path: api.PathCheckpoint, Served: t.checkpoint, Err: fmt.Errorf("a quorum cosigned it, but it does not extend window %d", w.Number)}
	}
	return t.exam.accuse(err, c, w)
}

// checkFirstBatch is checkOpenBatch for a source with no window, which may have no checkpoint either.
func (e *exam) checkFirstBatch(ctx context.Context) error {
	var note []byte
	var log mtc.Subtree
	err := e.ask(ctx, func(ctx context.Context) (err error) {
		if note, err = e.client.UncheckedCheckpoint(ctx); err == nil {
			log, err = e.client.CheckCheckpoint(note)
		} else if logclient.IsAbsent(err) {
			return nil
		}
		return err
	})
	if err != nil || log.End == 0 {
		return err
	}
	e.result.firstBatch = log
	return e.checkOpenBatch(ctx, note, log)
}

// checkOpenBatch is checkOpen, and the checks that ask for more than the checkpoint's own tiles.
func (e *exam) checkOpenBatch(ctx context.Context, note []byte, log mtc.Subtree, newest ...*window.Signed) error {
	t := &tree{exam: e, log: log, checkpoint: note, windows: newest}
	if err := t.checkOpen(ctx); err != nil {
		return err
	}
	if err := t.checkRivals(ctx); err != nil {
		return err
	}
	return e.checkSlice(ctx, newest...)
}

// checkSlice verifies the slice that follows the source's newest window, if it has one. By now the batch may have closed.
func (e *exam) checkSlice(ctx context.Context, newest ...*window.Signed) error {
	batch, p := window.View(newest).Published(), window.View(newest).Newest(e.Policy)
	return e.accuse(e.ask(ctx, func(ctx context.Context) error {
		if _, err := e.client.Slice(ctx, p, batch, 0); !logclient.IsAbsent(err) {
			return err
		}
		return nil
	}), nil, newest...)
}

// nodes reads the tree's hashes from its tiles, which it adds to c.
func (t *tree) nodes(ctx context.Context, c chain) mtc.Nodes {
	return func(height int, index uint64) (mtc.Hash, error) {
		t.mu.Lock()
		defer t.mu.Unlock()
		first, count := index<<(height%8), uint64(1)<<(height%8)
		hashes, err := t.descend(ctx, c, t.tile(height/8, first/bundle.Width))
		if err != nil {
			return mtc.Hash{}, err
		}
		return mtc.Root(hashes[first%bundle.Width:][:count]), nil
	}
}
