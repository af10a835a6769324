package upgrade

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/validate/proof"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// Two of a receipt's holders may be gone, and the two operators that must then take their place may never
// have heard of the request. So each asks all members what they hold, and holds what f+1 do.

const (
	// fetchSize is how many requests are asked for at once.
	fetchSize = 256
	// maxVerdicts is over the size of a hold less its request.
	maxVerdicts = 20 << 10
	// lanesHeld is how many lanes' worth an operator can hold.
	lanesHeld   = 3
	listTimeout = 5 * time.Minute
)

type adopter struct {
	*Upgrade
	holdings *holdings
	members  policy.Set                          // The keys of those that have left do not count among the f.
	slow     [policy.MaxOperator + 1]atomic.Bool // the peers that are too slow to be asked only for verdicts

	mu      sync.Mutex
	holders map[request.ID]policy.Set // of the requests that too few are known to hold
	heard   policy.Set                // to the end of their lists
}

// adopt returns once every peer has answered, or ctx ends.
func (u *Upgrade) adopt(ctx context.Context, held *holdings) {
	a := &adopter{Upgrade: u, holdings: held, holders: map[request.ID]policy.Set{}}
	a.members = u.Log.Policy().At(u.published()).Members() &^ policy.Set(0).With(u.Self)
	u.adopter.Store(a)
	var peers sync.WaitGroup
	for peer := range a.members.All() {
		peers.Go(func() {
			for pause := askPause; a.hear(ctx, peer) != nil && pace.For(ctx, pause); {
				pause = min(2*pause, 2*retryPause)
			}
		})
	}
	peers.Wait()
}

// mayAdopt reports whether the peers' lists may yet show that a request was held.
func (u *Upgrade) mayAdopt(id request.ID) bool {
	a := u.adopter.Load()
	if u.begun.Load() == nil || u.held.Load() == nil || id.Batch() > u.lastLane() {
		return false
	} else if a == nil {
		return true
	}
	_, passed := u.grace(id.Batch())
	stored, unread := a.holdings.find(id)
	a.mu.Lock()
	defer a.mu.Unlock()
	possible := a.members&^a.heard | a.holders[id] | cmp.Or(stored, new(hold)).holders
	return unread != nil || possible.Len() > u.Log.Policy().Faults() || a.holders[id] != 0 && !passed
}

// disowns reports whether a request that this operator does not hold can get its yes no longer.
func (u *Upgrade) disowns(id request.ID) bool {
	_, over := u.grace(id.Batch())
	return over && u.hasOutlived(id, u.published()) && !u.mayAdopt(id)
}

// hasOutlived reports whether a request's own lifetime ends before a batch.
func (u *Upgrade) hasOutlived(id request.ID, batch uint64) bool {
	return batch >= id.Batch()+u.Log.Policy().At(id.Batch()).Lifetime
}

func (a *adopter) hear(ctx context.Context, peer int) (failure error) {
	listing, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	list, err := a.call(listing, peer, pathHeld, nil, lanesHeld*idSize*int(a.Log.Policy().At(a.begun.Load().Batch).Capacity))
	if err != nil {
		return err
	}
	var doubted []request.ID
	for some := range slices.Chunk(list, fetchSize*idSize) {
		wanted, err := a.count(peer, splitIDs(some))
		if err == nil && len(wanted) > 0 {
			said := hearsay{}
			err = a.fetch(ctx, peer, wanted, said)
			doubted = append(doubted, said.doubted(a.Log.Policy())...)
		}
		failure = cmp.Or(failure, err)
	}
	if failure != nil {
		a.forget(peer)
		return failure
	}
	a.mu.Lock()
	if a.heard = a.heard.With(peer); a.heard == a.members {
		a.holders = map[request.ID]policy.Set{}
	}
	a.mu.Unlock()
	return a.confirm(ctx, doubted)
}

// forget takes back a peer's list, since its next may be all new.
func (a *adopter) forget(peer int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for id, holders := range a.holders {
		if a.holders[id] = holders &^ policy.Set(0).With(peer); a.holders[id] == 0 {
			delete(a.holders, id)
		}
	}
}

