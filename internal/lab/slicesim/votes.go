package slicesim

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
)

// staleProposal is the age at which a fresh proposal is refused.
const staleProposal = 5 * time.Minute

func (r *run) leader(batch, slice uint64, round int) int {
	members := slices.Collect(r.newest.At(batch).Members().All())
	return members[(slice+uint64(round))%uint64(len(members))]
}

// auditVote checks a vote for a value.
func (r *run) auditVote(l *life, v *agree.Vote) {
	if r.proposals[v.Value.Cut] == nil && r.leader(v.Batch, v.Slice, v.Round) == l.number {
		if body, err := l.wal.Read(v.Value.Cut); err == nil { // It synced its proposal, and crashed before that left.
			r.overhear(body)
		}
	}
	c := r.proposals[v.Value.Cut]
	if before := r.slice(v.Slice - 1); c == nil || v.Slice > 1 && (before == nil || !r.mayBePublished(before)) {
		r.violate("no gaps", "operator %d votes in slice %d, for no proposal or before the last is published", l.number, v.Slice)
		return
	}
	if v.Step == agree.Precommit {
		r.auditLock(l, v, c)
		return
	}
	if lock := l.lock; lock != nil && lock.Slice == v.Slice && lock.Value != v.Value && l.sound(v.Slice) {
		r.auditUnlock(l, v)
	}
	if !c.prevoted {
		c.prevoted, c.firstRound = true, v.Round
	}
	closes := r.policy.Close(v.Batch)
	switch {
	case v.Round > c.firstRound: // It may have been proposed again.
		if r.time().Sub(c.Time) > staleProposal {
			r.count("votes for a lock that outlasted an outage")
		}
	case l.stepped.Add(r.policy.Tick()).Before(c.Time) || !c.Time.Before(closes) && l.stepped.Before(closes):
		r.violate("not early", "operator %d prevotes for a slice at %v, and its clock says %v", l.number, c.Time.Sub(r.began), l.stepped.Sub(r.began))
	case r.ageAt(c.sent, c.Proposal, v.Batch) > staleProposal+time.Minute && !r.farOff.Has(l.number):
		r.violate("not late", "operator %d prevotes for a slice that was %v old when it was proposed", l.number, r.ageAt(c.sent, c.Proposal, v.Batch))
	}
}

// auditUnlock checks that a quorum can have prevoted a value since an operator locked on another.
func (r *run) auditUnlock(l *life, v *agree.Vote) {
	r.count("locks given up")
	for round := l.lock.Round; round < v.Round; round++ {
		if (r.prevoters[ballot{v.Value, round}] | r.liars).Len() >= r.policy.Quorum {
			return
		}
	}
	r.violate("lock", "operator %d prevotes against its lock of round %d, in round %d of slice %d", l.number, l.lock.Round, v.Round, v.Slice)
}

func (r *run) auditLock(l *life, v *agree.Vote, c *proposal) {
	if l.lock = v; v.Round > 0 {
		r.count("locks after round 0")
	}
	if !l.hasSynced(v.Value.Cut) || slices.ContainsFunc(c.Seals, func(s *seal.Seal) bool { return !l.hasSynced(s.Parcel.Name) }) {
		r.violate("synced first", "operator %d precommits in slice %d before writing the proposal and its parcels", l.number, v.Slice)
	}
}
