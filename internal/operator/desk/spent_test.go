package desk

import (
	"errors"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
)

func (o *office) takesOrder(owed bool) bool {
	_, err := o.Charge(ration.Claim{Payer: "here", Cost: ration.Of(sized(91, 0)), Owed: owed})
	return err == nil
}

func (o *office) leaveEntries(n uint64) {
	o.entered = o.policy.Capacity - n
	o.allow(0)
}

func TestADoorWithNoEntryLeftTakesNoOrderUntilTheCloseIsNear(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		if o.leaveEntries(1); !o.takesOrder(false) {
			t.Error("it refuses an order that has room")
		}
		if o.leaveEntries(0); o.takesOrder(false) || !o.takesOrder(true) {
			t.Error("it takes a new order, or refuses the rest of one that it has taken")
		}
		if time.Sleep(o.policy.Period - line.Patience); !o.takesOrder(false) {
			t.Error("it refuses an order that can wait for the close")
		}
	})
}

func TestKnownBugADoorTakesMoreOrdersThanItsLastEntries(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.leaveEntries(1)
		var failure error
		if first, second := o.takesOrder(false), o.takesOrder(false); first && second {
			failure = errors.New("it takes two orders for its last entry")
		}
		knownbug.Shows(t, failure)
	})
}
