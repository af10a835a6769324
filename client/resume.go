package client

import (
	"context"
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/request"
)

// findTaken marks the old requests without receipts that some operator has, and has not rejected. An
// earlier run may have ended while they were checked. One operator's word will do, since it only leads to a wait.
func (p *pursuit) findTaken(ctx context.Context, group []*attempt) {
	open := p.openBatch()
	old := slices.DeleteFunc(slices.Clone(group), func(a *attempt) bool { return a.Receipt != nil || a.Request.Batch >= open })
	var mu sync.Mutex
	for chunk := range slices.Chunk(old, api.MaxBulk) {
		ids := make([]request.ID, len(chunk))
		for i, a := range chunk {
			ids[i] = a.Request.ID(p.policy)
		}
		call, cancel := context.WithTimeout(ctx, minGrace)
		var calls sync.WaitGroup
		answers := 0
		for _, d := range p.doors() {
			calls.Go(func() {
				statuses, _, err := d.api.Statuses(call, ids, 0)
				if err != nil {
					return
				}
				mu.Lock()
				defer mu.Unlock()
				for i, status := range statuses {
					chunk[i].taken = chunk[i].taken || status != nil && status.State != api.Rejected
				}
				if answers++; answers == p.policy.Quorum {
					cancel() // the rest may hang
				}
			})
		}
		calls.Wait()
		cancel()
	}
}
