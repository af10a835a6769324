package upgrade

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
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
	members  policy.Set // The keys of those that have left do not count among the f.
	seed     maphash.Seed

	mu    sync.Mutex
	lists map[int][]uint64 // each peer's last, as sorted hashes, until all have been heard
	heard policy.Set       // to the end of their lists
	paces map[int]peerPace
}

// A peerPace is how long a peer has taken over some calls.
type peerPace struct {
	took  time.Duration
	calls int
}

func (p peerPace) mean() time.Duration { return p.took / time.Duration(max(p.calls, 1)) }

// adopt returns once every peer has answered, or ctx ends.
func (u *Upgrade) adopt(ctx context.Context, held *holdings) {
	a := &adopter{Upgrade: u, holdings: held, seed: maphash.MakeSeed(), lists: map[int][]uint64{}, paces: map[int]peerPace{}}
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
	listers := a.listers(id)
	possible := a.members&^a.heard | listers | cmp.Or(stored, new(hold)).holders
	return unread != nil || possible.Len() > u.Log.Policy().Faults() || listers != 0 && !passed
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
	list, err := a.copyList(ctx, peer)
	if err != nil {
		return err
	}
	defer list.Close()
	var doubted []request.ID
	for at := int64(0); ; at += int64(fetchSize * idSize) {
		some, err := io.ReadAll(io.NewSectionReader(list, at, int64(fetchSize*idSize)))
		if len(some) == 0 || err != nil {
			failure = cmp.Or(failure, err)
			break
		}
		wanted, err := a.count(peer, splitIDs(some))
		if err == nil && len(wanted) > 0 {
			said := hearsay{}
			var skipped []request.ID
			skipped, err = a.fetch(ctx, peer, wanted, said)
			doubted = append(append(doubted, skipped...), said.doubted(a.Log.Policy())...)
		}
		failure = cmp.Or(failure, err)
	}
	if failure != nil {
		return failure
	}
	a.mu.Lock()
	if a.heard = a.heard.With(peer); a.heard == a.members {
		clear(a.lists)
	}
	a.mu.Unlock()
	return a.confirm(ctx, doubted)
}

// copyList returns a peer's list in a file with no name. A liar's is as long as it may be, so memory has only hashes.
func (a *adopter) copyList(ctx context.Context, peer int) (*os.File, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	body, err := a.open(ctx, peer, pathHeld, nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	file, err := os.CreateTemp(a.Data, "list")
	if err != nil {
		return nil, err
	}
	size, err := int64(0), os.Remove(file.Name())
	if err == nil {
		size, err = io.Copy(file, io.LimitReader(body, int64(lanesHeld*idSize)*int64(a.Log.Policy().At(a.begun.Load().Batch).Capacity)))
	}
	hashes, ids, id := make([]uint64, size/int64(idSize)), bufio.NewReader(io.NewSectionReader(file, 0, size)), make([]byte, idSize)
	for i := 0; i < len(hashes) && err == nil; i++ {
		_, err = io.ReadFull(ids, id)
		hashes[i] = maphash.Bytes(a.seed, id)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	slices.Sort(hashes)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lists[peer] = hashes
	return file, nil
}

// listers returns the peers whose lists have a request. It needs mu.
func (a *adopter) listers(id request.ID) (peers policy.Set) {
	hash := maphash.Bytes(a.seed, id[:])
	for peer, hashes := range a.lists {
		if _, found := slices.BinarySearch(hashes, hash); found {
			peers = peers.With(peer)
		}
	}
	return peers
}

// isSlow reports whether a peer's verdicts are left for later: it takes over a second, or has in all
// taken a second more than it would have at a pace that only f others fall short of.
func (a *adopter) isSlow(peer int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	paces := slices.SortedFunc(maps.Values(a.paces), func(p, q peerPace) int { return cmp.Compare(q.mean(), p.mean()) })
	own, f := a.paces[peer], a.Log.Policy().Faults()
	return own.mean() > retryPause || len(paces) > f && own.took-paces[f].mean()*time.Duration(own.calls) > retryPause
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
			continue
		}
		unasked := (a.listers(id) &^ h.holders).With(peer)
		if h.holders |= unasked; a.isOwed(h) {
			wanted = append(wanted, &hold{id: id, Request: h.Request, holders: unasked})
		}
	}
	return wanted, nil
}

// fetch asks the holders for the requests and their own verdicts, and stores the holds. It returns those of which it has not asked a slow holder.
func (a *adopter) fetch(ctx context.Context, first int, holds []*hold, said hearsay) (skipped []request.ID, _ error) {
	var slow policy.Set
	for _, peer := range slices.AppendSeq([]int{first}, (a.members &^ policy.Set(0).With(first)).All()) {
		if a.isSlow(peer) {
			slow = slow.With(peer)
		}
		a.fetchFrom(ctx, peer, slices.DeleteFunc(slices.Clone(holds), func(h *hold) bool {
			return !h.holders.Has(peer) || (slow.Has(peer) || a.wasPassed(h)) && h.Request != nil
		}), said)
	}
	whole := slices.DeleteFunc(slices.Clone(holds), func(h *hold) bool { return h.Request == nil })
	for _, h := range whole {
		if h.holders&slow != 0 {
			skipped = append(skipped, h.id)
		}
	}
	if err := a.holdings.put(whole...); err != nil || len(whole) == len(holds) {
		return skipped, err
	}
	return nil, io.ErrUnexpectedEOF
}

func (a *adopter) fetchFrom(ctx context.Context, peer int, holds []*hold, said hearsay) {
	p := a.Log.Policy().At(a.begun.Load().Batch)
	took := a.askHolder(ctx, peer, holds, func(h, theirs *hold) {
		if h.Request == nil && proof.Check(p, []*request.Request{theirs.Request}, []request.ID{h.id})[0] == nil { // No ID covers that.
			h.Request = theirs.Request
		}
		said.add(p, h, theirs)
	})
	a.mu.Lock()
	defer a.mu.Unlock()
	if was := a.paces[peer]; len(holds) > 0 {
		a.paces[peer] = peerPace{was.took + took, was.calls + 1}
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
