package statuspage

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/log/day"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// dayLife is how long the operators' accounts of the day are kept.
	dayLife    = 10 * time.Second
	maxDaySize = 256 << 10
)

// A lastDay has the day's totals, and its spans from the newest back.
type lastDay struct {
	Length   string
	Total    dayRow
	Rows     []dayRow
	Reported policy.Set // the operators whose accounts it has
}

// A dayRow is one span, or all of them.
type dayRow struct {
	From             time.Time
	Issued, Rejected uint64
	Known            bool // some operator has an account of it
	Lapses           []string
	waits            []day.Waits
}

// Within says how soon a share of the owners had their certificates.
func (r dayRow) Within(share float64) string {
	switch d := day.Within(share, r.waits...); {
	case d == 0:
		return ""
	case d < 10*time.Second:
		return fmt.Sprintf("%.1f s", d.Seconds())
	default:
		return brief(d)
	}
}

// askDay passes over the operators that have not just answered, since each would cost the viewer a timeout.
func (s *Page) askDay(now *situation) map[int]day.Report {
	ctx, cancel := context.WithTimeout(context.Background(), healthTimeout)
	defer cancel()
	var (
		mu      sync.Mutex
		calls   sync.WaitGroup
		reports = map[int]day.Report{}
	)
	for _, op := range now.policy.Operators {
		source, err := logclient.New(op.URL, now.policy, s.HTTP)
		if err != nil || !now.answered.Has(op.Number) {
			continue
		}
		calls.Go(func() {
			var report day.Report
			if _, err := source.Raw(ctx, day.Path, maxDaySize, func(data []byte) error { return json.Unmarshal(data, &report) }); err == nil {
				mu.Lock()
				defer mu.Unlock()
				reports[op.Number] = report
			}
		})
	}
	calls.Wait()
	return reports
}

func (s *Page) lastDay(now *situation, batches []summary, open *openRow) *lastDay {
	p, length := now.policy, day.SpanLength(now.policy)
	reports := s.days.get(s.Now, dayLife, time.Time{}, func() map[int]day.Report { return s.askDay(now) })
	issued := map[uint64]uint64{}
	for _, b := range batches {
		issued[b.Number/length*length] += b.Size
	}
	if open != nil {
		issued[open.Batch/length*length] += open.Size
	}
	d, newest := new(lastDay), day.SpanAt(p, now.time)
	for back := uint64(0); back <= newest && len(d.Rows) < day.Spans; back += length {
		row := newDayRow(now, newest-back, reports)
		row.Issued = issued[newest-back]
		d.Rows = append(d.Rows, row)
		d.Total = dayRow{
			From: row.From, Issued: d.Total.Issued + row.Issued, Rejected: d.Total.Rejected + row.Rejected,
			Known: d.Total.Known || row.Known, waits: append(d.Total.waits, row.waits...),
		}
	}
	for number := range reports {
		d.Reported = d.Reported.With(number)
	}
	d.Length = about(time.Duration(uint64(len(d.Rows))*length) * p.Period)
	return d
}

func newDayRow(now *situation, first uint64, reports map[int]day.Report) dayRow {
	row := dayRow{From: now.policy.Close(first).Add(-now.policy.Period)}
	spans := map[int]day.Span{}
	for number, report := range reports {
		if span, ran := report[first]; ran {
			spans[number] = span
			row.Known, row.Rejected, row.waits = true, row.Rejected+uint64(span.Rejected), append(row.waits, span.Waits)
		}
	}
	for number := range now.newest.At(first).Members().All() {
		var absent, behind []uint32
		for witness, span := range spans {
			if witness != number {
				absent, behind = append(absent, span.Absent[number]), append(behind, span.Behind[number])
			}
		}
		row.noteLapse(now.nameOf(number)+" absent", median(absent))
		row.noteLapse(now.nameOf(number)+" behind", median(behind))
	}
	return row
}

func (r *dayRow) noteLapse(what string, seconds uint32) {
	if seconds > 0 {
		r.Lapses = append(r.Lapses, what+" "+brief(time.Duration(seconds)*time.Second))
	}
}

// median returns the lower one, or zero. So neither liars nor an operator that was cut off can blame the rest.
func median[T cmp.Ordered](values []T) (middle T) {
	if len(values) == 0 {
		return middle
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// delayOf says how long after the closes of the last day an operator signed.
func delayOf(p *policy.Policy, operator int, batches []summary) string {
	var delays []time.Duration
	for _, b := range batches[max(len(batches)-day.Spans*int(day.SpanLength(p)), 0):] {
		if b.signers.Has(operator) && !b.heldUp {
			delays = append(delays, time.Duration(b.signedIn[operator])*time.Second)
		}
	}
	if len(delays) == 0 {
		return ""
	}
	return fmt.Sprintf("usually signs within %s, at worst %s", brief(median(delays)), brief(slices.Max(delays)))
}
