package operator

import (
	"context"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
)

// gatePatience bounds the wait for peers to confirm that this operator lacks nothing.
const gatePatience = 3 * time.Second

// Current is the one gate for answers that do not prove themselves: pass it, and then read. It returns nil
// once a quorum has confirmed that this operator has every slice that was signed before the call, and the
// log has their windows. Otherwise its error is an *api.RetryError.
func (o *Operator) Current(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, gatePatience)
	defer cancel()
	var barrier uint64
	h, err := o.ready()
	if err != nil || !h.Ask(ctx, func(c *slicer.Core) { barrier = c.Barrier() }) {
		return slicehost.ErrCatchingUp()
	}
	if !until(ctx, o.confirmed.wait, func() bool { return h.View().Confirmed >= barrier }) {
		return &api.RetryError{Reason: "too few operators are reachable to tell whether this one has missed anything", After: time.Second}
	}
	if windows := h.View().Windows; !until(ctx, o.store.Changed, func() bool { return o.store.Count() >= windows }) {
		return slicehost.ErrCatchingUp()
	}
	return nil
}

// until reports whether a condition came to hold before ctx ended. It looks again after each change.
func until(ctx context.Context, changed func() <-chan struct{}, holds func() bool) bool {
	for next := changed(); !holds(); next = changed() {
		select {
		case <-next:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
