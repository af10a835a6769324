package operator

import (
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A door that has restarted lets in keys for which the operators have no more room.
func TestAKeyWithNoRoomHoldsUpNoOtherRevocation(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	rations, origin := ration.Open(nil), &api.Origin{Indexes: []uint64{1}}
	rations.Turn(p, 0, endless)
	rations.Owe(1, ration.Cost{Keys: ration.KeyRoom})
	key := &request.Request{Method: request.Signature, Revocation: origin.Revocation(mtc.Hash{})}
	for _, r := range []*request.Request{
		{Method: request.Signature, Revocation: origin.Revocation()},
		{Method: request.Approval, Revocation: key.Revocation},
	} {
		parcel := ration.Of(r)
		if classOf(r) == classOf(key) {
			parcel = parcel.Plus(ration.Of(key))
		}
		if !rations.Take(1, parcel) {
			t.Errorf("a revocation by %v gets no hold", r.Method)
		}
	}
}

// A door may have room for either and not the other, and anyone can send a revocation that fails its challenge.
func TestARevocationByAChallengeHasParcelsOfItsOwn(t *testing.T) {
	list := (&api.Origin{Indexes: []uint64{1}}).Revocation()
	for _, other := range []*request.Request{{Method: request.DNS01}, {Method: request.Signature, Revocation: list}} {
		if classOf(other) == classOf(&request.Request{Method: request.DNS01, Revocation: list}) {
			t.Errorf("it travels with %+v", other)
		}
	}
}
