package operator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/storage/trail"
	"github.com/lantern-trust/lantern/window"
)

// signMissed signs the live windows that were published without this operator, as
// its log fills. The slicer signs only the newest, and a standalone certificate that is
// made from the public log needs its validators' signatures on its own window.
func (o *Operator) signMissed(ctx context.Context) error {
	for pace.For(ctx, min(o.policy.Period/4, time.Second)) {
		if err := o.signMissedNow(ctx); err != nil {
			o.log.Error("cannot sign a window that this operator missed", "error", err)
			pace.For(ctx, o.policy.Period/4)
		}
	}
	return nil
}

// signMissedNow keeps to the sign-once rule: it signs only what the slicer's synced
// decision has already fixed, by the chain of hashes behind it. One that has left has no
// peers and decides no more, so it goes by what a quorum has signed since, unless its
// last decision is against that.
func (o *Operator) signMissedNow(ctx context.Context) error {
	view, latest := o.view(), o.store.Latest()
	if view.At.IsZero() { // The slicer is closed. On an empty disk a leaver's never opens, for want of peers.
		if decisions, err := os.ReadDir(o.dir.WAL); len(decisions) > 0 || err != nil {
			return nil //nolint:nilerr // The slicer reports that.
		}
	}
	p, head, left := view.Policy, view.Window, o.hasLeft(latest)
	if left {
		p, head = o.Newest(), latest.Window
	} else if view.Recovering || head == nil {
		return nil
	}
	for _, n := range o.store.Unsigned(o.number, head) {
		if !o.keys.Serves(p.At(n)) {
			continue
		}
		w, err := o.store.Window(n)
		if errors.Is(err, logstore.ErrNotYet) || ctx.Err() != nil {
			continue
		}
		if err != nil {
			return err
		}
		if left && contradicts(view, w.Window) {
			return fmt.Errorf("window %d: %w", n, slicer.ErrDiverged)
		}
		if err := o.trail().Add(trail.SignWindow, "batch", n, "window", w.Hash()); err != nil {
			return err
		}
		signature, err := o.keys.Cosign(p, w.Window, time.Time{})
		if err != nil {
			return err
		}
		if !o.keys.Cosigned(p, w.Window, signature) {
			return fmt.Errorf("the key made a bad signature on window %d", n)
		}
		if err := o.store.Publish(w.Merge(signature)); err != nil {
			return err
		}
		o.log.Debug("signed a missed window", "batch", n)
	}
	return nil
}

// contradicts reports whether a window is against the last that the slicer has decided.
func contradicts(own *slicehost.View, w *window.Window) bool {
	switch last := own.Window; {
	case own.Head != nil && w.Format == window.Format3 && own.Head.AgreesWith(w) != nil:
		return true
	case last == nil || last.Hash() == w.Hash():
		return false
	case w.Number < last.Number:
		return last.Extends(w) != nil
	}
	return w.Extends(own.Window) != nil
}
