package ration

import (
	"fmt"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
)

func TestKnownBugOneAddressSpendsTheSavedRoomForKeys(t *testing.T) {
	p, _ := policytest.New(policy.Policy{Capacity: policy.DefaultCapacity}, 7)
	list := func(door *Clients, payer string) (keys int) {
		door.Left = Left{Bytes: 100 * gb}
		for c := (Claim{Cost: Cost{Keys: 40}, Payer: payer, Name: payer}); ; keys++ {
			if why, _ := door.Check(p, p.Close(0).Add(-time.Second), c); why != "" {
				return keys
			}
			door.Charge(c)
		}
	}
	door := NewClients(lastLabel)
	list(door, "stranger")
	var failure error
	if alone, after := list(NewClients(lastLabel), "provider"), list(door, "provider"); after < alone/4 {
		failure = fmt.Errorf("a provider lists %d keys, in place of %d", after, alone)
	}
	knownbug.Shows(t, failure)
}
