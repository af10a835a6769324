package owner

import (
	"context"
	"errors"
	"time"

	"github.com/lantern-trust/lantern/client"
)

const (
	// lullsPerPeriod says how long a reload waits for one more site: a minute, of an hour.
	lullsPerPeriod = 60
	// mostLulls says how long it waits in all, while sites keep coming.
	mostLulls = 10
)

// reloadInGroups takes a wave's sites as their orders end, and reloads together those that
// change close together. Sites with no order are part of the first group. One with an order is
// reloaded only after it, unless its server cannot wait.
func (r *wave) reloadInGroups(ctx context.Context, ended <-chan *visit) {
	lull := max(r.Policy.Period/lullsPerPeriod, time.Second)
	group := make(map[*visit]bool) // with whether each has no order left
	var awaited int
	var down bool
	for _, v := range r.visits {
		if v.order != nil {
			awaited++
		}
		if down = down || v.down; v.order == nil || v.down {
			group[v] = v.order == nil
		}
	}
	latest := time.Now().Add(mostLulls * lull)
	if down {
		latest = time.Now()
	}
	for awaited > 0 {
		var enough <-chan time.Time
		if len(group) > 0 {
			enough = time.After(max(min(lull, time.Until(latest)), time.Nanosecond))
		}
		select {
		case v := <-ended:
			if len(group) == 0 {
				latest = time.Now().Add(mostLulls * lull)
			}
			group[v], awaited = true, awaited-1
		case <-enough:
			r.reload(ctx, group)
			group = make(map[*visit]bool)
		}
	}
	r.reload(ctx, group)
}

// reload starts the commands that a group is owed, and leaves each site that has no order left after its own.
func (r *wave) reload(ctx context.Context, group map[*visit]bool) {
	var debts []debt
	bySite := make(map[*site]*visit)
	for _, v := range r.visits {
		if ended, in := group[v]; in {
			if bySite[v.site] = v; ended {
				debts = append(debts, v.debt())
			} else { // Its order may be changing its settings.
				v.earlier.Add(1)
				debts = append(debts, v.owed)
			}
		}
	}
	r.reloads.Go(func() {
		err := r.session.reload(ctx, debts, func(d debt, ok bool) {
			if v := bySite[d.site]; !group[v] {
				v.earlier.Done()
			} else {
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
	if r.awaitsClose(ctx, v) {
		return
	}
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
		if result.State = Busy; v.force {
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
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unlock(v)
	r.Report(result)
}
