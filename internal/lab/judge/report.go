package judge

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/internal/lab/fleet"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// A Report is the verdict on a run. docs/scenarios.md describes each field.
type Report struct {
	Version    int         `json:"version"`
	Scenario   string      `json:"scenario"`
	Violations []Violation `json:"violations"`

	Offered         int     `json:"offered"`
	Good            int     `json:"good"`
	Issued          int     `json:"issued"`
	Rejected        int     `json:"rejected"`
	WronglyRejected int     `json:"wrongly_rejected"`
	Refused         int     `json:"refused"`
	Deferred        int     `json:"deferred"`
	Unusable        int     `json:"unusable"`
	OnTime          float64 `json:"on_time"`

	CloseToPublish  Spread `json:"close_to_publish_s"`
	CloseToFetched  Spread `json:"close_to_fetched_s"`
	CloseToUsable   Spread `json:"close_to_usable_s"`
	CloseToDownload Spread `json:"close_to_download_s"`
	Ack             Spread `json:"ack_s"`
	AckFromDue      Spread `json:"ack_from_due_s"`

	IssuedPerSecond    float64              `json:"issued_per_s"`
	IssuedPerCPUSecond float64              `json:"issued_per_operator_cpu_s"`
	OperatorPeakRSSMiB float64              `json:"operator_peak_rss_mib"`
	Operators          []Operator           `json:"operators"`
	CrossChecked       int                  `json:"cross_checked"`
	Followed           int                  `json:"followed"`
	Setbacks           []string             `json:"setbacks,omitempty"`
	Classes            map[string]*Outcomes `json:"classes"`
	Mirrors            *fleet.Report        `json:"mirrors,omitempty"`
	Log

	failed int // good requests refused, rejected or left unusable
}

// Operator is what one operator consumed.
type Operator struct {
	Number     int     `json:"operator"`
	CPU        float64 `json:"cpu_s"`
	PeakRSSMiB float64 `json:"peak_rss_mib"`
}

// NewReport judges a run, given all its findings, each operator's usage, and
// whatever went wrong in staging it.
func NewReport(s *scenario.Scenario, f Findings, usage map[int]process.Usage, errs []error) *Report {
	var violations Violations
	for _, v := range f.Violations {
		violations.add(v)
	}
	for _, err := range errs {
		if err != nil {
			violations.Addf(IncompleteTrial, "%v", err)
		}
	}
	r := &Report{Version: Version, Scenario: s.Name}
	r.countRequests(s, f.Load)
	r.countUsage(usage)
	if f.Log == nil {
		violations.Addf(IncompleteTrial, "there are no findings from an observer")
	} else {
		r.timeBatches(*f.Log)
	}
	if r.Offered != f.Load.Planned || r.Offered == 0 && s.Load.Size(0) > 0 {
		violations.Addf(IncompleteTrial, "the findings cover %d requests, and the load planned %d", r.Offered, f.Load.Planned)
	}
	r.checkBatches(s, &violations)
	r.checkRequests(s.Bounds, &violations)
	if s.Bounds.OnTime > 0 && f.Load.Timely == 0 {
		violations.Addf(OutOfBounds, "on_time has a bound, but no request was acknowledged early enough to count")
	}
	r.Violations = violations.List()
	return r
}

func (r *Report) countRequests(s *scenario.Scenario, load Load) {
	var all, good Outcomes
	for _, class := range load.Classes {
		if all.add(class); class.Good {
			good.add(class)
		}
	}
	r.Offered, r.Issued, r.Rejected, r.Unusable = all.Offered, all.Issued, all.Rejected, all.Unusable
	r.Good, r.WronglyRejected, r.Refused, r.Deferred = good.Offered, good.Rejected, good.Refused, good.Deferred
	r.failed = good.Offered - good.Issued
	r.OnTime = 1 - ratio(float64(load.Missed), float64(load.Timely))
	r.IssuedPerSecond = tenths(ratio(float64(r.Issued), float64(s.Load.Batches)*s.Consortium.Period.Seconds()))
	r.Ack, r.AckFromDue, r.CloseToDownload = load.Ack.Spread(), load.AckFromDue.Spread(), load.Download.Spread()
	r.CrossChecked, r.Followed, r.Setbacks, r.Classes = load.CrossChecked, load.Followed, load.Setbacks, load.Classes
}

func (r *Report) countUsage(usage map[int]process.Usage) {
	busiest := 0.0
	for _, number := range slices.Sorted(maps.Keys(usage)) {
		o := Operator{number, seconds(usage[number].CPU), tenths(float64(usage[number].PeakRSS) / (1 << 20))}
		r.Operators = append(r.Operators, o)
		busiest, r.OperatorPeakRSSMiB = max(busiest, o.CPU), max(r.OperatorPeakRSSMiB, o.PeakRSSMiB)
	}
	r.IssuedPerCPUSecond = tenths(ratio(float64(r.Issued), busiest))
}

