package tally_test

import (
	"bytes"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

func TestHistoryCoversEachRequestsOwnLifetime(t *testing.T) {
	p, _ := policytest.New(policy.Policy{Lifetime: 3}, 7)
	for batch := range uint64(40) {
		if lifetime, ok := map[uint64]uint64{8: 7, 18: 3, 20: 5}[batch]; ok {
			var err error
			if p, err = p.Amend(policytest.Amendment(p, func(next *policy.Policy) { next.Lifetime = lifetime }), batch); err != nil {
				t.Fatal(err)
			}
		}
		want := uint64(0)
		for want+p.At(want).Lifetime+1 < batch {
			want++
		}
		if got := tally.FirstKept(p, batch); got != want {
			t.Errorf("with batch %d, the first list kept is %d, want %d", batch, got, want)
		}
	}
}

func FuzzParseList(f *testing.F) {
	p, _ := policytest.New(policy.Policy{}, 4)
	no := tally.Finding{No: []lane.Objection{{Operator: 3, Verdict: request.Refusal(request.CAA, 0, "why")}}}
	for _, format := range []window.Format{window.Format1, window.Format2} {
		list := tally.NewList(p, tally.Header{Format: format}, []tally.Outcome{{State: tally.Included}, {State: tally.Rejected, Finding: no}})
		f.Add(list.Marshal())
		f.Add(list.Pages[0].Body)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if h, err := tally.ParseHeader(p, b); err == nil && !bytes.Equal(h.Marshal(), b) {
			t.Error("a header has two encodings")
		}
		page, err := tally.ParsePage(p, b)
		if err != nil {
			return
		}
		for line := range page.Len() {
			if o := page.Outcome(line); o.State > tally.Revoked {
				t.Errorf("line %d has state %d", line, o.State)
			}
		}
	})
}
