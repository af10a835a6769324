package tally

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// MaxAge is how long a yes counts after its CAA check, up to the time of a cut.
// It is the limit of the Baseline Requirements, and holds from format 2 on.
const MaxAge = 8 * time.Hour

// Lead is how far ahead of its clock an operator dates a report, so that a yes stops counting
// that much sooner. [Header.DateOf] can make a yes two minutes younger than its check, and the
// batch has yet to be agreed on and signed.
const Lead = 5 * time.Minute

// Dates has a Unix time for each operator, by its number; zero for none.
type Dates [policy.MaxOperator + 1]int64

// format returns that of the batch: there is no way back from format 2.
func (in *Input) format() window.Format {
	if in.Format == window.Format2 || in.Window != nil && in.Window.Format == window.Format2 {
		return window.Format2
	}
	return window.Format1
}

// horizon returns the date of the oldest yes that counts.
func (in *Input) horizon() int64 {
	if in.format() == window.Format1 {
		return math.MinInt64
	}
	return in.Time - int64(MaxAge/time.Second)
}

// An ageFilter tells the yeses that count from those that are too old. It
// remembers enough to say whether another horizon would have done the same.
type ageFilter struct {
	horizon                 int64
	oldestTaken, newestLeft int64
}

func newAgeFilter(horizon int64) ageFilter {
	return ageFilter{horizon: horizon, oldestTaken: math.MaxInt64, newestLeft: math.MinInt64}
}

func (f *ageFilter) takes(date int64) bool {
	if date < f.horizon {
		f.newestLeft = max(f.newestLeft, date)
		return false
	}
	f.oldestTaken = min(f.oldestTaken, date)
	return true
}

// moveTo changes the horizon, if that changes no answer that has been given.
func (f *ageFilter) moveTo(horizon int64) bool {
	if horizon > f.oldestTaken || horizon <= f.newestLeft && f.newestLeft != math.MinInt64 {
		return false
	}
	f.horizon = horizon
	return true
}

// DateOf returns the date that an operator's yes has when the list carries it
// over. In format 1, and past the request's first chance, that is the opening of
// its batch t.
func (h *Header) DateOf(p *policy.Policy, operator int, o Outcome) int64 {
	if h.Format == window.Format2 && o.FirstChance {
		return h.Checked[operator]
	}
	return p.Opening(o.ID.Batch()).Unix()
}

// Oldest returns a date that no yes which the list carries over is older than.
func (h *Header) Oldest(p *policy.Policy) int64 {
	oldest := p.Opening(max(FirstKept(p, h.Batch), 1) - 1).Unix()
	for _, date := range h.Checked {
		oldest = min(oldest, cmp.Or(date, oldest))
	}
	return oldest
}

// dates returns the date of each operator's oldest yes that counts for a request
// on its first chance. One date for all that the list carries over makes no yes
// younger, costs nothing for each verdict, and lets a liar age only its own.
func (d *decision) dates() (oldest Dates) {
	first := make(lane.SlotSet, len(d.Tallied))
	for _, it := range d.items {
		if it.firstChance {
			first.Add(it.parcel.Slots[it.position])
		}
	}
	for _, link := range d.affirmed {
		date := &oldest[link.Operator]
		if (*date == 0 || link.Checked < *date) && slices.ContainsFunc(link.Yes, first.Has) {
			*date = max(link.Checked, 1)
		}
	}
	return oldest
}
