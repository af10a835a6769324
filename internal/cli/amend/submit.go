package amend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/policy"
)

const callTimeout = 10 * time.Second

// A Consortium is the way to the operators, and to the log that says which amendments
// they have made.
type Consortium struct {
	Policy  *policy.Policy // as it was given
	http    *http.Client
	sources *logclient.Sources
}

// Reach returns p's consortium. Its log is read at urls, or else at the operators.
func Reach(p *policy.Policy, urls []string) (*Consortium, error) {
	hc := logclient.NewHTTPClient()
	sources, err := logclient.NewSources(urls, p, hc)
	return &Consortium{Policy: p, http: hc, sources: sources}, err
}

// Newest returns the newest policy that the log proves, also with [logclient.ErrUnsure].
func (c *Consortium) Newest(ctx context.Context) (*policy.Policy, error) {
	return c.sources.Newest(ctx, callTimeout)
}

// ErrUnconfirmed is no refusal.
var ErrUnconfirmed = errors.New("no operator can confirm the amendment yet; some may have kept it, and it may still be recorded")

// Submit gives a proposal to every operator in force. It fails unless one says that it has taken it, perhaps with [ErrUnconfirmed].
func (c *Consortium) Submit(ctx context.Context, p *Proposal, out io.Writer) error {
	if p.Amendment.Verify(p.Before) != nil {
		return fmt.Errorf("%w\n%s", policy.ErrUnapproved, p.Needs())
	}
	expired := c.checkExpiry(ctx, p)
	newest, _ := c.Newest(ctx) // The operators know, and refuse what is not next.
	if err := cmp.Or(checkNext(newest, p.Amendment), expired); err != nil {
		return err
	}
	if p.isPastSending(time.Now()) {
		return fmt.Errorf("it is too late to send the amendment. If it was sent before, window %d or an earlier one may yet record it: "+
			"run this again once that is published", p.firstTooLate()-1)
	}
	took, refusals := c.post(ctx, p)
	return report(out, took, refusals)
}

func report(out io.Writer, took policy.Set, refusals error) error {
	if took == 0 && errors.As(refusals, new(*api.RetryError)) {
		return errors.Join(refusals, ErrUnconfirmed)
	} else if took == 0 {
		return fmt.Errorf("no operator took the amendment:\n%w", refusals)
	}
	if refusals != nil {
		fmt.Fprintln(out, refusals)
	}
	fmt.Fprintf(out, "Operators %v took the amendment.\n", took)
	return nil
}

// firstTooLate returns the first batch that closes after p expires.
func (p *Proposal) firstTooLate() uint64 { return p.Before.OpenBatch(p.Amendment.Expires()) }

func (p *Proposal) isPastSending(now time.Time) bool {
	return p.Before.OpenBatch(now) >= p.firstTooLate()
}

// checkExpiry fails once every window that could record p is published. The clock only
// spares it the question: an overdue batch takes what was in time for its close.
// The caller must look for the amendment afterwards, since the last of them may have it.
func (c *Consortium) checkExpiry(ctx context.Context, p *Proposal) error {
	if !p.isPastSending(time.Now()) {
		return nil
	}
	if published, _ := c.sources.Published(ctx, callTimeout, p.firstTooLate()); published < p.firstTooLate() { // Silence proves nothing.
		return nil
	}
	return fmt.Errorf("%w: no more batches close before %s, so draft it again", policy.ErrExpired, p.Amendment.Expires().Format(time.RFC3339))
}

func (c *Consortium) post(ctx context.Context, p *Proposal) (took policy.Set, refusals error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	errs := make([]error, len(p.Before.Operators))
	pace.Each(p.Before.Operators, -1, func(i int, o policy.Operator) { errs[i] = client.NewOperator(o.URL, c.http).Amend(ctx, p.Amendment) })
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
		expired := c.checkExpiry(ctx, p)
		newest, _ := c.Newest(ctx) // an outage only makes the wait longer
		if q := successor(newest, p.Amendment); q != nil && q.Amendment().Hash() == p.Amendment.Hash() {
			return q, nil
		}
		if err := cmp.Or(checkNext(newest, p.Amendment), expired); err != nil {
			return nil, err
		}
		if open := p.Before.OpenBatch(time.Now()); open > sent {
			_, _ = c.post(ctx, p) // only the log says what came of it
			sent = open
		}
		if !pace.For(ctx, min(period/4, 5*time.Second)) {
			return nil, fmt.Errorf("stopped waiting, and the amendment may yet be made: %w", pace.Why(ctx))
		}
	}
}
