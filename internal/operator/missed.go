package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/protocol/node"
)

// signMissed signs the live windows that were published without this operator, as
// its log fills. The node signs only the newest, and a standalone certificate needs
// its validators' signatures on its own batch.
func (o *Operator) signMissed(ctx context.Context) error {
	for pace.For(ctx, min(o.policy.Period/4, time.Second)) {
		if err := o.signMissedNow(ctx); err != nil {
			o.log.Error("cannot sign a window that this operator missed", "error", err)
			pace.For(ctx, o.policy.Period/4)
		}
	}
	return nil
}

// signMissedNow keeps to the sign-once rule: it signs only what the node's synced
// decision has already fixed, by the chain of hashes behind it. One that has left has no
// peers and decides no more, so it goes by what a quorum has signed since, unless its
// last decision is against that.
func (o *Operator) signMissedNow(ctx context.Context) error {
	s := o.session.Load()
	if s == nil {
		return nil
	}
	view, latest := s.view.Load(), o.store.Latest()
	p, head, left := view.Policy, view.Published, o.hasLeft(latest)
	if left {
		p, head = o.Newest(), latest.Window
	} else if view.Recovering || head == nil {
		return nil
	}
	for _, n := range o.store.Unsigned(o.number, head) {
		if !o.parts.keys.Serves(p.At(n)) {
			continue
		}
		w, err := o.store.Window(n)
		if errors.Is(err, logstore.ErrNotYet) || ctx.Err() != nil {
			continue
		}
		if err != nil {
			return err
		}
		if left {
			var fork bool
			if err := s.ask(func(own *node.Node) { fork = own.Contradicts(w.Window) }); err != nil {
				return err
			} else if fork {
				return fmt.Errorf("window %d: %w", n, node.ErrFork)
			}
		}
		signature, err := o.parts.keys.Cosign(p, w.Window, time.Time{})
		if err != nil {
			return err
		}
		if !o.parts.keys.Cosigned(p, w.Window, signature) {
			return fmt.Errorf("the key made a bad signature on window %d", n)
		}
		if err := o.parts.log.Publish(w.Merge(signature)); err != nil {
			return err
		}
		o.log.Debug("signed a missed window", "batch", n)
	}
	return nil
}
