package client

import (
	"errors"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

func TestKnownBugAHookRunsBesideALongCall(t *testing.T) {
	var failure error
	if ends := finishing(t, []time.Duration{90 * time.Second}, []time.Duration{time.Second}); ends[1] < ends[0] {
		failure = errors.New("two hooks ran at once")
	}
	knownbug.Shows(t, failure)
}
