package upgrade

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/legacy/archive"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// No window shows that a slow consortium has got round to a held request, so time never ends one. Once its site
// has had its grace, an operator that cannot pass it, or knows that too few can, gives it no more yeses. When those that
// it gave have lapsed unused, it renounces the request, durably. A request that a quorum has renounced is rejected:
// any quorum of validators would have an honest one of those.

// What an operator tells a peer of a request.
const (
	saysOpen = iota
	saysRenounced
	saysDisowned // It does not hold it, and so has treated it like any other.
)

// A stance is what this operator has lately answered to a held request.
type stance struct {
	batch    uint64          // of its last yes, which counts in no later one
	checked  uint64          // the batch in which its last check began, or since which it is unpassed
	ended    bool            // it gives no more
	unpassed bool            // it has no pass, and cannot check it again
	no       request.Verdict // its last verdict, if that was a final no
}

type yeses struct {
	earlier uint64 // the last batch in which one can have been given before this start

	mu sync.Mutex
	of map[request.ID]stance
}

func (y *yeses) update(id request.ID, change func(*stance)) stance {
	y.mu.Lock()
	defer y.mu.Unlock()
	s := y.of[id]
	if !s.ended {
		change(&s)
		y.of[id] = s
	}
	return s
}

// give reports whether a request may have a yes in a batch.
func (y *yeses) give(id request.ID, batch uint64) bool {
	return !y.update(id, func(s *stance) { s.batch = max(s.batch, batch) }).ended
}

// Judged takes the endorser's verdict on a held request, which also rests on its account, its key and the log.
// It passes over one that a lying door has earned, with a proof of its own.
func (u *Upgrade) Judged(it seal.Item, v request.Verdict) {
	if !v.Yes() && (!v.Final || !it.Held) {
		return
	}
	if h, _ := u.owed(it.ID); h != nil && bytes.Equal(h.Proof, it.Request.Proof) { // It is judged again.
		u.yeses.update(it.ID, func(s *stance) { s.no = v })
	}
}

func (u *Upgrade) serveStances(out http.ResponseWriter, r *http.Request) {
	ids, _ := io.ReadAll(io.LimitReader(r.Body, int64(commitSize*idSize))) // Those that came are answered.
	says := make([]byte, len(ids)/idSize)
	for i, id := range splitIDs(ids) {
		disowns := u.begun.Load() != nil && u.disowns(id) // first, or the request could come between the two
		switch h, err := u.owed(id); {
		case h != nil && (h.state == renounced || h.isSettled() && u.isUntaken(h)):
			says[i] = saysRenounced
		case h == nil && err == nil && disowns:
			says[i] = saysDisowned
		}
	}
	_, _ = out.Write(says) // The peer asks again.
}

// isUntaken reports whether a request was settled with no slice. One with a short entry from before is included all the same.
func (u *Upgrade) isUntaken(h *hold) bool {
	if h.state == tally.Rejected {
		return true
	}
	taken, err := u.isTaken(h, u.published())
	return err == nil && !taken
}

// A recorder gives each hold its final state.
type recorder struct {
	*Upgrade
	holdings *holdings
	seen     int           // bytes of the holdings' IDs
	open     []request.ID  // those that may have no final state
	windows  uint64        // how many there were at the last look
	stirred  time.Time     // when either last grew
	next     time.Time     // of the next look, if neither does
	running  time.Duration // for how long batches have been seen to close on time
}

func (r *recorder) record(ctx context.Context) error {
	all, latest, p := r.holdings.all(), r.Log.Latest(), r.Log.Policy()
	if _, over := r.grace(0); !over || latest == nil {
		return nil
	}
	if latest.Number >= r.windows && closedOnTime(p, latest.Window) {
		r.running += p.Period
	}
	if len(all) > r.seen || latest.Number >= r.windows {
		r.stirred = time.Now()
	} else if time.Now().Before(r.next) {
		return nil
	}
	r.open, r.seen, r.windows = append(r.open, splitIDs(all[min(r.seen, len(all)):])...), len(all), latest.Number+1
	defer func() { r.next = time.Now().Add(min(time.Since(r.stirred)/4, time.Minute)) }()
	var later []request.ID
	var failure error
	peers := p.At(r.windows).Members() &^ policy.Set(0).With(r.Self)
	for some := range slices.Chunk(r.open, commitSize) {
		var changed []*hold
		for i, out := range r.renouncers(ctx, some, &peers) {
			h, done, err := r.advance(some[i], out)
			if err != nil {
				failure = err
			}
			if h != nil {
				changed = append(changed, h)
			}
			if !done {
				later = append(later, some[i])
			}
		}
		r.addReasons(ctx, changed, peers)
		if err := errors.Join(r.holdings.put(changed...), ctx.Err()); err != nil {
			return err
		}
	}
	r.open = later
	return failure
}

