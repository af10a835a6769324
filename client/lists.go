package client

import (
	"context"
	"slices"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// awaitLists waits until relying parties can know of a list that others had revoked while a batch was open, or before.
func (c *Client) awaitLists(ctx context.Context, list *revocation.List, open uint64, acknowledged func(Ack)) error {
	var setback error
	hasIt := func(d *door) bool {
		setback = c.updateView(ctx, d)
		view := c.verifier.View()
		return len(view) > 0 && (view[0].Number >= open || revokesAll(view[0], list))
	}
	for !slices.ContainsFunc(c.doors(), hasIt) {
		if acknowledged != nil {
			acknowledged(Ack{Receipt: &request.Receipt{Batch: open}})
			acknowledged = nil
		}
		if !pace.For(ctx, min(max(c.policy.Close(open).Sub(c.Now()), 0)+minStep, idleStep)) {
			return c.unchecked(open, explain(pace.Why(ctx), "signed list", setback))
		}
	}
	return nil
}

func (c *Client) unchecked(batch uint64, cause error) error {
	return &UncheckedError{Batch: batch, Closes: c.policy.Close(batch), Cause: cause}
}

// revokesAll reports whether a window's lists have all of another that has not expired.
func revokesAll(w *window.Signed, list *revocation.List) bool {
	var live []revocation.Range
	for r := range list.Ranges() {
		if r.Start = max(r.Start, w.Batches[0].Start); r.Start < r.End {
			live = append(live, r)
		}
	}
	return w.Revoked().Includes(revocation.New(live, list.Keys()))
}
