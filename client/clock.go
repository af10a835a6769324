package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// updateHeadStart is short, since an operator that has nothing to add answers with little.
const updateHeadStart = 250 * time.Millisecond

// Now returns the time by which the client acts. No window is signed before its close, so
// that is the local clock, put forward by as much as a window has proved it to be slow.
func (c *Client) Now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.options.Now()
	if c.provedAt.IsZero() {
		return now
	}
	// The time since is by the timers, so that a clock which is put right meanwhile is not corrected twice.
	if proved := c.proved.Add(time.Since(c.provedAt)); proved.After(now) {
		return proved
	}
	return now
}

// Learn takes in a view that the caller has fetched, for its amendments and for the time that it proves.
func (c *Client) Learn(view window.View) error {
	if err := c.verifier.Update(view); errors.Is(err, verify.ErrRollback) {
		return nil // another source was ahead, and this one's signatures are kept
	} else if err != nil {
		return err
	}
	c.newest(view.Chain(c.policy))
	if closed := c.policy.Close(view[0].Number); closed.After(c.Now()) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.proved, c.provedAt = closed, time.Now()
	}
	return nil
}

func (c *Client) openBatch() uint64 { return c.policy.OpenBatch(c.Now()) }

// checkClock is for a request that has failed. If it grew too old, our clock may be slow, and
// the operators' windows will say by how much.
func (c *Client) checkClock(ctx context.Context, failure error) {
	c.clockMu.Lock()
	defer c.clockMu.Unlock()
	if !errors.Is(failure, api.ErrExpired) || time.Since(c.clockChecked) < minRest {
		return
	}
	c.hearEnough(ctx, hedgeDelay)
	c.clockChecked = time.Now()
}

// CatchUp asks more operators than may be lying for what they have beyond the view that the client
// has learned, and returns the result. One answer is not enough: an old window suits a slow clock.
func (c *Client) CatchUp(ctx context.Context) window.View {
	c.hearEnough(ctx, updateHeadStart)
	return c.verifier.View()
}

// hearEnough updates the view from operators drawn at random, until an honest one must have answered.
func (c *Client) hearEnough(ctx context.Context, headStart time.Duration) {
	doors, answers := c.doors(), 0
	rand.Shuffle(len(doors), func(i, j int) { doors[i], doors[j] = doors[j], doors[i] })
	for _, err := range pace.Hedge(ctx, doors, headStart, c.updateView) {
		if err == nil || errors.Is(err, logclient.ErrMissing) && c.openBatch() == 0 {
			if answers++; answers > c.policy.Faults() {
				return
			}
		}
	}
}
