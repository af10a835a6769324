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
		{Breakpoint{Step: scenario.Prevoted}, scenario.Reported, false, false},
		{Breakpoint{Step: scenario.Prevoted}, scenario.Prevoted, false, true},
		{Breakpoint{Step: scenario.Prevoted}, scenario.Decided, false, true},
		{Breakpoint{Step: scenario.Prevoted, Batch: 1}, scenario.Prevoted, false, false},
		{Breakpoint{Step: scenario.Proposed}, scenario.Prevoted, false, false},
		{Breakpoint{Step: scenario.Signed, Leader: true}, scenario.Signed, false, false},
		{Breakpoint{Step: scenario.Signed, Leader: true}, scenario.Signed, true, true},
	} {
		if got := test.point.matches(test.step, 0, test.led); got != test.stops {
			t.Errorf("%+v: stops is %v", test, got)
		}
	}
}
