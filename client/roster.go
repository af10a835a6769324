package client

import (
	"context"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A Client asks nobody about amendments while all goes well. It learns of them from
// the views that it fetches, and from an operator whose answer is not what it hoped for.

// amendmentsTimeout is short, because the question delays other work.
const amendmentsTimeout = 2 * time.Second

// Policy returns the newest policy that the client knows.
func (c *Client) Policy() *policy.Policy { return c.newest(nil) }

// newest takes in a chain, which may be nil, and returns the newest policy.
func (c *Client) newest(chain *window.Chain) *policy.Policy {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.amended = chain.Newest(c.amended)
	if chain != nil && chain.Len() > c.chain.Len() && c.amended.Extends(chain.Policy()) {
		c.chain = chain
	}
	return c.amended
}

// inForce returns the policy of the open batch.
func (c *Client) inForce() *policy.Policy { return c.Policy().At(c.openBatch()) }

// doors returns the way to each operator in force, in the policy's order.
func (c *Client) doors() []*door {
	operators := c.inForce().Operators
	c.mu.Lock()
	defer c.mu.Unlock()
	doors := make([]*door, len(operators))
	for i, op := range operators {
		url, ok := c.options.URLs[op.Number]
		if !ok {
			url = op.URL
		}
		if d := c.byNumber[op.Number]; d == nil || d.url != url {
			c.byNumber[op.Number] = &door{number: op.Number, url: url, api: NewOperator(url, c.options.HTTP)}
		}
		doors[i] = c.byNumber[op.Number]
	}
	return doors
}

// askAmendments takes from an operator the amendments that the client lacks, unless it
// was asked a moment ago. A failure leaves the client as it was.
func (c *Client) askAmendments(ctx context.Context, d *door) {
	d.amendmentsMu.Lock()
	defer d.amendmentsMu.Unlock()
	if time.Since(d.askedAmendments) < minRest {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, amendmentsTimeout)
	defer cancel()
	c.mu.Lock()
	chain := c.chain
	c.mu.Unlock()
	log, err := logclient.New(d.api.url, c.policy, d.api.http)
	for err == nil {
		c.newest(chain)
		chain, err = log.Extend(ctx, chain)
	}
	d.askedAmendments = time.Now()
}
