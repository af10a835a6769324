package owner

import (
	"context"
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
	limited, cancel := context.WithTimeout(ctx, last.Add(api.Deadline).Sub(r.session.now()))
	defer cancel()
	if err := r.session.awaitWindow(limited, r.Policy.OpenBatch(last)-1); err == nil {
		return dirs
	}
	for _, v := range r.late { // The alarm says how they stand.
		r.leave(ctx, v)
	}
	return nil
}
