package operator

import (
	"context"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
)

// gatePatience bounds the wait for peers to confirm that this operator lacks nothing.
const gatePatience = 3 * time.Second

// Current is the one gate for answers that do not prove themselves: pass it, and then read. It returns nil
// once a quorum has confirmed that this operator has every slice that was signed before the call, and the
// log has their signatures and windows. Otherwise its error is an *api.RetryError.
func (o *Operator) Current(ctx context.Context) error { return o.current(ctx, true) }

// Current waits for no signatures. What ACME asks after it is in the index, and a stock client exits at a 503.
func (c acmeIssuer) Current(ctx context.Context) error { return c.current(ctx, false) }

func (o *Operator) current(ctx context.Context, withSignatures bool) error {
	ctx, cancel := context.WithTimeout(ctx, gatePatience)
	defer cancel()
	return o.confirm(ctx, withSignatures)
}

// confirmSlices renews the lease of the ACME accounts, and waits for as long as ctx lets it.
func (o *Operator) confirmSlices(ctx context.Context) error { return o.confirm(ctx, false) }

func (o *Operator) inTouchSince() time.Time {
	if !o.hasStarted() {
		return time.Now()
	}
	return o.acme.Accounts.InTouchSince()
}

func (o *Operator) confirm(ctx context.Context, withSignatures bool) error {
	var barrier uint64
	h, err := o.ready()
	if err != nil || !h.Ask(ctx, func(c *slicer.Machine) { barrier = c.Barrier() }) {
		return slicehost.ErrCatchingUp()
	}
	// A slicer that is opened again confirms no barrier of its last life.
	if pace.When(ctx, o.confirmed.wait, func() bool { return h.View().Confirmed >= barrier || o.host.Load() != h }); h.View().Confirmed < barrier {
		return &api.RetryError{Reason: "too few operators are reachable to tell whether this one has missed anything", After: time.Second}
	}
	if stored := h.View().Stored; withSignatures && !pace.When(ctx, o.confirmed.wait, func() bool { return o.view().Signed() >= stored }) {
		return slicehost.ErrCatchingUp()
	}
	if windows := h.View().Windows; !pace.When(ctx, o.store.Changed, func() bool { return o.store.Count() >= windows }) {
		return slicehost.ErrCatchingUp()
	}
	return nil
}
