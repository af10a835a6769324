package slicehost

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/origins/originstest"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

type willingDesk struct{ slicedriver.Desk }

func (willingDesk) Facts(*policy.Policy, seal.Item) verdict.Facts {
	yes := verdict.Yes(time.Time{})
	return verdict.Facts{Proof: yes, Rules: yes, Account: yes, Pass: yes}
}

func (willingDesk) Grant(seal.Ref, seal.Item, verdict.Order) (yes request.Verdict) { return yes }
func (willingDesk) Sync() error                                                    { return nil }

// endorses reports whether a decision gets a yes, if its door has added some entries.
func endorses(t *testing.T, s *originstest.Script, named revocation.Range, added ...uint64) bool {
	it := sealtest.Decision(s.Policy, s.State.Batch(), revocation.New([]revocation.Range{named}, nil))
	for _, index := range added {
		it.Related = revocation.Merge(it.Related, revocation.New([]revocation.Range{revocation.One(index)}, nil))
	}
	parcel := seal.Pack(s.Policy, 1, it.Stamp, 0, []seal.Item{it}, sealtest.Unsigned)
	task := &slicer.Examine{Policy: s.Policy, Parcels: []*seal.Parcel{parcel}, Verdicts: [][]request.Verdict{{{}}}}
	if err := (slicedriver.Tools{Origins: (&Host{origins: s.Slices}).index(), Desk: willingDesk{}}).Perform(task); err != nil {
		t.Fatal(err)
	}
	return task.Verdicts[0][0].Yes()
}

func TestALargeDecisionIsEndorsedOnlyWithItsRepeats(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	s, r := originstest.New(t, p), sealtest.Item(p, 0, 0).Request
	first, second := s.Enter(r), s.Enter(r)
	named := revocation.Range{Start: second, End: second + 1<<30}
	if alone, with := endorses(t, s, named), endorses(t, s, named, first); alone || !with {
		t.Errorf("a yes without the request's other entry: %t; with it: %t", alone, with)
	}
}

func TestADecisionDoesNotWaitForTheCopyOfOldRequests(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	s := originstest.New(t, p)
	old, bystander := s.Enter(sealtest.Item(p, 0, 0).Request), s.Enter(sealtest.Item(p, 1, 0).Request)
	s.Close()
	s.Leap()
	if alone, with := endorses(t, s, revocation.One(old)), endorses(t, s, revocation.One(old), bystander); !alone || with {
		t.Errorf("a yes to the decision: %t; with another entry, on its door's word: %t", alone, with)
	}
}
