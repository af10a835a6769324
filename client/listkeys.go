package client

import (
	"context"
	"errors"
	"sync"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/request"
)

// ListKeys lists any number of keys as compromised, in few calls. Of each revocation it uses
// Certificate, and Signer, which is that one's key. It starts at the operator numbered first,
// or at any for 0.
//
// It calls done once for each, by its index, with the batch that has acknowledged it, and does
// not wait for that to close. Calls may overlap. The errors are those of [Client.Revoke].
func (c *Client) ListKeys(ctx context.Context, first int, all []Revocation, done func(index int, batch uint64, err error)) {
	open := make([]*keyListing, len(all))
	for i, v := range all {
		open[i] = &keyListing{index: i, Revocation: Revocation{Certificate: v.Certificate, Signer: v.Signer, Compromised: true}}
	}
	for len(open) > 0 {
		var reqs []*request.Request
		var sent []*keyListing
		c.signListings(ctx, open)
		for _, l := range open {
			if l.err != nil {
				done(l.index, 0, l.err)
			} else {
				reqs, sent = append(reqs, l.request), append(sent, l)
			}
		}
		var mu sync.Mutex // held for open
		open = nil
		c.SubmitEach(ctx, first, reqs, func(i int, ack Ack) {
			switch l := sent[i]; {
			case ack.Err == nil:
				done(l.index, ack.Receipt.Batch, nil)
			case c.isAlreadyRevoked(ctx, l.request, ack.Err):
				done(l.index, 0, ErrAlreadyRevoked)
			case !c.listAgain(ctx, l, ack.Err):
				done(l.index, 0, ack.Err)
			default:
				mu.Lock()
				defer mu.Unlock()
				open = append(open, l)
			}
		})
	}
}

// A keyListing is one key's way through ListKeys.
type keyListing struct {
	Revocation
	index    int
	letDowns int
	request  *request.Request
	err      error // why there is no request
}

// signListings gives each a request. The first names only the certificate's own entry, which
// saves a call to every operator. If its request has others, the operators refuse that.
func (c *Client) signListings(ctx context.Context, all []*keyListing) {
	alone := func(_ context.Context, index uint64) (*api.Origin, error) {
		return &api.Origin{Indexes: []uint64{index}}, nil
	}
	pace.Each(all, parallelCallbacks, func(_ int, l *keyListing) {
		origin := alone
		if l.letDowns > 0 {
			origin = c.origin
		}
		l.request, l.err = c.newRevocation(ctx, l.Revocation, origin)
	})
}

// listAgain reports whether another request could fare better. One that grew too old
// while the lists were full is no let-down.
func (c *Client) listAgain(ctx context.Context, l *keyListing, err error) bool {
	if c.checkClock(ctx, err); !errors.Is(err, api.ErrExpired) || !c.cameToNothing(l.request, err) {
		l.letDowns++
	}
	return ctx.Err() == nil && l.letDowns < maxLetDowns
}
