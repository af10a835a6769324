package tally_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestAnAbridgedListLosesNothing(t *testing.T) {
	p := newScript().Policy
	var lines []tally.Outcome
	for i := range 600 {
		o := tally.Outcome{ID: lanetest.Request(0, i).ID(p), State: []tally.State{tally.Waiting, tally.Rejected}[i%2], Position: i % 7}
		for _, operator := range []int{7, 6, 5}[:1+i%3] { // Lines in both states share each finding.
			o.No = append(o.No, lane.Objection{Operator: operator, Verdict: request.Refusal(request.DNS, 0, fmt.Sprint(i/6))})
		}
		if i%5 == 0 {
			o.State, o.FirstChance, o.Entry, o.Finding = tally.Included, true, uint64(i/5), tally.Finding{Yes: policy.Set(0b111110)}
		}
		lines = append(lines, o)
	}
	whole := tally.NewList(p, tally.Header{}, lines)
	read := func(name mtc.Hash) ([]byte, error) { return whole.Pages[slices.Index(whole.PageNames, name)].Body, nil }
	last := tally.History{whole}.Abridged(p)[0]
	if !reflect.DeepEqual(slices.Collect(last.Carried(p)), slices.Collect(whole.Carried(p))) {
		t.Error("the next tally would read other lines")
	}
	older := tally.History{last, tally.Empty(p, 1, whole.Name, mtc.Edge{})}.Abridged(p)[0]
	for _, list := range []*tally.List{last, older} {
		if list.Scores(p) != whole.Scores(p) || list.Counts() != whole.Counts() || list.Pages[0].Body != nil {
			t.Error("its scores or counts differ, or it has its body")
		}
		for _, want := range lines {
			o, _ := list.Find(want.ID)
			slight := want.State != tally.Included && len(want.No) <= p.Faults() && (list == older || want.State != tally.Waiting)
			if o.State != want.State || o.Lapsed(p) != want.Lapsed(p) || slight != (o.Yes == 0 && o.No == nil) {
				t.Fatalf("memory has %+v of %+v", o, want)
			}
			if o, err := o.Whole(p, read); err != nil || !reflect.DeepEqual(o, want) {
				t.Fatalf("got %+v, %v; want %+v", o, err, want)
			}
		}
	}
}
