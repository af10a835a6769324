package node

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

func TestSignersTakeEqualTurns(t *testing.T) {
	p := policytest.NewCA(policy.Policy{}).Policy
	all, two := p.Members(), policy.Set(0).With(2)
	for _, signers := range []policy.Set{all, all &^ two, all &^ two.With(6)} {
		want := [3]int{scout: 3, follow: 2, reserve: signers.Len() - p.Quorum}
		var byParcel, byOperator [8][3]int
		for name := range signers.Len() {
			for self := range signers.All() {
				n := newNode(Config{Policy: p, Self: self}, p.Start)
				n.signer.published, n.signer.signers = &window.Signed{}, signers
				turn := n.checks.turns.turnAt(&parcel{Parcel: &lane.Parcel{Name: mtc.Hash{0, byte(name)}}})
				byParcel[name][turn]++
				byOperator[self][turn]++
			}
			if byParcel[name] != want {
				t.Errorf("of %v, the turns at parcel %d are %v, want %v", signers, name, byParcel[name], want)
			}
		}
		for self := range signers.All() {
			if byOperator[self] != want {
				t.Errorf("of %v, %d has the turns %v, want %v", signers, self, byOperator[self], want)
			}
		}
	}
}

// A followed is one request whose scouts are other operators.
type followed struct {
	*stage
	*parcel
	tips    map[int]*lane.Record
	started *Check
}

func newFollowed(t *testing.T) *followed {
	f := &followed{stage: newStage(t, policy.Policy{}), tips: map[int]*lane.Record{}}
	f.recover()
	f.setSockets(1000)
	f.pass(0)
	for f.parcel == nil || f.checks.turns.turnAt(f.parcel) == scout {
		f.parcel = f.offered(1)
	}
	f.proofs = sound
	for operator := 2; operator <= 4; operator++ {
		f.write(lane.Record{Operator: operator, Holds: []lane.ParcelRef{f.Ref()}})
	}
	return f
}

// pass lets time go by with every peer up, and notes whether the check starts.
func (f *followed) pass(d time.Duration) {
	f.Tick(f.clock.Add(d))
	for _, p := range f.peers.all {
		p.heard = f.now
	}
	f.advance()
}

func (f *followed) advance() {
	for _, c := range f.Advance().Checks {
		f.started = c
	}
}

func (f *followed) write(c lane.Record) {
	f.tips[c.Operator] = lanetest.Record(f.Policy, f.tips[c.Operator], c)
	f.Receive(c.Operator, &message.Message{Body: f.tips[c.Operator]})
	f.advance()
}

func (f *followed) no(final bool, operators ...int) {
	for _, operator := range operators {
		f.write(lane.Record{Operator: operator, No: []lane.Refusal{{ID: f.IDs[0], Verdict: request.Verdict{Problem: request.DNS, Final: final}}}})
	}
}

func (f *followed) yes(operators ...int) {
	for _, operator := range operators {
		f.write(lane.Record{Operator: operator, Yes: f.IDs})
	}
}

func (f *followed) expect(when string, started bool, backlog int) {
	f.t.Helper()
	if (f.started != nil) != started || int(f.checks.backlog.all.checks) != backlog {
		f.t.Errorf("%s: started is %v and %d wait, want %v and %d", when, f.started != nil, f.checks.backlog.all.checks, started, backlog)
	}
}

func TestFollowingTheScouts(t *testing.T) {
	f := newFollowed(t)
	f.no(true, 2, 3)
	f.expect("after two noes", false, 1)
	f.yes(4)
	f.expect("after one yes", true, 1)

	f = newFollowed(t)
	f.pass(2 * time.Minute)
	f.expect("when no scout speaks", true, 1)
	first := f.started
	f.started = nil
	f.no(false, 2, 3, 4)
	if f.expect("when they say no after all", false, 0); first.Need() != Unwanted {
		t.Error("the check was not taken back")
	}
	f.yes(2)
	f.expect("and one then says yes", true, 1)

	f = newFollowed(t)
	f.no(true, 2, 3, 4)
	f.pass(2 * time.Minute)
	f.expect("after three final noes", false, 0)

	f = newFollowed(t)
	f.no(false, 2, 3, 4)
	f.pass(2 * time.Minute)
	f.expect("after three passing noes", false, 0)
	f.yes(3)
	f.expect("when one of them turns to yes", true, 1)
}

func TestYesOfAnOperatorThatDiesStopsCounting(t *testing.T) {
	f := newFollowed(t)
	f.yes(2, 3, 4, 5, 6)
	f.expect("with five yes", true, 0)
	f.Disconnected(7)
	f.advance()
	f.expect("when another dies", true, 0)
	f.Disconnected(6)
	f.advance()
	f.expect("when one of the five dies", true, 1)
	if f.started.Need() != Urgent {
		t.Error("the check is not urgent")
	}
}
