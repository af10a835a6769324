package logclient

import (
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

const (
	// parallelLists is how many lists are asked of one source at once.
	parallelLists = 4
	// A client leaves the lists to another that is fetching them, until they have
	// stalled for listPatience or it has waited for maxListPatience.
	listPatience, maxListPatience = 2 * time.Second, 30 * time.Second
	// maxListTime is how long lists that keep arriving can put a timeout off.
	maxListTime = 10 * time.Minute
	// minListRate is in bytes a second. Lists that arrive more slowly have stalled.
	minListRate = 1000
)

// Revocations returns the list of batch n, which a window names by this hash.
func (c *Client) Revocations(ctx context.Context, n uint64, hash mtc.Hash) (*revocation.List, error) {
	resp, err := c.open(ctx, api.RevocationsPath(n), "")
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return read(io.TeeReader(resp.Body, &c.lists.arrived), api.RevocationsPath(n), revocation.MaxSize, func(data []byte) (*revocation.List, error) {
		return revocation.ParseHashed(hash, data)
	})
}

// fetchedLists is the live lists that some clients have fetched together. So a reader
// that asks several sources at once downloads a large list once, and a reader that is
// cut short keeps the lists that it got.
type fetchedLists struct {
	turn    chan struct{} // holds a token while a client fetches
	arrived meter

	mu      sync.Mutex
	byBatch map[uint64]*revocation.List
}

func newFetchedLists() *fetchedLists {
	return &fetchedLists{turn: make(chan struct{}, 1), byBatch: make(map[uint64]*revocation.List)}
}

// whileArriving returns a context that ends once lists have stalled for a whole step, or after most.
func (f *fetchedLists) whileArriving(ctx context.Context, step, most time.Duration) (context.Context, context.CancelFunc) {
	return f.arrived.while(ctx, minListRate, step, most)
}

// WithTimeout is context.WithTimeout, but for the time in which revocation lists are
// arriving from s. On a slow link, a large list could otherwise never be had.
func (s *Sources) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return s.lists.whileArriving(ctx, timeout, maxListTime)
}

func (f *fetchedLists) add(n uint64, list *revocation.List) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.byBatch[n] = list
}

// attach returns the view with those of its lists that are here or in held.
func (f *fetchedLists) attach(view, held window.View) window.View {
	f.mu.Lock()
	defer f.mu.Unlock()
	var lists []*revocation.List
	for n, list := range f.byBatch {
		if lists = append(lists, list); n < view[0].First() {
			delete(f.byBatch, n)
		}
	}
	return view.WithLists(held, lists...)
}

// withLists returns a verified view with every list that it names, and fetches those
// that neither it nor held has. A view that is behind the one held needs none.
func (c *Client) withLists(ctx context.Context, view, held window.View) (window.View, error) {
	view = c.lists.attach(view, held)
	if view[0].CheckLists() == nil || len(held) > 0 && view[0].Number < held[0].Number {
		return view, nil
	}
	patient, stop := c.lists.whileArriving(ctx, listPatience, maxListPatience)
	defer stop()
	select {
	case c.lists.turn <- struct{}{}:
		defer func() { <-c.lists.turn }()
	case <-patient.Done():
	}
	view = c.lists.attach(view, held)
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(parallelLists)
	missing := view[0].MissingLists()
	lists := make([]*revocation.List, len(missing))
	for i, n := range missing {
		calls.Go(func() (err error) {
			if lists[i], err = c.Revocations(ctx, n, view[0].RevocationsOf(n)); err == nil {
				c.lists.add(n, lists[i])
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return view.WithLists(held, lists...), nil
}
