package node

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// rationedStage has a disk with room, and a validator that is never short of any.
func rationedStage(t *testing.T) (*stage, *ration.Ledger) {
	s, l := busyStage(t, 1000), ration.Open(nil)
	l.Turn(s.Policy, 0, 100e9)
	s.SetLoad(Load{Validator: s.admission.load.Validator, Challenges: line.ByDoor{2: 9, liar: 9}, Rations: l})
	return s, l
}

// sentBy returns a sound parcel of one request.
func (s *stage) sentBy(door int) *parcel {
	p := s.scouted(1)
	p.Sender = door
	return p
}

func spend(l *ration.Ledger, door int) {
	for piece := 1 << 30; piece > 0; piece /= 2 {
		l.Take(door, ration.Cost{Bytes: piece, Issues: true})
	}
}

func TestADoorThatHasSpentItsShareGetsOnlyRevocationsHeld(t *testing.T) {
	s, l := rationedStage(t)
	spend(l, liar)
	if _, held := s.hold(1, func() *parcel { return s.sentBy(liar) }); held != 0 || s.admission.roomFor(liar) != (line.Names{Requests: revokingRoom}) {
		t.Errorf("it has %d held, and is told of %+v", held, s.admission.roomFor(liar))
	}
	before, p := l.Left(2), s.sentBy(2)
	if _, held := s.hold(1, func() *parcel { return p }); held != 1 || s.admission.roomFor(2).Challenges == 0 {
		t.Error("another door is refused")
	}
	if paid := before - l.Left(2); paid != p.Lasting.Bytes || paid < ration.EvidenceSize {
		t.Errorf("it has paid %d bytes of %d", paid, p.Lasting.Bytes)
	}
	revoking := s.sentBy(liar)
	revoking.Lasting.Issues = false
	if _, held := s.hold(1, func() *parcel { return revoking }); held != 1 {
		t.Error("a revocation is refused")
	}
}

func TestKeysAreRefusedBeforeTheirReceipt(t *testing.T) {
	s, _ := rationedStage(t)
	listing := func() *parcel {
		p := s.sentBy(liar)
		p.Lasting = ration.Cost{Keys: ration.KeyRoom / 4}
		return p
	}
	if _, held := s.hold(9, listing); held != 4 {
		t.Errorf("%d quarters of a door's room for keys are held", held)
	}
}

func TestWhatOthersHoldIsValidatedAndPaidFor(t *testing.T) {
	s, l := rationedStage(t)
	spend(l, liar)
	before, p := l.Left(liar), s.sentBy(liar)
	s.checks.addHolders(p, only(2)|only(6)|only(liar))
	s.checks.examine()
	if paid := before - l.Left(liar); len(s.takeReady().Checks) != 1 || paid != p.Lasting.Bytes {
		t.Errorf("it is not validated, or its door has paid %d bytes", paid)
	}
}

func TestWhatOnlyLiarsHoldHasASmallShareOfItsOwn(t *testing.T) {
	s, l := rationedStage(t)
	named := l.Left(2)
	begun := func() bool {
		p := s.sentBy(2)
		tallied := make(lane.SlotSet, p.Slots[0]/64+1)
		tallied.Add(p.Slots[0])
		s.lanes.MarkTallied(tallied)
		s.carry.open = map[lane.Slot]lastOutcome{p.Slots[0]: {}}
		s.checks.want(p)
		s.checks.examine()
		return s.checks.at(p.Slots[0]) != nil
	}
	if !begun() {
		t.Error("it is not validated")
	}
	if spend(l, ration.Nobody); begun() || l.Left(2) != named {
		t.Error("it is validated past its share, or the door that it names pays")
	}
}

// After a restart, nothing shows who held a parcel of some batches ago. The last list may name another copy.
func TestAStrandedEntryIsValidatedForNothingButNotItsNeighbour(t *testing.T) {
	s, l := rationedStage(t)
	spend(l, ration.Nobody)
	p := s.scouted(2)
	tallied := make(lane.SlotSet, p.Slots[1]/64+1)
	tallied.Add(p.Slots[0])
	tallied.Add(p.Slots[1])
	s.lanes.MarkTallied(tallied)
	s.carry.open = map[lane.Slot]lastOutcome{p.Slots[0]: {included: true}, p.Slots[1]: {}}
	s.checks.wantAll()
	s.checks.examine()
	if checks := s.takeReady().Checks; len(checks) != 1 || checks[0].ID != p.IDs[0] || checks[0].Need() != Urgent {
		t.Errorf("it begins %d checks; want one that is urgent, of the entry", len(checks))
	}
}

func TestADoorSharesOutWhatAQuorumHasLeft(t *testing.T) {
	s, _ := rationedStage(t)
	for peer, left := range map[int]int64{2: 10, 3: 20, 4: 30, 6: -1 << 60, liar: -1 << 60} {
		h := message.Heartbeat{Long: true, Disk: left}
		s.Receive(peer, s.parse(message.Join(message.Status, h.Marshal())))
	}
	if left := s.Summary().Left; left.Bytes != 10 {
		t.Errorf("it has %+v", left)
	}
	if told := s.gossip.heartbeatFor(s.peers.find(2)).Disk; told != int64(s.lanes.rations.Left(2)) {
		t.Errorf("a peer is told of %d", told)
	}
}

// A liar offers large parcels as a door, and holds others in the names of honest doors.
func TestALiarHasOnlySoMuchWritten(t *testing.T) {
	const capacity = 3000
	s := newStage(t, policy.Policy{Capacity: capacity, Period: time.Minute})
	s.recover()
	serial := 0
	large := func(door int) *message.Message {
		serial++
		r := lanetest.Request(0, serial)
		r.Proof = make([]byte, request.MaxProofSize)
		body, _ := lane.Pack(door, 0, s.clock, []*request.Request{r})
		return s.parse(message.Join(message.Parcel, body))
	}
	written := func() (bytes int) {
		s.needsSync = true
		for _, w := range s.takeReady().Writes {
			bytes += len(w.Raw)
		}
		return bytes
	}
	for range capacity / 8 {
		s.Receive(liar, large(liar))
		s.Receive(liar, large(2))
	}
	if bytes := written(); bytes > capacity/3*1056 || bytes < capacity/4<<10 {
		t.Errorf("as a door it has %d bytes written", bytes)
	}
	var tip *lane.Record
	for range capacity / 8 {
		m := large(2)
		tip = lanetest.Record(s.Policy, tip, lane.Record{Operator: liar, Holds: []lane.ParcelRef{m.Body.(*message.Unpacked).Ref()}})
		s.Receive(liar, &message.Message{Body: tip})
		s.Receive(liar, m)
	}
	if bytes := written(); bytes > capacity*1056 || bytes < capacity/2<<10 {
		t.Errorf("by its lane it has %d bytes written", bytes)
	}
}

// A few addresses could otherwise have all that one door may offer, and close it.
func TestADoorSharesOutNoMoreThanItsQuota(t *testing.T) {
	s, _ := rationedStage(t)
	s.intake.taken[share{s.Self, 0}] = s.intake.quota(0) - 10
	if left := s.Summary().Left; left.Requests != 30 {
		t.Errorf("it has %+v", left)
	}
}
