package slicehost

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
)

func TestADoorIsAdriftOnlyByThreePeersClocks(t *testing.T) {
	var v View
	v.Policy, _ = policytest.New(policy.Policy{}, 7)
	v.Peers = []slicer.Peer{{Up: true, ClockOffset: time.Hour}, {Up: true, ClockOffset: -time.Hour}, {ClockOffset: time.Hour}, {Up: true, ClockOffset: time.Minute}}
	if err := v.Adrift(); err != nil {
		t.Errorf("two peers close the door: %v", err)
	}
	if v.Peers[2].Up = true; v.Adrift() == nil {
		t.Error("the door takes requests that it cannot seal")
	}
}
