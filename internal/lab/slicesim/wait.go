package slicesim

import (
	"cmp"
	"io"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A Setting is seven operators with no storm. Work takes no time, but for syncs.
type Setting struct {
	Period     time.Duration // an hour, if zero
	RoundTrips [7][7]time.Duration
	// Doors has each operator's share of the owners.
	Doors [7]int
	Sync  time.Duration
	// Dead operators are down throughout. Liars pass and endorse every request, sign nothing, and lead as they like.
	Dead, Liars policy.Set
	// Orders come at random times in a span.
	Orders int
	Span   time.Duration
	Trace  io.Writer // or nil
}

// Waits returns, in ascending order, how long each ACME order at an honest door took from its
// finalize to its certificate. All had been checked beforehand.
func (s Setting) Waits(seed uint64) ([]time.Duration, error) {
	const warmUp = 5 * time.Second
	r := newRun(seed, s.Trace)
	result := r.play(func() {
		r.storm, r.syncTime, r.steadyDisks, r.calm, r.liarsStay = warmUp+s.Span, s.Sync, true, true, true
		r.noAccounts = true
		r.found(policy.Policy{Instant: true, Period: cmp.Or(s.Period, time.Hour)}, len(s.Doors), 0)
		r.liars, r.stopped, r.healed = s.Liars, s.Dead, r.everyone&^s.Dead&^s.Liars
		var doors []int
		for i, row := range s.RoundTrips {
			for j, roundTrip := range row {
				r.paths[i+1][j+1].latency = roundTrip / 2
			}
			if r.healed.Has(i + 1) {
				doors = append(doors, slices.Repeat([]int{i + 1}, s.Doors[i])...)
			}
		}
		r.addProcesses()
		for range s.Orders {
			r.after(warmUp+r.UpTo(s.Span), func() {
				order := r.addSite(r.newRequest(request.ACME, r.keys[0]))
				order.door = pick(r, doors...)
				r.take(order, order.door)
			})
		}
		r.watch()
		r.after(r.storm, r.heal)
	})
	if result.Violation != nil {
		return nil, result.Violation
	}
	var waits []time.Duration
	for _, u := range r.pursuits[:s.Orders] {
		if u.answer.Stage == slicer.Complete {
			waits = append(waits, u.took)
		}
	}
	slices.Sort(waits)
	return waits, nil
}
