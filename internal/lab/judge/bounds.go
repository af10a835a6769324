package judge

import (
	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

func (r *Report) checkBatches(s *scenario.Scenario, v *Violations) {
	for _, b := range r.Batches {
		if b.Published.duration() > s.Bounds.Publish.Duration {
			v.Addf(Late, "batch %d was published %v s after its close, past the bound of %v", b.Number, b.Published, s.Bounds.Publish)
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
		v.Addf(OutOfBounds, "%.5f of the good requests were on time, less than %v", r.OnTime, b.OnTime)
	}
	if b.Calls > 0 && r.WaitingCalls > b.Calls {
		v.Addf(OutOfBounds, "a native request that waited made %.2f calls, more than %v", r.WaitingCalls, b.Calls)
	}
	if b.MemoryMiB > 0 && r.OperatorPeakRSSMiB > b.MemoryMiB {
		v.Addf(OutOfBounds, "an operator took %.0f MiB, more than %v", r.OperatorPeakRSSMiB, b.MemoryMiB)
	}
	if ratio(float64(r.PutOff), float64(r.Good)) > b.PutOff {
		v.Addf(OutOfBounds, "%d of %d good requests were told to come back, more than a share of %v", r.PutOff, r.Good, b.PutOff)
	}
	if ratio(float64(r.TurnedAway), float64(r.Good)) > b.TurnedAway {
		v.Addf(OutOfBounds, "%d of %d good requests were turned away, more than a share of %v", r.TurnedAway, r.Good, b.TurnedAway)
	}
	if inOutage := min(float64(r.LapsedInOutage), b.LapsedInOutage*float64(r.Good)); ratio(float64(r.Lapsed)-inOutage, float64(r.Good)) > b.Lapsed {
		v.Addf(OutOfBounds, "%d of %d good requests expired after their turn, more than a share of %v", r.Lapsed, r.Good, b.Lapsed)
	}
	if ratio(float64(r.LostOrders), float64(r.Orders)) > b.LostOrders {
		v.Addf(OutOfBounds, "%d of %d good ACME orders became invalid, more than a share of %v", r.LostOrders, r.Orders, b.LostOrders)
	}
	if r.Usable < b.Usable {
		v.Addf(OutOfBounds, "%.6f of the certificates verified within %v of publication, less than %v", r.Usable, scenario.UsableWithin, b.Usable)
	}
}

// checkDeadlines has the times that are promised whatever fails.
func (r *Report) checkDeadlines(b scenario.Bounds, v *Violations) {
	for _, t := range []timing{
		{"fault_ack_p99", b.FaultAckP99, r.FaultAck.Count, r.FaultAck.P99},
		{"signature", b.Signature, r.Signature.Count, r.Signature.Max},
	} {
		if t.measured(v) && t.got > t.bound.Seconds() {
			v.Addf(OutOfBounds, "%s is %v s, over %v", t.key, t.got, t.bound)
		}
	}
}

// A timing is a bound on a time, and what a run took.
type timing struct {
	key   string
	bound tomlfile.Duration
	count int
	got   float64
}

// measured reports whether there are a bound and a time to compare. A bound without a time is a violation.
func (t timing) measured(v *Violations) bool {
	switch {
	case t.bound.Duration == 0:
	case t.count == 0:
		v.Addf(OutOfBounds, "%s has a bound, but the run had nothing for it to measure", t.key)
	case t.got >= Never.Seconds():
		v.Addf(OutOfBounds, "%s is never, since over 1%% were not served", t.key)
	default:
		return true
	}
	return false
}
