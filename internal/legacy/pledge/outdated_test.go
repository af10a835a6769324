package pledge_test

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/legacy/pledge"
	"github.com/lantern-trust/lantern/policy"
)

// Operators 1 and 2 have been evicted since the file was written, so only 3 is a faulty member.
func TestAnOutdatedPolicyDoesNotBelieveDepartedKeys(t *testing.T) {
	outdated, _ := policytest.New(policy.Policy{}, 7)
	emptied := machine(outdated, 7, 0)
	for peer := 1; peer <= 3; peer++ {
		emptied.Receive(peer, pledge.Statement{Begun: true})
	}
	if say(emptied).Begun {
		t.Error("it takes slice 0 with no pledge")
	}
}
