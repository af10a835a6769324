package slicer

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
)

// lastSlice returns one more slice for a batch whose time is up, if its close would end requests that are sealed. That
// slice is dated just before the close, so the batch can have no other.
func (v *voter) lastSlice(closes time.Time) *apply.Proposal {
	if !v.state.Earliest().Before(closes) || v.clock.Sub(closes) > min(time.Minute, v.newest.Period) {
		return nil
	}
	seals, _ := v.listable()
	if seals = v.state.Fit(seals); !slices.ContainsFunc(seals, v.isLastChance) {
		return nil
	}
	return &apply.Proposal{Rules: seal.CurrentRules, Number: v.next(), Time: closes.Add(-time.Millisecond), Seals: seals}
}

// isLastChance reports whether a seal has a quorum's yeses for a request that the next batch could not take.
func (v *voter) isLastChance(s *seal.Seal) bool {
	for i, it := range v.pool.byName[s.Parcel.Name].parcel.Unfolded(v.newest).Items {
		if !it.CountsIn(v.newest, v.state.Batch()+1) && seal.Yeses(s.Endorsements, i).Len() >= v.newest.Quorum {
			return true
		}
	}
	return false
}
