package tally_test

import (
	"bytes"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/legacy/lane"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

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
