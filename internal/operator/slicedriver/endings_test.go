package slicedriver_test

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/ending/endingtest"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// An endorser has a log in which account 1 has changed to key 2 and then 3, and account 4 is deactivated.
type endorser struct {
	*testing.T
	slicedriver.Tools
	policy *policy.Policy
	count  uint64
}

func newEndorser(t *testing.T) *endorser {
	p, _ := policytest.New(policy.Policy{}, 7)
	records := []ending.Record{sealtest.Change(1, 1, 2).Record(1), sealtest.Change(1, 2, 3).Record(1), sealtest.Deactivation(4, 4).Record(1)}
	l, err := ending.Open(p, new(endingtest.Store))
	if err == nil {
		err = l.Append(ending.Page{Records: records})
	}
	if err != nil {
		t.Fatal(err)
	}
	return &endorser{t, slicedriver.Tools{Origins: &index{}, Desk: desk{}, Endings: l}, p, uint64(len(records))}
}

// expect takes "yes", "no" or "not yet".
func (e *endorser) expect(what string, it seal.Item, want string) {
	e.Helper()
	parcel, err := seal.ParseParcel(e.policy, seal.Pack(e.policy, 1, 0, 0, []seal.Item{it}, sealtest.Unsigned).Marshal())
	task := &slicer.Examine{Policy: e.policy, Endings: e.count, Parcels: []*seal.Parcel{parcel}, Verdicts: [][]request.Verdict{{{}}}}
	if err == nil {
		err = e.Perform(task)
	}
	v, got := task.Verdicts[0][0], "not yet"
	if v.Yes() {
		got = "yes"
	} else if v.Final {
		got = "no"
	}
	if got != want || err != nil {
		e.Errorf("%s gets %s, want %s: %s (%v)", what, got, want, v.Detail, err)
	}
}

func (e *endorser) ending(of *ending.Ending) seal.Item { return sealtest.Wrap(e.policy, of.Request(0)) }

func (e *endorser) signedBy(key int, it seal.Item) seal.Item {
	it.Request.Account = sealtest.Account(key).SPKI
	return it
}

// order returns one that key 1 made, as its door packs it after the account has gone through some keys.
func (e *endorser) order(keys ...int) seal.Item {
	it, proof, from := e.signedBy(1, sealtest.Item(e.policy, 0, 0)), order.Proof{}, 1
	for _, key := range keys {
		proof.KeyChanges, from = append(proof.KeyChanges, sealtest.Change(1, from, key).Signed), key
	}
	it.Request.Method, it.Request.Proof = request.ACME, proof.Marshal(e.policy)
	task := &slicer.Prepare{Policy: e.policy, Items: []slicer.Preparing{{Request: it.Request}}}
	if err := e.Perform(task); err != nil {
		e.Fatal(err)
	}
	it.Signer = task.Items[0].Signer
	return it
}

func TestAnEndorserJudgesAnEndingByItsSignatureAndTheLog(t *testing.T) {
	e := newEndorser(t)
	forged := sealtest.Deactivation(5, 5)
	forged.Signed = sealtest.Deactivation(5, 6).Signed
	e.expect("a forged ending", e.ending(forged), "no")
	e.expect("a change", e.ending(sealtest.Change(1, 3, 5)), "yes")
	e.expect("a deactivation by a former key", e.ending(sealtest.Deactivation(1, 1)), "not yet")
	e.expect("a change to a named key", e.ending(sealtest.Change(5, 5, 4)), "not yet")
	e.expect("a repeat", e.ending(sealtest.Deactivation(4, 4)), "not yet")
}

func TestOldRecordsCanRefuseAnEndingOrVouchForIt(t *testing.T) {
	e, id := newEndorser(t), sealtest.Account(5).Thumbprint
	unsigned, signed := e.ending(ending.Unsigned(id, id)), e.ending(sealtest.Change(5, 5, 6))
	e.expect("an unsigned ending, with no old records,", unsigned, "no")
	for want, fact := range map[string]verdict.Fact{
		"yes": verdict.Of(request.Verdict{}), "not yet": {}, "no": verdict.Of(request.Refusal(request.Unauthorized, 0, "it was deactivated")),
	} {
		e.Vouch = func(*ending.Ending) verdict.Fact { return fact }
		e.expect("an unsigned ending", unsigned, want)
		e.expect("a change", signed, want)
	}
}

// A mender's index has one entry of every request.
type mender struct{ *index }

func (mender) Find(request.ID) ([]slicer.Entry, bool, error) {
	return []slicer.Entry{{Index: 256, Door: 1}}, false, nil
}

func TestAnEndedKeyGetsNothingNew(t *testing.T) {
	e := newEndorser(t)
	for key, want := range map[int]string{1: "no", 2: "no", 3: "yes", 4: "no", 5: "yes"} {
		e.expect("a request", e.signedBy(key, sealtest.Item(e.policy, 0, 0)), want)
		e.expect("a revocation", e.signedBy(key, sealtest.Revocation(e.policy, 0, 0, 256, false)), want)
		byKey := e.signedBy(key, sealtest.Revocation(e.policy, 0, 0, 256, false))
		byKey.Request.Key = byKey.Request.Account
		e.expect("a revocation by its certificate's key", byKey, "yes")
	}
	e.expect("an order that the first key finalized", e.order(), "no")
	e.expect("an order that the second key finalized", e.order(2), "no")
	e.expect("an order that the present key finalized", e.order(2, 3), "yes")
	misnamed := e.order(2, 3)
	misnamed.Signer = sealtest.Account(5).Thumbprint
	e.expect("an order whose door names another signer", misnamed, "not yet")

	e.Origins = mender{&index{}}
	for _, key := range []int{1, 4} {
		it := e.signedBy(key, sealtest.Item(e.policy, 0, 0))
		it.Related = sealtest.Entries(256)
		e.expect("a mending", it, "yes")
	}
}

func TestAnEndorserThatLacksAnEndingSaysNoYesThatRestsOnAnAccount(t *testing.T) {
	e := newEndorser(t)
	e.count++
	e.expect("a request", e.signedBy(5, sealtest.Item(e.policy, 0, 0)), "not yet")
	e.expect("a change", e.ending(sealtest.Change(5, 5, 6)), "not yet")
	e.expect("a revocation by its certificate's key", sealtest.Revocation(e.policy, 0, 0, 256, false), "yes")
}

func TestAForgedEndingIsCheckedOnASharedSlicer(t *testing.T) {
	e, forged, taken, released := newEndorser(t), sealtest.Deactivation(5, 5), 0, 0
	forged.Signed = sealtest.Deactivation(5, 6).Signed
	e.TakeCore = func() func() { taken++; return func() { released++ } }
	if e.expect("a forged ending", e.ending(forged), "no"); taken != 1 || released != 1 {
		t.Errorf("it took %d cores, and gave back %d", taken, released)
	}
}
