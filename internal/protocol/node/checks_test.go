package node

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

func TestAQuorumOfSignersGoesFirst(t *testing.T) {
	p := policytest.NewCA(policy.Policy{}).Policy
	all, two := p.Members(), policy.Set(0).With(2)
	for _, signers := range []policy.Set{all, all &^ two, all &^ two.With(6)} {
		first := map[int]int{} // parcels, by operator
		for name := range signers.Len() {
			c, count := &parcel{Parcel: &lane.Parcel{Name: mtc.Hash{0, byte(name)}}}, 0
			for self := range signers.All() {
				n := newNode(Config{Policy: p, Self: self}, p.Start)
				n.signer.published, n.signer.signers = &window.Signed{}, signers
				if !n.checks.inReserve(c) {
					first[self]++
					count++
				}
			}
			if count != p.Quorum {
				t.Errorf("%d of %v take parcel %d first, want %d", count, signers, name, p.Quorum)
			}
		}
		for self := range signers.All() {
			if first[self] != p.Quorum {
				t.Errorf("of %v, %d takes %d parcels first, want %d", signers, self, first[self], p.Quorum)
			}
		}
	}
}
