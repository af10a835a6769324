package load

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
)

// sendAll returns when every request is acknowledged or refused, and every ACME
// order has ended.
func (l *Load) sendAll(ctx context.Context) {
	var sending sync.WaitGroup
	defer sending.Wait()
	for batch := range l.Population.Batches() {
		if !pace.Until(ctx, l.policy.Close(l.Scenario.Load.First+uint64(batch)).Add(-l.policy.Period)) {
			return
		}
		for _, wave := range l.Population.Waves(batch) {
			sending.Go(func() { l.sendWave(ctx, &sending, batch, wave) })
		}
	}
}

// sendWave goes through this process's part of a wave, a block at a time. A
// provider's sites in the block make one call, or two if it has an account for
// junk. Each of the others makes its own.
func (l *Load) sendWave(ctx context.Context, sending *sync.WaitGroup, batch int, wave population.Wave) {
	bulk, end := l.Scenario.Load.Bulk, wave.First+wave.Count
	for first := wave.First; first < end && ctx.Err() == nil; first = (first/bulk + 1) * bulk {
		calls := [][]population.Site{nil, nil} // the provider's are due first
		for index := first; index < min((first/bulk+1)*bulk, end); index++ {
			switch site := l.Population.Site(population.NewSerial(batch, index)); {
			case !l.Shard.Has(&site):
			case !site.Provider:
				calls = append(calls, []population.Site{site})
			case len(calls[0]) == 0 || calls[0][0].Owner == site.Owner:
				calls[0] = append(calls[0], site)
			default:
				calls[1] = append(calls[1], site)
			}
		}
		for _, sites := range calls {
			if len(sites) > 0 && pace.Until(ctx, sites[0].Due) {
				free := l.admit()
				sending.Go(func() { l.send(ctx, sites, free) })
			}
		}
	}
}

// admit waits until there is room for another owner, who must call free.
func (l *Load) admit() (free func()) {
	l.waiting <- struct{}{}
	return sync.OnceFunc(func() { <-l.waiting })
}

var errUnsent = errors.New("the load was too far behind to send it")

// send sends sites that share an account and a front door.
func (l *Load) send(ctx context.Context, sites []population.Site, free func()) {
	defer free()
	errands := make([]*errand, len(sites))
	for i, site := range sites {
		errands[i] = l.begin(site)
	}
	first, retryFor := errands[0], l.Scenario.Load.RetryFor.Duration
	if !first.Flood {
		l.heldUp(time.Since(first.Due))
	}
	if time.Since(first.Due) > retryFor {
		for _, e := range errands {
			l.refused(e, "never sent", errUnsent)
			l.count(&e.Site, func(c *judge.Outcomes) { c.Unsent++ })
		}
		return
	}
	ctx = from(ctx, first.Owner)
	if first.ACME {
		l.order(ctx, first, free)
		return
	}
	trying, cancel := context.WithTimeout(ctx, retryFor)
	defer cancel()
	for reqs := l.requests(errands); len(errands) > 0; reqs = l.renew(trying, errands) {
		errands = l.submit(ctx, trying, errands, reqs)
	}
}
