package amend

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/policy"
)

const callTimeout = 10 * time.Second

// A Consortium is the way to the operators, and to the log that says which amendments
// they have made.
type Consortium struct {
	http    *http.Client
	sources *logclient.Sources
}

// Reach returns p's consortium. Its log is read at urls, or else at the operators.
func Reach(p *policy.Policy, urls []string) (*Consortium, error) {
	hc := logclient.NewHTTPClient()
	sources, err := logclient.NewSources(urls, p, hc)
	return &Consortium{http: hc, sources: sources}, err
}

// Newest returns the newest policy that the log proves.
func (c *Consortium) Newest(ctx context.Context) (*policy.Policy, error) {
	return c.sources.Newest(ctx, callTimeout)
}

// Submit gives a proposal to every operator in force. It fails if none takes it.
func (c *Consortium) Submit(ctx context.Context, p *Proposal, out io.Writer) error {
	if p.Amendment.Verify(p.Before) != nil {
		return fmt.Errorf("%w\n%s", policy.ErrUnapproved, p.Needs())
	}
	newest, err := c.Newest(ctx)
	if err != nil {
		return err
	}
	if err := checkNext(newest, p.Amendment); err != nil {
		return err
	}
	if err := p.checkTime(time.Now()); err != nil {
		return err
	}
	took, refusals := c.post(ctx, p)
	if took == 0 {
		return fmt.Errorf("no operator took the amendment:\n%w", refusals)
	}
	if refusals != nil {
		fmt.Fprintln(out, refusals)
	}
	fmt.Fprintf(out, "Operators %v took the amendment.\n", took)
	return nil
}

// checkTime fails if the batch that is open at the given time is too late to record p.
func (p *Proposal) checkTime(now time.Time) error {
	if expires := p.Amendment.Expires(); p.Before.Close(p.Before.OpenBatch(now)).After(expires) {
		return fmt.Errorf("%w: no more batches close before %s, so draft it again", policy.ErrExpired, expires.Format(time.RFC3339))
	}
	return nil
}

func (c *Consortium) post(ctx context.Context, p *Proposal) (took policy.Set, refusals error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	errs := make([]error, len(p.Before.Operators))
	var calls sync.WaitGroup
	for i, o := range p.Before.Operators {
		calls.Go(func() { errs[i] = client.NewOperator(o.URL, c.http).Amend(ctx, p.Amendment) })
	}
	calls.Wait()
	for i, o := range p.Before.Operators {
		if errs[i] == nil {
			took = took.With(o.Number)
		} else {
			refusals = errors.Join(refusals, fmt.Errorf("operator %d: %w", o.Number, errs[i]))
		}
	}
	return took, refusals
}

// Await returns the policy that a submitted proposal makes, once a signed window has
// recorded it. An operator's word that it took the amendment proves nothing, so it is
// sent again in each batch.
func (c *Consortium) Await(ctx context.Context, p *Proposal) (*policy.Policy, error) {
	period := p.Before.Period
	for sent := p.Before.OpenBatch(time.Now()); ; {
		newest, _ := c.Newest(ctx) // an outage only makes the wait longer
		if q := successor(newest, p.Amendment); q != nil && q.Amendment().Hash() == p.Amendment.Hash() {
			return q, nil
		}
		// The last batch that could record it has had a period to appear.
		if err := errors.Join(checkNext(newest, p.Amendment), p.checkTime(time.Now().Add(-period))); err != nil {
			return nil, err
		}
		if open := p.Before.OpenBatch(time.Now()); open > sent {
			_, _ = c.post(ctx, p) // only the log says what came of it
			sent = open
		}
		if !pace.For(ctx, min(period/4, 5*time.Second)) {
			return nil, fmt.Errorf("stopped waiting, and the amendment may yet be made: %w", ctx.Err())
		}
	}
}
