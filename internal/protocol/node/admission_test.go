package node

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// offered has operator 1's pool take a parcel of batch 0, with that many new requests.
func (s *stage) offered(requests int) *parcel {
	list := make([]*request.Request, requests)
	for i := range list {
		list[i] = lanetest.Request(0, len(s.lanes.parcels)*lane.MaxParcelRequests+i)
	}
	raw := message.Join(message.Parcel, lanetest.Parcel(0, 0, list...))
	return s.follower.addParcel(s.parse(raw).Body.(*message.Unpacked), raw, true)
}

// decideAsItStands decides the next batch from the lanes that are here.
func (s *stage) decideAsItStands() {
	result := tally.Run(s.closer.tallyInput(s.lanes.Tips(0, s.signer.next())), &tally.Cache{})
	s.lanes.MarkTallied(result.Tallied)
	s.decide(&message.Decision{Window: result.Window}, s.signer.history.With(s.Policy, result.Outcomes))
}

func TestHoldsCountTowardsTheBacklogAtOnce(t *testing.T) {
	for capacity, want := range map[int]int{40: 200, 0: impairedBacklog} {
		s := newStage(t, policy.Policy{Period: 10 * time.Second})
		s.recover()
		s.Tick(s.Policy.Close(0).Add(-time.Millisecond))
		s.SetCapacity(capacity)
		for range 3 * lane.MaxHolds {
			p := s.offered(1)
			p.proofs = sound
			s.intake.ask(p)
		}
		s.writer.flush()
		if held := int(s.lanes.Tip(s.Self, 0).Load.Held); held != want || s.checks.backlog.names != want {
			t.Errorf("capacity %v: %d are held and %d wait, want %d", capacity, held, s.checks.backlog.names, want)
		}
	}
}

func TestLateHoldNeedsTimeOrVerdicts(t *testing.T) {
	s := newStage(t, policy.Policy{})
	s.SetCapacity(1)
	lapses, passes := s.offered(1), s.offered(1)
	write := func(c lane.Record) { s.Receive(c.Operator, &message.Message{Body: lanetest.Record(s.Policy, nil, c)}) }
	expect := func(when string, lane uint64, p *parcel, want bool) {
		t.Helper()
		if got := s.admission.admit(p, lane, &backlog{}); got != want {
			t.Errorf("%s: admitted is %v, want %v", when, got, want)
		}
	}
	write(lane.Record{Operator: liar, Holds: []lane.ParcelRef{lapses.Ref(), passes.Ref()}})
	s.decideAsItStands()
	s.carry.carried = map[mtc.Hash]*lane.Parcel{lapses.Name: lapses.Parcel, passes.Name: passes.Parcel}

	s.Tick(s.Policy.Close(0).Add(29 * time.Minute))
	expect("in the first half of its last period", 1, lapses, true)
	s.Tick(s.Policy.Close(0).Add(31 * time.Minute))
	expect("in the second half", 1, lapses, false)
	for operator := 2; operator < 2+s.Policy.Quorum; operator++ {
		write(lane.Record{Operator: operator, Batch: 1, Yes: passes.IDs})
	}
	expect("with five yes", 1, passes, true)
	expect("after the report for its last chance", 2, passes, false)

	s.decideAsItStands()
	expect("once included", 2, passes, true)
	expect("once it has lapsed", 2, lapses, false)
}

func TestBacklogIsInNames(t *testing.T) {
	s := newStage(t, policy.Policy{Period: 10 * time.Second})
	s.recover()
	s.Tick(s.Policy.Close(0).Add(-time.Millisecond))
	s.SetCapacity(40)
	for range 10 {
		p := s.offered(1)
		p.proofs, p.requests[0].Names = sound, make([]string, 50)
		s.intake.ask(p)
	}
	if s.writer.flush(); s.checks.backlog.checks != 4 {
		t.Errorf("%d requests of 50 names are held, with room for 200 names", s.checks.backlog.checks)
	}
}

func TestDoorHasTheRoomOfAQuorum(t *testing.T) {
	s := newStage(t, policy.Policy{})
	s.SetCapacity(1000)
	hear := func(backlogs ...uint64) {
		for i, backlog := range backlogs {
			s.Receive(2+i, &message.Message{Body: &message.Heartbeat{Backlog: backlog, Capacity: 3000}})
		}
	}
	expect := func(when string, want Room) {
		t.Helper()
		for stage, got := range s.Summary().Room {
			if got < want[stage] || got > want[stage]+1 {
				t.Errorf("%s: stage %d has room for %d, want %d", when, stage, got, want[stage])
			}
		}
	}
	hear(0, 0, 0, 0, 3000, 3000)
	expect("as the period opens, with two that say they are full", Room{333, 433, 800})
	s.clock = s.Policy.Close(0).Add(-time.Millisecond)
	hear(0, 0, 0, 750)
	expect("at the close, with a third at a quarter", Room{0, 50, 150})
	p := s.offered(60)
	s.intake.offer(p, nil)
	s.intake.answer(p, nil, nil)
	expect("with a receipt that it has not counted", Room{0, 0, 90})
}

func TestBacklogThatDoesNotMoveOverrulesTheValidator(t *testing.T) {
	const claimed = 30_000
	s := newStage(t, policy.Policy{Period: 32 * time.Second})
	run := func(seconds, entered, cleared int) (rate float64) {
		for b := &s.checks.backlog; seconds > 0; seconds-- {
			b.entered, b.cleared, b.names = b.entered+entered, b.cleared+cleared, b.names+entered-cleared
			s.Tick(s.clock.Add(time.Second))
			s.SetCapacity(claimed)
		}
		return s.admission.perPeriod() / 32
	}
	if rate := run(20, 2000, 2000); rate != claimed {
		t.Errorf("while it keeps up, the rate is %v", rate)
	}
	if rate := run(12, 2000, 200); rate != 300 {
		t.Errorf("while it clears 200 a second, the rate is %v", rate)
	}
	s.checks.backlog.names = 0
	if rate := run(4, 0, 0); rate > 600 {
		t.Errorf("just after its backlog has lapsed, the rate is %v", rate)
	}
	if rate := run(64, 0, 0); rate != claimed {
		t.Errorf("two periods later, the rate is %v", rate)
	}
}
