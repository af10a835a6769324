package observe

import (
	"maps"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// Operators 6 and 7 are liars, 4 signs two seconds late, and 5 never does.
func TestLateSignaturesAreTimedUnlessAnEventExcusesThem(t *testing.T) {
	kill := func(lasts time.Duration) scenario.Event {
		return scenario.Event{Action: scenario.Kill, Operators: []int{5}, For: tomlfile.Duration{Duration: lasts}}
	}
	all, others := map[int]judge.Seconds{1: 0, 2: 0, 3: 0, 4: 2, 5: 30}, map[int]judge.Seconds{1: 0, 2: 0, 3: 0, 4: 2}
	for name, c := range map[string]struct {
		event scenario.Event
		want  map[int]judge.Seconds
	}{
		"only slow":         {scenario.Event{Action: scenario.SlowValidation, Operators: []int{5}}, all},
		"long since back":   {kill(time.Second), all},
		"down at the close": {kill(time.Minute), others},
		"down for good":     {kill(0), others},
		"the leader":        {scenario.Event{Action: scenario.Kill, Leader: true, When: scenario.Proposing}, others},
	} {
		b := newBench()
		o, closed := b.Observer, b.policy.Close(0)
		o.ledger, o.Scenario = b.ledger, &scenario.Scenario{Cluster: scenario.Cluster{Events: []scenario.Event{c.event}}}
		if b.show(b.ca.Sign(1, 2, 3, 6, 7), 0) != nil || b.show(b.ca.Sign(1, 2, 3, 4, 6), 2*time.Second) != nil {
			t.Fatal("a window was refused")
		}
		b.served(&source{}, 0, closed, closed, nil)
		if got := o.signatures(0, closed.Add(30*time.Second)); !maps.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
