package amend

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/base/pace"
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

// checkSigned fails unless f+1 other operators have the keys' signature on each live window that lists
// them: the operator's own copy may go with its disk, and a liar may serve its own to nobody else.
func (c *Consortium) checkSigned(ctx context.Context, newest *policy.Policy, k *keys.Keys) error {
	operator, err := k.Number(newest)
	if err != nil {
		return err
	}
	check := func(ctx context.Context, other int) error {
		source, err := logclient.New(newest.Latest(other).URL, newest, c.http)
		if err != nil {
			return err
		}
		lacked, err := unsigned(ctx, source, newest, operator, k)
		if len(lacked) > 0 {
			return fmt.Errorf("window %d: %w", lacked[0], errUnsigned)
		}
		return err
	}
	others, shown := newest.Members()&^policy.Set(0).With(operator), 0
	for _, failure := range pace.Hedge(ctx, slices.Collect(others.All()), 0, check) {
		if failure == nil {
			if shown++; shown > newest.Faults() {
				return nil
			}
		} else if !errors.Is(err, errUnsigned) {
			err = failure
		}
	}
	return fmt.Errorf("keep these keys and the data until they have signed, and %d other operators have their signature on %w", newest.Faults()+1, err)
}

var errUnsigned = errors.New("certificates may need it until that window expires. Keep the operator running with them")

// unsigned returns the live windows that list the keys, and lack their signature at a source.
func unsigned(ctx context.Context, source *logclient.Client, p *policy.Policy, operator int, k *keys.Keys) (windows []uint64, _ error) {
	limited, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	view, err := source.OrNewest(limited, source.Windows)
	if err != nil {
		return nil, fmt.Errorf("the live windows, which cannot be read: %w", err)
	}
	for n := view[0].First(); n < p.First(); n++ {
		if !lists(p.At(n), k) {
			continue
		}
		if n > view[0].Number {
			windows = append(windows, n)
			continue
		}
		limited, cancel := context.WithTimeout(ctx, callTimeout)
		w, err := source.Window(limited, n)
		if cancel(); err != nil {
			return nil, fmt.Errorf("window %d, which cannot be read: %w", n, err)
		} else if !w.Signers().Has(operator) {
			windows = append(windows, n)
		}
	}
	return windows, nil
}
