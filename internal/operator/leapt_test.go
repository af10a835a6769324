package operator

import (
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/legacy/upgrade/upgradetest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/origins/originstest"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func closeUpTo(s *originstest.Script, open uint64) {
	for s.State.Batch() < open {
		s.Close()
	}
}

// answering returns an operator that has a script's log and origins, and has caught up.
func answering(t *testing.T, s *originstest.Script) *Operator {
	o := open(t, configure(t, s.Policy))
	logtest.Must(t, upgradetest.Founded(o.config.Data))
	_, err := o.upgrade.Start(t.Context())
	logtest.Must(t, err)
	own := o.store
	t.Cleanup(func() { o.store = own })
	o.store = s.Store
	o.origins.Store(s.Slices)
	o.standing.Store(&slicehost.View{Summary: slicer.Summary{Policy: s.Policy, Batch: s.State.Batch(), Stored: s.State.Number()}})
	return o
}

func TestARebuiltOperatorCallsNoRevocationFromBeforeTheUpgradeExpired(t *testing.T) {
	const upgrade = 5 // the batch in which the rules change
	p, _ := policytest.New(policy.Policy{}, 7)
	for _, rebuilt := range []bool{false, true} {
		s := originstest.New(t, p)
		s.Rules = seal.Rules0
		index := s.Enter(sealtest.Item(p, 0, 0).Request)
		grantIn := func(batch uint64) request.ID {
			closeUpTo(s, batch)
			r := sealtest.Revocation(p, int(batch), batch, index, false).Request
			s.Grant(r)
			return r.ID(p)
		}
		unchained := []request.ID{grantIn(0), grantIn(upgrade)}
		s.Rules = seal.CurrentRules
		chained := grantIn(upgrade + 1)
		if closeUpTo(s, 14); rebuilt {
			s.Leap()
			s.Backfill(upgrade)
			if _, err := answering(t, s).status(t.Context(), unchained[1]); !errors.As(err, new(*api.RetryError)) {
				t.Errorf("before it has copied how the batch began, it says: %v", err)
			}
			s.Backfill(0)
		}
		o := answering(t, s)
		for _, id := range append(unchained, chained) {
			status, err := o.status(t.Context(), id)
			if doubts := rebuilt && id != chained; doubts && !errors.As(err, new(*api.RetryError)) || !doubts && (err != nil || status.State != api.Revoked) {
				t.Errorf("rebuilt: %v. Of the revocation in batch %d it says %+v, %v", rebuilt, id.Batch(), status, err)
			}
		}
		// No list has anything in the lifetime of the first, and the second's are chained.
		for batch, doubts := range map[uint64]bool{1: false, upgrade + 1: false, upgrade: rebuilt} {
			if _, err := o.status(t.Context(), sealtest.Item(p, 9, batch).ID); errors.Is(err, api.ErrExpired) == doubts {
				t.Errorf("rebuilt: %v. Of another request of batch %d it says: %v", rebuilt, batch, err)
			}
		}
	}
}

// No opening comes before the first batch, to show that it began under earlier rules.
func TestARevocationFromAnUpgradeInTheFirstBatchIsNotCalledExpired(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	s := originstest.New(t, p)
	s.Rules = seal.Rules0
	r := sealtest.Revocation(p, 0, 0, s.Enter(sealtest.Item(p, 0, 0).Request), false).Request
	s.Grant(r)
	s.Rules = seal.CurrentRules
	closeUpTo(s, 8)
	if status, err := answering(t, s).status(t.Context(), r.ID(p)); err != nil || status.State != api.Revoked {
		t.Errorf("an operator that has kept its disk says %+v, %v", status, err)
	}
	s.Leap()
	s.Backfill(0)
	if _, err := answering(t, s).status(t.Context(), r.ID(p)); !errors.As(err, new(*api.RetryError)) {
		t.Errorf("a rebuilt operator says: %v", err)
	}
}
