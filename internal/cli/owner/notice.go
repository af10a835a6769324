package owner

import (
	"context"
	"sync"

	"github.com/lantern-trust/lantern/request"
)

// A notice is the operators' request for early renewal, which a run fetches once.
type notice struct {
	once     sync.Once
	decision *request.Decision
}

// markEarly notes which of a site's certificates the operators want renewed early.
func (r *renewer) markEarly(ctx context.Context, all []*kept) {
	for _, k := range all {
		if !k.issuedUnder(r.Policy) {
			continue
		}
		r.notice.once.Do(func() {
			var err error
			if r.notice.decision, err = r.session.client.Notice(ctx); err != nil && ctx.Err() == nil {
				r.session.printf("Warning: cannot tell whether the operators ask for early renewal: %v", err)
			}
		})
		k.early, _ = r.notice.decision.RenewAt(k.Index)
	}
}
