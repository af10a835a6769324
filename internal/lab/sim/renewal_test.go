package sim

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
)

// Operator 1 alone reports at the request's last close. The yes that it renews after
// the outage can reach the cut only through the others' reports.
func TestAReportBeforeALongOutageCostsNoYes(t *testing.T) {
	const period, outage = 2 * time.Minute, tally.MaxAge + time.Hour
	r := newRun(1, nil)
	r.found(policy.Policy{Period: period, Capacity: 3000}, 4)
	r.plan = plan{calm: true, rate: 1000, healed: set(1, 2, 3), storm: outage + 15*time.Minute}
	r.mayWait, r.returned = r.policy.Patience, 2*period+outage+time.Minute
	v := r.play(func() {
		r.orderAt(period-time.Second, func(*site) {})
		for i, p := range r.processes {
			p.failingUntil = period + period/2
			at, lasts := 2*period-time.Millisecond, outage
			switch i {
			case 0:
				at += 10 * time.Second
			case 3:
				lasts *= 2
			}
			r.after(at, func() { p.stop(lasts) })
		}
	}).Violation
	if v != nil || r.sites[0].state != tally.Included {
		t.Errorf("got %v, and the request is %v", v, r.sites[0].state)
	}
}
