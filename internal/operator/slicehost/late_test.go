package slicehost

import (
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/operator/origins/originstest"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// oldOrder returns an order with an entry in batch 0.
func oldOrder(t *testing.T) (*originstest.Script, seal.Item, uint64) {
	p, _ := policytest.New(policy.Policy{}, 7)
	s, r := originstest.New(t, p), sealtest.Item(p, 0, 0).Request
	r.Method = request.ACME
	index := s.Enter(r)
	it := sealtest.Wrap(p, r)
	it.Related = sealtest.Entries(index)
	return s, it, index
}

func closeUpTo(s *originstest.Script, open uint64) {
	for s.State.Batch() < open {
		s.Close()
	}
}

func TestAYesToAnOrderPastItsLifetime(t *testing.T) {
	const open = 10
	for name, c := range map[string]struct {
		oldest uint64
		spoil  func(s *originstest.Script, it *seal.Item, index uint64)
		want   request.Problem
	}{
		"it has an entry": {0, func(*originstest.Script, *seal.Item, uint64) {}, 0},
		"it has expired":  {1, func(*originstest.Script, *seal.Item, uint64) {}, request.Malformed},
		"it comes as new": {0, func(_ *originstest.Script, it *seal.Item, _ uint64) { it.Related = nil }, request.Malformed},
		"it is native": {0, func(s *originstest.Script, it *seal.Item, _ uint64) {
			*it = sealtest.Item(s.Policy, 1, 0)
			it.Related = sealtest.Entries(s.Enter(it.Request))
		}, request.Malformed},
		"its entry is another's": {0, func(s *originstest.Script, it *seal.Item, _ uint64) {
			it.Request = sealtest.Item(s.Policy, 1, 0).Request
			it.Request.Method = request.ACME
			it.ID = it.Request.ID(s.Policy)
		}, request.ServerInternal},
		"its entry was revoked before the horizon": {0, func(s *originstest.Script, _ *seal.Item, index uint64) {
			s.Grant(sealtest.Revocation(s.Policy, 0, 0, index, false).Request)
		}, request.AlreadyRevoked},
		"its entry is being copied": {0, func(s *originstest.Script, _ *seal.Item, _ uint64) {
			closeUpTo(s, open)
			s.Leap()
		}, request.ServerInternal},
	} {
		s, it, first := oldOrder(t)
		c.spoil(s, &it, first)
		closeUpTo(s, open)
		it.Stamp = open
		parcel := seal.Pack(s.Policy, 1, open, 0, []seal.Item{it}, sealtest.Unsigned)
		task := &slicer.Examine{Policy: s.Policy, Parcels: []*seal.Parcel{parcel}, Verdicts: [][]request.Verdict{{{}}}}
		tools := slicedriver.Tools{Origins: (&Host{origins: s.Slices, store: s.Store}).index(), Desk: willingDesk{}, OldestOrder: func() uint64 { return c.oldest }}
		if err := tools.Perform(task); err != nil || task.Verdicts[0][0].Problem != c.want {
			t.Errorf("%s: %+v, %v", name, task.Verdicts[0][0], err)
		}
	}
}

// A revocation names the entries that a status gives.
func TestAnOrdersLateEntryIsFoundPastTheHorizon(t *testing.T) {
	s, it, first := oldOrder(t)
	closeUpTo(s, 7)
	late := s.Enter(it.Request)
	closeUpTo(s, 14)
	found, err := s.Slices.FindOld(s.Policy, it.ID)
	if err != nil || !slices.EqualFunc(found.Entries, []uint64{first, late}, func(e origins.Entry, index uint64) bool { return e.Index == index }) {
		t.Errorf("got %+v, %v", found, err)
	}
}
