package peer

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
)

func TestPeersFollowAmendments(t *testing.T) {
	x := newPair(t, 0)
	address := x.ln.Addr().String()
	rotated, _ := x.policy.Amend(policytest.Amendment(x.policy, policytest.Rotate(1)), 0)
	replaced, _ := rotated.Amend(policytest.Amendment(rotated, policytest.Evict(3), policytest.Admit(5)), 2)
	welcome := func(p *policy.Policy, operator, generation int) bool {
		_, err := newNode(t, p, policytest.Keys(operator, generation), operator, address).Probe(t.Context(), 2)
		return err == nil
	}
	if welcome(rotated, 1, 1) {
		t.Error("a key was taken before any amendment had it")
	}

	must(t, x.b.Follow(rotated, 1, rotated.Members(), x.keys[1].Peer))
	if !welcome(x.policy, 1, 0) || !welcome(rotated, 1, 1) {
		t.Error("while the amendment is pending, both keys must serve")
	}
	x.a.Send(2, Control, []byte("still here"))
	if e := x.b.next(); string(e.msg) != "still here" {
		t.Errorf("a pending amendment disturbed a connection: %v", e)
	}

	must(t, x.b.Follow(rotated, 2, rotated.Members(), x.keys[1].Peer))
	if e := x.b.next(); e.from != 1 || e.msg != nil || welcome(x.policy, 1, 0) {
		t.Errorf("a retired key keeps its connection, or makes another: %v", e)
	}
	x.a.addresses[2] = x.wire.Addr().String()
	must(t, x.a.Follow(rotated, 2, rotated.Members(), x.keys[0].Peer, policytest.Keys(1, 1).Peer))
	reach(x.a, x.b, Control)

	must(t, x.b.Follow(replaced, 4, replaced.Members(), x.keys[1].Peer))
	if welcome(rotated, 3, 0) || !welcome(replaced, 5, 0) {
		t.Error("the evicted operator connects, or the newcomer does not")
	}
}

// The last window of the old policy may need a peer that has moved already. And an operator
// that starts with an amendment cannot tell whether that is in force yet.
func TestAPeerIsReachedBeforeAndAfterItsMove(t *testing.T) {
	for i := range 4 {
		hasMoved, batchesLeft := i%2 == 1, uint64(i/2)
		ln, vacant := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
		before, after := ln.Addr().String(), vacant.Addr().String()
		if must(t, vacant.Close()); hasMoved {
			before, after = after, before
		}
		p, keys := policytest.New(policy.Policy{}, 4)
		p, _ = p.Amend(policytest.Amendment(p, policytest.Move(2, before)), 0)
		p, _ = p.Amend(policytest.Amendment(p, policytest.Move(2, after)), 10)
		a, b := newNode(t, p, keys[0], 1, "127.0.0.1:0"), newNode(t, p, keys[1], 2, "127.0.0.1:0")
		delete(a.addresses, 2)
		must(t, a.Follow(p, p.First()-batchesLeft, p.Members(), keys[0].Peer))
		reach(a.run(listen(t, "127.0.0.1:0")), b.run(ln), Control)
	}
}
