package client

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// findTaken marks the old requests without receipts that some operator has, and has not rejected. An
// earlier run may have ended while they were checked. One operator's word will do, since it only leads to a wait.
func (p *pursuit) findTaken(ctx context.Context, group []*attempt) {
	open := p.openBatch()
	old := slices.DeleteFunc(slices.Clone(group), func(a *attempt) bool { return a.Receipt != nil || a.Request.Batch >= open })
	for chunk := range slices.Chunk(old, api.MaxBulk) {
		ids := make([]request.ID, len(chunk))
		for i, a := range chunk {
			ids[i] = a.Request.ID(p.policy)
		}
		call, cancel := context.WithTimeout(ctx, minGrace)
		var heard policy.Set
		for operator, statuses := range p.canvass(call, ids) {
			for i, status := range statuses {
				chunk[i].taken = chunk[i].taken || status != nil && status.State != api.Rejected
			}
			if heard = heard.With(operator); heard.Len() >= p.policy.Quorum {
				break // the rest may hang
			}
		}
		cancel()
	}
}

// Entries returns the indexes at which some requests were entered. An entry does not name its
// request, so it believes only more operators than may be lying, and gives them a few seconds.
func (c *Client) Entries(ctx context.Context, ids ...request.ID) (indexes []uint64) {
	saying := make(map[uint64]policy.Set)
	for chunk := range slices.Chunk(ids, api.MaxBulk) {
		call, cancel := context.WithTimeout(ctx, minGrace)
		var heard policy.Set
		for operator, statuses := range c.canvass(call, chunk) {
			for _, status := range statuses {
				for _, e := range cmp.Or(status, new(api.Status)).Entries {
					saying[e.Index] = saying[e.Index].With(operator)
				}
			}
			if heard = heard.With(operator); c.inForce().Members()&^heard == 0 {
				break
			}
		}
		cancel()
	}
	for index, operators := range saying {
		if (operators & c.inForce().Members()).Len() > c.policy.Faults() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// canvass asks all operators at once for some statuses, and again ever more rarely until
// ctx ends. It yields each answer with its operator's number.
func (c *Client) canvass(ctx context.Context, ids []request.ID) iter.Seq2[int, []*api.Status] {
	return func(yield func(int, []*api.Status) bool) {
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers := make(chan Exchange)
		for _, d := range c.doors() {
			calls.Go(func() {
				c.askAmendments(ctx, d) // to know whose word counts
				for rest := time.Duration(0); pace.For(ctx, rest); rest = 2*rest + minRest/4 {
					if statuses, _, err := d.api.Statuses(ctx, ids, 0); err == nil {
						select {
						case answers <- Exchange{Operator: d.number, Statuses: statuses}:
						case <-ctx.Done():
						}
					}
				}
			})
		}
		for {
			select {
			case x := <-answers:
				if !yield(x.Operator, x.Statuses) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}
