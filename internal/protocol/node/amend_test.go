package node

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// amended returns p as window 0 would amend it.
func amended(t *testing.T, p *policy.Policy, changes ...policytest.Change) *policy.Policy {
	next, err := p.Amend(policytest.Amendment(p, changes...), 0)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestTakesNoParcelThatARestartCouldNotRead(t *testing.T) {
	s := newStage(t, policy.Policy{})
	s.amender.learn(amended(t, s.Policy, policytest.Evict(7), policytest.Admit(8)))
	for sender, want := range map[int]bool{2: true, 8: false} {
		body, _ := lane.Pack(sender, 2, time.UnixMicro(1), []*request.Request{lanetest.Request(2, sender)})
		m, err := message.Parse(s.newest, message.Join(message.Parcel, body))
		if err != nil {
			t.Fatal(err)
		}
		if s.Receive(sender, m); (s.lanes.Parcel(m.Body.(*message.Unpacked).Name) != nil) != want {
			t.Errorf("before window 0 is decided, a parcel of operator %d is taken: %t", sender, !want)
		}
	}
}
