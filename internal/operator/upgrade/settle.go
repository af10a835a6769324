package upgrade

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/operator/archive"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// settle packs the held requests, records what became of each, and drops them all when their time has come.
func (u *Upgrade) settle(ctx context.Context, held *holdings, issuer Issuer, validator Validator) {
	var jobs sync.WaitGroup
	keeping, stop := context.WithCancel(ctx)
	packing, stopPacking := context.WithCancel(keeping)
	defer stopPacking()
	offered := held.amendment
	jobs.Go(func() { u.adopt(keeping, held) })
	jobs.Go(func() { u.pack(packing, held, issuer, validator) })
	jobs.Go(func() { u.offer(packing, issuer, offered) })
	r := &recorder{Upgrade: u, holdings: held}
	over := pace.Poll(ctx, u.Log.Policy().Tick(), func() bool {
		if err := r.record(ctx); err != nil {
			u.Logger.Debug("cannot yet tell what became of the held requests", "error", err)
		}
		last, passed := u.lastChance(u.lastLane())
		if passed && len(r.open) == 0 {
			stopPacking()
		}
		return passed && u.isForgotten(last)
	})
	stop()
	if jobs.Wait(); over {
		u.discard(heldFolder, u.held.Swap(nil).close())
	}
}

// offer gives the core an amendment that this operator had taken. It refuses one that a window has recorded.
func (u *Upgrade) offer(ctx context.Context, issuer Issuer, encoded []byte) {
	if a, err := policy.ParseAmendment(encoded); err == nil {
		pace.Poll(ctx, retryPause, func() bool { return !errors.As(issuer.Amend(ctx, a), new(*api.RetryError)) })
	}
}

// A recorder gives each hold its final state.
type recorder struct {
	*Upgrade
	holdings *holdings
	seen     int          // bytes of the holdings' IDs
	open     []request.ID // those that may have no final state
	looked   uint64       // how many windows there were at the last look at those
}

func (r *recorder) record(ctx context.Context) error {
	all, windows := r.holdings.all(), r.published()
	if _, passed := r.lastChance(0); !passed || len(all) <= r.seen && windows == r.looked {
		return nil
	}
	r.open, r.seen, r.looked = append(r.open, splitIDs(all[min(r.seen, len(all)):])...), len(all), 0
	var later []request.ID
	var taken roll
	for some := range slices.Chunk(r.open, commitSize) {
		var ended []*hold
		for _, id := range some {
			last, passed := r.lastChance(id.Batch())
			if !passed {
				later = append(later, id)
			} else if h, err := r.end(id, last, &taken); err != nil {
				return err
			} else if h != nil {
				ended = append(ended, h)
			}
		}
		if err := errors.Join(r.holdings.put(ended...), ctx.Err()); err != nil {
			return err
		}
	}
	r.open, r.looked = later, windows
	return nil
}

// end returns a hold with its final state, or nil if it has that already.
func (r *recorder) end(id request.ID, last uint64, taken *roll) (*hold, error) {
	h, err := r.owed(id)
	if h == nil || h.state != tally.Waiting || r.Log.Expired(last-1) {
		return nil, err
	}
	results, err := r.results(id)
	if slices.ContainsFunc(results, func(o archive.Result) bool { return o.State != tally.Waiting }) {
		h.state = tally.Included
		return h, nil
	}
	if err := errors.Join(err, taken.readUpTo(r.Upgrade, last+1)); err != nil {
		return nil, err
	}
	if h.state = tally.Rejected; taken.has(h) {
		h.state = tally.Included
	}
	if v, ok := r.holdings.fresh.Load(id); ok {
		h.hear(r.Self, v.(request.Verdict))
	}
	return h, nil
}
