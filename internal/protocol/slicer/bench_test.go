package slicer

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// BenchmarkIssue reports the processor time of one operator for each certificate, at 6,400 a second
// through seven doors. It has the slicer and the decoding of messages, and no store or owner's proof.
func BenchmarkIssue(b *testing.B) {
	const operators, steps, atOnce = 7, 100, 64
	c := newCast(b, policy.Policy{Instant: true, Period: time.Hour, Capacity: 1 << 30}, operators)
	for _, a := range c.actors {
		a.unindexed = true
	}
	var last request.ID
	for b.Loop() {
		for step := range steps {
			c.actors[step%operators].event(func(machine *Machine) {
				for range atOnce {
					r := c.request()
					last = r.ID(c.founding)
					machine.Submit(r, everyone)
				}
			})
			c.wait(time.Second / steps)
		}
	}
	c.expect(last, 2*time.Second, Complete)
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(operators*c.sites), "µs/certificate")
}
