package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// noticeTimeout is how long one operator has to send or take a notice.
const noticeTimeout = 5 * time.Second

// Notice returns the newest decision in which the operators ask for early renewal,
// or nil if there is none. [request.Decision.RenewAt] says what it asks of one
// certificate. The error is set if no operator that is surely honest has answered.
func (c *Client) Notice(ctx context.Context) (newest *request.Decision, err error) {
	answers := 0
	for _, turn := range c.newRota(0).queue {
		d, failure := c.fetchNotice(ctx, turn.door, newest)
		if failure != nil {
			err = fmt.Errorf("operator %d: %w", turn.door.number, failure)
			continue
		}
		if d != nil && (newest == nil || d.RenewFrom.After(newest.RenewFrom)) {
			newest = d
		}
		if answers++; answers > c.policy.Faults() {
			return newest, nil
		}
	}
	return newest, err
}

func (c *Client) fetchNotice(ctx context.Context, d *door, held *request.Decision) (*request.Decision, error) {
	ctx, cancel := context.WithTimeout(ctx, noticeTimeout)
	defer cancel()
	var notice api.Notice
	if err := d.api.call(ctx, api.NoticePath(held), nil, &notice, 0); err != nil || notice.Decision == nil {
		return nil, err
	}
	c.askAmendments(ctx, d)
	return notice.Verify(c.inForce())
}

// Announce gives every operator a notice, and returns those that have taken it.
// The others fetch it from them, so the error is set only if too few have.
func (c *Client) Announce(ctx context.Context, notice *request.Decision) (took policy.Set, _ error) {
	c.askAllAmendments(ctx)
	body := api.Notice{Decision: notice.Marshal()}
	if _, err := body.Verify(c.inForce()); err != nil {
		return 0, err
	}
	doors := c.doors()
	errs := make([]error, len(doors))
	var calls sync.WaitGroup
	for i, d := range doors {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, submitTimeout)
			defer cancel()
			if err := d.api.call(ctx, api.PathNotice, body, new(api.Notice), 0); err != nil {
				errs[i] = fmt.Errorf("operator %d: %w", d.number, err)
			}
		})
	}
	calls.Wait()
	for i, d := range doors {
		if errs[i] == nil {
			took = took.With(d.number)
		}
	}
	if took.Len() <= c.policy.Faults() {
		return took, errors.Join(errs...)
	}
	return took, nil
}

func (c *Client) askAllAmendments(ctx context.Context) {
	var calls sync.WaitGroup
	for _, d := range c.doors() {
		calls.Go(func() { c.askAmendments(ctx, d) })
	}
	calls.Wait()
}
