package node

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/line"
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

func (s *stage) setSockets(sockets int) {
	s.SetLoad(Load{Validator: line.Validator{Sound: sockets > 0, Sockets: sockets}})
}

// scouted returns a sound parcel that operator 1 checks at once.
func (s *stage) scouted(requests int) *parcel {
	for {
		if p := s.offered(requests); s.checks.turns.turnAt(p) == scout {
			p.proofs = sound
			return p
		}
	}
}

// busyStage has a period of a minute, and a floor of as many names as sockets.
func busyStage(t *testing.T, sockets int) *stage {
	s := newStage(t, policy.Policy{Period: time.Minute})
	s.recover()
	s.setSockets(sockets)
	s.run(repairInterval, nothing)
	return s
}

// hold asks for holds of parcels, and returns the checks that begin and the requests that are held.
func (s *stage) hold(parcels int, next func() *parcel) (checks []*Check, held int) {
	var asked []*parcel
	for range parcels {
		asked = append(asked, next())
		s.intake.ask(asked[len(asked)-1])
	}
	s.writer.flush()
	for _, p := range asked {
		if p.heldTo > 0 {
			held += len(p.IDs)
		}
	}
	return s.takeReady().Checks, held
}

func TestHoldsFollowTheNamesThatStart(t *testing.T) {
	s := busyStage(t, 20)
	one := func() *parcel { return s.scouted(1) }
	checks, held := s.hold(100, one)
	if held != 20 {
		t.Fatalf("an idle operator holds %d, want its floor", held)
	}
	for _, c := range checks[:15] {
		s.Started(c)
	}
	if _, held = s.hold(100, one); held != 30 {
		t.Errorf("after 15 starts it holds %d more, want twice as many", held)
	}
	s.Tick(s.clock.Add(line.HoldSpan(s.Policy.Period) + time.Second))
	if room := s.checks.backlog.room(checks[0].door()); room != 20-35 {
		t.Errorf("a span later, with no more starts, it has room for %d", room)
	}
}

func TestPaceOutlastsARestInAFullBatch(t *testing.T) {
	const floor = 20
	for name, c := range map[string]struct {
		doors, cost int // of what each has sent
		waiting     int // names that never start
		done        int // that count as the next batch opens
	}{
		"full":             {doors: 7, cost: 142, done: floor},
		"one door's share": {doors: 1, cost: 333, done: floor},
		"not full":         {doors: 7, cost: 100},
		"stalled":          {doors: 7, cost: 142, waiting: floor},
	} {
		s := newStage(t, policy.Policy{Period: time.Minute, Capacity: 1000})
		s.recover()
		s.setSockets(floor)
		s.run(repairInterval, nothing)
		one := func() *parcel { return s.scouted(1) }
		checks, _ := s.hold(floor, one)
		for _, c := range checks {
			s.Started(c)
		}
		s.hold(c.waiting, one)
		for door := 1; door <= c.doors; door++ {
			s.intake.taken[share{door, 0}] = uint64(c.cost)
		}
		s.run(s.Policy.Close(0).Sub(s.clock), nothing)
		if started, _ := s.checks.backlog.done(); started != c.done {
			t.Errorf("%s: as the next batch opens, %d starts count, want %d", name, started, c.done)
		}
		s.run(line.HoldSpan(s.Policy.Period)+time.Second, nothing)
		if started, _ := s.checks.backlog.done(); started != 0 {
			t.Errorf("%s: a span later, %d starts count", name, started)
		}
	}
}

func TestFloorFollowsTheTimeThatARequestHas(t *testing.T) {
	s := newStage(t, policy.Policy{Period: 10 * time.Second})
	s.setSockets(1000)
	for untilClose, want := range map[time.Duration]int{10 * time.Second: 320, time.Millisecond: 160} {
		s.Tick(s.Policy.Close(1).Add(-untilClose))
		if room := s.checks.backlog.room(2); room != want {
			t.Errorf("%v before the close, an idle operator has room for %d, want %d", untilClose, room, want)
		}
	}
}

func TestOneDoorCannotTakeAllTheRoom(t *testing.T) {
	s := busyStage(t, 140)
	checks, held := s.hold(200, func() *parcel { return s.scouted(1) })
	door := checks[0].door()
	if own, others := s.checks.backlog.room(door), s.checks.backlog.room(door%7+1); held != 140 || own > 0 || others <= 0 {
		t.Errorf("with %d of a door's held, it has room for %d and another for %d", held, own, others)
	}
}

func (c *Check) door() int { return int(c.sender) }

func TestImpairedOperatorHoldsLittle(t *testing.T) {
	s := busyStage(t, 0)
	one := func() *parcel { return s.scouted(1) }
	checks, held := s.hold(100, one)
	for _, c := range checks {
		s.Started(c)
		s.Verdict(c, request.Verdict{Problem: request.ServerInternal})
	}
	if _, more := s.hold(100, one); held != 16 || more != 16 {
		t.Errorf("it holds %d, and %d once those have failed", held, more)
	}
}

