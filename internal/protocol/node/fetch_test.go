package node

import (
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// honest is the one peer that has what the operator lacks.
const honest = 2

// give lets a peer have a record.
func (s *stage) give(peer int, c *lane.Record) {
	s.has[peer][c.Name] = message.Join(message.Record, c.Sign(s.Policy, lanetest.Unsigned))
}

// longLane gives the honest peer a lane of the liar's. Each record holds a parcel of its own, so many times.
func (s *stage) longLane(records, holds int) (tip *lane.Record) {
	for i := range records {
		body, _ := lane.Pack(liar, 0, time.UnixMicro(int64(i)), []*request.Request{lanetest.Request(0, 0)})
		raw := message.Join(message.Parcel, body)
		parcel := s.parse(raw).Body.(*message.Unpacked)
		tip = lanetest.Record(s.Policy, tip, lane.Record{Operator: liar, Holds: slices.Repeat([]lane.ParcelRef{parcel.Ref()}, holds)})
		s.has[honest][parcel.Name] = raw
		s.give(honest, tip)
	}
	return tip
}

// bait returns a lie: the liar answers each fetch of its records with one whose parent is the given name.
func (s *stage) bait(name mtc.Hash) func() {
	seq := 10
	return func() {
		parent := lanetest.Record(s.Policy, &lane.Record{Operator: liar, Seq: seq, Name: name}, lane.Record{})
		child := lanetest.Record(s.Policy, parent, lane.Record{})
		s.give(liar, parent)
		s.Receive(liar, &message.Message{Body: child})
		s.tips[liar], seq = []message.Tip{{Operator: liar, Name: child.Name}}, seq+3
	}
}

// drip returns a lie: the liar sends one true answer just before each timeout, for the last name that it was asked for.
func (s *stage) drip() func() {
	var next mtc.Hash
	var due time.Time
	return func() {
		if asked := s.fetched[liar]; len(asked) > 0 && s.has[honest][next] == nil {
			next, due = asked[0].Name, s.now.Add(firstRetry-3*repairInterval)
		}
		if raw := s.has[honest][next]; raw != nil && !s.now.Before(due) {
			m := s.parse(raw)
			s.Receive(liar, m)
			if next, due = (mtc.Hash{}), s.now.Add(firstRetry-2*repairInterval); m.Kind == message.Record {
				next = m.Body.(*lane.Record).Parent
			}
		}
	}
}

func (s *stage) reports(operator int, tips ...mtc.Hash) {
	s.Receive(operator, &message.Message{Body: &lane.Report{Operator: operator, Tips: tips}})
}

func TestLiarCannotPutOffAskingAnother(t *testing.T) {
	lies := map[string]func(*stage, *lane.Record) func(){
		"names the tip as a parent":    func(s *stage, tip *lane.Record) func() { return s.bait(tip.Name) },
		"names its parent as a parent": func(s *stage, tip *lane.Record) func() { return s.bait(tip.Parent) },
		"names a parcel as a parent":   func(s *stage, tip *lane.Record) func() { return s.bait(tip.Holds[0].Name) },
		"reports it first, and drips": func(s *stage, tip *lane.Record) func() {
			s.reports(liar, tip.Name)
			return s.drip()
		},
	}
	leads := map[string]func(*stage, *lane.Record){
		"reported": func(s *stage, tip *lane.Record) { s.reports(honest, tip.Name) },
		"gossiped": func(s *stage, tip *lane.Record) { s.tips[honest] = []message.Tip{{Operator: liar, Name: tip.Name}} },
		// The honest peer has voted for a cut with the liar's report, and names nothing.
		"unnamed": func(s *stage, tip *lane.Record) { s.reports(liar, tip.Name) },
	}
	for how, lie := range lies {
		for kind, lead := range leads {
			s := newStage(t, policy.Policy{Period: 2 * time.Second})
			tip := s.longLane(200, 1)
			tell := lie(s, tip)
			s.run(time.Second, tell)
			lead(s, tip)
			if s.run(4*time.Second, tell); s.lanes.Complete(tip.Name) == nil {
				t.Errorf("the liar %s, and the %s lane is not fetched", how, kind)
			}
		}
	}
}

func TestLaneOfRepeatedHoldsIsFetchedPromptly(t *testing.T) {
	s := newStage(t, policy.Policy{})
	tip := s.longLane(4000, lane.MaxHolds)
	s.reports(honest, tip.Name)
	if s.run(5*time.Second, nothing); s.lanes.Complete(tip.Name) == nil {
		t.Errorf("%d of the lane's 4000 parcels are here", len(s.lanes.parcels))
	}
}

func TestLiarsLaneLeavesRoomForItsSuppliersOwn(t *testing.T) {
	s := newStage(t, policy.Policy{})
	var endless *lane.Record
	for i := range 100 {
		endless = lanetest.Record(s.Policy, endless, lane.Record{Operator: 6, Holds: []lane.ParcelRef{{Name: numbered(i), Cost: 1000}}})
		s.Receive(6, &message.Message{Body: endless})
	}
	tip := s.longLane(10, 1)
	s.reports(honest, endless.Name, tip.Name)
	if s.run(2*time.Second, nothing); s.lanes.Complete(tip.Name) == nil {
		t.Error("the first lane of a report keeps the second from being fetched")
	}
}

func TestPeersShareTheWorkOfALaneThatAllHave(t *testing.T) {
	const records = 3000
	s := newStage(t, policy.Policy{})
	tip := s.longLane(records, 1)
	for peer := range s.has {
		s.has[peer], s.tips[peer] = s.has[honest], []message.Tip{{Operator: liar, Name: tip.Name}}
	}
	sent := map[message.Kind]int{}
	s.run(10*time.Second, func() {
		for _, m := range s.answers {
			sent[m.Kind]++
		}
	})
	if s.lanes.Complete(tip.Name) == nil || sent[message.Parcel] != records || sent[message.Record] > (s.Policy.Faults()+1)*records {
		t.Errorf("for %d records and parcels, the peers sent %d and %d", records, sent[message.Record], sent[message.Parcel])
	}
}

// A peer answers in order and slowly, as it does for an operator that is short of CPU.
func TestWhatIsInLineIsNotAskedForAgain(t *testing.T) {
	const records, eachStep = 100, 5
	for how, lost := range map[string]int{"nothing is lost": -1, "an ask is lost": 1} {
		s := newStage(t, policy.Policy{})
		tips := []*lane.Record{s.longLane(records, 1)}
		for operator := honest; operator < liar; operator++ {
			var tip *lane.Record
			for range records {
				tip = lanetest.Record(s.Policy, tip, lane.Record{Operator: operator})
				s.give(honest, tip)
			}
			tips = append(tips, tip)
		}
		for _, tip := range tips {
			s.tips[honest] = append(s.tips[honest], message.Tip{Operator: tip.Operator, Name: tip.Name})
		}
		has, asks, sent := s.has[honest], 0, 0
		s.has[honest] = nil // The stage would answer at once.
		var line []*message.Message
		s.run(15*time.Second, func() {
			for _, wanted := range s.fetched[honest] {
				for name, left := wanted.Name, wanted.Ancestors; left >= 0 && has[name] != nil && asks != lost; left-- {
					m := s.parse(has[name])
					line, name, sent = append(line, m), mtc.Hash{}, sent+1
					if c, ok := m.Body.(*lane.Record); ok {
						name = c.Parent
					}
				}
				asks++
			}
			n := min(eachStep, len(line))
			for _, m := range line[:n] {
				s.Receive(honest, m)
			}
			line = line[n:]
		})
		if sent != len(has) {
			t.Errorf("%s: the peer was asked for %d records and parcels, and has %d", how, sent, len(has))
		}
		for _, tip := range tips {
			if s.lanes.Complete(tip.Name) == nil {
				t.Errorf("%s: operator %d's lane is not complete", how, tip.Operator)
			}
		}
	}
}

func TestARepeatedAnswerKeepsNoWantForEver(t *testing.T) {
	s := newStage(t, policy.Policy{})
	s.recover()
	p, anchor := s.peers.find(liar), mtc.Hash{1}
	s.fetcher.pass(func() {
		for _, name := range []mtc.Hash{anchor, {2}} {
			s.fetcher.fetchParcel(lead{from: p, named: true}, name)
		}
	})
	s.run(time.Minute, func() {
		s.fetcher.answered(liar, anchor)
		s.fetcher.suspect = true
	})
	if len(p.parcels) > 0 {
		t.Errorf("it keeps %d wants that nothing needs", len(p.parcels))
	}
}
