package logclient

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// knowledge is the amendments that some clients have learned together. What one source
// has proved then holds for all, so none can pass off a window under a replaced policy.
type knowledge struct {
	mu    sync.Mutex
	chain *window.Chain
}

func (k *knowledge) get() *window.Chain {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.chain
}

// add takes a chain that goes on from the one known, and returns the longer of the
// two. One that parts from it is returned and not kept: the windows that carry it
// are the evidence of a fork.
func (k *knowledge) add(chain *window.Chain) *window.Chain {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case len(chain.Beyond(k.chain)) == 0:
		return k.chain
	case len(k.chain.Beyond(chain)) == 0:
		k.chain = chain
	}
	return chain
}

// set is add for a chain that the caller goes by, which wins a fork.
func (k *knowledge) set(chain *window.Chain) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(chain.Beyond(k.chain)) > 0 {
		k.chain = chain
	}
}

// Chain returns the amendments that c has learned of so far.
func (c *Client) Chain() *window.Chain { return c.known.get() }

// Extend returns chain with the source's record of the next amendment. If the source
// has none, the error is ErrMissing.
func (c *Client) Extend(ctx context.Context, chain *window.Chain) (*window.Chain, error) {
	longer, err := fetch(ctx, c, api.AmendmentPath(chain.Len()+1), window.MaxRecordSize(c.policy), chain.ExtendEncoded)
	if err != nil {
		return nil, err
	}
	c.known.add(longer)
	return longer, nil
}

// Rival returns the view of a source whose answer gave [window.ErrNotInForce], checked
// as by a reader that knows of no amendment. It is evidence of a fork, and no more.
func (c *Client) Rival(ctx context.Context) (window.View, error) {
	founding := c.policy.Founding()
	unaware := &Client{url: c.url, policy: founding, http: c.http, known: &knowledge{chain: window.NewChain(founding)}}
	return unaware.Windows(ctx)
}

// following checks an answer that has windows in it, and fetches amendments for as
// long as the check finds one missing. A source that does not have it is behind.
func following[T any](ctx context.Context, c *Client, path string, data []byte,
	check func(*policy.Policy, *window.Chain, []byte) (T, error),
) (none T, _ error) {
	for chain := c.Chain(); ; {
		value, err := check(chain.Newest(c.policy), chain, data)
		switch {
		case err == nil:
			return value, nil
		case !errors.Is(err, window.ErrUnknownPolicy):
			return none, &WrongError{Path: path, Served: data, Err: err}
		}
		next := chain.Len() + 1
		if chain, err = c.Extend(ctx, chain); errors.Is(err, ErrMissing) {
			return none, fmt.Errorf("%s needs amendment %d: %w", path, next, ErrMissing)
		} else if err != nil {
			return none, err
		}
	}
}

// verified returns view carrying chain, if the chain proves the policy of each window
// and each passes verify under p.
func verified(p *policy.Policy, chain *window.Chain, view window.View, verify func(*window.Signed, *policy.Policy) error) (window.View, error) {
	view = view.WithChain(chain)
	for _, w := range view {
		if err := verify(w, p); err != nil {
			return nil, err
		}
		if err := w.CheckKnown(chain.Policy()); err != nil {
			return nil, err
		}
	}
	return view, nil
}

func unchecked(data []byte) ([]byte, error) { return data, nil }