// renouncers returns, for each request, the peers whose yes cannot count for it. It takes out of peers those that fail.
func (r *recorder) renouncers(ctx context.Context, ids []request.ID, peers *policy.Set) []policy.Set {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var question []byte
	for _, id := range ids {
		question = append(question, id[:]...)
	}
	var answers [policy.MaxOperator + 1][]byte
	var calls sync.WaitGroup
	for peer := range peers.All() {
		calls.Go(func() { answers[peer], _ = r.call(ctx, peer, pathStances, question, len(ids)) }) // It is asked at the next look.
	}
	calls.Wait()
	out := make([]policy.Set, len(ids))
	for peer := range peers.All() {
		if len(answers[peer]) < len(ids) {
			*peers &^= policy.Set(0).With(peer)
		}
		for i, says := range answers[peer] {
			if says == saysRenounced || says == saysDisowned && r.hasOutlived(ids[i], r.windows) {
				out[i] = out[i].With(peer)
			}
		}
	}
	return out
}

// addReasons gives those of the holds that are rejected the peers' last verdicts.
func (r *recorder) addReasons(ctx context.Context, holds []*hold, peers policy.Set) {
	rejected := slices.DeleteFunc(slices.Clone(holds), func(h *hold) bool { return h.state != tally.Rejected })
	for peer := range peers.All() {
		asking, cancel := context.WithTimeout(ctx, callTimeout)
		for some := range slices.Chunk(rejected, fetchSize) {
			r.askHolder(asking, peer, some, func(_, _ *hold) {})
		}
		cancel()
	}
}

// advance returns a hold if its state has changed, given the peers that are out.
func (r *recorder) advance(id request.ID, out policy.Set) (changed *hold, done bool, _ error) {
	last, over := r.grace(id.Batch())
	if !over {
		return nil, false, nil
	}
	h, err := r.owed(id)
	if h == nil || h.isSettled() || r.Log.Expired(last-1) {
		return nil, err == nil, err
	}
	state, err := r.stateOf(h, out)
	if err != nil || state == h.state {
		return nil, false, err
	}
	h.state = state
	return h, h.isSettled(), nil
}

func (r *recorder) stateOf(h *hold, out policy.Set) (tally.State, error) {
	results, unlisted := r.results(h.id)
	taken, unread := r.isTaken(h, r.windows)
	if err := errors.Join(unlisted, unread); err != nil || slices.ContainsFunc(results, r.isFinal) {
		return tally.Included, err
	}
	if taken {
		if spent, err := r.isSpent(h, r.windows); !spent {
			return h.state, err
		}
		return tally.Included, nil
	}
	state := h.state
	if state == renounced || r.renounces(h, out) {
		state, out = renounced, out.With(r.Self)
	}
	switch {
	case out.Len() < r.Log.Policy().Quorum:
		return state, nil
	case slices.ContainsFunc(results, func(o archive.Result) bool { return o.State == tally.Included }):
		return tally.Included, nil
	}
	return tally.Rejected, nil
}

// renounces ends this operator's yeses to a request that the log lacks, if that is hopeless, and reports whether they have lapsed.
// It gives the hold this operator's reason.
func (r *recorder) renounces(h *hold, out policy.Set) bool {
	p, pass := r.Log.Policy().At(r.windows), r.pass(h)
	out |= r.refusers(h)
	// Those that are silent for so long are faulty, and must not keep a request that another has refused pending for ever.
	hopeless := (p.Members()&^out).Len() < p.Quorum || out != 0 && r.running > verdict.MaxAge
	s := r.yeses.update(h.id, func(s *stance) {
		retried := s.checked+1 < r.windows // for a whole batch
		if pass.Known && !pass.Holds() && (pass.Verdict.Final || retried) {
			s.no = pass.Verdict
		}
		s.ended = hopeless || s.unpassed && retried || !s.no.Yes()
	})
	switch {
	case !s.no.Yes() || pass.Holds():
		h.note(r.Self, s.no)
	case s.unpassed && h.Yes.Has(r.Self):
		h.note(r.Self, request.Refusal(request.ServerInternal, 0, "this operator's check is lost or too old, and an order cannot be checked again"))
	}
	return s.ended && max(s.batch, r.yeses.earlier) < r.windows
}
