package load

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// group returns the counts for owners like a site's. It needs mu.
func (l *Load) group(site *population.Site) *judge.Group {
	if site.Client == scenario.Provider {
		return &l.counts.Providers
	}
	return &l.counts.Small
}

// lateGroup returns the second group of a site that is due from the bounds' recovered_at on, or else nil.
func (l *Load) lateGroup(site *population.Site) *judge.Group {
	if at := l.Scenario.Bounds.RecoveredAt.Duration; at == 0 || site.Due.Sub(l.Population.Start()) < at {
		return nil
	}
	if l.group(site) == &l.counts.Providers {
		return &l.counts.LateProviders
	}
	return &l.counts.LateSmall
}

// awaitTurn waits until a provider may open another order. Others need not wait.
func (o *orderer) awaitTurn() (done func()) {
	number, ok := o.Owner.Provider()
	if !ok {
		return func() {}
	}
	shards := max(o.Shard.Count, 1)
	open, _ := remember(&o.open, number, func() (chan struct{}, error) {
		return make(chan struct{}, (o.Scenario.Load.ACMEProviders.Open+shards-1)/shards), nil
	})
	o.enter(stepTurn)
	open <- struct{}{}
	return func() { <-open }
}

// enter moves on to a step, and times the one before.
func (o *orderer) enter(step string) {
	now := time.Now()
	if o.step != "" && o.Names <= maxTimedNames {
		o.countGood(func() {
			o.group(&o.Site).Step(o.step).Add(now.Sub(o.stepBegan))
			if late := o.lateGroup(&o.Site); late != nil {
				late.Step(o.step).Add(now.Sub(o.stepBegan))
			}
		})
	}
	if took := now.Sub(o.stepBegan); o.step != "" && took > o.longestTook {
		o.longestStep, o.longestTook = o.step, took
	}
	o.step, o.stepBegan = step, now
}

// heldBack counts a 429 or 503 that a good order got from a door that is not out. No door can finalize the order of one that is.
func (o *orderer) heldBack(status int) {
	door := cmp.Or(int(o.reached.Load()), o.door)
	if o.isOut(door, scenario.Event.Disables) || o.isOut(cmp.Or(o.home, door), scenario.Event.Disables) {
		return
	}
	o.countGood(func() {
		o.group(&o.Site).NoteHeldBack(fmt.Sprintf("%d at %s", status, o.step), 1)
		if !o.obedient || o.step != stepAccount && o.step != stepOrder {
			o.counts.WronglyHeldBack++
		}
	})
}

// timeCatchUps times, for each operator that an event has out for a while, how long after that it is level with the others.
func (l *Load) timeCatchUps(ctx context.Context) {
	var timing sync.WaitGroup
	defer timing.Wait()
	for _, e := range l.Scenario.Events {
		for _, m := range l.roster {
			if e.Disables() && !e.ForGood() && !e.Triggered() && slices.Contains(e.Operators, m.number) {
				timing.Go(func() { l.timeCatchUp(ctx, m, e.Due(l.policy, l.Scenario.Load.First).Add(e.For.Duration)) })
			}
		}
	}
}

func (l *Load) timeCatchUp(ctx context.Context, m *member, back time.Time) {
	if !pace.Until(ctx, back) {
		return
	}
	took := judge.Seconds(judge.Never.Seconds())
	ahead := func(other *member) bool {
		return other.position.Load() > m.position.Load() || other.published.Load() > m.published.Load()
	}
	if pace.Poll(ctx, pollInterval, func() bool { return m.position.Load() > 0 && !slices.ContainsFunc(l.roster, ahead) }) {
		took = judge.Between(back, time.Now())
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts.NoteCatchUp(m.number, took)
}
