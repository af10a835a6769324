package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
)

// End has the log take a key change or a deactivation. It returns nil once a quorum has signed a slice that has
// it, or one with the same effect. An error for which [ending.IsSettled] holds also rests on a signed slice.
// After any other, the ending may still take effect: [ending.ErrRefused], an [*api.RetryError], or that of ctx.
func (o *Operator) End(ctx context.Context, e *ending.Ending) error {
	view := o.view()
	if err := view.Closed(); err != nil {
		return err
	}
	final, r := make(chan slicer.Answer, 1), e.Request(view.Batch)
	withdraw := o.issuing.Issue(r.ID(o.policy), r, view.Policy.Everyone(), func(_ slicer.Stage, a slicer.Answer) {
		if a.Stage.Final() {
			final <- a
		}
	})
	defer withdraw()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case a := <-final:
		return o.outcomeOf(a)
	}
}

// Endings returns the log's key changes and deactivations. Each look-up has every slice that the
// stores had when it began, or fails with [ending.ErrNotCopied]. To know that none is missing, pass [Operator.Current] first.
func (o *Operator) Endings() ending.Table { return latestEndings{o} }

type latestEndings struct{ *Operator }

func (l latestEndings) Ended(thumbprint string) (*ending.Ending, error) {
	if h := l.host.Load(); h != nil {
		return h.Endings().Ended(thumbprint)
	}
	return nil, ending.ErrNotCopied
}

func (l latestEndings) Took(thumbprint string) (*ending.Ending, error) {
	if h := l.host.Load(); h != nil {
		return h.Endings().Took(thumbprint)
	}
	return nil, ending.ErrNotCopied
}

// outcomeOf turns the final answer to an ending into the result of [Operator.End].
func (o *Operator) outcomeOf(a slicer.Answer) error {
	switch {
	case a.Stage == slicer.Granted:
		return nil
	case errors.Is(a.Obstacle, ending.ErrNoRoom):
		closes := o.policy.Close(o.view().Batch)
		return &api.RetryError{Reason: a.Obstacle.Error(), After: max(closes.Sub(o.parts.Now()), time.Second)}
	case errors.Is(a.Obstacle, ending.ErrRefused):
		return fmt.Errorf("%w: %s", a.Obstacle, finalNoes(a.Reasons))
	case a.Obstacle != nil:
		return a.Obstacle
	}
	return &api.RetryError{Reason: "too few operators have endorsed the key change or deactivation", After: time.Second}
}

func finalNoes(reasons []slicer.Reason) (details string) {
	for _, r := range reasons {
		if r.Final {
			details += fmt.Sprintf("; operator %d: %s", r.Operator, r.Detail)
		}
	}
	return details[min(len(details), 2):]
}
