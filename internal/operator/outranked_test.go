package operator

import (
	"crypto/sha256"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/frontdoor"
	"github.com/lantern-trust/lantern/internal/operator/origins/originstest"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/native"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestTheLogOutranksTheNoesAtADoor(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	script, r := originstest.New(t, p), sealtest.Item(p, 1, 0).Request
	index := script.Enter(r)
	r = &request.Request{Method: request.Signature, Names: r.Names, Account: r.Key, Key: r.Key, Revocation: (&api.Origin{Indexes: []uint64{index}}).Revocation(sha256.Sum256(r.Key))}
	id, o := r.ID(p), open(t, configure(t, p))
	o.desk.Update(slicer.Summary{Policy: p, Up: p.Members()})
	_, _ = o.desk.Enter(t.Context(), []frontdoor.Entry{{ID: id, Request: r}}, 0) // The request goes on without its call.
	for _, peer := range []int{2, 3, 4} {
		o.desk.Receive(peer, native.Marshal(native.Answer{ID: id, Verdict: request.Refusal(request.Unauthorized, 0, "no")}))
	}
	if here := o.desk.Status(id); here == nil || here.State != api.Rejected || !here.SoFar {
		t.Fatalf("the desk says %+v", here)
	}
	script.Grant(r) // through another door
	script.Close()
	o.store = script.Store
	o.origins.Store(script.Slices)
	o.standing.Store(&slicehost.View{Summary: slicer.Summary{Policy: p, Stored: script.State.Number()}})
	if status, err := o.status(t.Context(), id); err != nil || status.State != api.Revoked {
		t.Errorf("its owner is told %+v, %v", status, err)
	}
}
