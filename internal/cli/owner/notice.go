package owner

import (
	"context"
	"sync"

	"github.com/lantern-trust/lantern/request"
)

// leavePeriods is how long before a planned revocation its certificates go out of service,
// even for a successor that is under a day old: two gaps of the timer.
const leavePeriods = 8

// A notice is the operators' request for early renewal, which a run fetches once.
type notice struct {
	once     sync.Once
	decision *request.Decision
}

// markEarly notes which of a site's certificates the operators want renewed early.
func (s *session) markEarly(ctx context.Context, all []*kept) {
	for _, k := range all {
		if !k.issuedUnder(s.Policy) {
			continue
		}
		s.notice.once.Do(func() {
			var err error
			if s.notice.decision, err = s.client.Notice(ctx); err != nil && ctx.Err() == nil {
				s.printf("Warning: cannot tell whether the operators ask for early renewal: %v", err)
			}
		})
		if at, named, err := s.client.RenewAt(ctx, s.newestWindow(ctx), s.notice.decision, k.Index); err != nil {
			s.once("Warning: cannot tell whether the operators ask for early renewal: %v", err)
		} else if named {
			k.early, k.leaveBy = at, s.notice.decision.RevokeFrom(s.Policy).Add(-leavePeriods*s.Policy.Period)
		}
	}
}
