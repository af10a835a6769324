package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logstore"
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
// decision has already fixed, by the chain of hashes behind it.
func (o *Operator) signMissedNow(ctx context.Context) error {
	s := o.session.Load()
	if s == nil {
		return nil
	}
	view := s.view.Load()
	if view.Recovering || view.Published == nil {
		return nil
	}
	for _, n := range o.store.Unsigned(o.number, view.Published) {
		if !o.parts.keys.Serves(view.Policy.At(n)) {
			continue
		}
		w, err := o.store.Window(n)
		if errors.Is(err, logstore.ErrNotYet) || ctx.Err() != nil {
			continue
		}
		if err != nil {
			return err
		}
		signature, err := o.parts.keys.Cosign(view.Policy, w.Window, time.Time{})
		if err != nil {
			return err
		}
		if !o.parts.keys.Cosigned(view.Policy, w.Window, signature) {
			return fmt.Errorf("the key made a bad signature on window %d", n)
		}
		if err := o.parts.log.Publish(w.Merge(signature)); err != nil {
			return err
		}
		o.log.Debug("signed a missed window", "batch", n)
	}
	return nil
}
