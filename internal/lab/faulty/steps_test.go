package faulty

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

func TestBreakpoints(t *testing.T) {
	for _, test := range []struct {
		point Breakpoint
		step  scenario.Step
		led   bool
		stops bool
	}{
		{Breakpoint{Step: scenario.Prevoted}, scenario.Endorsed, false, false},
		{Breakpoint{Step: scenario.Prevoted}, scenario.Prevoted, false, true},
		{Breakpoint{Step: scenario.Prevoted}, scenario.Decided, false, true},
		{Breakpoint{Step: scenario.Prevoted, Batch: 1}, scenario.Prevoted, false, false},
		{Breakpoint{Step: scenario.Proposed}, scenario.Prevoted, false, false},
		{Breakpoint{Step: scenario.Signed, Leader: true}, scenario.Signed, false, false},
		{Breakpoint{Step: scenario.Signed, Leader: true}, scenario.Signed, true, true},
	} {
		led := map[uint64]int{}
		if test.led {
			led[0] = 0
		}
		if got := test.point.matches(test.step, 0, led); got != test.stops {
			t.Errorf("%+v: stops is %v", test, got)
		}
	}
}

func TestFirstRoundSparesLaterLeaders(t *testing.T) {
	point := Breakpoint{Step: scenario.Proposing, Batch: 3, Leader: true, FirstRound: true}
	for round, want := range []bool{true, false} {
		if got := point.matches(scenario.Proposing, 3, map[uint64]int{3: round}); got != want {
			t.Errorf("the leader of round %d: matches = %v, want %v", round, got, want)
		}
	}
}
