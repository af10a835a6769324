package owner

import (
	"context"
	"errors"
	"os"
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
	err      error
}

// markEarly notes which of a site's certificates the operators want renewed early. When to
// stop serving each is written down, for a later run that cannot tell.
func (s *site) markEarly(ctx context.Context, all []*kept) {
	for _, k := range all {
		if !k.issuedUnder(s.Policy) {
			continue
		}
		s.notice.once.Do(func() {
			if s.notice.decision, s.notice.err = s.client.Notice(ctx); s.notice.err != nil && ctx.Err() == nil {
				s.printf("Warning: cannot tell whether the operators ask for early renewal: %v", s.notice.err)
			}
		})
		at, named, err := s.client.RenewAt(ctx, s.newestWindow(ctx), s.notice.decision, k.Index)
		if err != nil {
			s.once("Warning: cannot tell whether the operators ask for early renewal: %v", err)
		}
		switch file := k.file(leavingSuffix); {
		case err == nil && named:
			k.early, k.leaveBy = at, s.notice.decision.RevokeFrom(s.Policy).Add(-leavePeriods*s.Policy.Period)
			if text := []byte(k.leaveBy.UTC().Format(time.RFC3339)); !s.holds(file, text) {
				s.warnUnrecorded(errors.Join(s.write(file, text), s.sync(keptDir)))
			}
		case err != nil || s.notice.err != nil || s.blind():
			text, _ := os.ReadFile(s.path(file))
			k.leaveBy, _ = time.Parse(time.RFC3339, string(text)) // zero if there is none
		case s.has(file):
			s.warnUnrecorded(s.remove(file))
		}
	}
}

// warnUnrecorded takes a failure that must not keep the site from being renewed.
func (s *site) warnUnrecorded(err error) {
	if err != nil {
		s.printf("Warning: cannot record the operators' notice: %v", err)
	}
}
