package slicedriver

import (
	"errors"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func (with Tools) prepare(t *slicer.Prepare) (err error) {
	orders := false
	t.OldestOrder = with.oldestOrder()
	for i := range t.Items {
		it := &t.Items[i]
		if stamp, held := with.held(it.ID, t.Batch); held {
			it.Stamp, it.Held = stamp, true
		} else if it.OnlyHeld {
			continue
		} else if ending.Is(it.Request) {
			if it.Obstacle, err = with.judge(t.Endings, ending.Of(it.Request)); err != nil {
				return err
			}
			continue
		} else if it.Request.Method == request.ACME && it.Request.Revocation == nil {
			it.Stamp, orders = with.Desk.Stamp(it.Request, it.Stamp), true
		}
		it.Signer = laterSigner(t.Policy, it.Request)
		if item := (seal.Item{Request: it.Request, ID: it.ID}); !it.Held && item.IsOrder() && with.outlastsIndex(it.ID) {
			if it.Entries, it.Copying, err = with.findOld(it.ID); err != nil {
				return err
			}
			it.Partial = len(it.Entries) == 0
			continue
		}
		// A door that cannot tell packs a revocation as if nothing were repeated. The endorsers know if that is so.
		if it.Entries, it.Granted, err = with.logged(it.Request, it.ID); err != nil && !errors.Is(err, ErrNotIndexed) {
			return err
		}
		it.Partial = it.Request.Batch < with.Origins.Whole() && (!it.Held || it.Stamp < with.Origins.Whole())
	}
	t.Slice = with.Origins.Last()
	if !orders {
		return nil
	}
	err = with.Desk.Sync()
	if t.Unstamped = errors.Is(err, verdict.ErrUnwritten); t.Unstamped {
		return nil
	}
	return err
}

// held gives a request that was not held the stamp of the batch.
func (with Tools) held(id request.ID, batch uint64) (stamp uint64, held bool) {
	if with.Held != nil {
		if stamp, held = with.Held(id, batch); held {
			return stamp, true
		}
	}
	return batch, false
}

func (with Tools) examine(t *slicer.Examine) error {
	grants := grants{desk: with.Desk, orders: map[mtc.Hash]bool{}}
	for i, parcel := range t.Parcels {
		for j, it := range parcel.Items {
			stamp, held := with.held(it.ID, parcel.Batch)
			if t.OnlyHeld && !held {
				continue
			}
			if held != it.Held && !it.IsOrder() && it.CountsIn(t.Policy, parcel.Batch) {
				// Operators can differ on whether a request with no receipt was held. Each judges it as it knows it.
				it.Stamp, it.Held = stamp, held
			}
			if it.IsOrder() {
				grants.comeTo(it.Request.OrderID(t.Policy))
			}
			facts, err := with.facts(t, it)
			if err != nil {
				return err
			}
			facts.HeldStamp, facts.Held = stamp, held
			say := func(v request.Verdict) {
				if t.Verdicts[i][j] = v; held && with.Judged != nil {
					with.Judged(it, v)
				}
			}
			if v := verdict.Decide(t.Policy, parcel.Ref, it, facts); v.Yes() && !it.IsEnding() {
				grants.add(verdict.Candidate{Parcel: parcel.Ref, Item: it, Was: facts.Order}, say)
			} else {
				say(v)
			}
		}
	}
	granted := grants.finish()
	if !granted {
		return nil
	}
	if err := with.Desk.Sync(); !errors.Is(err, verdict.ErrUnwritten) {
		return err
	}
	for i, parcel := range t.Parcels {
		for j, it := range parcel.Items {
			if it.IsOrder() && t.Verdicts[i][j].Yes() {
				t.Verdicts[i][j] = request.Verdict{Problem: request.ServerInternal, Detail: verdict.ErrUnwritten.Error()}
			}
		}
	}
	return nil
}

func (with Tools) facts(t *slicer.Examine, it seal.Item) (verdict.Facts, error) {
	if it.IsEnding() {
		return with.endingFacts(t, it)
	}
	f := with.Desk.Facts(t.Policy, it)
	f.Now, f.Unexpired = t.Clock, it.IsOrder() && it.Mends() && it.Request.Batch >= with.oldestOrder()
	// A door can make up a revocation or an old order, and each costs the reading of tiles.
	proven, old := f.Proof.Holds() && f.Pass.Holds(), it.Since() < with.Origins.Whole()
	var entries []slicer.Entry
	var granted bool
	var err error
	switch {
	case old && proven && f.Unexpired && !it.Held:
		entries, err = with.Origins.FindOld(it.ID)
	case old, !proven && it.Request.Revocation != nil:
		return f, nil
	default:
		entries, granted, err = with.logged(it.Request, it.ID)
	}
	if err == nil && it.Request.Revocation == nil {
		f.KeyListed, err = with.listed(it.Request.Key)
	}
	if err == nil && f.Proof.Holds() && verdict.RestsOnAccount(it.Request) {
		f.AccountListed, err = with.listed(order.AccountKeys(t.Policy, it.Request)...)
	}
	if err == nil && f.Proof.Holds() {
		f.Signer = laterSigner(t.Policy, it.Request)
		f.SignersEnding, err = with.signersEnding(t, it, f.Signer)
	}
	f.Indexed, f.Granted, f.Entries = true, granted, t.Entries(entries)
	if errors.Is(err, ErrNotIndexed) {
		f.Indexed, err = false, nil
	}
	return f, err
}

func (with Tools) listed(spkis ...[]byte) (bool, error) {
	return rules.AnyListed(with.Origins.Listed, spkis...)
}

// logged returns what the log has of a request: see [verdict.Facts].
func (with Tools) logged(r *request.Request, id request.ID) (entries []slicer.Entry, granted bool, err error) {
	if entries, granted, err = with.Origins.Find(id); r.Revocation == nil || granted || err != nil {
		return entries, granted, err
	}
	entries, err = with.unnamed(r.Revocation.List)
	return entries, false, err
}

// maxAdded is how many entries surely fit a [seal.Item.Related].
const maxAdded = request.MaxListSize / revocation.MaxRangeSize

// unnamed returns the other entries of the requests whose entries a list names. Only their indexes are set.
// A large decision is never refused for having too many: the sweep takes those that do not fit.
func (with Tools) unnamed(list *revocation.List) (others []slicer.Entry, _ error) {
	seen := map[request.ID]bool{}
	for _, index := range with.Origins.Parted(list) {
		id, ok, err := with.Origins.RequestOf(index)
		if err != nil {
			return nil, err
		}
		if !ok || seen[id] {
			continue
		}
		seen[id] = true
		repeats, err := with.Origins.Repeats(id)
		if err != nil {
			return nil, err
		}
		others = append(others, without(repeats, list)...)
		if len(others) >= maxAdded && list.Count() > request.MaxListSize {
			return others[:maxAdded], nil
		}
	}
	return others, nil
}

func without(entries, named *revocation.List) (others []slicer.Entry) {
	for r := range entries.Ranges() {
		for index := r.Start; index < r.End; index++ {
			if !named.HasIndex(index) {
				others = append(others, slicer.Entry{Index: index})
			}
		}
	}
	return others
}