func TestNamesWithoutVerdictsAreCapped(t *testing.T) {
	s := busyStage(t, 20)
	large := func() *parcel {
		p := s.scouted(1)
		p.requests[0].Names = make([]string, 10)
		return p
	}
	var all []*Check
	for range 20 { // Each first name starts, and its site is slow to answer.
		checks, _ := s.hold(10, large)
		for _, c := range checks {
			s.Started(c)
		}
		all = append(all, checks...)
	}
	if len(all) != 8 {
		t.Fatalf("%d requests of ten names are held, want four floors of names", len(all))
	}
	s.Verdict(all[0], request.Verdict{Problem: request.Unauthorized, Final: true})
	if _, held := s.hold(10, large); held != 2 {
		t.Errorf("after a verdict %d more are held, want 2", held)
	}
}

func TestFinalizedOrderNeedsNoRoom(t *testing.T) {
	s := busyStage(t, 20)
	s.hold(100, func() *parcel { return s.scouted(1) })
	_, held := s.hold(1, func() *parcel {
		p := s.scouted(1)
		p.requests[0].Method = request.ACME
		return p
	})
	if held != 1 {
		t.Error("a full operator does not hold it")
	}
}

func TestHoldsFollowTheFifthValidator(t *testing.T) {
	s := busyStage(t, 20)
	p := s.scouted(20)
	checks, _ := s.hold(1, func() *parcel { return p })
	say := func(operator int, yes []request.ID) {
		record := lane.Record{Operator: operator, Holds: []lane.ParcelRef{p.Ref()}, Yes: yes}
		s.Receive(operator, &message.Message{Body: lanetest.Record(s.Policy, nil, record)})
	}
	for operator := 2; operator <= 4; operator++ {
		say(operator, p.IDs)
	}
	for _, c := range checks {
		s.Verdict(c, request.Verdict{})
	}
	s.writer.flush()
	if b := s.checks.backlog; b.all.open != 20 || b.settled.Sum(s.now) != 0 {
		t.Errorf("with four yeses, %d are open and %d settled", b.all.open, b.settled.Sum(s.now))
	}
	expect := func(when string, want int) {
		t.Helper()
		if room := s.checks.backlog.room(p.Sender); room != want {
			t.Errorf("%s: room for %d, want %d", when, room, want)
		}
	}
	s.run(line.HoldSpan(s.Policy.Period)-time.Second, nothing)
	expect("within a span of its yeses", 20)
	s.run(2*time.Second, nothing)
	expect("while only four have given verdicts", 0)
	say(5, p.IDs[:5])
	expect("when a fifth has given some", 5)
}

