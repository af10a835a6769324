package observe

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// Each case starts with batch 0 published, audited, and served by operator 1.
func TestFinishFindsWhatNeverHappened(t *testing.T) {
	kill := scenario.Event{Action: scenario.Kill, Operators: []int{2}}
	for name, c := range map[string]struct {
		then func(b bench)
		end  uint64
		want []judge.Rule
	}{
		"all is well":             {func(bench) {}, 1, nil},
		"the next never comes":    {func(bench) {}, 2, []judge.Rule{judge.Gap}},
		"a mirror never has it":   {func(b bench) { b.addIdle(0) }, 1, []judge.Rule{judge.Stale}},
		"a dead operator has not": {func(b bench) { b.addIdle(2); b.Scenario.Events = []scenario.Event{kill} }, 1, nil},
		"a restarted one has not": {func(b bench) {
			b.addIdle(2)
			b.Scenario.Events = []scenario.Event{kill}
			b.Scenario.Events[0].For = tomlfile.Duration{Duration: time.Second}
		}, 1, []judge.Rule{judge.Stale}},
		"its certificate does not verify": {func(b bench) { b.audit.samples[0] = b.forged }, 1, []judge.Rule{judge.WrongLifetime}},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench()
			o := b.Observer
			o.Scenario, o.ledger, o.audit, o.http, o.stop = new(scenario.Scenario), b.ledger, newAudit(o), new(http.Client), func() {}
			if err := b.show(b.ca.Sign(1, 2, 3, 4, 5), 0); err != nil {
				t.Fatal(err)
			}
			b.served(&source{name: "operator-1"}, 0, b.policy.Close(0), b.policy.Close(0), nil)
			o.audit.next.Store(1)
			c.then(b)
			if _, err := o.Finish(t.Context(), c.end, judge.Claims{}); err != nil || !slices.Equal(b.broken(), c.want) {
				t.Errorf("%s: found %v (and %v), want %v", name, b.broken(), err, c.want)
			}
		})
	}
}

// addIdle adds a source that has served nothing.
func (b bench) addIdle(operator int) {
	b.sources = append(b.sources, &source{name: "idle", operator: operator})
}
