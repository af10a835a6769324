package statuspage

import (
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/day"
	"github.com/lantern-trust/lantern/policy"
)

const recentBatches = 5 // that have a row each

// An overview is the page's front.
type overview struct {
	Close   time.Time // the next
	Left    float64   // seconds until then
	Stopped bool      // so that close will bring nothing
	Open    *openRow  // nil unless readers see entries of the open batch

	// The rest is empty before the first batch.
	Newest      *batchRow
	Earlier     []batchRow // newest first
	First       uint64
	FirstClosed time.Time
	Day         *lastDay
	LiveEntries uint64
	Slots       int // how many batches are live
	Size, Delay chart
	Operators   []operatorRow
}

// A state is a few words, and the class that colours them.
type state struct{ Class, Text string }

// A batchRow is a batch, and who has signed it.
type batchRow struct {
	summary
	Closed  time.Time
	Signed  int
	Signers []signer // every operator
}

// An openRow is the open batch, as of its newest slice.
type openRow struct {
	Batch, Size uint64
	Time        time.Time
	Signers     policy.Set
}

type signer struct {
	policy.Operator
	Signed bool
}

func (s *Page) overview(now *situation) *overview {
	p, latest := now.policy, s.Store.Latest()
	o := &overview{Close: p.Close(p.OpenBatch(now.time)), Stopped: now.stopped() || now.heard == 0}
	o.Left = o.Close.Sub(now.time).Seconds()
	if open := s.Store.Shown(); open != nil {
		o.Open = &openRow{open.Batch, open.Size - open.Start, time.UnixMilli(open.Time), open.Signers()}
	}
	if latest == nil {
		return o
	}

	batches := s.history.of(latest)
	var rows []batchRow
	for _, b := range slices.Backward(batches[max(len(batches)-recentBatches, 0):]) {
		row := batchRow{summary: b, Closed: p.Close(b.Number), Signed: b.held.Len()}
		for _, op := range now.newest.At(b.Number).Operators {
			row.Signers = append(row.Signers, signer{op, b.held.Has(op.Number)})
		}
		rows = append(rows, row)
	}
	o.Newest, o.Earlier, o.First, o.Slots = &rows[0], rows[1:], latest.First(), len(batches)
	// The log cannot say who held a batch up: those who return sign it too, and may outrun those who stayed.
	absent := day.HeldUp(p, s.dayReports(now))
	for i, b := range batches {
		o.LiveEntries += b.Size
		batches[i].absent = absent[b.Number]
		batches[i].heldUp = batches[i].absent != 0 || b.Within > day.Overdue(p)+time.Second
	}
	o.Size, o.Delay = sizeChart(p, batches), delayChart(p, batches)
	o.FirstClosed, o.Day = p.Close(o.First), s.lastDay(now, batches, o.Open)
	for _, op := range p.Operators {
		o.Operators = append(o.Operators, newOperatorRow(op, batches, now))
	}
	return o
}

// warnings lists what every viewer should know.
func (s *Page) warnings(now *situation) (warnings []string) {
	newest, health := now.newest, now.own
	if suffixes := newest.TestSuffixes; len(suffixes) > 0 {
		warnings = append(warnings, "A test consortium: it certifies names under ."+strings.Join(suffixes, ", .")+".")
	}
	warnings = append(warnings, now.amendments()...)
	progress := s.Store.Progress()
	if progress.Gaps > 0 {
		warnings = append(warnings, "This copy of the log still lacks "+plural(progress.Gaps, "batch", "batches")+".")
	}
	if health == nil {
		return warnings
	}
	if len(health.Allowances) > 0 {
		warnings = append(warnings, "Settings meant only for tests are on: "+strings.Join(health.Allowances, "; ")+".")
	}
	for _, fault := range health.Diagnose(newest, s.Now()) {
		warnings = append(warnings, "This operator is not healthy: "+fault.Why+".")
	}
	if health.Evidence > 0 {
		warnings = append(warnings, "This operator holds proof that an operator has lied: see "+api.PathEvidence+".")
	}
	return warnings
}

// An operatorRow is one operator's part in the live batches.
type operatorRow struct {
	policy.Operator
	Link              state
	Delay             string
	Signed, Validated strip
}

func newOperatorRow(op policy.Operator, batches []summary, now *situation) operatorRow {
	ifSeated := func(b *summary, whole int) int {
		if now.newest.At(b.Number).Members().Has(op.Number) {
			return whole
		}
		return 0
	}
	return operatorRow{
		Operator: op,
		Link:     linkOf(op.Number, now),
		Delay:    delayOf(now.policy, op.Number, batches),
		Signed: newStrip(batches, func(b *summary) mark {
			switch {
			case b.absent.Has(op.Number):
				return mark{whole: 1}
			case b.signers.Has(op.Number):
				return mark{part: 1, whole: ifSeated(b, 1), heldUp: b.heldUp, late: b.late.Has(op.Number)}
			}
			return mark{whole: ifSeated(b, min(b.signers.Len(), 1)), heldUp: b.heldUp}
		}),
		Validated: newStrip(batches, func(b *summary) mark { return mark{part: b.validated[op.Number], whole: ifSeated(b, b.sampled)} }),
	}
}

func linkOf(operator int, now *situation) state {
	switch c := now.conditions[operator]; {
	case c == up:
		return state{"good", string(c)}
	case c == cutOff && now.stopped():
		return state{"wait", "waiting for others"}
	case c == unreachable || c == failing:
		return state{"bad", string(c)}
	default:
		return state{"wait", string(c)}
	}
}
