package owner

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/api"
)

// A site that is renewed late has no certificate for browsers between its old one's end
// and the timer's next run. So the run that renewed it waits for the close, and looks again.

// awaitsClose puts such a site off, once, and reports whether it has.
func (r *renewer) awaitsClose(ctx context.Context, v *visit) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if v.needsClose.IsZero() || v.err != nil || ctx.Err() != nil || r.late[v.dir] != nil {
		return false
	}
	_ = v.Close() // only a lock
	v.lock, r.late[v.dir] = nil, v
	return true
}

// takeLate returns those sites, once their batches are published or overdue. If the run's time is up, it reports them instead.
func (r *renewer) takeLate(ctx context.Context) (dirs []string) {
	var last time.Time
	for dir, v := range r.late {
		if dirs = append(dirs, dir); v.needsClose.After(last) {
			last = v.needsClose
		}
	}
	if dirs == nil {
		return nil
	}
	r.session.printf("%d sites need a compact form before the timer's next run.", len(dirs))
	if r.session.awaitClose(ctx, last) == nil {
		return dirs
	}
	for _, v := range r.late { // The alarm says how they stand.
		r.leave(ctx, v)
	}
	return nil
}

// awaitClose waits for the window of a close, until that is overdue.
func (s *session) awaitClose(ctx context.Context, at time.Time) error {
	_ = s.server.Close() // No order is left, and a web server may want the port.
	ctx, cancel := context.WithTimeout(ctx, at.Add(api.Deadline).Sub(s.now()))
	defer cancel()
	return s.awaitWindow(ctx, s.Policy.OpenBatch(at)-1)
}

// finishAlone reloads a run's one site, and waits for the close if it needs that.
func (s *site) finishAlone(ctx context.Context) error {
	if err := s.reloadAlone(ctx); err != nil || s.needsClose.IsZero() {
		return err
	}
	s.printf("%s needs the compact form before the timer's next run.", s.path(serverFile))
	if err := s.awaitClose(ctx, s.needsClose); err != nil {
		return fmt.Errorf("%s is nearly over, so run lantern renew after the close: %w", serverFile, err)
	}
	all, err := s.certificates(ctx)
	return errors.Join(err, s.tidy(ctx, all), s.reloadAlone(ctx))
}