// count adds a holder to some requests. It returns empty holds for those that have enough only
// now, or whose yeses this operator may lack, each with the holders that it has yet to ask.
func (a *adopter) count(peer int, ids []request.ID) (wanted []*hold, _ error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, id := range ids {
		h, err := a.holdings.find(id)
		switch {
		case err != nil:
			return nil, err
		case h == nil:
			h = &hold{id: id}
		case a.isOwed(h) && (h.inherited || h.holders.Has(peer)) && !a.mayLackYeses(h):
			delete(a.holders, id)
			continue
		}
		a.holders[id] = a.holders[id].With(peer)
		unasked := (a.holders[id] &^ h.holders).With(peer)
		if h.holders |= unasked; a.isOwed(h) {
			wanted = append(wanted, &hold{id: id, Request: h.Request, holders: unasked})
		}
	}
	return wanted, nil
}

// fetch asks the holders for the requests and their own verdicts, and stores the holds.
func (a *adopter) fetch(ctx context.Context, first int, holds []*hold, said hearsay) error {
	for _, peer := range slices.AppendSeq([]int{first}, (a.members &^ policy.Set(0).With(first)).All()) {
		a.fetchFrom(ctx, peer, slices.DeleteFunc(slices.Clone(holds), func(h *hold) bool {
			return !h.holders.Has(peer) || (a.slow[peer].Load() || a.wasPassed(h)) && h.Request != nil
		}), said)
	}
	whole := slices.DeleteFunc(slices.Clone(holds), func(h *hold) bool { return h.Request == nil })
	if err := a.holdings.put(whole...); err != nil || len(whole) == len(holds) {
		return err
	}
	return io.ErrUnexpectedEOF
}

func (a *adopter) fetchFrom(ctx context.Context, peer int, holds []*hold, said hearsay) {
	p := a.Log.Policy().At(a.begun.Load().Batch)
	took := a.askHolder(ctx, peer, holds, func(h, theirs *hold) {
		if h.Request == nil && proof.Check(p, []*request.Request{theirs.Request}, []request.ID{h.id})[0] == nil { // No ID covers that.
			h.Request = theirs.Request
		}
		said.add(p, h, theirs)
	})
	if took > retryPause {
		a.slow[peer].Store(true)
	}
}

// askHolder adds a peer's own verdicts to some holds, and shows each with the peer's copy. It returns how long the peer took.
func (u *Upgrade) askHolder(ctx context.Context, peer int, holds []*hold, show func(h, theirs *hold)) time.Duration {
	var ids []byte
	for _, h := range holds {
		ids = append(ids, h.id[:]...)
	}
	if ids == nil {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	began := time.Now()
	data, _ := u.call(ctx, peer, pathRequests, ids, len(holds)*(request.MaxSize+maxVerdicts)) // The next holder is asked.
	took := time.Since(began)
	answers, p := wire.NewReader(data), u.Log.Policy().At(u.begun.Load().Batch)
	for _, h := range holds {
		theirs, err := parseHold(h.id, answers.Bytes())
		if err != nil || theirs.ID(p) != h.id {
			continue
		}
		h.learn(theirs, policy.Set(0).With(peer))
		show(h, theirs)
	}
	return took
}

func (u *Upgrade) serveHeld(out http.ResponseWriter, _ *http.Request) {
	if u.begun.Load() == nil {
		out.WriteHeader(http.StatusServiceUnavailable)
	} else if held := u.held.Load(); held != nil {
		_, _ = out.Write(held.all()) // The peer asks again.
	}
}

func (u *Upgrade) serveRequests(out http.ResponseWriter, r *http.Request) {
	ids, _ := io.ReadAll(io.LimitReader(r.Body, int64(fetchSize*idSize))) // Those that came are answered.
	for _, id := range splitIDs(ids) {
		var w wire.Writer
		if h, _ := u.held.Load().find(id); h != nil { // Other holders have it.
			w.Bytes(h.marshal())
		} else {
			w.Bytes(nil)
		}
		if _, err := out.Write(w); err != nil {
			return
		}
	}
}
