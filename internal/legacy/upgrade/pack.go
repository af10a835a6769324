package upgrade

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// maxPacking is how many held requests are at the door at once, and maxChecking at the validator.
	maxPacking, maxChecking = 8192, 4096
	// firstTurn is how long a request stays at the door before the next gets its place. Later turns are longer.
	firstTurn = 15 * time.Second
)

// A packer takes each held request that this operator has passed to its door, until the log has
// it. Every operator does, so no request depends on one.
type packer struct {
	*Upgrade
	holdings  *holdings
	issuer    Issuer
	validator Validator
	began     time.Time
	checking  *semaphore.Weighted

	mu      sync.Mutex
	due     []request.ID
	resting []request.ID  // until the next window
	window  chan struct{} // closed when that is published
	unheard []request.ID  // until the validator has room
}

// pack returns when ctx ends.
func (u *Upgrade) pack(ctx context.Context, held *holdings, issuer Issuer, validator Validator) {
	k := &packer{Upgrade: u, holdings: held, issuer: issuer, validator: validator, began: time.Now(), checking: semaphore.NewWeighted(maxChecking)}
	k.window = make(chan struct{})
	var turns errgroup.Group
	turns.SetLimit(maxPacking)
	turns.Go(func() error { k.checkAll(ctx); return nil })
	turns.Go(func() error { k.followWindows(ctx); return nil })
	turns.Go(func() error { k.debt.keepWait(ctx, held, u.Logger); return nil })
	seen := 0
	for pace.For(ctx, u.Log.Policy().Tick()/4) {
		all := held.all()
		added := splitIDs(all[min(seen, len(all)):])
		k.debt.add(added, k.begun.Load().Batch)
		k.add(&k.due, k.ownShareFirst(added)...)
		seen = len(all)
		for _, id := range k.take(&k.due) {
			if ctx.Err() == nil {
				turns.Go(func() error { k.turn(ctx, id); return nil })
			}
		}
	}
	_ = turns.Wait() // None fails.
}

// followWindows gives each request a new turn at each window. Its stamp may have waited for that, and so has its entry.
func (k *packer) followWindows(ctx context.Context) {
	for seen := k.published(); pace.Poll(ctx, k.Log.Policy().Tick()/4, func() bool { return k.published() > seen }); {
		k.mu.Lock()
		close(k.window)
		seen, k.window, k.due, k.resting = k.published(), make(chan struct{}), append(k.due, k.resting...), nil
		k.mu.Unlock()
	}
}

// ownShareFirst has each operator begin with other requests, so that it finds most of the rest in the log.
func (k *packer) ownShareFirst(ids []request.ID) []request.ID {
	shares := k.Log.Policy().Members().Len()
	rank := func(id request.ID) int { return (int(id[idSize-1]) + k.Self) % shares }
	slices.SortStableFunc(ids, func(a, b request.ID) int { return cmp.Compare(rank(a), rank(b)) })
	return ids
}

func (k *packer) add(queue *[]request.ID, ids ...request.ID) {
	k.mu.Lock()
	defer k.mu.Unlock()
	*queue = append(*queue, ids...)
}

func (k *packer) take(queue *[]request.ID) (ids []request.ID) {
	k.mu.Lock()
	defer k.mu.Unlock()
	ids, *queue = *queue, nil
	return ids
}

func (k *packer) turn(ctx context.Context, id request.ID) {
	h, unread := k.owed(id)
	results, unknown := k.results(id)
	switch {
	case unread != nil || unknown != nil:
		pace.For(ctx, retryPause)
		k.add(&k.due, id)
	case h == nil || h.state != tally.Waiting || slices.ContainsFunc(results, k.isFinal):
		k.debt.letGo(id)
	case k.pass(h).Holds() || seal.Item{Request: h.Request}.IsOrder():
		k.issue(ctx, h)
	case !k.pass(h).Known:
		k.add(&k.unheard, id)
	default:
		k.debt.letGo(id)
	}
}

// issue takes back a request that has an entry in the open batch. Each other door would make
// it again while only a window can complete it, so it is looked at once more after the close.
func (k *packer) issue(ctx context.Context, h *hold) {
	p := k.Log.Policy()
	passers := p.Everyone() &^ k.refusers(h)
	if passers.Len() < p.Quorum {
		k.debt.letGo(h.id)
		return
	}
	k.mu.Lock()
	window := k.window
	k.mu.Unlock()
	stage := k.await(ctx, h, passers, window)
	if stage != 0 {
		k.debt.letGo(h.id)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if stage == slicer.Included && window == k.window {
		k.resting = append(k.resting, h.id)
	} else if !stage.Final() {
		k.due = append(k.due, h.id)
	}
}

// await leaves a request at the door for one turn. It returns zero if that brings no news.
func (k *packer) await(ctx context.Context, h *hold, passers policy.Set, window <-chan struct{}) (stage slicer.Stage) {
	news := make(chan slicer.Stage, 1)
	defer k.issuer.Issue(h.Request, passers, func(a slicer.Answer) {
		if a.Stage.Final() || a.Stage == slicer.Included && a.Entry.Batch >= k.published() {
			select {
			case news <- a.Stage:
			default:
			}
		}
	})()
	select {
	case <-ctx.Done():
	case <-time.After(max(firstTurn, min(time.Since(k.began)/4, time.Minute))):
	case <-window:
	case stage = <-news:
	}
	return stage
}

// checkAll validates the requests on which this operator has no verdict that counts.
func (k *packer) checkAll(ctx context.Context) {
	for pace.For(ctx, k.Log.Policy().Tick()/4) {
		for _, id := range k.take(&k.unheard) {
			if h, _ := k.owed(id); h == nil { // Its next turn meets the error.
				k.add(&k.due, id)
			} else if k.checking.Acquire(ctx, 1) == nil {
				k.check(ctx, h, sync.OnceFunc(func() { k.checking.Release(1) }))
			}
		}
	}
}

func (k *packer) check(ctx context.Context, h *hold, answered func()) {
	k.yeses.update(h.id, func(s *stance) { s.checked = k.published() })
	k.validator.Submit(validate.Job{
		ID: h.id, Request: h.Request, Door: k.Self, AccountSettled: k.isAccountSettled(h),
		Need: func() validate.Need {
			if ctx.Err() != nil {
				return validate.Unwanted
			}
			return validate.Urgent
		},
		Done: func(v request.Verdict) {
			if answered(); !v.Yes() {
				k.debt.letGo(h.id)
			}
			if k.holdings.fresh.Store(h.id, v); v.Yes() {
				k.add(&k.due, h.id)
			} else if v.Final && v.Problem == request.ServerInternal {
				k.add(&k.resting, h.id)
			}
		},
	})
}
