package desk

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/ration"
)

func TestAnOrderThatIsOverItsAllowanceCountsAsRefused(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.setLeft(ration.Left{})
		_, err := o.Charge(ration.Claim{Payer: "here", Cost: ration.Of(o.entries("a")[0].Request)})
		if err == nil || o.turnedAway.Load() != 1 {
			t.Errorf("%d are counted: %v", o.turnedAway.Load(), err)
		}
	})
}
