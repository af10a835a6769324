package desk

import (
	"errors"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

func TestKnownBugADoorThatHasJustFallenBehindCallsAnIssuedRequestPending(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.behind, true)
		set(o, &o.silent, true)
		o.allow(1)
		var failure error
		if o.call(o.t.Context(), time.Second, o.entries("a"))() == "[pending]" {
			failure = errors.New("it says pending, and has asked nobody for the log")
		}
		knownbug.Shows(o.t, failure)
	})
}
