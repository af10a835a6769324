package desk

import (
	"errors"
	"fmt"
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

// leaveEntries has the door spend all but n of its quota in the first batch.
func (o *office) leaveEntries(n int) {
	ledger := ration.Open(fmt.Appendf(nil, `{"Bursts":{},"Certificates":[0,%d]}`, int(o.policy.Capacity)/ration.QuotaParts(o.policy)-n))
	ledger.Turn(o.policy, 0, 1<<40)
	o.mu.Lock()
	o.with.Rations = ledger
	o.mu.Unlock()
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
		time.Sleep(line.Patience)
		if o.allow(0); !o.takesOrder(false) {
			t.Error("it refuses an order after the close, while its ledger has yet to turn")
		}
	})
}

// A revocation by control of names needs one, and no other door would do.
func TestAFullBatchRefusesNoNewOrder(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.entered = o.policy.Capacity
		if o.allow(0); !o.takesOrder(false) {
			t.Error("it is refused")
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
