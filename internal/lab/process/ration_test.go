package process

import (
	"testing"
	"time"
)

// A core that is shared gives a process less than its slice, and a lab that is late gives it more.
func TestARationIsOfCPUTime(t *testing.T) {
	const share, length = 0.1, 100 * time.Second
	for _, gets := range []float64{0.3, 1, 2} {
		var r ration
		var elapsed, used time.Duration
		for elapsed < length {
			elapsed += rest(share)
			run := r.settle(time.Unix(0, 0).Add(elapsed), used, share)
			elapsed, used = elapsed+max(run, 0), used+time.Duration(gets*float64(max(run, 0)))
		}
		if got := used.Seconds() / elapsed.Seconds(); got < 0.99*share || got > 1.01*share {
			t.Errorf("with %v of each slice, it had %.3f of a core", gets, got)
		}
	}
}

func TestAnIdleProcessSavesUpLittle(t *testing.T) {
	var r ration
	r.settle(time.Unix(0, 0), 0, 0.1)
	if run := r.settle(time.Unix(3600, 0), 0, 0.1); run != maxCredit {
		t.Errorf("it may run for %v", run)
	}
}
