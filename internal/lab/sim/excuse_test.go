package sim

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/tally"
)

func TestOnlyMoreFaultsThanPromisedExcuseARejection(t *testing.T) {
	const long = time.Minute
	for name, c := range map[string]struct {
		fault   func(*run)
		excused bool
	}{
		"one slow reporter": {fault: func(*run) {}},
		"and one cut off":   {fault: func(r *run) { r.block(set(7), r.everyone, allKinds, long) }},
		"and two paused":    {func(r *run) { r.each(set(6, 7), (*process).pause, long) }, true},
		"and two bad links": {func(r *run) { r.block(set(2), set(3), allKinds, long); r.block(set(4), set(5), allKinds, long) }, true},
	} {
		r := scripted(1, 7, long)
		for number := range r.everyone.All() {
			r.addProcess(number)
			r.processes[number-1].start()
		}
		s := r.newSite()
		r.impair(r.processes[0], long)
		c.fault(r)
		list := &tally.List{Header: tally.Header{Reporters: set(1, 2, 3, 4, 5)}}
		if got := r.excuses(s, list); got != c.excused {
			t.Errorf("%s: excused is %t", name, got)
		}
	}
}
