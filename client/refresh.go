package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/base/choose"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
)

// closedBatches returns how many batches have closed, and so may have revoked a certificate.
func (c *Client) closedBatches() uint64 {
	open := c.openBatch()
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(open, c.listed)
}

// refresh updates the view until it has the last batch that has closed, or a quorum of operators has nothing newer.
func (c *Client) refresh(ctx context.Context) (failure error) {
	isCurrent := func() bool {
		view := c.verifier.View()
		return len(view) > 0 && view[0].Number+1 >= c.closedBatches()
	}
	if isCurrent() {
		return nil
	}
	wanted := time.Now()
	select {
	case c.refreshing <- struct{}{}:
		defer func() { <-c.refreshing }()
	case <-ctx.Done():
		return pace.Why(ctx)
	}
	if isCurrent() || c.refreshed.After(wanted) {
		return nil
	}
	began, answers := time.Now(), 0
	for _, err := range pace.Hedge(ctx, choose.Order(c.doors(), nil), updateHeadStart, c.updateView) {
		if err != nil && !errors.Is(err, logclient.ErrMissing) {
			failure = err
		} else if answers++; answers >= c.policy.Quorum || isCurrent() {
			c.refreshed = began
			return nil
		}
	}
	return fmt.Errorf("cannot tell whether the certificate has been revoked, since only %d operators answer: %w", answers, cmp.Or(failure, pace.Why(ctx)))
}
