package decision

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/origins/originstest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

func TestASecondEntryOfARequestIsNoRenewal(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	script := originstest.New(t, p)
	r := order(script, "a.test")
	first := script.Enter(r)
	script.Close()
	second := script.Enter(r)
	for range 2 { // while its batch is open, and after
		got, err := Sites(p, &request.Decision{List: revocation.New([]revocation.Range{revocation.One(first)}, nil)}, script.Data, false)
		if err != nil || !strings.Contains(got, "covers: 2") || !strings.Contains(got, "0 of their 1 sites") {
			t.Errorf("got %v and:\n%s", err, got)
		}
		var notes strings.Builder
		d, err := Draft{Data: script.Data, Indexes: []string{fmt.Sprint(first)}, Notes: &notes}.Make(p)
		if err != nil || !d.List.HasIndex(second) || !strings.Contains(notes.String(), "Added 1") {
			t.Errorf("a draft leaves out the second entry: %v, and it notes %q", err, &notes)
		}
		script.Close()
	}
}

func TestADraftHasTheSecondEntriesOfFormat2(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	script := originstest.New(t, p)
	r := order(script, "a.test")
	first, second := script.Earlier(window.Format2, r), script.Earlier(window.Format2, r)
	script.Close()
	var notes strings.Builder
	draft := Draft{Data: script.Data, Indexes: []string{fmt.Sprint(first)}, Notes: &notes}
	if d, err := draft.Make(p); err != nil || !d.List.HasIndex(second) || strings.Contains(notes.String(), "lacks") {
		t.Errorf("a draft: %v, and it notes %q", err, &notes)
	}
	logtest.FlipBit(t, filepath.Join(script.Outcomes(), "0"), 10)
	if _, err := draft.Make(p); err != nil || !strings.Contains(notes.String(), "lacks the outcomes") {
		t.Errorf("a draft beside a damaged list: %v, and it notes %q", err, &notes)
	}
}

func TestADraftReachesTheOpenBatch(t *testing.T) {
	p, _ := policytest.New(policy.Policy{Instant: true}, 7)
	script := originstest.New(t, p)
	for batch := range 2 { // before the first window, and after it
		want := []uint64{script.Enter(order(script, "a.test")), script.Enter(order(script, "b.test"))}
		var notes strings.Builder
		whole := Draft{Data: script.Data, Batches: []string{fmt.Sprint(batch)}, Notes: &notes}
		d, err := whole.Make(p)
		logtest.Must(t, err)
		if got := slices.Collect(d.List.Indexes()); !slices.Equal(got, want) || !strings.Contains(notes.String(), "still open") {
			t.Errorf("it has %v, want %v, and notes %q", got, want, &notes)
		}
		if _, err := (Draft{Data: script.Data, Indexes: []string{fmt.Sprint(want[1] + 1)}}).Make(p); err == nil || !strings.Contains(err.Error(), "no index") {
			t.Errorf("the entry after the last: %v", err)
		}
		script.Grant(&request.Request{Batch: uint64(batch), Method: request.Approval, Revocation: &request.Revocation{List: d.List}})
		if _, err := whole.Make(p); err == nil || !strings.Contains(err.Error(), "already revoked") {
			t.Errorf("after the slice that revokes it: %v", err)
		}
		script.Close()
	}
}

func TestAnOperatorThatIsBehindCountsNoDecisionShort(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	script := originstest.New(t, p)
	last := script.Enter(order(script, "a.test"))
	for beyond := range uint64(2) {
		d := &request.Decision{List: revocation.New([]revocation.Range{{Start: last, End: last + 1 + beyond}}, nil)}
		if got, err := Sites(p, d, script.Data, true); (err != nil) != (beyond > 0) {
			t.Errorf("with %d entries that it lacks, got %v and:\n%s", beyond, err, got)
		}
	}
}

func TestAnOperatorThatIsBehindDraftsNoPartOfAClosedBatch(t *testing.T) {
	p, _ := policytest.New(policy.Policy{Instant: true}, 7)
	script := originstest.New(t, p)
	script.Enter(order(script, "a.test"))
	for now, refused := range map[time.Time]bool{p.Close(0).Add(-time.Second): false, p.Close(0): true} {
		if _, err := (Draft{Data: script.Data, Batches: []string{"0"}, Now: now, Notes: io.Discard}).Make(p); (err != nil) != refused {
			t.Errorf("%v after the close it says %v", now.Sub(p.Close(0)), err)
		}
	}
}
