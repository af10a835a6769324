package client

import (
	"context"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// RenewAt is [api.RenewAt], and asks the operators for the origin if that is needed.
func (c *Client) RenewAt(ctx context.Context, w *window.Window, notice *request.Decision, index uint64) (at time.Time, named bool, _ error) {
	return api.RenewAt(c.Policy(), w, notice, index, func(index uint64) (*api.Origin, error) {
		ctx, cancel := context.WithTimeout(ctx, noticeTimeout)
		defer cancel()
		return c.origin(ctx, index)
	})
}
