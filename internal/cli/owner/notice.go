package owner

import (
	"context"
	"errors"
	"sync"
	"time"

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

// markLeaving has a Go server, which reads keptDir, leave what server.pem has left for a planned revocation.
func (s *site) markLeaving(all []*kept, served *kept, now time.Time) (err error) {
	for _, k := range all {
		if served != nil && newestFirst(served, k) < 0 && !k.revoked && !k.leaveBy.IsZero() && !now.Before(k.leaveBy) && !s.has(k.file(leavingSuffix)) {
			err = errors.Join(err, s.write(k.file(leavingSuffix), nil))
		}
	}
	return err
}
