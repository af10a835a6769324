package owner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
)

// A site that is renewed late has no certificate for browsers between its old one's end
// and the timer's next run. So the run that renewed it waits for the close, and looks again.

// lapseFile is there while server.pem, which has had a compact form, has none.
const lapseFile = "compact-due"

// noteLapse tells later runs too. If that fails, they only do not wait.
func (s *site) noteLapse(lapsed bool) {
	if s.lapsed = lapsed; !lapsed {
		_ = s.remove(lapseFile)
	} else if !s.has(lapseFile) {
		_ = s.write(lapseFile, nil)
	}
}

// owesCompactForm reports whether only a reload keeps browsers from the site.
func (s *site) owesCompactForm() bool {
	loaded, served := s.certificateIn(reloadFile), s.certificateIn(serverFile)
	return loaded != nil && served != nil && loaded.compact == nil && served.compact != nil
}

// awaitsClose puts such a site off, once, and reports whether it has.
func (r *renewer) awaitsClose(ctx context.Context, v *visit) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.noWait || v.needsClose.IsZero() || v.err != nil || ctx.Err() != nil || r.late[v.dir] != nil {
		return false
	}
	r.unlock(v)
	r.late[v.dir] = v
	r.latecomers <- v // which has room for all
	return true
}

// lookAfterCloses looks at those sites again, once their batch is published. If that is overdue, or the
// run's time is up, it only reports them, and their alarms say how they stand.
func (r *renewer) lookAfterCloses(ctx context.Context) {
	for first := range r.latecomers {
		for waiting := []*visit{first}; len(waiting) > 0; {
			at := slices.MinFunc(waiting, func(a, b *visit) int { return a.needsClose.Compare(b.needsClose) }).needsClose
			r.session.once("Some sites need a compact form before the timer's next run.")
			err := r.session.awaitPublished(ctx, at)
			for range len(r.latecomers) {
				waiting = append(waiting, <-r.latecomers)
			}
			var dirs []string
			for _, v := range only(waiting, func(v *visit) bool { return !v.needsClose.After(at) }) {
				if err == nil {
					dirs = append(dirs, v.dir)
				} else {
					r.leave(ctx, v)
				}
			}
			r.waves(ctx, dirs)
			waiting = only(waiting, func(v *visit) bool { return v.needsClose.After(at) })
		}
	}
}

// oneLook is time enough to fetch a window that came out during the run.
const oneLook = 20 * time.Second

// awaitClose is awaitPublished for a run that has no order left.
func (s *session) awaitClose(ctx context.Context, at time.Time) error {
	_ = s.server.Close() // A web server may want the port.
	return s.awaitPublished(ctx, at)
}

// awaitPublished waits for the window of a close, until that is overdue.
func (s *session) awaitPublished(ctx context.Context, at time.Time) error {
	ctx, cancel := context.WithTimeoutCause(ctx, max(at.Add(api.Deadline).Sub(s.now()), oneLook), errors.New("it is overdue"))
	defer cancel()
	return s.awaitWindow(ctx, s.Policy.OpenBatch(at)-1)
}

// finishAlone reloads a run's one site, and waits for the close if that keeps it up. After a lapse
// it does not: its caller, such as certbot, may have more revoked sites to see to.
func (s *site) finishAlone(ctx context.Context) error {
	if err := s.reloadAlone(ctx); err != nil || s.needsClose.IsZero() || s.lapsed {
		return err
	}
	s.printf("%s needs the compact form before the timer's next run.", s.path(serverFile))
	if err := s.awaitClose(ctx, s.needsClose); err != nil {
		return fmt.Errorf("%s is nearly over, so run lantern renew after the close: %w", serverFile, err)
	}
	all, err := s.certificates(ctx)
	return errors.Join(err, s.tidy(ctx, all), s.reloadAlone(ctx))
}
