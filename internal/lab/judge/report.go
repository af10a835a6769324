package judge

import (
	"cmp"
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

// A Report is the verdict on a run. scenarios/README.md describes the main fields,
// which have no comment here.
type Report struct {
	Version    int         `json:"version"`
	Scenario   string      `json:"scenario"`
	Seed       uint64      `json:"seed"`
	Violations []Violation `json:"violations"`
	Speed      []Speed     `json:"speed,omitempty"`

	Offered         int     `json:"offered"`
	Good            int     `json:"good"`
	Issued          int     `json:"issued"`
	Rejected        int     `json:"rejected"`
	WronglyRejected int     `json:"wrongly_rejected"`
	Refused         int     `json:"refused"`
	Deferred        int     `json:"deferred"` // good, with a certificate that is not from the batch of the receipt
	Unusable        int     `json:"unusable"` // included, with no certificate that verified by three batches after its last entry
	OnTime          float64 `json:"on_time"`
	PutOff          int     `json:"put_off"`          // good, and told to come back
	TurnedAway      int     `json:"turned_away"`      // those of them that had no place in line
	Renewed         int     `json:"renewed"`          // those of them that their owner replaced
	Unsent          int     `json:"unsent"`           // the load was retry_for too late to send them; they count as refused
	Orders          int     `json:"orders"`           // ACME orders of good sites
	LostOrders      int     `json:"lost_orders"`      // those that became invalid, even if a later one succeeded
	LostNames       int     `json:"lost_names"`       // of the good requests with no certificate
	Abandoned       int     `json:"abandoned"`        // good, and the client exited after the acknowledgement
	Left            int     `json:"left_processing"`  // good, with no outcome when the client or the run stopped waiting
	Moved           int     `json:"moved"`            // good owners who had to take a stock client to another front door
	Lapsed          int     `json:"lapsed"`           // good native requests that expired after their turn; the owner may have made another
	LapsedInOutage  int     `json:"lapsed_in_outage"` // those of them whose door, or a quorum, went down meanwhile
	WaitingCalls    float64 `json:"waiting_calls"`    // mean, before its receipt, of a good native request that was put off
	OrderCalls      float64 `json:"order_calls"`      // mean, before its receipt, of a good order
	AllOrderCalls   float64 `json:"all_order_calls"`  // mean, to its end, of a good order
	Reasons         int     `json:"reasons"`          // noes that were compared with the sites' log
	FalseReasons    int     `json:"false_reasons"`    // those that it does not bear out
	Usable          float64 `json:"usable"`
	Goodput         float64 `json:"goodput,omitempty"`
	Overload        float64 `json:"overload,omitempty"` // good requests offered in an overloaded batch, over the best rate

	Wait      Spread `json:"wait_s"`
	SoundWait Spread `json:"sound_door_wait_s"`
	Finalize  Spread `json:"finalize_to_certificate_s"`

	// If the observer's first read failed, CloseToPublish ends at the start of the one that worked.
	CloseToPublish Spread `json:"close_to_publish_s"`
	CloseToFetched Spread `json:"close_to_fetched_s"` // until the observer had also downloaded and hashed every entry
	CloseToUsable  Spread `json:"close_to_usable_s"`  // until it had the signatures for all that ever verified, second entries too
	// All owners ask at once, 8,000 at a time for each load process.
	CloseToDownload Spread `json:"close_to_download_s"`
	Ack             Spread `json:"ack_s"`
	AckFromDue      Spread `json:"ack_from_due_s"` // from when the scenario wanted the request sent, until it is acknowledged or is being checked
	// ReturningAck runs from when a good request was due until its receipt or first valid
	// name, for accounts whose last request passed. NewAck is for those with no outcome yet.
	// They cover the floods, if there are any. An owner that got neither counts as 86,400 s.
	ReturningAck Spread `json:"returning_ack_s"`
	NewAck       Spread `json:"new_ack_s"`
	// HeldUp has only waits of 0.25 s or more.
	HeldUp Spread `json:"held_up_s"`
	// FaultAck is the time to a receipt for good requests due from 1 s before to 4 s after an event
	// that takes out an operator or strikes a worker, at the worst such event.
	FaultAck Spread `json:"fault_ack_s"`
	// OrderAck runs from a good ACME order's start to its acknowledgement, less the time
	// that the lab took to put its responses up.
	OrderAck Spread `json:"order_ack_s"`
	// Signature runs from publication until the observer had each honest operator's. One
	// that an event had out, then or until 10 s before, is left out.
	Signature Spread `json:"signature_s"`

	IssuedPerSecond         float64              `json:"issued_per_s"` // over the length of the load's batches
	IssuedPerCPUSecond      float64              `json:"issued_per_operator_cpu_s"`
	IssuedPerResolverSecond float64              `json:"issued_per_resolver_cpu_s,omitempty"` // of the busiest real resolver
	OperatorPeakRSSMiB      float64              `json:"operator_peak_rss_mib"`
	Operators               []Operator           `json:"operators"`
	CrossChecked            int                  `json:"cross_checked"` // outcomes compared with a second operator's
	Followed                int                  `json:"followed"`      // outcomes compared with a real client's
	Losses                  map[string]int       `json:"losses,omitempty"`
	Setbacks                map[string]string    `json:"setbacks,omitempty"`   // an example of each cause of Losses
	InvalidBy               Causes               `json:"invalid_by,omitempty"` // the causes of LostOrders
	Classes                 map[string]*Outcomes `json:"classes"`
	Mirrors                 *fleet.Report        `json:"mirrors,omitempty"`
	Revoked                 []Revoked            `json:"revoked,omitempty"`
	Log
	FlowReport
	*FirstTryReport // only with load.one_name

	failed int // good requests that were not issued
}

// Operator is what one operator consumed.
type Operator struct {
	Number      int     `json:"operator"`
	CPU         float64 `json:"cpu_s"`
	PeakRSSMiB  float64 `json:"peak_rss_mib"`
	ResolverCPU float64 `json:"resolver_cpu_s,omitempty"`
	// WorkerCPU is that of all its workers, and WorkerPeakRSSMiB that of the largest.
	WorkerCPU        float64          `json:"worker_cpu_s,omitempty"`
	WorkerPeakRSSMiB float64          `json:"worker_peak_rss_mib,omitempty"`
	Disk             map[string]int64 `json:"disk_bytes,omitempty"` // by store, at the end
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
	r := &Report{Version: Version, Scenario: s.Name, Seed: s.Seed, Revoked: f.Revoked}
	r.countRequests(s, f.Load)
	r.measureFirstTry(s, f.Load.FirstRuns)
	r.countUsage(usage)
	r.measureFlow(s, &f.Load.Flow)
	if f.Log == nil {
		violations.Addf(IncompleteTrial, "there are no findings from an observer")
	} else {
		r.timeBatches(*f.Log)
		r.measureGoodput(s, f.Load)
	}
	if r.Offered != f.Load.Planned || r.Offered == 0 && s.Load.Size(0) > 0 {
		violations.Addf(IncompleteTrial, "the findings cover %d requests, and the load planned %d", r.Offered, f.Load.Planned)
	}
	r.checkBatches(s, &violations)
	r.checkRequests(s.Bounds, &violations)
	r.checkDeadlines(s.Bounds, &violations)
	r.checkSpeed(s, &violations)
	r.checkFirstTry(s.Bounds, &violations)
	if r.FalseReasons > s.Bounds.FalseReasons {
		violations.add(Violation{Rule: FalseReason, Count: r.FalseReasons, Examples: f.Load.FalseReasons.Examples})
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
	if good.Offered > 0 {
		r.OnTime = 1 - ratio(float64(good.Offered-load.OnTime), float64(good.Offered-load.Spare))
	}
	r.Abandoned, r.Left, r.Moved, r.LostNames, r.Losses = good.Abandoned, good.Left, load.Moved, load.LostNames, load.Losses
	r.Lapsed, r.LapsedInOutage, r.InvalidBy = load.Lapsed, load.LapsedInOutage, load.InvalidBy
	r.WaitingCalls, r.OrderCalls, r.AllOrderCalls = load.WaitingCalls.value(), load.OrderCalls.value(), load.AllOrderCalls.value()
	r.Wait, r.SoundWait, r.Finalize = load.Wait.Spread(), load.SoundWait.Spread(), load.Finalize.Spread()
	r.NewAck, r.HeldUp = load.NewAck.Spread(), load.HeldUp.Spread()
	_, span := s.Load.Span(0, s.Consortium.Period.Duration)
	r.IssuedPerSecond = tenths(ratio(float64(r.Issued), float64(s.Load.Batches)*span.Seconds()))
	r.Ack, r.AckFromDue, r.CloseToDownload = load.Ack.Spread(), load.AckFromDue.Spread(), load.Download.Spread()
	r.PutOff, r.TurnedAway, r.Renewed, r.Unsent = good.PutOff, good.TurnedAway, good.Renewed, all.Unsent
	r.Orders, r.LostOrders, r.Reasons, r.FalseReasons = load.Orders, load.LostOrders, load.Reasons, load.FalseReasons.Count
	r.ReturningAck, r.OrderAck = load.ReturningAck.Spread(), load.OrderAck.Spread()
	for _, h := range load.FaultAck {
		if spread := h.Spread(); spread.P99 > r.FaultAck.P99 {
			r.FaultAck = spread
		}
	}
	r.CrossChecked, r.Followed, r.Setbacks, r.Classes = load.CrossChecked, load.Followed, load.Setbacks, load.Classes
}

func (r *Report) countUsage(usage map[int]process.Usage) {
	busiest, resolver := 0.0, 0.0
	for _, number := range slices.Sorted(maps.Keys(usage)) {
		u := usage[number]
		o := Operator{number, seconds(u.CPU), mebibytes(u.PeakRSS), seconds(u.ResolverCPU), seconds(u.WorkerCPU), mebibytes(u.WorkerPeakRSS), u.Disk}
		r.Operators, resolver = append(r.Operators, o), max(resolver, o.ResolverCPU)
		busiest, r.OperatorPeakRSSMiB = max(busiest, o.CPU+o.WorkerCPU), max(r.OperatorPeakRSSMiB, o.PeakRSSMiB)
	}
	r.IssuedPerCPUSecond = tenths(ratio(float64(r.Issued), busiest))
	r.IssuedPerResolverSecond = tenths(ratio(float64(r.Issued), resolver))
}

func (r *Report) timeBatches(log Log) {
	var published, fetched, usable, signed Histogram
	sites, prompt := 0, 0
	for _, b := range log.Batches {
		published.Add(b.Published.duration())
		fetched.Add(b.Fetched.duration())
		usable.Add(b.Usable.duration())
		sites, prompt = sites+b.Sites, prompt+b.Prompt
		for _, after := range b.Signed {
			signed.Add(after.duration())
		}
	}
	r.Signature, r.Usable = signed.Spread(), ratio(float64(prompt), float64(sites))
	r.Log, r.CloseToPublish, r.CloseToFetched, r.CloseToUsable = log, published.Spread(), fetched.Spread(), usable.Spread()
}

// measureGoodput compares the overloaded batches with the best two others in a
// row. One alone may owe its size to the backlog of the one before.
func (r *Report) measureGoodput(s *scenario.Scenario, load Load) {
	var best, offered, issued float64
	overloaded := func(i int) bool { return slices.Contains(s.Bounds.Overloaded, i) }
	for i := range r.Batches {
		b := &r.Batches[i]
		b.GoodOffered, b.GoodIssued = *load.GoodOffered.At(i), *load.GoodIssued.At(i)
		if overloaded(i) {
			offered, issued = offered+float64(b.GoodOffered), issued+float64(b.GoodIssued)
		} else if i > 0 && !overloaded(i-1) {
			best = max(best, float64(b.GoodIssued+r.Batches[i-1].GoodIssued)/2)
		}
	}
	best = cmp.Or(s.Bounds.Best, best) * float64(len(s.Bounds.Overloaded))
	r.Goodput, r.Overload = ratio(issued, best), ratio(offered, max(best, issued))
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

func mebibytes(bytes int64) float64 { return tenths(float64(bytes) / (1 << 20)) }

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
