package judge

import (
	"fmt"
	"io"
	"strings"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// The summary has only so many causes of loss, and so much of each example. The report has all.
const summaryCauses, summaryExample = 5, 200

// Summary prints the report's main figures for a person.
func (r *Report) Summary(w io.Writer) {
	fmt.Fprintf(w, "%s, seed %d: %d issued (%.0f/s) and %d rejected of %d requests, in %d batches\n",
		r.Scenario, r.Seed, r.Issued, r.IssuedPerSecond, r.Rejected, r.Offered, len(r.Batches))
	line := func(show bool, format string, args ...any) {
		if show {
			fmt.Fprintf(w, "  "+format+"\n", args...)
		}
	}
	line(true, "of %d good: %d refused, %d wrongly rejected, %d abandoned, %d left processing; %d put off (%d turned away), %d deferred, %d moved door",
		r.Good, r.Refused, r.WronglyRejected, r.Abandoned, r.Left, r.PutOff, r.TurnedAway, r.Deferred, r.Moved)
	r.summarizeFirstTry(line)
	line(r.Lapsed > 0, "%d good requests expired after their turn, %d of them in an outage", r.Lapsed, r.LapsedInOutage)
	if len(r.Losses) > 0 {
		line(true, "lost, with %d names: %s", r.LostNames, r.losses())
	}
	line(true, "on time %.3f%%; usable in %v %.3f%%; %d of %d orders invalid; %d of %d reasons false; %d repeated entries",
		100*r.OnTime, scenario.UsableWithin, 100*r.Usable, r.LostOrders, r.Orders, r.FalseReasons, r.Reasons, r.Repeats)
	line(len(r.InvalidBy) > 0, " invalid: %s", pairs(r.InvalidBy))
	line(r.WaitingCalls+r.OrderCalls > 0, "calls to a receipt: %.1f if put off, %.1f for an order (%.1f to its end)", r.WaitingCalls, r.OrderCalls, r.AllOrderCalls)
	line(r.Overload > 0, "at %.1f times the best rate of good requests: %.1f%% of that rate issued", r.Overload, 100*r.Goodput)
	line(len(r.Batches) > 1 && len(r.Batches) <= 16, "good issued in each batch: %v", r.goodIssued())
	sound := r.SoundWait
	if sound == r.Wait {
		sound = Spread{}
	}
	line(true, "seconds, p50/p99/max:%s", spreads(
		named{"wait", r.Wait}, named{"at sound doors", sound}, named{"from finalize", r.Finalize}, named{"receipt", r.Ack}))
	line(true, " from the close:%s", spreads(
		named{"publication", r.CloseToPublish}, named{"then signatures", r.Signature}, named{"compact form", r.CloseToDownload}))
	line(r.Good > 0, " receipt or valid:%s", spreads(
		named{"returning", r.ReturningAck}, named{"new", r.NewAck}, named{"at a fault", r.FaultAck}, named{"whole order", r.OrderAck}))
	cores, workers, workerMiB := r.usage()
	line(len(r.Operators) > 0, "busiest operator: %.0f issued per CPU-s; peak %.0f MiB; CPU-s of each: %v", r.IssuedPerCPUSecond, r.OperatorPeakRSSMiB, cores)
	line(workerMiB > 0, " workers: peak %.0f MiB; CPU-s for each operator: %v", workerMiB, workers)
	line(r.IssuedPerResolverSecond > 0, "busiest resolver: %.0f issued per CPU-s", r.IssuedPerResolverSecond)
	r.summarize(line)
	line(r.HeldUp.Count > 0, "the load itself held owners up %d times, for up to %.1f s; %d never sent", r.HeldUp.Count, r.HeldUp.Max, r.Unsent)
	for _, list := range r.Revoked {
		line(true, "%v", list)
	}
	if r.Mirrors != nil {
		r.Mirrors.Summary(w)
	}
	for _, speed := range r.Speed {
		line(true, "speed: %v", speed)
	}
	for _, v := range r.Violations {
		examples := v.Examples
		if v.Rule != OutOfBounds && v.Rule != Slow && v.Rule != IncompleteTrial { // whose examples are all different
			examples = []string{fmt.Sprintf("%.*s", 2*summaryExample, strings.Join(examples, "; "))}
		}
		line(true, "VIOLATION %s (%d): %s", v.Rule, v.Count, strings.Join(examples, "; "))
	}
	line(len(r.Violations) == 0, "no violation")
}

type named struct {
	name string
	Spread
}

// spreads leaves out those with nothing measured.
func spreads(list ...named) (text string) {
	show := func(s float64) string {
		if s >= Never.Seconds() {
			return "never"
		}
		return fmt.Sprintf("%.2f", s)
	}
	for _, s := range list {
		if s.Count > 0 {
			text += fmt.Sprintf(" %s %s/%s/%s;", s.name, show(s.P50), show(s.P99), show(s.Max))
		}
	}
	return strings.TrimSuffix(text, ";")
}

// losses gives the commonest causes, and an example of each.
func (r *Report) losses() string {
	causes := Causes(r.Losses).commonest()
	var counted, examples []string
	for _, cause := range causes[:min(len(causes), summaryCauses)] {
		counted = append(counted, fmt.Sprintf("%s: %d", cause, r.Losses[cause]))
		examples = append(examples, fmt.Sprintf("\n   such as %.*s", summaryExample, r.Setbacks[cause]))
	}
	return strings.Join(counted, ", ") + strings.Join(examples, "")
}

func (r *Report) goodIssued() (counts []int) {
	for _, b := range r.Batches {
		counts = append(counts, b.GoodIssued)
	}
	return counts
}

// usage returns each core's CPU-seconds, those of its workers, and the largest worker's memory.
func (r *Report) usage() (cores, workers []int, workerMiB float64) {
	for _, o := range r.Operators {
		cores, workers, workerMiB = append(cores, int(o.CPU)), append(workers, int(o.WorkerCPU)), max(workerMiB, o.WorkerPeakRSSMiB)
	}
	return cores, workers, workerMiB
}
