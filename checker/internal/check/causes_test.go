package check

import (
	"testing"
	"time"
)

func TestALostOwnerNeedsACause(t *testing.T) {
	// lost fails an owner at operator 3, a second after it began. The faults are dated from its beginning too.
	lost := func(faults ...line) func(*doctor) {
		return func(d *doctor) {
			d.options.Causes, d.options.Failed = true, 1
			began := d.policy.Close(100)
			request := d.first("request", "site", d.ordered)
			d.add("request", line{"site": 1 << 40, "expect": "issued", "method": "acme", "names": []string{"lost.test"}, "account": request["account"], "key": request["key"]})
			d.add("ack", line{"site": 1 << 40, "error": "at operator 3: unexpected EOF", "time": began.Add(time.Second)})
			for _, f := range faults {
				d.add("fault", line{"operator": f["operator"], "action": f["action"], "time": began.Add(f["at"].(time.Duration))})
			}
		}
	}
	fault := func(operator int, action string, at time.Duration) line {
		return line{"operator": operator, "action": action, "at": at}
	}
	const rule = "P4/lost-without-cause"
	tryEach(t, []doctoring{
		{"", "nobody is lost", func(d *doctor) { d.options.Causes = true }},
		{rule, "with no fault", lost()},
		{"", "its door dies", lost(fault(3, "kill", time.Second))},
		{"", "its door has just died", lost(fault(3, "power-cut", -10*time.Second))},
		{rule, "its door died long ago", lost(fault(3, "power-cut", -20*time.Second))},
		{rule, "its door was back", lost(fault(3, "kill", -10*time.Second), fault(3, "end-kill", -5*time.Second))},
		{rule, "its door dies later", lost(fault(3, "kill", 2*time.Second))},
		{rule, "another door dies", lost(fault(4, "kill", time.Second))},
		{rule, "its door is restarted", lost(fault(3, "restart", 0))},
		{"", "its door lies", func(d *doctor) { lost()(d); d.declareLiar(3) }},
	})
}
