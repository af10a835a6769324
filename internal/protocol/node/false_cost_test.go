package node

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestARecordHeldAsAParcelIsNotFetchedAgain(t *testing.T) {
	for most, isHere := range []bool{true, false} {
		s := newStage(t, policy.Policy{})
		s.recover()
		large := lanetest.Record(s.Policy, nil, lane.Record{Operator: 3})
		if s.give(2, large); isHere {
			s.Receive(3, s.parse(s.has[2][large.Name]))
		}
		tip := lanetest.Record(s.Policy, nil, lane.Record{Operator: liar, Holds: []lane.ParcelRef{{Name: large.Name, Cost: 1}}})
		s.Receive(liar, &message.Message{Body: tip})
		s.Receive(liar, &message.Message{Body: &lane.Report{Operator: liar, Tips: []mtc.Hash{tip.Name}}})
		sent := 0
		if s.run(time.Minute, func() { sent += len(s.answers) }); sent != most {
			t.Errorf("an honest peer sent it %d times, and not %d", sent, most)
		}
	}
}

func TestAParcelHeldAtAFalseCostIsNotFetchedAgain(t *testing.T) {
	s := newStage(t, policy.Policy{})
	s.recover()
	body, _ := lane.Pack(liar, 0, s.clock, []*request.Request{lanetest.Request(0, 0), lanetest.Request(0, 1)})
	raw := message.Join(message.Parcel, body)
	ref := s.parse(raw).Body.(*message.Unpacked).Ref()
	s.has[2][ref.Name], ref.Cost = raw, 1
	tip := lanetest.Record(s.Policy, nil, lane.Record{Operator: liar, Holds: []lane.ParcelRef{ref}})
	s.Receive(liar, &message.Message{Body: tip})
	s.Receive(liar, &message.Message{Body: &lane.Report{Operator: liar, Tips: []mtc.Hash{tip.Name}}})
	sent := 0
	if s.run(time.Minute, func() { sent += len(s.answers) }); sent != 1 {
		t.Errorf("an honest peer sent it %d times", sent)
	}
}
