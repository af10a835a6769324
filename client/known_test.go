package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

func TestKnownBugASlowHookDelaysOtherSites(t *testing.T) {
	var failure error
	if ends := finishing(t, slices.Repeat([]time.Duration{45 * time.Second}, 10), []time.Duration{time.Second}); ends[1] > 2*time.Minute {
		failure = fmt.Errorf("a hook that takes a second ended after %v", ends[1])
	}
	knownbug.Shows(t, failure)
}

func TestKnownBugAHookRunsBesideALongCall(t *testing.T) {
	var failure error
	if ends := finishing(t, []time.Duration{90 * time.Second}, []time.Duration{time.Second}); ends[1] < ends[0] {
		failure = errors.New("two hooks ran at once")
	}
	knownbug.Shows(t, failure)
}
