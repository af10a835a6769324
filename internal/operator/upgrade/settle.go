package upgrade

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/operator/archive"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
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
		last, passed := u.lastChance(u.begun.Load().Batch + 1) // No lane was further on.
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

// A recorder gives each hold its final state. It goes by the entries' requests, which are kept for
// as long as the entries, so an operator that was away when the stamp ran out says the same as the others.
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
	entered := map[uint64]map[request.ID]bool{}
	for some := range slices.Chunk(r.open, commitSize) {
		var ended []*hold
		for _, id := range some {
			last, passed := r.lastChance(id.Batch())
			if !passed {
				later = append(later, id)
			} else if h, err := r.end(id, last, entered); err != nil {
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

// end returns a hold with its final state, or nil if it has that already. entered remembers the requests of batches.
func (r *recorder) end(id request.ID, last uint64, entered map[uint64]map[request.ID]bool) (*hold, error) {
	h, err := r.owed(id)
	if h == nil || h.state != tally.Waiting || r.Log.Expired(last-1) {
		return nil, err
	}
	results, err := r.results(id)
	if slices.ContainsFunc(results, func(o archive.Result) bool { return o.State != tally.Waiting }) {
		h.state = tally.Included
		return h, nil
	}
	h.state = tally.Rejected
	for batch := last - 1; batch <= last && err == nil; batch++ {
		if entered[batch] == nil {
			entered[batch], err = r.requestsOf(batch)
		}
		if entered[batch][id] {
			h.state = tally.Included
		}
	}
	if h.Revocation != nil && err == nil {
		h.state, err = r.stateOfRevocation(h, last)
	}
	if v, ok := r.holdings.fresh.Load(id); ok {
		h.hear(r.Self, v.(request.Verdict))
	}
	return h, err
}

func (r *recorder) requestsOf(batch uint64) (map[request.ID]bool, error) {
	w, err := r.Log.Window(batch)
	index, ids := r.index.Load(), map[request.ID]bool{}
	if err != nil || index == nil {
		return nil, errors.Join(err, errors.New("the batch is not here"))
	}
	for i := w.Head().Start; i < w.Size; i++ {
		id, ok, err := index.Origins.RequestOf(i)
		if !ok {
			return nil, errors.Join(err, fmt.Errorf("the request of entry %d is not here", i))
		}
		ids[id] = true
	}
	return ids, nil
}

// stateOfRevocation goes by the lists of its two batches, since the index keeps no revocation for long.
func (r *recorder) stateOfRevocation(h *hold, last uint64) (tally.State, error) {
	first, errFirst := r.Log.Revocations(last - 1)
	second, errSecond := r.Log.Revocations(last)
	state := tally.Rejected
	if revocation.Merge(first, second).Includes(h.Revocation.List) {
		state = tally.Included
	}
	return state, errors.Join(errFirst, errSecond)
}
