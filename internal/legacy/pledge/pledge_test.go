package pledge_test

import (
	"bytes"
	"crypto/sha512"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/legacy/pledge"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// keys are an operator's. A signature is a hash, which only that operator computes.
type keys int

func (k keys) Serves(p *policy.Policy) bool { return p.Members().Has(int(k)) }

func (k keys) Sign(p *policy.Policy, message []byte) ([]byte, error) {
	sum := sha512.Sum512(slices.Concat(p.Operator(int(k)).PeerKey, message))
	return sum[:], nil
}

func (keys) Signed(p *policy.Policy, operator int, message, signature []byte) bool {
	if !keys(operator).Serves(p) {
		return false
	}
	want, _ := keys(operator).Sign(p, message)
	return bytes.Equal(want, signature)
}

func point(batch uint64) pledge.Point {
	return pledge.Point{Batch: batch, Window: mtc.Hash{byte(batch)}}
}

func machine(p *policy.Policy, self int, batch uint64) *pledge.Machine {
	return pledge.New(pledge.Config{Self: self, Keys: keys(self)}, p, point(batch))
}

func say(m *pledge.Machine) pledge.Statement {
	step, _ := m.Advance() // These keys never fail.
	return step.Say
}

// talk has machines tell each other all, and returns the first one's last statement.
func talk(machines ...*pledge.Machine) pledge.Statement {
	for range 4 {
		for _, from := range machines {
			for _, to := range machines {
				if to != from {
					to.Receive(from.Self, say(from))
				}
			}
		}
	}
	return say(machines[0])
}

func machines(p *policy.Policy, batch uint64, numbers ...int) (all []*pledge.Machine) {
	for _, number := range numbers {
		all = append(all, machine(p, number, batch))
	}
	return all
}

func TestNothingIsSignedUntilAQuorumHasUpgraded(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	emptied := machines(p, 0, 1, 2, 3, 4)
	if s := talk(append(emptied, machines(p, 9, 5, 6, 7)...)...); len(s.Ready) > 0 {
		t.Errorf("%v are ready to found a log that others have", s.Ready.Signers())
	}
	if s := talk(append(emptied, machine(p, 5, 0))...); !s.Begun || s.Point != (pledge.Point{}) {
		t.Errorf("five founders say %+v", s)
	}
}

func TestALatecomerTakesPledgesOrTheWordOfThree(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	begun := talk(machines(p, 9, 1, 2, 3, 4, 5)...)
	voted := pledge.New(pledge.Config{Self: 6, Keys: keys(6), Past: pledge.Past{Prevoted: 10, Precommitted: 10}}, p, point(9))
	voted.Receive(1, begun)
	for peer := 2; peer <= 4; peer++ {
		voted.Receive(peer, pledge.Statement{Point: point(9)})
	}
	if step, _ := voted.Advance(); !step.Say.Begun || step.Keep == nil || step.Say.Pledges[6] != nil {
		t.Errorf("one that has precommitted, and sees five pledges: %+v", step)
	}

	emptied := machine(p, 7, 0)
	emptied.Receive(4, pledge.Statement{Point: point(9)})
	for i, peer := range []int{1, 1, 8, 2, 3} {
		emptied.Receive(peer, pledge.Statement{Point: point(9), Begun: true})
		if s := say(emptied); s.Begun != (i == 4) || s.Begun && s.Point != point(9) {
			t.Errorf("after the word of operator %d: %+v", peer, s)
		}
	}
}

func TestPledgesAreThoseOfTheNextBatchsVoters(t *testing.T) {
	old, _ := policytest.New(policy.Policy{}, 7)
	p, err := old.Amend(policytest.Amendment(old, policytest.Evict(6), policytest.Evict(7), policytest.Admit(8), policytest.Admit(9)), 8)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		batch   uint64
		present []int
		begins  bool
	}{
		{9, []int{1, 2, 3, 4, 5}, true},
		{9, []int{8, 1, 2, 3, 6, 7, 9}, true},
		{9, []int{1, 2, 3, 8, 9}, false}, // 4 to 7 and a liar can still decide batch 9.
		{9, []int{1, 2, 3, 6, 7}, false}, // The others may have gone on, and 6 and 7 be long gone.
		{8, []int{1, 2, 3, 4, 5}, false}, // Window 8 exists.
		{10, []int{1, 2, 3, 8, 9}, true},
		{10, []int{1, 2, 3, 4, 6, 7}, false},
	} {
		if s := talk(machines(p, c.batch, c.present...)...); s.Begun != c.begins {
			t.Errorf("at batch %d, operators %v say %+v", c.batch, c.present, s)
		}
	}
}

func FuzzReceive(f *testing.F) {
	p, _ := policytest.New(policy.Policy{}, 7)
	other := talk(machines(p, 8, 1, 2, 3, 4, 5)...)
	other.Point = point(9)
	f.Add(other.Marshal())
	f.Fuzz(func(t *testing.T, body []byte) {
		s, err := pledge.Parse(body)
		if err != nil {
			return
		}
		m := machine(p, 7, 9)
		for peer := 1; peer <= 6; peer++ {
			s.Begun = peer <= 2
			m.Receive(peer, s)
		}
		if said := say(m); said.Begun || len(said.Pledges) > 0 || len(said.Ready) > 1 {
			t.Errorf("a forgery leads to %+v", said)
		}
	})
}