func TestLateHoldNeedsTimeOrVerdicts(t *testing.T) {
	s := newStage(t, policy.Policy{})
	s.setSockets(1)
	lapses, passes := s.offered(1), s.offered(1)
	write := func(c lane.Record) { s.Receive(c.Operator, &message.Message{Body: lanetest.Record(s.Policy, nil, c)}) }
	expect := func(when string, lane uint64, p *parcel, want bool) {
		t.Helper()
		if got := s.admission.admit(p, lane, &ledger{}); got != want {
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

func TestDoorHasTheRoomOfAQuorum(t *testing.T) {
	s := newStage(t, policy.Policy{})
	load := Load{Validator: line.Validator{Sound: true, Sockets: 1000}, Challenges: line.ByDoor{1: 60}}
	s.SetLoad(load)
	hear := func(from int, h message.Heartbeat) { s.Receive(from, &message.Message{Body: &h}) }
	hearRoom := func(from, requests, challenges int) {
		h := message.Heartbeat{Long: true, Challenges: uint32(challenges)}
		h.SetRoom(requests)
		hear(from, h)
	}
	expect := func(when string, want line.Names) {
		t.Helper()
		if got := s.admission.credit(1000).Names; got != want {
			t.Errorf("%s: the credit is %+v, want %+v", when, got, want)
		}
	}
	hearRoom(2, 1<<30, 1<<30)
	hearRoom(3, 1<<30, 1<<30)
	hearRoom(4, 300, 30)
	expect("with four up", line.Names{})
	hearRoom(5, 90, 900)
	hearRoom(6, 0, 0)
	expect("with two that claim much", line.Names{Requests: 30, Challenges: 10})
	load.Arrived = line.Names{Requests: 30, Challenges: 10}
	s.SetLoad(load)
	expect("once that has arrived, and before more heartbeats", line.Names{Requests: 30, Challenges: 10})
	hear(7, message.Heartbeat{Capacity: 1000, Backlog: 350})
	expect("with an earlier release", line.Names{Requests: 80, Challenges: 30})
}

func TestDoorHasTheSocketsOfAQuorum(t *testing.T) {
	s := newStage(t, policy.Policy{})
	s.SetLoad(Load{Visits: line.Sockets{All: 800, Wanted: 700}, Trying: line.ByDoor{1: 350, 2: 350}, Arrived: line.Names{Requests: 1, Challenges: 2}})
	for from, fit := range map[int]line.ByStanding{2: {1 << 24, 1 << 24, 1 << 24}, 3: {}, 4: {60, 600, 30}, 5: {90, 900, 30}} {
		s.Receive(from, &message.Message{Body: &message.Heartbeat{Long: true, Fit: fit}})
	}
	s.Receive(6, &message.Message{Body: &message.Heartbeat{}})
	if got, want := s.admission.credit(0).Fit, (line.ByStanding{23, 103, 3}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
	p := s.peers.find(2)
	p.heartbeat.Stamp.Boot = message.NewBoot(7)
	if got := s.parse(message.Join(message.Status, s.gossip.heartbeatFor(p).Marshal())).Body.(*message.Heartbeat).Fit; got != (line.ByStanding{100, 300, 0}) {
		t.Errorf("its heartbeat has %v", got)
	}
}

func TestLyingDoorsSilentSitesCloseNoOtherDoor(t *testing.T) {
	s := busyStage(t, 20)
	s.SetLoad(Load{Visits: line.Sockets{All: 11_200, Wanted: 60_000}, Trying: line.ByDoor{3: 500, 7: 30_000}})
	s.checks.backlog.add(6, work{open: 30_000})
	for door, want := range map[int]line.ByStanding{2: {800, 1000, 400}, 3: {300, 500, 0}, 6: {}, 7: {}} {
		if got := s.gossip.heartbeatFor(s.peers.find(door)).Fit; got != want {
			t.Errorf("door %d is told of sockets for %v, want %v", door, got, want)
		}
	}
}

func TestEarlierReleaseGetsNoLongHeartbeat(t *testing.T) {
	s := busyStage(t, 20)
	for boot, want := range map[uint64]bool{0: false, 7: false, message.NewBoot(7): true} {
		p := s.peers.find(2)
		p.heartbeat = &message.Heartbeat{Stamp: message.Stamp{Boot: boot}}
		got := s.parse(message.Join(message.Status, s.gossip.heartbeatFor(p).Marshal())).Body.(*message.Heartbeat)
		if got.Long != want || got.Room() != 20 {
			t.Errorf("boot %d: got %+v", boot, got)
		}
	}
}

func TestAnOperatorThatCanStoreNoYesIsNotCountedOn(t *testing.T) {
	s := busyStage(t, 20)
	s.peers.find(2).heartbeat = &message.Heartbeat{Stamp: message.Stamp{Boot: message.NewBoot(7)}}
	s.SetLoad(Load{DiskFails: true})
	s.Receive(2, s.parse(message.Join(message.Status, s.gossip.heartbeatFor(s.peers.find(2)).Marshal())))
	s.Receive(3, &message.Message{Body: &message.Heartbeat{Recovering: true}})
	if up, want := s.Summary().Up, only(3).With(4).With(5).With(6).With(7); up != want {
		t.Errorf("%v are up, want %v", up, want)
	}
	if _, held := s.hold(1, func() *parcel { return s.scouted(1) }); held > 0 || s.admission.roomFor(2) != (line.Names{}) {
		t.Errorf("it holds %d, and tells of room for %v", held, s.admission.roomFor(2))
	}
}

func TestAnOperatorHoldsOnlyWhatItCanApprove(t *testing.T) {
	for name, c := range map[string]struct {
		fault                        Load
		challenge, order, revocation bool // is held
	}{
		"none":     {challenge: true, order: true, revocation: true},
		"resolver": {fault: Load{CannotVisit: true}, order: true, revocation: true},
		"lists":    {fault: Load{LacksLists: true}, revocation: true},
		"disk":     {fault: Load{DiskFails: true}},
	} {
		s := busyStage(t, 20)
		c.fault.Validator, c.fault.Challenges = s.admission.load.Validator, line.ByDoor{2: 9}
		s.SetLoad(c.fault)
		holds := func(change func(*parcel)) bool {
			p := s.scouted(1)
			change(p)
			_, held := s.hold(1, func() *parcel { return p })
			return held > 0
		}
		unvisited := func(p *parcel) { p.requests[0].Method = request.ACME }
		challenge, order := holds(func(*parcel) {}), holds(unvisited)
		begun := holds(func(p *parcel) {
			s.checks.addHolders(p, only(2)|only(3)|only(4))
			s.checks.examine()
		})
		revocation := holds(func(p *parcel) { unvisited(p); p.Lasting.Issues = false })
		if challenge != c.challenge || begun != c.challenge || order != c.order || revocation != c.revocation {
			t.Errorf("%s: it holds a challenge: %t, one that others hold: %t, an order: %t, a revocation: %t", name, challenge, begun, order, revocation)
		}
		room, counted := s.admission.roomFor(2), !s.gossip.heartbeatFor(s.peers.find(2)).DiskFails
		if (room != line.Names{}) != c.challenge || counted != c.order {
			t.Errorf("%s: it tells of room for %v, and lets doors count on its passes: %t", name, room, counted)
		}
	}
}
