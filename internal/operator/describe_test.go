package operator

import (
	"fmt"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

func TestAnOwnerGetsTheVerdictsThatAreOnlyOnDisk(t *testing.T) {
	log, parcel := logtest.New(t), mtc.Hash{1}
	p := log.Author.Policy
	var requests []*request.Request
	var lines []tally.Outcome
	for i := range 50 {
		no := lane.Objection{Operator: 3, Verdict: request.Refusal(request.DNS, 0, fmt.Sprint("reason ", i))}
		requests = append(requests, lanetest.Request(0, i))
		lines = append(lines, tally.Outcome{ID: requests[i].ID(p), State: tally.Rejected, Parcel: parcel, Position: i, Finding: tally.Finding{No: []lane.Objection{no}}})
	}
	list := tally.NewList(p, tally.Header{}, lines)
	s := &session{Operator: &Operator{store: log.Store, policy: p}}
	s.view.Store(&node.Summary{Policy: p})
	var err error
	s.wal, err = wal.Open(wal.Dir(t.TempDir()), wal.Skip)
	logtest.Must(t, err)
	defer s.wal.Close()
	d, f := describer{session: s}, finding{id: lines[7].ID, history: tally.History{list}.Abridged(p)}

	logtest.Must(t, s.wal.Commit([]wal.Entry{{Key: parcel, Data: message.Join(message.Parcel, lanetest.Parcel(0, 0, requests...))}}))
	if status, err := d.describe(f); err == nil {
		t.Errorf("without the page, it answers %+v", status)
	}
	logtest.Must(t, s.wal.Commit([]wal.Entry{{Key: list.PageNames[0], Data: message.Join(message.Page, list.Pages[0].Body)}}))
	if status, err := d.describe(f); err != nil || len(status.Verdicts) != 1 || status.Verdicts[0].Detail != "reason 7" {
		t.Errorf("got %+v, %v", status, err)
	}
}
