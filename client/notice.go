package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
func (c *Client) Notice(ctx context.Context) (_ *request.Decision, err error) {
	var poll api.NoticePoll
	var asked, answered policy.Set
	enough := func() bool { return (answered & c.inForce().Members()).Len() > c.policy.Faults() }
	for learned := false; !enough() || poll.InDoubt(); {
		queue := c.newRota(0).queue // An answer may have brought amendments.
		i := slices.IndexFunc(queue, func(t turn) bool { return !asked.Has(t.door.number) })
		if i < 0 && (learned || answered == 0) {
			break
		} else if i < 0 { // the silent ones may have been replaced
			c.LearnAmendments(ctx)
			learned = true
			continue
		}
		d := queue[i].door
		asked = asked.With(d.number)
		if failure := c.askNotice(ctx, d, &poll); failure != nil {
			err = fmt.Errorf("operator %d: %w", d.number, failure)
		} else {
			answered = answered.With(d.number)
		}
	}
	if enough() {
		err = nil
	}
	return poll.Newest, err
}

func (c *Client) askNotice(ctx context.Context, d *door, poll *api.NoticePoll) error {
	ctx, cancel := context.WithTimeout(ctx, noticeTimeout)
	defer cancel()
	var notice api.Notice
	if err := d.api.call(ctx, api.NoticePath(poll.Newest), nil, &notice, 0); err != nil || notice.Decision == nil {
		return err
	}
	c.askAmendments(ctx, d)
	return poll.Hear(c.inForce(), d.number, &notice)
}

// Announce gives every operator a notice, and returns those that have taken it.
// The others fetch it from them, so the error is set only if too few have.
func (c *Client) Announce(ctx context.Context, notice *request.Decision) (took policy.Set, _ error) {
	c.LearnAmendments(ctx)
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

// LearnAmendments asks every operator for the amendments that the client lacks. It needs
// calling only so that [Client.Policy], or the choice of a first operator, knows of them at once.
func (c *Client) LearnAmendments(ctx context.Context) {
	var calls sync.WaitGroup
	for _, d := range c.doors() {
		calls.Go(func() { c.askAmendments(ctx, d) })
	}
	calls.Wait()
}
