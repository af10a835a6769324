package apply

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// ownersRoom is how far owners may fill a batch's revocation list. The rest is the operators' reserve.
const ownersRoom = revocation.MaxSize / 2

// A Fate is what a slice made of one item of a parcel.
type Fate uint8

// The fates.
const (
	Short   Fate = iota // too few of its yeses count, or the slice is full: it may be packed again
	Entered             // it has an entry, or it is a revocation or an ending that was granted
	Stale               // its stamp is not for this batch
	Barred              // its key has been listed, or one of its entries revoked
	Full                // the batch has no room for it
)

func (f Fate) String() string { return [...]string{"short", "entered", "stale", "barred", "full"}[f] }

// A Result is a slice, ready to be voted on.
type Result struct {
	State  *State
	Change *Change
	Fates  [][]Fate // by seal, and by item
}

// Slice applies a proposal, whose seals the caller has verified, given the parcel of each.
// An error says that no honest operator can vote for it.
func Slice(s *State, c *Proposal, parcels []*seal.Parcel, v Verifier) (*Result, error) {
	if err := s.Check(c, v); err != nil {
		return nil, err
	}
	if !slices.EqualFunc(c.Seals, parcels, func(s *seal.Seal, c *seal.Parcel) bool { return s.Parcel == c.Ref }) {
		return nil, fmt.Errorf("slice %d: the parcels are not those that its seals name", c.Number)
	}
	result := &Result{Change: &Change{Rules: c.Rules, Number: c.Number, Batch: s.Batch(), Time: c.Time, Proposal: c.Name(s.policy)}}
	var err error
	if s.Closes(c.Time) {
		result.Change.Amendment = c.Amendment
		if result.Change.Unproven, err = s.unprovenAfter(c.Amendment, c.Proofs); err != nil {
			return nil, err
		}
	}
	d := newDraft(s, result.Change)
	for i, parcel := range parcels {
		result.Fates = append(result.Fates, d.takeParcel(parcel, c.Seals[i]))
	}
	if result.State, err = s.Next(result.Change); err != nil {
		return nil, err
	}
	return result, nil
}

// A draft is a slice in the making. Its items see what the ones before them did.
type draft struct {
	last    *State
	change  *Change
	trace   *trace
	recent  recent // with trace
	revoked pile
	shares  shares
	index   uint64 // of the next entry
	size    int    // of the change
}

func newDraft(last *State, change *Change) *draft {
	t := newTrace(change.Number)
	return &draft{
		last: last, change: change, trace: t, recent: append(slices.Clip(last.recent), t),
		revoked: last.revoked, shares: last.shares, index: last.Size(), size: changeOverhead,
	}
}

func (d *draft) takeParcel(parcel *seal.Parcel, s *seal.Seal) []Fate {
	var counted []*seal.Endorsement
	oldest := d.last.Number()
	for _, e := range s.Endorsements {
		if e.Rules == d.change.Rules && d.last.counts(e, d.change.Time) {
			counted, oldest = append(counted, e), min(oldest, e.Slice)
		}
	}
	unseen := d.recent.since(oldest)
	fates := make([]Fate, len(parcel.Items))
	for i, it := range parcel.Items {
		r := Record{ID: it.ID, Door: parcel.Door, Stamp: it.Stamp}
		// A yes is void if the request was entered after it, so that a seal has its effect once, or if an ending overtook it.
		entered := max(unseen.entered(it.ID), unseen.overtook(it))
		for _, e := range counted {
			if e.Yes.Has(i) && e.Slice >= entered {
				r.Validators = r.Validators.With(e.Operator)
			}
		}
		fates[i] = d.take(it, r, unseen)
	}
	return fates
}

func (d *draft) take(it seal.Item, r Record, unseen recent) Fate {
	p := d.last.policy.At(d.change.Batch)
	switch {
	case !it.CountsIn(d.last.policy, d.change.Batch):
		return Stale
	case r.Validators.Len() < p.Quorum:
		return Short
	case it.IsEnding():
		return d.end(it, r.Door)
	}
	unsigned := *it.Request
	unsigned.Proof, r.Request = nil, &unsigned
	if it.Request.Revocation != nil {
		return d.revoke(it, r, unseen)
	}
	return d.enter(it, r, p)
}

// enter looks only at this batch's revocations. Every yes that counts was given after the last close.
func (d *draft) enter(it seal.Item, r Record, p *policy.Policy) Fate {
	switch {
	case d.revoked.hasKey(it.Request.Key) || d.revoked.hasAny(it.Related):
		return Barred
	case d.index-d.last.frontier.Start() >= p.Capacity:
		return Full
	}
	if r.Index, r.Related = d.index, it.Related; !d.add(r) {
		return Short
	}
	d.index++
	return Entered
}

// revoke takes back what the request names, and every other entry of the same requests: those
// that the endorsers knew, and those since. An owner's key is listed with its twin.
func (d *draft) revoke(it seal.Item, r Record, unseen recent) Fate {
	list, room := it.Request.Revocation.List, ownersRoom
	var keys []mtc.Hash
	if it.Request.Method == request.Approval {
		room = revocation.MaxSize
	} else if len(list.Keys()) > 0 {
		twinOf := revocation.Twin
		if d.change.Rules == seal.Rules0 {
			twinOf = revocation.Negated
		}
		if twin := twinOf(it.Request.Key); twin != nil {
			keys = append(keys, sha256.Sum256(twin))
		}
	}
	r.Revoked = revocation.Merge(list, it.Related, revocation.New(unseen.gained(list), keys))
	if d.revoked.size+r.Revoked.Size() > room {
		return Full
	}
	if !d.add(r) {
		return Short
	}
	d.revoked = d.revoked.with(r.Revoked)
	return Entered
}

// add reports whether the slice had room for a record.
func (d *draft) add(r Record) bool {
	if d.size+r.Size() > d.change.room() {
		return false
	}
	d.size += r.Size()
	d.change.Records = append(d.change.Records, r)
	d.trace.add(r)
	return true
}
