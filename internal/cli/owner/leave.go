package owner

import (
	"context"
	"errors"
	"time"

	"github.com/lantern-trust/lantern/client"
)

// lullsPerPeriod says how long a reload waits for one more site of the same batch: a minute, of an hour.
const lullsPerPeriod = 60

// reloadInGroups takes a number of sites as their orders end, and reloads those together
// that end close together.
func (r *renewer) reloadInGroups(ctx context.Context, ended <-chan *visit, count int) {
	var group []*visit
	for count > 0 {
		var lull <-chan time.Time
		if len(group) > 0 {
			lull = time.After(max(r.Policy.Period/lullsPerPeriod, time.Second))
		}
		select {
		case v := <-ended:
			group, count = append(group, v), count-1
		case <-lull:
			r.reload(ctx, group, true)
			group = nil
		}
	}
	r.reload(ctx, group, true)
}

// reload starts the commands that some sites are owed, and leaves each site after its
// own. Until their orders have ended, it leaves only the sites that have none.
func (r *renewer) reload(ctx context.Context, visits []*visit, ended bool) {
	debts, bySite := make([]debt, len(visits)), make(map[*site]*visit)
	for i, v := range visits {
		if !ended {
			v.earlier.Add(1)
		}
		debts[i], bySite[v.site] = v.debt(), v
	}
	r.reloads.Go(func() {
		err := r.session.reload(ctx, debts, func(d debt, ok bool) {
			v := bySite[d.site]
			if !ended {
				v.earlier.Done()
			}
			if ended || v.order == nil {
				r.reloads.Go(func() {
					v.earlier.Wait()
					v.mayBeStale = v.mayBeStale || !ok
					r.leave(ctx, v)
				})
			}
		})
		r.mu.Lock()
		defer r.mu.Unlock()
		r.reloadErrs = append(r.reloadErrs, err)
	})
}

// leave judges a site by what it serves, reports it, and lets other runs have it. Every
// site of a run ends here, even one that could not be opened.
func (r *renewer) leave(ctx context.Context, v *visit) {
	r.working <- struct{}{}
	defer func() { <-r.working }()
	result := v.result
	if k := v.certificateIn(certificateFile); k != nil && result.NotAfter.IsZero() {
		v.judge(ctx, k)
		result.describe(k)
	}
	if !v.trusted {
		v.doubtReload()
	}
	result.Alarm = v.alarm(ctx)
	if errors.Is(v.err, errBusy) {
		if result.State = Busy; r.Force {
			result.Error = "another run is using it, so --force has done nothing: give it again when that has ended"
		}
	} else if v.err != nil {
		result.State, result.Error = Failed, v.err.Error()
		if rejection, ok := errors.AsType[*client.RejectedError](v.err); ok {
			result.FailedNames = rejection.Failed
		}
		if result.Alarm == "" && result.Revoked {
			result.Alarm = "its newest certificate is revoked"
		}
	}
	if result.Alarm == "" && v.err != nil {
		result.Alarm = v.leftBehind(ctx)
	}
	result.Urgent = result.Alarm != ""
	if v.lock != nil {
		_ = v.Close() // only a lock
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Report(result)
}
