package node

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A flood fills the i'th place of a liar's record.
type flood func(c *lane.Record, i int)

func madeUp(i int) (id request.ID) {
	binary.BigEndian.PutUint64(id[len(id)-8:], uint64(i))
	return id
}

func yesToStrangers(c *lane.Record, i int) { c.Yes = append(c.Yes, madeUp(i)) }

func longNoes(id func(int) int) flood {
	return func(c *lane.Record, i int) {
		no := request.Verdict{Problem: request.Connection, Detail: fmt.Sprintf("%0*d", request.MaxDetailSize, i)}
		c.No = append(c.No, lane.Refusal{ID: madeUp(id(i)), Verdict: no})
	}
}

// pour sends a lane of full records, and returns its tip and how many were taken.
func (s *stage) pour(records int, fill flood) (tip *lane.Record, taken int) {
	for r := range records {
		c := lane.Record{Operator: liar}
		for i := range lane.MaxVerdicts {
			fill(&c, r*lane.MaxVerdicts+i)
		}
		tip = lanetest.Record(s.Policy, tip, c)
		if s.Receive(liar, &message.Message{Body: tip}); s.lanes.Has(tip.Name) {
			taken++
		}
	}
	return tip, taken
}

func TestVerdictsOnNoRequestAreTakenOnlyForAClose(t *testing.T) {
	s := newStage(t, policy.Policy{Capacity: lane.MaxVerdicts, Period: time.Minute})
	if _, taken := s.pour(20, yesToStrangers); taken != 3 {
		t.Fatalf("%d records were taken, want twice the capacity and one more", taken)
	}
	tip := lanetest.Record(s.Policy, nil, lane.Record{Operator: liar, Yes: []request.ID{{1}}})
	s.has[2][tip.Name] = message.Join(message.Record, tip.Sign(s.Policy, lanetest.Unsigned))
	s.Receive(2, &message.Message{Body: &lane.Report{Operator: 2, Tips: []mtc.Hash{tip.Name}}})
	if s.run(time.Minute-time.Second, nothing); s.lanes.Has(tip.Name) {
		t.Error("an early report brings in more")
	}
	if s.run(10*time.Second, nothing); !s.lanes.Has(tip.Name) {
		t.Error("the fork that an honest operator reports is not taken at the close")
	}
}

// BenchmarkFlood reports the memory that one lane's flood takes, at the default capacity.
func BenchmarkFlood(b *testing.B) {
	floods := map[string]flood{
		"yes to strangers":   yesToStrangers,
		"no to strangers":    longNoes(func(i int) int { return i }),
		"no to one, forever": longNoes(func(int) int { return 0 }),
	}
	for name, fill := range floods {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				s := newStage(b, policy.Policy{})
				s.pour(1100, fill)
				var stats runtime.MemStats
				runtime.GC()
				runtime.GC() // Details are interned, and go only at the second.
				runtime.ReadMemStats(&stats)
				b.ReportMetric(float64(stats.HeapAlloc)/(1<<20), "MiB")
				runtime.KeepAlive(s)
			}
		})
	}
}
