package amend

import (
	"context"
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/policy"
)

// Retired returns the policy that has taken the keys' place, if a signed window proves
// that the log has gone on without them. Until then it fails: the last window of the
// old policy may need them, however long ago its batch closed.
func (c *Consortium) Retired(ctx context.Context, k *keys.Keys) (*policy.Policy, error) {
	newest, unsure := c.Newest(ctx)
	var without *policy.Policy
	for p := range newest.History() {
		if !lists(p, k) {
			without = p
			continue
		}
		switch {
		case without != nil:
			if err := c.checkBegun(ctx, without); err != nil {
				return nil, err
			}
			return without, c.checkSigned(ctx, newest, k)
		case unsure != nil:
			return nil, fmt.Errorf("keep these keys: no amendment is known to retire them, and %w", unsure)
		}
		return nil, fmt.Errorf("keep these keys: the newest policy lists them, after %d amendments", newest.Revision())
	}
	return nil, errors.New("keep these keys: no known policy of this consortium lists them, and an amendment may yet bring them in")
}

func lists(p *policy.Policy, k *keys.Keys) bool {
	for _, o := range p.Operators {
		if k.Are(&o) {
			return true
		}
	}
	return false
}

// checkBegun fails unless the first window under p is published.
func (c *Consortium) checkBegun(ctx context.Context, p *policy.Policy) error {
	published, err := c.sources.Published(ctx, callTimeout, p.First()+1)
	if err != nil {
		return fmt.Errorf("keep these keys until window %d is published: %w", p.First(), err)
	} else if published <= p.First() {
		return fmt.Errorf("keep these keys until window %d is published: the newest is %d", p.First(), published-1)
	}
	return nil
}

// checkSigned fails unless some source has the keys' signature on each live window that lists them.
// An operator signs late what it has missed, unless it has lost its seat.
func (c *Consortium) checkSigned(ctx context.Context, newest *policy.Policy, k *keys.Keys) error {
	operator, err := k.Number(newest)
	if err != nil || !newest.Members().Has(operator) {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sources := c.sources.For(nil)
	answers := make(chan error, len(sources))
	for _, source := range sources {
		go func() { answers <- showsSigned(ctx, source, newest, operator, k) }()
	}
	for range sources {
		failure := <-answers
		if failure == nil {
			return nil
		}
		if !errors.Is(err, errUnsigned) {
			err = failure
		}
	}
	return fmt.Errorf("keep these keys until they have signed %w", err)
}

var errUnsigned = errors.New("certificates may need that. Run the operator with them: it signs what it has missed")

func showsSigned(ctx context.Context, source *logclient.Client, p *policy.Policy, operator int, k *keys.Keys) error {
	limited, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	view, err := source.OrNewest(limited, source.Windows)
	if err != nil {
		return fmt.Errorf("the live windows, which cannot be read: %w", err)
	}
	for n := view[0].First(); n < p.First(); n++ {
		if !lists(p.At(n), k) {
			continue
		}
		limited, cancel := context.WithTimeout(ctx, callTimeout)
		w, err := source.Window(limited, n)
		if cancel(); err != nil {
			return fmt.Errorf("window %d, which cannot be read: %w", n, err)
		} else if !w.Signers().Has(operator) {
			return fmt.Errorf("window %d: %w", n, errUnsigned)
		}
	}
	return nil
}
