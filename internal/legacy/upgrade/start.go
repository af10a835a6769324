package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/legacy/pledge"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A beginning is slice 0. All but its point are nil if the log began in format 3.
type beginning struct {
	pledge.Point
	window *window.Window
	header *tally.Header // of the window's outcome list, which has the log's edge
}

// beginningOf checks the window and header of anyone's word against a point.
func beginningOf(p *policy.Policy, at pledge.Point, w *word) (b *beginning, err error) {
	if b = (&beginning{Point: at}); at == (pledge.Point{}) {
		return b, nil
	}
	if b.window, err = window.Parse(p, w.window); err != nil {
		return nil, err
	}
	if b.header, err = tally.ParseHeader(p, w.header); err != nil {
		return nil, err
	}
	if pledge.After(b.window) != at || b.header.Name != b.window.Outcomes {
		return nil, fmt.Errorf("that is not how batch %d begins", at.Batch)
	}
	return b, nil
}

// Start returns slice 0, which is nil if the log began in format 3. The first time, that takes a
// quorum of operators. It tries until ctx ends, unless it fails with [wal.ErrDamaged]. Nothing
// else may use the write-ahead log until it has returned. A log whose policy says that it began
// in slices needs no Start.
func (u *Upgrade) Start(ctx context.Context) (*apply.State, error) {
	for u.begun.Load() == nil {
		switch err := u.start(ctx); {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case errors.Is(err, wal.ErrDamaged):
			return nil, err
		case err != nil:
			u.Logger.Error("cannot begin; trying again", "error", errors.Join(err, u.Close()))
			u.wait("the disk or the key has failed")
			pace.For(ctx, retryPause)
		}
	}
	b := u.begun.Load()
	if b.window == nil {
		return nil, nil
	}
	return apply.After(u.Log.Policy(), b.window, b.header.Edge, b.header.Unproven), nil
}

// Waiting says what Start is waiting for, or nothing once it knows slice 0.
func (u *Upgrade) Waiting() string {
	if u.begun.Load() != nil {
		return ""
	}
	return *u.waiting.Load()
}

func (u *Upgrade) wait(format string, args ...any) {
	u.waiting.Store(new(fmt.Sprintf(format, args...)))
}

func (u *Upgrade) start(ctx context.Context) error {
	old, err := u.openEarlier()
	if err != nil {
		return err
	}
	kept, err := exists(u.path(heldFolder))
	if err != nil {
		return err
	}
	u.holds.Store(kept || old != nil)
	w, err := u.load(startFile)
	if err == nil && !w.Begun {
		w, err = u.begin(ctx, old)
	} else if err == nil {
		err = u.Mark() // An earlier release with slices would take the current rules for damage.
	}
	if err != nil {
		return err
	}
	u.word.Store(w)
	if !u.awaitLog(ctx, w.Batch) {
		return ctx.Err()
	}
	b, err := beginningOf(u.Log.Policy(), w.Point, w)
	if err != nil {
		return err
	}
	if err := u.openHeld(b); err != nil {
		return err
	}
	u.begun.Store(b)
	return nil
}

// begin learns slice 0, clears the write-ahead log's folder for the slicer, and stores what it has learnt.
func (u *Upgrade) begin(ctx context.Context, old *earlier) (*word, error) {
	agreed, err := u.agree(ctx, old)
	if err != nil {
		return nil, err
	}
	var w *word
	if !u.awaitLog(ctx, agreed.Batch) || !pace.Poll(ctx, askPause, func() bool { w = u.gather(ctx, agreed); return w != nil }) {
		return nil, ctx.Err()
	}
	if err := u.Mark(); err != nil {
		return nil, err
	}
	if old != nil && !old.moved {
		if err := errors.Join(u.Close(), u.Disk.MakeDir(u.path(earlierFolder+comingSuffix), 0o700)); err != nil {
			return nil, err
		}
		if _, err := u.openEarlier(); err != nil {
			return nil, err
		}
	}
	if w.Batch > 0 {
		u.Logger.Info("slices begin", "batch", w.Batch, "pledges", w.Pledges.Signers())
	} else if u.holds.Load() { // The next start asks no peer.
		if err := u.Disk.MakeDir(u.path(heldFolder), 0o700); err != nil {
			return nil, err
		}
	}
	return w, u.store(startFile, w)
}

func (u *Upgrade) awaitLog(ctx context.Context, windows uint64) bool {
	u.wait("copying the first %d batches of the log", windows)
	return windows == 0 || pace.Poll(ctx, askPause, func() bool { return u.published() >= windows })
}

// gather returns a statement with the window and the header of its point, or nil if nobody gives them.
func (u *Upgrade) gather(ctx context.Context, s pledge.Statement) *word {
	p, own := u.Log.Policy(), &word{Statement: s}
	if s.Batch == 0 {
		return own
	}
	u.wait("fetching the outcome list of batch %d", s.Batch-1)
	if w, err := u.Log.Window(s.Batch - 1); err == nil {
		own.window, own.header = w.Window.Marshal(), u.headerOf(w.Window)
	}
	if _, err := beginningOf(p, s.Point, own); err == nil {
		return own
	}
	for peer := range u.peers().All() {
		if w, err := u.ask(ctx, peer, pathStart); err == nil {
			if _, err := beginningOf(p, s.Point, w); err == nil {
				return &word{Statement: s, window: w.window, header: w.header}
			}
		}
	}
	return nil
}

// headerOf returns that of a window's outcome list, or nil.
func (u *Upgrade) headerOf(w *window.Window) []byte {
	header, err := u.earlier.Load().read(w.Outcomes)
	if err != nil {
		header, _ = u.archive.Header(w.Number) // Others have it.
	}
	return header
}

// load returns an empty word for a file that is missing or damaged. The peers have what it had.
func (u *Upgrade) load(name string) (*word, error) {
	data, err := os.ReadFile(u.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return new(word), nil
	} else if err != nil {
		return nil, err
	}
	w, err := parseWord(data)
	if err != nil {
		u.Logger.Error("a file is damaged, and will be fetched again", "file", u.path(name), "error", err)
		return new(word), nil
	}
	return w, nil
}

func (u *Upgrade) store(name string, w *word) error {
	return u.Disk.Replace(u.path(name), u.path(""), 0o600, w.marshal())
}
