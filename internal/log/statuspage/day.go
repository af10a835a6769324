package statuspage

import (
	"context"
	"fmt"
	"slices"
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
	Stopped          time.Duration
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
	return askAll(now.answered&now.policy.Members(), func(ctx context.Context, number int) (report day.Report, _ error) {
		source, err := logclient.New(now.policy.Operator(number).URL, now.policy, s.HTTP)
		if err == nil {
			err = source.JSON(ctx, day.Path, maxDaySize, &report)
		}
		return report, err
	})
}

func (s *Page) lastDay(now *situation, batches []summary, open *openRow) *lastDay {
	p, length := now.policy, day.SpanLength(now.policy)
	reports := s.dayReports(now)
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
			Stopped: d.Total.Stopped + row.Stopped, Known: d.Total.Known || row.Known, waits: append(d.Total.waits, row.waits...),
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
	spans := witnessesOf(first, reports)
	for _, span := range spans {
		row.Known, row.waits = true, append(row.waits, span.Waits)
	}
	stopped := spans.Stopped(now.newest.At(first))
	row.Rejected, row.Stopped = spans.Rejected(), time.Duration(stopped)*time.Second
	row.noteLapse("Issuance stopped for", stopped)
	for number := range now.newest.At(first).Members().All() {
		row.noteLapse(now.nameOf(number)+" absent", spans.Absent(number))
		row.noteLapse(now.nameOf(number)+" behind", spans.Behind(number))
	}
	return row
}

func witnessesOf(first uint64, reports map[int]day.Report) day.Witnesses {
	spans := day.Witnesses{}
	for number, report := range reports {
		if span, ran := report[first]; ran {
			spans[number] = span
		}
	}
	return spans
}

func (s *Page) dayReports(now *situation) map[int]day.Report {
	return s.days.get(s.Now, dayLife, time.Time{}, func() map[int]day.Report { return s.askDay(now) })
}

// stoppedDuring returns for how long issuance was stopped in the spans of the lifetime of a request from a batch.
func (s *Page) stoppedDuring(now *situation, batch uint64) (total time.Duration) {
	length, newest := day.SpanLength(now.policy), day.SpanAt(now.policy, now.time)
	for back := uint64(0); back <= newest && back < day.Spans*length && newest-back+length > batch; back += length {
		if first := newest - back; first < batch+now.policy.Lifetime {
			total += time.Duration(witnessesOf(first, s.dayReports(now)).Stopped(now.newest.At(first))) * time.Second
		}
	}
	return total
}

func (r *dayRow) noteLapse(what string, seconds uint32) {
	if seconds > 0 {
		r.Lapses = append(r.Lapses, what+" "+brief(time.Duration(seconds)*time.Second))
	}
}

// delayOf says how long after the closes of the last day an operator signed.
func delayOf(p *policy.Policy, operator int, batches []summary) string {
	var delays []time.Duration
	var except string
	for _, b := range batches[max(len(batches)-day.Spans*int(day.SpanLength(p)), 0):] {
		if b.heldUp {
			except = ", unless the batch was held up"
		} else if b.signers.Has(operator) {
			delays = append(delays, time.Duration(b.signedIn[operator])*time.Second)
		}
	}
	if len(delays) == 0 {
		return ""
	}
	return fmt.Sprintf("usually signs within %s, at worst %s%s", brief(day.Median(delays)), brief(slices.Max(delays)), except)
}
