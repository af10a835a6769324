package operator

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
)

func TestDoorRestsAndGivesWayOnlyIfItHasNoCoreToLeave(t *testing.T) {
	o := open(t, configure(t, policytest.NewCA(policy.Policy{}).Policy))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, c := range []struct {
		cores   int
		closing bool
		want    time.Duration
	}{
		{2, false, 0},
		{1, false, time.Millisecond},
		{1, true, maxGiveWay + time.Millisecond},
	} {
		runtime.GOMAXPROCS(c.cores)
		synctest.Test(t, func(t *testing.T) {
			if o.gate.open = nil; c.closing {
				o.gate.open = make(chan struct{})
			}
			began := time.Now()
			if (screen{o}).Prove(nil, nil, nil); time.Since(began) != c.want {
				t.Errorf("%+v: proofs waited %v", c, time.Since(began))
			}
		})
	}
}
