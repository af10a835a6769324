package judge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// A Speed is a bound on a rate or a latency, and what a run reached.
type Speed struct {
	Key   string  `json:"key"` // in [bounds]
	Got   float64 `json:"got"`
	Bound float64 `json:"bound"`
	Met   bool    `json:"met"`
}

func (s Speed) String() string {
	result := "met"
	if !s.Met {
		result = "MISSED"
	}
	return fmt.Sprintf("%s %.6g, bound %v, %s", s.Key, s.Got, s.Bound, result)
}

// checkSpeed also fails a run that stood still, which is not a matter of speed.
func (r *Report) checkSpeed(s *scenario.Scenario, v *Violations) {
	b, inOutage := s.Bounds, 0.0
	if from, to := s.Outage(); to-from >= time.Second {
		inOutage = b.Rate
	}
	for _, rate := range []Speed{
		{Key: "issued", Got: float64(r.Good - r.failed), Bound: float64(b.Issued)},
		{Key: "rate", Got: r.Rate, Bound: b.Rate},
		{Key: "rate in the outage", Got: r.OutageRate, Bound: inOutage},
		{Key: "goodput", Got: r.Goodput, Bound: b.Goodput},
		{Key: "batch_entries", Got: float64(r.fewestEntries(s.Load.Batches)), Bound: float64(b.BatchEntries)},
	} {
		if rate.Met = rate.Got >= rate.Bound; rate.Bound > 0 && rate.Got == 0 {
			v.Addf(OutOfBounds, "%s has a bound, and is zero", rate.Key)
		} else if rate.Bound > 0 {
			r.Speed = append(r.Speed, rate)
		}
	}
	for _, t := range []timing{
		{"wait_p50", b.WaitP50, r.SoundWait.Count, r.SoundWait.P50},
		{"wait_p99", b.WaitP99, r.SoundWait.Count, r.SoundWait.P99},
		{"small_wait_p99", b.SmallWaitP99, r.Small.Wait.Count, r.Small.Wait.P99},
		{"recovered_p99", b.RecoveredP99, r.Recovered.Count, r.Recovered.P99},
		{"catch_up", b.CatchUp, len(r.CatchUp), r.slowestCatchUp()},
		{"held_up", b.HeldUp, r.Offered, max(r.HeldUp.Max, r.SitesHeldUp)},
		{"finalize_p50", b.FinalizeP50, r.Finalize.Count, r.Finalize.P50},
		{"finalize_p99", b.FinalizeP99, r.Finalize.Count, r.Finalize.P99},
		{"ack_p99", b.AckP99, r.Ack.Count, r.Ack.P99},
		{"ack_from_due", b.AckFromDue, r.AckFromDue.Count, r.AckFromDue.Max},
		{"returning_p99", b.ReturningP99, r.ReturningAck.Count, r.ReturningAck.P99},
		{"new_p99", b.NewP99, r.NewAck.Count, r.NewAck.P99},
		{"order_p99", b.OrderP99, r.OrderAck.Count, r.OrderAck.P99},
	} {
		if t.measured(v) {
			r.Speed = append(r.Speed, Speed{t.key, t.got, t.bound.Seconds(), t.got <= t.bound.Seconds()})
		}
	}
	if b.OnlyProvidersWait {
		r.Speed = append(r.Speed, Speed{"only_providers_wait", float64(r.WronglyHeldBack), 0, r.WronglyHeldBack == 0})
	}
	for _, speed := range r.Speed {
		known := speed.Key == "issued" && speed.Got >= float64(b.Issued-b.KnownShortfall)
		if !speed.Met && slices.Contains(promised, speed.Key) && !known {
			v.Addf(OutOfBounds, "%v", speed)
		} else if !speed.Met {
			v.Addf(Slow, "%v", speed)
		}
	}
}

// promised are the bounds that no slow machine excuses: how many good owners are served, and by when under a fault or a flood.
var promised = []string{"issued", "goodput", "ack_from_due", "returning_p99", "new_p99"}

// fewestEntries returns the size of the smallest of the first so many batches.
func (r *Report) fewestEntries(batches int) uint64 {
	first := r.Batches[:min(batches, len(r.Batches))]
	if len(first) == 0 {
		return 0
	}
	return slices.MinFunc(first, func(a, b Batch) int { return cmp.Compare(a.Entries, b.Entries) }).Entries
}

// AllowSlow leaves the bounds on speed to be read in the report, and takes their misses from its violations.
func (r *Report) AllowSlow() {
	r.Violations = slices.DeleteFunc(r.Violations, func(v Violation) bool { return v.Rule == Slow })
}