func (r *Report) timeBatches(log Log) {
	var published, fetched, usable Histogram
	for _, b := range log.Batches {
		published.Add(b.Published.duration())
		fetched.Add(b.Fetched.duration())
		usable.Add(b.Usable.duration())
	}
	r.Log, r.CloseToPublish, r.CloseToFetched, r.CloseToUsable = log, published.Spread(), fetched.Spread(), usable.Spread()
}

func (r *Report) checkBatches(s *scenario.Scenario, v *Violations) {
	for i, b := range r.Batches {
		if b.Published.duration() > s.Bounds.Publish.Duration {
			v.Addf(Late, "batch %d was published %v s after its close, past the bound of %v", b.Number, b.Published, s.Bounds.Publish)
		}
		if i < s.Load.Batches && b.Entries < s.Bounds.BatchEntries {
			v.Addf(OutOfBounds, "batch %d has %d entries, fewer than %d", b.Number, b.Entries, s.Bounds.BatchEntries)
		}
	}
	if r.Expired < s.Bounds.Expired {
		v.Addf(OutOfBounds, "%d batches were followed until they expired, fewer than %d", r.Expired, s.Bounds.Expired)
	}
}

func (r *Report) checkRequests(b scenario.Bounds, v *Violations) {
	excused := min(float64(r.Refused), b.Refused*float64(r.Good))
	if ratio(float64(r.failed)-excused, float64(r.Good)) > b.Failed {
		v.Addf(OutOfBounds, "%d of %d good requests were not issued, more than a share of %v", r.failed, r.Good, b.Failed)
	}
	if r.OnTime < b.OnTime {
		v.Addf(OutOfBounds, "%.5f of the timely requests made their batch, less than %v", r.OnTime, b.OnTime)
	}
	if b.AckP99.Duration > 0 && r.Ack.P99 > b.AckP99.Seconds() {
		v.Addf(OutOfBounds, "the 99th percentile of acknowledgements is %v s, over %v", r.Ack.P99, b.AckP99)
	}
	if b.AckFromDue.Duration > 0 && r.AckFromDue.Max > b.AckFromDue.Seconds() {
		v.Addf(OutOfBounds, "a request was acknowledged %v s after it was due, over %v", r.AckFromDue.Max, b.AckFromDue)
	}
}

// AddMirrors adds the verdict on the scenario's groups of mirrors.
func (r *Report) AddMirrors(mirrors *fleet.Report, failure error) {
	r.Mirrors = mirrors
	if failure != nil {
		var v Violations
		for line := range strings.Lines(failure.Error()) {
			v.Addf(BadMirror, "%s", strings.TrimSpace(line))
		}
		r.Violations = append(r.Violations, v.List()...)
	}
}

// ratio is zero if there is nothing to divide by.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}

func tenths(x float64) float64 { return math.Round(10*x) / 10 }

// WriteFile writes the report as JSON.
func (r *Report) WriteFile(path string) error { return writeJSON(path, r) }

// Deliver prints the summary, writes the report to path unless that is empty,
// and returns an error if the run has a violation.
func (r *Report) Deliver(summary io.Writer, path string) error {
	r.Summary(summary)
	if path == "" {
		return r.Err()
	}
	return errors.Join(r.WriteFile(path), r.Err())
}

// Err returns an error if the run has a violation.
func (r *Report) Err() error {
	if len(r.Violations) == 0 {
		return nil
	}
	var rules []string
	for _, v := range r.Violations {
		rules = append(rules, string(v.Rule))
	}
	return fmt.Errorf("scenario %s violated %s", r.Scenario, strings.Join(rules, ", "))
}

// Summary prints the report's main figures for a person.
func (r *Report) Summary(w io.Writer) {
	fmt.Fprintf(w, "%s: %d issued and %d rejected of %d requests, in %d batches\n", r.Scenario, r.Issued, r.Rejected, r.Offered, len(r.Batches))
	fmt.Fprintf(w, "  of %d good requests: %d refused, %d wrongly rejected, %d deferred; %d unusable in all\n",
		r.Good, r.Refused, r.WronglyRejected, r.Deferred, r.Unusable)
	for _, row := range []struct {
		name string
		Spread
	}{{"close to publication", r.CloseToPublish}, {"close to usable", r.CloseToUsable}, {"acknowledgement", r.Ack}} {
		fmt.Fprintf(w, "  %-21s p50 %.3f s, p99 %.3f s, max %.3f s\n", row.name, row.P50, row.P99, row.Max)
	}
	if len(r.Operators) > 0 {
		fmt.Fprintf(w, "  busiest operator: %.0f issued per CPU-second; peak memory %.0f MiB\n", r.IssuedPerCPUSecond, r.OperatorPeakRSSMiB)
	}
	if r.Mirrors != nil {
		r.Mirrors.Summary(w)
	}
	for _, reason := range r.Setbacks {
		fmt.Fprintf(w, "  setback: %s\n", reason)
	}
	for _, v := range r.Violations {
		fmt.Fprintf(w, "  VIOLATION %s (%d):\n    %s\n", v.Rule, v.Count, strings.Join(v.Examples, "\n    "))
	}
	if len(r.Violations) == 0 {
		fmt.Fprintln(w, "  no violation")
	}
}
