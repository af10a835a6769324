package slicedriver_test

import (
	"crypto/sha256"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// An index has no requests, and counts the entries that it is asked about.
type index struct {
	slicedriver.Origins
	whole   uint64
	lookups int
	hidden  error
	listed  mtc.Hash
}

func (*index) Find(request.ID) ([]slicer.Entry, bool, error) { return nil, false, nil }
func (x *index) Listed(key mtc.Hash) (bool, error)           { return key == x.listed, nil }
func (x *index) Whole() uint64                               { return x.whole }

func (*index) Parted(list *revocation.List) []uint64 { return slices.Collect(list.Indexes()) }

func (x *index) RequestOf(uint64) (request.ID, bool, error) {
	x.lookups++
	return request.ID{}, false, x.hidden
}

// A desk passes all but the proof, which is as given.
type desk struct {
	slicedriver.Desk
	proof request.Verdict
	disk  error
}

func (d desk) Facts(*policy.Policy, seal.Item) verdict.Facts {
	yes := verdict.Yes(time.Time{})
	return verdict.Facts{Proof: verdict.Of(d.proof), Rules: yes, Account: yes, Pass: yes}
}

func (desk) Grant(seal.Ref, seal.Item, verdict.Order) request.Verdict { return request.Verdict{} }
func (d desk) Sync() error                                            { return d.disk }
func (desk) Stamp(_ *request.Request, batch uint64) uint64            { return batch }

func examine(t *testing.T, p *policy.Policy, x *index, d desk, it seal.Item) request.Verdict {
	t.Helper()
	parcel := seal.Pack(p, 1, it.Stamp, 0, []seal.Item{it}, sealtest.Unsigned)
	task := &slicer.Examine{Policy: p, Parcels: []*seal.Parcel{parcel}, Verdicts: [][]request.Verdict{{{}}}}
	if err := (slicedriver.Tools{Origins: x, Desk: d}).Perform(task); err != nil {
		t.Fatal(err)
	}
	return task.Verdicts[0][0]
}

// A door can make such a request up, and each look-up reads a tile.
func TestARevocationWithABadProofCostsNoLookups(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	it := sealtest.Decision(p, 0, revocation.New([]revocation.Range{{Start: 256, End: 256 + request.MaxListSize}}, nil))
	x, no := &index{}, request.Refusal(request.Unauthorized, 0, "bad signature")
	if v := examine(t, p, x, desk{proof: no}, it); v != no || x.lookups > 0 {
		t.Errorf("got %+v, after %d look-ups", v, x.lookups)
	}
	if v := examine(t, p, x, desk{}, it); !v.Yes() || x.lookups == 0 {
		t.Errorf("with a good proof, got %+v after %d look-ups", v, x.lookups)
	}
}

func TestARevocationOfAnEntryThatIsNotYetCopiedGetsNoYes(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	if v := examine(t, p, &index{hidden: slicedriver.ErrNotIndexed}, desk{}, sealtest.Revocation(p, 1, 0, 256, false)); v.Yes() || v.Final {
		t.Errorf("got %+v", v)
	}
}

func TestAnIndexWithAGapInARequestsLifetimeGivesNoYes(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	for whole, want := range map[uint64]bool{5: true, 6: false} {
		if v := examine(t, p, &index{whole: whole}, desk{}, sealtest.Item(p, 0, 5)); v.Yes() != want || v.Final {
			t.Errorf("whole from batch %d: got %+v", whole, v)
		}
	}
}

func (*index) Last() uint64 { return 0 }

func TestADoorIsToldOfAGapInARequestsLifetime(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	it := sealtest.Item(p, 0, 5)
	for whole, want := range map[uint64]bool{5: false, 6: true} {
		task := &slicer.Prepare{Policy: p, Items: []slicer.Preparing{{Request: it.Request, ID: it.ID}}}
		if err := (slicedriver.Tools{Origins: &index{whole: whole}}).Perform(task); err != nil || task.Items[0].Partial != want {
			t.Errorf("whole from batch %d: got %+v, %v", whole, task.Items[0], err)
		}
	}
}

func TestOnlyOrdersWaitForTheirDisk(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	failing, it := desk{disk: verdict.ErrUnwritten}, sealtest.Item(p, 0, 0)
	if v := examine(t, p, &index{}, failing, it); !v.Yes() {
		t.Errorf("a native request gets %+v", v)
	}
	it.Request.Method = request.ACME
	if v := examine(t, p, &index{}, failing, it); v.Yes() || v.Final {
		t.Errorf("an order gets %+v", v)
	}
	task := &slicer.Prepare{Policy: p, Items: []slicer.Preparing{{Request: it.Request}}}
	if err := (slicedriver.Tools{Origins: &index{}, Desk: failing}).Perform(task); err != nil || !task.Unstamped {
		t.Errorf("its door gets %+v, %v", task, err)
	}
}

func TestAnOrderGetsNoYesIfAnyOfItsAccountKeysIsListed(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	first, second, third, it := ordertest.NewKey(1), ordertest.NewKey(2), ordertest.NewKey(3), sealtest.Item(p, 0, 0)
	id, _ := request.Thumbprint(first.SPKI)
	it.Request.Account = first.SPKI
	if v := examine(t, p, &index{listed: sha256.Sum256(revocation.Negated(first.SPKI))}, desk{}, it); v.Problem != request.BadPublicKey {
		t.Errorf("a native request gets %+v", v)
	}
	it.Request.Method, it.Signer = request.ACME, third.Thumbprint
	it.Request.Proof = order.Proof{KeyChanges: [][]byte{first.ChangeTo(id, second).Signed, second.ChangeTo(id, third).Signed}}.Marshal(p)
	for i, key := range []*ordertest.Key{first, second, third} {
		if v := examine(t, p, &index{listed: key.Hash()}, desk{}, it); v.Problem != request.BadPublicKey || !v.Final {
			t.Errorf("with key %d listed, it gets %+v", i+1, v)
		}
	}
	if v := examine(t, p, &index{listed: ordertest.NewKey(4).Hash()}, desk{}, it); !v.Yes() {
		t.Errorf("with a stranger's listed, it gets %+v", v)
	}
}

func TestAnOverdueBatchGivesAYesOnlyToAHeldRequest(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	held, other, notYet := sealtest.Item(p, 0, 0), sealtest.Item(p, 1, 0), request.Verdict{Problem: request.ServerInternal}
	tools := slicedriver.Tools{Origins: &index{}, Desk: desk{}, Held: func(id request.ID, batch uint64) (uint64, bool) { return batch, id == held.ID }}
	parcel := seal.Pack(p, 1, 0, 0, []seal.Item{held, other}, sealtest.Unsigned)
	for _, overdue := range []bool{false, true} {
		task := &slicer.Examine{Policy: p, Parcels: []*seal.Parcel{parcel}, OnlyHeld: overdue, Verdicts: [][]request.Verdict{{notYet, notYet}}}
		if err := tools.Perform(task); err != nil {
			t.Fatal(err)
		}
		for i, it := range parcel.Items {
			if v := task.Verdicts[0][i]; v.Yes() != (!overdue || it.ID == held.ID) || v.Final {
				t.Errorf("overdue is %t, and held is %t: got %+v", overdue, it.ID == held.ID, v)
			}
		}
	}
}

// A recorder notes the order of its calls.
type recorder struct {
	desk
	calls *string
}

func (r recorder) Facts(p *policy.Policy, it seal.Item) verdict.Facts {
	*r.calls += "F"
	return r.desk.Facts(p, it)
}

func (r recorder) GrantAll(candidates []verdict.Candidate) []request.Verdict {
	*r.calls += strconv.Itoa(len(candidates))
	return make([]request.Verdict, len(candidates))
}

func TestGrantsAreMadeTogetherButBeforeTheSameOrdersFacts(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	task, calls := &slicer.Examine{Policy: p}, ""
	for _, name := range []string{"a.test", "b.test", "c.test", "a.test"} {
		r := sealtest.Item(p, 0, 0).Request
		r.Method, r.Names = request.ACME, []string{name}
		task.Parcels = append(task.Parcels, seal.Pack(p, 1, 0, 0, []seal.Item{sealtest.Wrap(p, r)}, sealtest.Unsigned))
		task.Verdicts = append(task.Verdicts, []request.Verdict{{}})
	}
	if err := (slicedriver.Tools{Origins: &index{}, Desk: recorder{calls: &calls}}).Perform(task); err != nil || calls != "FFF3F1" {
		t.Errorf("the calls are %s; %v", calls, err)
	}
}
