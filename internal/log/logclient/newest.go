package logclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// ErrUnsure means that too few sources have said that there is no later amendment.
var ErrUnsure = errors.New("too few sources can say whether there is a later amendment")

// Chain returns the amendments that the sources have proved so far.
func (s *Sources) Chain() *window.Chain { return s.known.get() }

// Newest returns the newest policy that the sources can prove, and gives them up to
// patience for each amendment. It stops when a quorum of them, or all that answer, have
// no more. If too few say so it returns [ErrUnsure], and still the newest policy known.
func (s *Sources) Newest(ctx context.Context, patience time.Duration) (*policy.Policy, error) {
	for {
		chain := s.known.get()
		err := s.extend(ctx, chain, patience)
		if s.known.get() == chain {
			return chain.Newest(s.policy), err
		}
	}
}

// extend returns once any source has added to chain, or it is clear that none will.
func (s *Sources) extend(ctx context.Context, chain *window.Chain, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var failures []error
	denials := 0
	for c, a := range pace.Ask(ctx, s.For(nil), 0, func(ctx context.Context, c *Client) (*window.Chain, error) { return c.Extend(ctx, chain) }) {
		switch err := a.Err; {
		case err == nil:
			return nil
		case errors.Is(err, errNotFound): // One that is catching up answers 503, which denies nothing.
			denials++
		default:
			failures = append(failures, fmt.Errorf("%s: %w", c.url, err))
		}
		if denials >= s.policy.Quorum {
			break
		}
	}
	// Among operators it takes an honest one. A reader that names its sources answers for them.
	if denials == 0 || len(s.urls) == 0 && denials <= s.policy.Faults() {
		return fmt.Errorf("%w:\n%w", ErrUnsure, errors.Join(failures...))
	}
	return nil
}

// Published returns how many windows the sources prove to be published. It stops at
// enough, when a quorum of them have shown fewer, or when its patience ends. It fails
// if none shows a window. The log may always be further than that.
func (s *Sources) Published(ctx context.Context, patience time.Duration, enough uint64) (count uint64, _ error) {
	if enough == 0 {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var failures []error
	shown := 0
	for _, a := range pace.Ask(ctx, s.For(nil), 0, func(ctx context.Context, c *Client) (window.View, error) { return c.OrNewest(ctx, c.Windows) }) {
		if a.Err != nil {
			failures = append(failures, a.Err)
		} else if count, shown = max(count, a.Value.Published()), shown+1; count >= enough || shown == s.policy.Quorum {
			break
		}
	}
	if count == 0 {
		return 0, fmt.Errorf("no source shows a signed window:\n%w", errors.Join(failures...))
	}
	return count, nil
}
