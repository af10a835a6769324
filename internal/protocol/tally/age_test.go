package tally_test

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/internal/protocol/tally/tallytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

func TestAYesCountsForEightHours(t *testing.T) {
	const hour = 3600
	for name, c := range map[string]struct {
		format       window.Format
		checked, cut int64 // since the start; checked is 0 in a record of format 1
		want         tally.State
	}{
		"just in time":                 {window.Format2, 60, 8*hour + 60, tally.Included},
		"a second late":                {window.Format2, 60, 8*hour + 61, tally.Waiting},
		"undated, from its batch":      {window.Format2, 0, 8 * hour, tally.Included},
		"undated, and a second late":   {window.Format2, 0, 8*hour + 1, tally.Waiting},
		"a format 1 batch, as it once": {window.Format1, 0, 100 * hour, tally.Included},
	} {
		w := newWorld(0, 1)
		start, o := w.policy.Start.Unix(), w.operators[0]
		parcel := lanetest.Parse(w.policy, lanetest.Parcel(0, 0, lanetest.Request(0, 0)))
		o.pool.AddParcel(parcel)
		var tips []mtc.Hash
		for operator := 1; operator <= 3; operator++ {
			record := lane.Record{Operator: operator, Holds: []lane.ParcelRef{parcel.Ref()}, Yes: parcel.IDs, Checked: start + c.cut}
			if operator == 1 {
				if record.Checked = start + c.checked; c.checked == 0 {
					record.Format1, record.Checked = true, 0
				}
			}
			signed := lanetest.Record(w.policy, nil, record)
			o.pool.AddRecord(signed)
			tips = append(tips, signed.Name)
		}
		w.format, w.now = c.format, start+c.cut
		if got, _ := o.tally(w, tips).Outcomes.Find(parcel.IDs[0]); got.State != c.want {
			t.Errorf("%s: state %d, want %d", name, got.State, c.want)
		}
	}
}

// Five operators check CAA two minutes before the request's batch opens, as an early order and a
// cached answer allow. Operator 5 never signs, and a sixth yes comes two batches later.
func TestACarriedYesDoesNotOutlastItsEightHours(t *testing.T) {
	enteredAgain := func(age time.Duration) bool {
		p, _ := policytest.New(policy.Policy{}, 7)
		s, r, checked := tallytest.New(p), lanetest.Request(1, 0), p.Opening(1).Add(-2*time.Minute)
		s.Close()
		s.Checked, s.Absent = checked.Unix(), policy.Set(0).With(5)
		s.Say(r, 0b111110)
		s.Close()
		s.Checked = 0
		s.Close()
		s.Time = checked.Add(age + tally.Lead).Unix() // as the reports have it
		s.Say(r, policy.Set(0).With(6))
		return s.Close().Window.Head().Size() == 1
	}
	if !enteredAgain(tally.MaxAge - tally.Lead) {
		t.Error("the yeses stop counting too soon")
	}
	if enteredAgain(tally.MaxAge + time.Second) {
		t.Error("an entry is made on CAA checks that are over eight hours old")
	}
}
