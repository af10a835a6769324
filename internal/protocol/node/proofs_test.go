package node

import (
	"testing"

	"github.com/lantern-trust/lantern/policy"
)

// A hold counts towards a receipt, which promises an outcome for every request in the parcel.
func TestHoldsNoParcelWithABadProof(t *testing.T) {
	for _, spoilt := range []bool{false, true} {
		s := newStage(t, policy.Policy{})
		s.recover()
		s.setSockets(1000)
		s.run(repairInterval, nothing)
		p := s.offered(2)
		s.intake.ask(p)
		s.run(10*repairInterval, func() {
			for _, task := range s.ready.Tasks {
				if proof, ok := task.(*Prove); ok && spoilt {
					proof.Requests[1] = nil
				}
			}
		})
		if held := p.heldTo > 0; held == spoilt {
			t.Errorf("a proof is bad: %t; the parcel is held: %t", spoilt, held)
		}
	}
}
