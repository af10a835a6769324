package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// noticeTimeout is how long one operator has to send or take a notice.
const noticeTimeout = 5 * time.Second

// ErrUnsure means that an operator has a notice, and cannot tell whether a later one has replaced it.
var ErrUnsure = errors.New("too few operators are in touch to tell whether there is a later notice")

// Notice returns the newest decision in which the operators ask for early renewal,
// or nil if there is none. [request.Decision.RenewAt] says what it asks of one
// certificate. The error is set if no operator that is surely honest knows that there is no
// later one. The newest that was heard is returned all the same.
func (c *Client) Notice(ctx context.Context) (*request.Decision, error) {
	p := noticePoll{Client: c}
	if !p.askRest(ctx) && p.answered != 0 { // the silent ones may have been replaced
		c.LearnAmendments(ctx)
		p.askRest(ctx)
	}
	if p.enough() {
		return p.heard.Newest, nil
	}
	return p.heard.Newest, p.lastErr
}

// A noticePoll is one call of Notice.
type noticePoll struct {
	*Client
	heard           api.NoticePoll
	asked, answered policy.Set
	lastErr         error
}

func (p *noticePoll) enough() bool {
	return (p.answered & p.inForce().Members()).Len() > p.policy.Faults()
}

// askRest asks the operators that it has not, and reports whether that has settled the matter.
func (p *noticePoll) askRest(ctx context.Context) bool {
	var path atomic.Value // names the newest notice so far, which need not be sent again
	path.Store(api.NoticePath(p.heard.Newest))
	ask := func(ctx context.Context, d *door) (n api.Notice, err error) {
		ctx, cancel := context.WithTimeout(ctx, noticeTimeout)
		defer cancel()
		if err = d.api.call(ctx, path.Load().(string), nil, &n, 0); err == nil && n.Decision != nil {
			p.askAmendments(ctx, d)
		}
		return n, err
	}
	for doors := p.unasked(); len(doors) > 0; doors = p.unasked() { // An answer may have brought amendments.
		for d, a := range pace.Ask(ctx, doors, hedgeDelay, ask) {
			if p.asked = p.asked.With(d.number); a.Err == nil {
				a.Err = p.heard.Hear(p.inForce(), d.number, &a.Value)
			}
			if path.Store(api.NoticePath(p.heard.Newest)); a.Err == nil && a.Value.Unsure {
				a.Err = ErrUnsure
			}
			if a.Err != nil {
				p.lastErr = fmt.Errorf("operator %d: %w", d.number, a.Err)
				continue
			}
			if p.answered = p.answered.With(d.number); p.enough() && !p.heard.InDoubt() {
				return true
			}
		}
	}
	return false
}

func (p *noticePoll) unasked() (doors []*door) {
	for _, t := range p.newRota(0).queue {
		if !p.asked.Has(t.door.number) {
			doors = append(doors, t.door)
		}
	}
	return doors
}

// Announce gives every operator a notice, and returns those that have taken it.
// The others fetch it from them, so the error is set only if too few have. It is
// [ErrUnsure] if enough have, and too few of them know that no notice outranks it.
func (c *Client) Announce(ctx context.Context, notice *request.Decision) (took policy.Set, _ error) {
	c.LearnAmendments(ctx)
	body := api.Notice{Decision: notice.Marshal()}
	if _, err := body.Verify(c.inForce()); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, submitTimeout)
	defer cancel()
	announce := func(ctx context.Context, d *door) (n api.Notice, err error) {
		err = d.api.call(ctx, api.PathNotice, body, &n, 0)
		return n, err
	}
	var sure policy.Set
	errs := make([]error, policy.MaxOperator+1) // by operator
	for d, a := range pace.Ask(ctx, c.doors(), 0, announce) {
		if a.Err != nil {
			errs[d.number] = fmt.Errorf("operator %d: %w", d.number, a.Err)
		} else if took = took.With(d.number); !a.Value.Unsure {
			sure = sure.With(d.number)
		}
	}
	if took.Len() <= c.policy.Faults() {
		return took, fmt.Errorf("too few operators have confirmed the notice, which may take effect all the same:\n%w", errors.Join(errs...))
	}
	if sure.Len() <= c.policy.Faults() {
		return took, ErrUnsure
	}
	return took, nil
}

// LearnAmendments asks every operator for the amendments that the client lacks. It needs
// calling only so that [Client.Policy], or the choice of a first operator, knows of them at once.
func (c *Client) LearnAmendments(ctx context.Context) {
	pace.Each(c.doors(), -1, func(_ int, d *door) { c.askAmendments(ctx, d) })
}
