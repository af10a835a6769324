package logclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// Newest returns the newest policy that the sources can prove, and gives them up to
// patience for each amendment. It stops when a quorum of them, or all that answer, have
// no more. If none answers it returns an error, and still the newest policy known.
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
	clients := s.For(nil)
	answers := make(chan error, len(clients))
	for _, c := range clients {
		go func() {
			_, err := c.Extend(ctx, chain)
			answers <- err
		}()
	}
	var failures []error
	denials := 0
	for range clients {
		switch err := <-answers; {
		case err == nil:
			return nil
		case errors.Is(err, ErrMissing):
			denials++
		default:
			failures = append(failures, err)
		}
		if denials >= s.policy.Quorum {
			break
		}
	}
	if denials == 0 {
		return fmt.Errorf("no source says whether the policy has been amended:\n%w", errors.Join(failures...))
	}
	return nil
}
