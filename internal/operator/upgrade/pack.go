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
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/validate"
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
	resting []request.ID // until the next batch
	unheard []request.ID // until the validator has room
}

// pack returns when ctx ends.
func (u *Upgrade) pack(ctx context.Context, held *holdings, issuer Issuer, validator Validator) {
	k := &packer{Upgrade: u, holdings: held, issuer: issuer, validator: validator, began: time.Now(), checking: semaphore.NewWeighted(maxChecking)}
	var turns errgroup.Group
	turns.SetLimit(maxPacking)
	turns.Go(func() error { k.checkAll(ctx); return nil })
	seen, batch := 0, uint64(0)
	for pace.For(ctx, u.Log.Policy().Tick()/4) {
		if s := issuer.Summary(); s.Batch > batch {
			batch = s.Batch
			k.add(&k.due, k.take(&k.resting)...)
		}
		all := held.all()
		k.add(&k.due, k.ownShareFirst(splitIDs(all[min(seen, len(all)):]))...)
		seen = len(all)
		for _, id := range k.take(&k.due) {
			if ctx.Err() == nil {
				turns.Go(func() error { k.turn(ctx, id); return nil })
			}
		}
	}
	_ = turns.Wait() // None fails.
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
	if _, passed := k.lastChance(id.Batch()); passed {
		return
	}
	h, unread := k.owed(id)
	results, unknown := k.results(id)
	switch {
	case unread != nil || unknown != nil:
		pace.For(ctx, retryPause)
		k.add(&k.due, id)
	case h == nil || slices.ContainsFunc(results, k.isFinal):
	case k.pass(h).Holds() || seal.Item{Request: h.Request}.IsOrder():
		k.issue(ctx, h)
	case !k.pass(h).Known:
		k.add(&k.unheard, id)
	}
}

// issue takes back a request that has an entry in the open batch. Each other door would make
// it again while only a window can complete it, so it is looked at once more after the close.
func (k *packer) issue(ctx context.Context, h *hold) {
	p := k.Log.Policy()
	passers := p.Everyone() &^ h.objectors()
	if passers.Len() < p.Quorum {
		return
	}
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
		k.add(&k.due, h.id)
	case stage := <-news:
		if stage == slicer.Included {
			k.add(&k.resting, h.id)
		}
	}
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
	k.validator.Submit(validate.Job{
		ID: h.id, Request: h.Request, Door: k.Self,
		Need: func() validate.Need {
			if ctx.Err() != nil {
				return validate.Unwanted
			}
			return validate.Urgent
		},
		Done: func(v request.Verdict) {
			answered()
			if k.holdings.fresh.Store(h.id, v); v.Yes() {
				k.add(&k.due, h.id)
			}
		},
	})
}
