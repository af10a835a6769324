package judge

import (
	"fmt"
	"io"
	"strings"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// Summary prints the report's main figures for a person.
func (r *Report) Summary(w io.Writer) {
	fmt.Fprintf(w, "%s, seed %d: %d issued and %d rejected of %d requests, in %d batches\n", r.Scenario, r.Seed, r.Issued, r.Rejected, r.Offered, len(r.Batches))
	line := func(show bool, format string, args ...any) {
		if show {
			fmt.Fprintf(w, "  "+format+"\n", args...)
		}
	}
	line(true, "of %d good requests: %d refused, %d wrongly rejected, %d deferred, %d put off, %d renewed; %d unusable in all",
		r.Good, r.Refused, r.WronglyRejected, r.Deferred, r.PutOff, r.Renewed, r.Unusable)
	line(r.Unsent > 0, "the load fell behind, and never sent %d requests; they count as refused", r.Unsent)
	line(r.Orders > 0, "of %d good ACME orders: %d lost", r.Orders, r.LostOrders)
	line(r.Reasons > 0, "of %d reasons that blame a site: %d false by its log", r.Reasons, r.FalseReasons)
	line(r.Issued > 0, "usable within %v of publication: %.4f%%", scenario.UsableWithin, 100*r.Usable)
	line(r.Overload > 0, "at %.1f times the best rate of good requests: %.1f%% of that rate issued", r.Overload, 100*r.Goodput)
	for _, row := range []struct {
		name string
		Spread
	}{
		{"close to publication", r.CloseToPublish}, {"close to usable", r.CloseToUsable}, {"then each signature", r.Signature},
		{"acknowledgement", r.Ack}, {"  of returning owners", r.ReturningAck}, {"  at the worst fault", r.FaultAck}, {"  of ACME orders", r.OrderAck},
	} {
		line(row.Count > 0, "%-21s p50 %.3f s, p99 %.3f s, max %.3f s", row.name, row.P50, row.P99, row.Max)
	}
	line(len(r.Operators) > 0, "busiest operator: %.0f issued per CPU-second; peak memory %.0f MiB", r.IssuedPerCPUSecond, r.OperatorPeakRSSMiB)
	line(r.IssuedPerResolverSecond > 0, "busiest resolver: %.0f issued per CPU-second", r.IssuedPerResolverSecond)
	for _, list := range r.Revoked {
		line(true, "%v", list)
	}
	if r.Mirrors != nil {
		r.Mirrors.Summary(w)
	}
	for _, reason := range r.Setbacks {
		line(true, "setback: %s", reason)
	}
	for _, v := range r.Violations {
		line(true, "VIOLATION %s (%d):\n    %s", v.Rule, v.Count, strings.Join(v.Examples, "\n    "))
	}
	line(len(r.Violations) == 0, "no violation")
}
