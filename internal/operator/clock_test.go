package operator

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
)

func TestOnlyAQuorumsPeersShowThatAClockIsFarOff(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	const down = 7777
	for name, c := range map[string]struct {
		peers []time.Duration // in minutes ahead of this operator, when the slicer took its last step
		ago   time.Duration   // of that step
		want  time.Duration
	}{
		"all agree":                     {[]time.Duration{0, 0, 0, 0, 0, 0}, 0, 0},
		"a little off":                  {[]time.Duration{4, 4, 4, 4, 4, 4}, 0, 0},
		"behind, with one down":         {[]time.Duration{60, 60, 60, 60, 60, down}, 0, 60},
		"ahead, beside a liar":          {[]time.Duration{-60, -60, -60, -60, -60, -900}, 0, -60},
		"two liars and a wrong clock":   {[]time.Duration{60, 60, 60, 0, 0, 0}, 0, 0},
		"those that are down":           {[]time.Duration{60, 60, down, down, 0, 0}, 0, 0},
		"a slicer that has stood still": {[]time.Duration{-60, -60, -60, -60, -60, -60}, 60, 0},
	} {
		now := time.Now()
		v := &slicehost.View{Summary: slicer.Summary{Policy: p}, At: now.Add(-c.ago * time.Minute)}
		for _, lag := range c.peers {
			v.Peers = append(v.Peers, slicer.Peer{Up: lag != down, Clock: now.Add(lag * time.Minute)})
		}
		if got := clockError(v, now).Round(time.Minute); got != c.want*time.Minute {
			t.Errorf("%s: it adds %v", name, got)
		}
	}
}
