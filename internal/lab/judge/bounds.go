package judge

import (
	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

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
	if ratio(float64(r.LostOrders), float64(r.Orders)) > b.LostOrders {
		v.Addf(OutOfBounds, "%d of %d good ACME orders became invalid, more than a share of %v", r.LostOrders, r.Orders, b.LostOrders)
	}
	if issued := r.Good - r.failed; issued < b.Issued {
		v.Addf(OutOfBounds, "%d good requests were issued, fewer than %d", issued, b.Issued)
	}
	if r.Goodput < b.Goodput {
		v.Addf(OutOfBounds, "under overload, good requests were issued at %.3f of their best rate, less than %v", r.Goodput, b.Goodput)
	}
	if r.Usable < b.Usable {
		v.Addf(OutOfBounds, "%.6f of the certificates verified within %v of publication, less than %v", r.Usable, scenario.UsableWithin, b.Usable)
	}
}

// checkTimes also fails a bound that nothing was measured for.
func (r *Report) checkTimes(b scenario.Bounds, v *Violations) {
	for _, c := range []struct {
		key   string
		bound tomlfile.Duration
		count int
		got   float64
	}{
		{"ack_p99", b.AckP99, r.Ack.Count, r.Ack.P99},
		{"ack_from_due", b.AckFromDue, r.AckFromDue.Count, r.AckFromDue.Max},
		{"returning_p99", b.ReturningP99, r.ReturningAck.Count, r.ReturningAck.P99},
		{"new_p99", b.NewP99, r.NewAck.Count, r.NewAck.P99},
		{"fault_ack_p99", b.FaultAckP99, r.FaultAck.Count, r.FaultAck.P99},
		{"order_p99", b.OrderP99, r.OrderAck.Count, r.OrderAck.P99},
		{"signature", b.Signature, r.Signature.Count, r.Signature.Max},
	} {
		switch {
		case c.bound.Duration == 0:
		case c.count == 0:
			v.Addf(OutOfBounds, "%s has a bound, but the run had nothing for it to measure", c.key)
		case c.got >= Never.Seconds():
			v.Addf(OutOfBounds, "%s is never, since over 1%% were not served", c.key)
		case c.got > c.bound.Seconds():
			v.Addf(OutOfBounds, "%s is %v s, over %v", c.key, c.got, c.bound)
		}
	}
}
