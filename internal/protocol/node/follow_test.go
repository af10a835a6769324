package node

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// junk has the liar's lane hold parcels of one request with two names, which name a sender.
func (s *stage) junk(sender, count int) (parcels []*message.Message, tip *lane.Record) {
	for i := range count {
		r := lanetest.Request(0, i)
		r.Names = append(r.Names, "z.test")
		body, _ := lane.Pack(sender, 0, time.UnixMicro(0), []*request.Request{r})
		parcels = append(parcels, s.parse(message.Join(message.Parcel, body)))
	}
	for some := range slices.Chunk(parcels, lane.MaxHolds) {
		c := lane.Record{Operator: liar}
		for _, m := range some {
			c.Holds = append(c.Holds, m.Body.(*message.Unpacked).Ref())
		}
		tip = lanetest.Record(s.Policy, tip, c)
		s.Receive(liar, &message.Message{Body: tip})
	}
	return parcels, tip
}

func TestALiarsLaneDoesNotFillTheBatch(t *testing.T) {
	s := newStage(t, policy.Policy{Capacity: 30})
	parcels, tip := s.junk(liar, 30)
	for _, m := range parcels {
		s.Receive(liar, m)
	}
	if offered := s.intake.offered(0); offered != s.intake.quota(0) || s.lanes.Complete(tip.Name) == nil {
		t.Errorf("one door has %d of a batch of 30, and %d of its parcels are here", offered, len(s.lanes.parcels))
	}
}

func TestAnAnswerIsNoOffer(t *testing.T) {
	s := newStage(t, policy.Policy{Capacity: 30, Period: 2 * time.Second})
	parcels, tip := s.junk(honest, 5)
	for _, m := range parcels {
		s.has[honest][m.Body.(*message.Unpacked).Name] = m.Raw
	}
	s.tips[honest] = []message.Tip{{Operator: liar, Name: tip.Name}}
	s.run(time.Second, nothing)
	if s.lanes.Complete(tip.Name) == nil || s.intake.offered(0) > 0 || len(s.intake.asked) > 0 {
		t.Errorf("a door that passed on a liar's parcels is charged %d, and said to ask for %d holds", s.intake.offered(0), len(s.intake.asked))
	}
	s.Receive(honest, &message.Message{Body: message.Asking{tip.Holds[0].Name}})
	if len(s.intake.asked) != 1 {
		t.Error("its reminder asks for no hold")
	}
}

func TestALiarsParcelsAreShelved(t *testing.T) {
	const room, count = 10, 100
	for _, sender := range []int{liar, honest} {
		s := newStage(t, policy.Policy{Capacity: room * deskShare})
		parcels, _ := s.junk(sender, count)
		for _, m := range parcels {
			s.Receive(liar, m)
			s.ready.Writes = nil // They are synced.
		}
		for _, task := range s.takeReady().Tasks { // The proofs of its own offers
			s.Done(task, nil)
		}
		whole := 0
		for _, p := range s.lanes.parcels {
			if p.requests != nil || p.Contents() != nil {
				whole++
			}
			if p.weight(0) != 2 {
				t.Fatalf("a request of two names weighs %d", p.weight(0))
			}
		}
		if len(s.lanes.parcels) != count || whole > room {
			t.Errorf("%d of %d parcels that name operator %d are whole in memory", whole, len(s.lanes.parcels), sender)
		}
	}
}

func TestAParcelIsShelvedOnlyOnceItIsOnDisk(t *testing.T) {
	s := newStage(t, policy.Policy{Capacity: deskShare})
	parcels, _ := s.junk(honest, 10)
	for _, m := range parcels {
		s.Receive(liar, m)
	}
	if slices.ContainsFunc(s.lanes.Parcels(), func(p *lane.Parcel) bool { return p.Contents() == nil }) {
		t.Error("a tally could look for a parcel on disk before it is written")
	}
}

func TestOneDoorsProofsWaitForEachOther(t *testing.T) {
	s := newStage(t, policy.Policy{})
	flood, _ := s.junk(liar, 3*maxVetting)
	for _, m := range flood {
		s.Receive(liar, m)
	}
	offer, _ := s.junk(honest, 1)
	s.Receive(honest, offer[0])
	tasks := s.takeReady().Tasks
	tasks = slices.DeleteFunc(tasks, func(task Task) bool { _, proves := task.(*Prove); return !proves })
	if len(tasks) != maxVetting+1 {
		t.Fatalf("an honest door's offer is behind %d of the liar's", len(tasks)-1)
	}
	for ; len(tasks) > 0; tasks = s.takeReady().Tasks {
		for _, task := range tasks {
			s.Done(task, nil)
		}
	}
	for _, p := range s.lanes.parcels {
		if p.proofs != sound {
			t.Fatal("an offer never gets its turn")
		}
	}
}

// tinyLane returns the memory of a full lane in parcels of one request, which all come after its records.
func tinyLane(t *testing.T) uint64 {
	const sample = 10_000
	s := newStage(t, policy.Policy{})
	heap := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	before := heap()
	parcels, _ := s.junk(honest, sample)
	for _, m := range parcels {
		s.Receive(liar, m)
	}
	s.ready.Writes = nil
	for _, p := range s.lanes.parcels {
		s.lanes.shelve(p)
	}
	defer runtime.KeepAlive(s)
	return (heap() - before) * s.Policy.Capacity / sample
}

func TestParcelsThatHaveComeTakeNoRoomAsAwaited(t *testing.T) {
	if full := tinyLane(t); full > 820<<20 {
		t.Errorf("a full lane would take %d MiB", full>>20)
	}
}

// The cap counts requests, and each in a parcel of its own takes far more than its verdicts.
func TestALaneOfTinyParcelsFitsItsMemory(t *testing.T) {
	const promised = 265 << 20
	var failure error
	if full := tinyLane(t); full > promised {
		failure = fmt.Errorf("a full lane would take %d MiB", full>>20)
	}
	knownbug.Shows(t, failure)
}

// The liar has given each honest operator another fork.
func TestKnownBugEachReportedForkHasACapOfItsOwn(t *testing.T) {
	const capacity = 20
	s := newStage(t, policy.Policy{Capacity: capacity, Period: time.Minute})
	for reporter := 2; reporter < liar; reporter++ {
		s.Receive(reporter, &message.Message{Body: &lane.Report{Operator: reporter, Tips: []mtc.Hash{s.chain(reporter, capacity).Name}}})
		s.has[reporter] = s.has[liar]
	}
	s.run(time.Minute+10*time.Second, nothing)
	taken := 0
	for name := range s.has[liar] {
		if s.lanes.Has(name) {
			taken++
		}
	}
	var failure error
	if taken > 2*capacity {
		failure = fmt.Errorf("the operator took %d holds into a lane with room for %d", taken, capacity)
	}
	knownbug.Shows(t, failure)
}
