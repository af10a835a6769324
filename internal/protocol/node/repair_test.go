package node

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// chain gives the liar a fork of its first lane, and returns the tip.
func (s *stage) chain(fork, length int) (tip *lane.Record) {
	for range length {
		tip = lanetest.Record(s.Policy, tip, lane.Record{Operator: liar, Holds: []lane.ParcelRef{{Name: numbered(fork), Cost: 1}}})
		s.has[liar][tip.Name] = message.Join(message.Record, tip.Sign(s.Policy, lanetest.Unsigned))
	}
	return tip
}

func numbered(i int) (name mtc.Hash) {
	binary.BigEndian.PutUint64(name[:], uint64(i+1))
	return name
}

func TestLiarCannotKeepAnOperatorFromCatchingUp(t *testing.T) {
	for how, lie := range map[string]func(*stage, mtc.Hash){
		"as a tip":    func(s *stage, name mtc.Hash) { s.tips[liar] = []message.Tip{{Operator: liar, Name: name}} },
		"as a parent": func(s *stage, name mtc.Hash) { s.bait(name)() },
		"as a parcel": func(s *stage, name mtc.Hash) {
			s.Receive(liar, &message.Message{Body: message.Asking{name}})
		},
	} {
		s := newStage(t, policy.Policy{})
		var w *window.Window
		var list mtc.Hash
		for batch := range uint64(2) {
			l := tally.Empty(s.Policy, batch, list, mtc.Edge{})
			list, w = l.Name, window.Next(s.Policy, w, mtc.Subtree{Hash: mtc.Root(nil)}, mtc.Edge{}, mtc.Hash{}, l.Name)
			for honest := 2; honest < liar; honest++ {
				s.has[honest][list] = message.Join(message.Header, l.Marshal())
			}
		}
		s.run(5*time.Second, func() { lie(s, list) })
		s.Receive(2, &message.Message{Body: &window.Signed{Window: w}})
		if s.run(time.Minute, func() { lie(s, list) }); s.signer.next() != 2 {
			t.Errorf("a liar names the outcome list %s, and the operator stays at batch %d", how, s.signer.next())
		}
	}
}

func TestRemindersOfNoParcelLeaveNothingBehind(t *testing.T) {
	s, serial, fetched := newStage(t, policy.Policy{}), 0, 0
	s.run(2*firstRetry, func() {
		fetched += len(s.fetched[liar])
		for range 10 {
			names := make(message.Asking, message.MaxNames)
			for i := range names {
				names[i], serial = numbered(serial), serial+1
			}
			s.Receive(liar, &message.Message{Body: names})
		}
	})
	wants := len(s.fetcher.claims) + len(s.fetcher.rounds) + len(s.peers.find(liar).parcels)
	if wants > 0 || fetched == 0 || fetched > 2*message.MaxNames {
		t.Errorf("reminders of %d parcels left %d wants, and %d were fetched", serial, wants, fetched)
	}
}

func TestReportPassesTheCapByOneChain(t *testing.T) {
	const capacity = 20
	s := newStage(t, policy.Policy{Capacity: capacity})
	report := &lane.Report{Operator: liar}
	for fork := range 2 * len(s.Policy.Operators) {
		report.Tips = append(report.Tips, s.chain(fork, capacity).Name)
	}
	s.Receive(liar, &message.Message{Body: report})
	s.run(10*time.Second, nothing)
	taken := 0
	for name := range s.has[liar] {
		if s.lanes.Has(name) {
			taken++
		}
	}
	if taken > 2*capacity {
		t.Errorf("the operator took %d holds into a lane with room for %d", taken, capacity)
	}
}

func TestLongGapDelaysOnlyThePeerThatNamesIt(t *testing.T) {
	s := newStage(t, policy.Policy{})
	var tip *lane.Record
	for i := range 4000 {
		c := lane.Record{Operator: liar, Holds: make([]lane.ParcelRef, lane.MaxHolds)}
		for j := range c.Holds {
			c.Holds[j] = lane.ParcelRef{Name: numbered(i*lane.MaxHolds + j), Cost: 1}
		}
		tip = lanetest.Record(s.Policy, tip, c)
		s.Receive(liar, &message.Message{Body: tip})
	}
	s.tips[liar] = []message.Tip{{Operator: liar, Name: tip.Name}}
	s.run(5*time.Second, nothing)

	for i := range 5 {
		lost := lanetest.Record(s.Policy, nil, lane.Record{Operator: 2 + i})
		s.has[lost.Operator][lost.Name] = message.Join(message.Record, lost.Sign(s.Policy, lanetest.Unsigned))
		s.Receive(lost.Operator, &message.Message{Body: &lane.Report{Operator: lost.Operator, Tips: []mtc.Hash{lost.Name}}})
		if s.run(reportGrace+2*repairInterval, nothing); !s.lanes.Has(lost.Name) {
			t.Fatalf("what operator %d has reported is not fetched in time", lost.Operator)
		}
	}
}
