package node

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// liars takes any signature of operators 6 and 7 as good, and any report.
type liars struct{ reports bool }

func (v liars) Signed(_ *policy.Policy, operator int, _, _ []byte) bool {
	return v.reports || operator >= liar-1
}
func (liars) Cosigned(_ *policy.Policy, _ *window.Window, s window.Signature) bool {
	return s.Operator >= liar-1
}

// FuzzLiars plays two liars' messages through a close. They always get their
// records into the cut, so that the tally reads them. The node must neither
// panic nor fail, and nothing of theirs may be included.
func FuzzLiars(f *testing.F) {
	p, keys := policytest.New(policy.Policy{Period: 2 * time.Second, Capacity: 30}, 7)
	body, _ := lane.Pack(liar, 0, p.Start, []*request.Request{lanetest.Request(0, 0), lanetest.Request(0, 1)})
	parcel := lanetest.Parse(p, body)
	record := &lane.Record{
		Operator: liar, Holds: []lane.ParcelRef{parcel.Ref()}, Yes: parcel.IDs[:1],
		No: []lane.Refusal{{ID: parcel.IDs[1], Verdict: request.Verdict{Problem: request.DNS, Detail: "no"}}},
	}
	vote := &agree.Vote{Operator: liar, Round: 1, Signature: lanetest.Unsigned(nil)}
	proposal := &agree.Proposal{Operator: liar, Round: 6, ValidRound: 1, Signature: vote.Signature}
	for _, other := range [][]byte{
		message.Join(message.Votes, agree.Votes{vote}.Marshal()),
		message.Join(message.Proposal, proposal.Marshal()),
		message.Join(message.Cut, lanetest.Cut(0, 3, 4, 5, 6, 7).Marshal()),
		message.Join(message.Ask, message.Asking{parcel.Name}.Marshal()),
		message.Join(message.Fetch, message.Fetching{{Name: parcel.Name, Ancestors: 2}}.Marshal()),
		message.Join(message.Status, (&message.Heartbeat{Height: 1, Tips: []message.Tip{{Operator: liar}}}).Marshal()),
	} {
		f.Add(message.Join(message.Parcel, body), message.Join(message.Record, record.Sign(p, lanetest.Unsigned)), other)
	}
	f.Fuzz(func(t *testing.T, a, b, c []byte) {
		s := stageOf(t, p, message.NewKeyring(1, keys[0]))
		s.recover()
		s.run(p.Period/2, nothing)
		for _, raw := range [][]byte{a, b, c} {
			kind, _, _ := message.Split(raw)
			if m, err := message.Decode(p, liars{reports: kind == message.Cut}, raw); err == nil {
				s.Receive(liar, m)
			}
		}
		for reporter := liar; reporter > 2; reporter-- {
			report := &lane.Report{Operator: reporter, Signature: lanetest.Unsigned(nil)}
			for _, tip := range s.lanes.Tips(0, 0) {
				report.Tips = append(report.Tips, tip.Name)
			}
			s.Receive(reporter, &message.Message{Body: report})
		}
		s.run(p.Period, nothing)
		for _, c := range s.closer.candidates {
			if c.result != nil && c.result.Window.Head().Size() > 0 {
				t.Errorf("two liars have put %d entries in the log", c.result.Window.Head().Size())
			}
		}
	})
}
