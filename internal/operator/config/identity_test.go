package config

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
)

func TestRetiredKeysMakeNoPass(t *testing.T) {
	_, keys := policytest.New(policy.Policy{}, 4)
	before, during, after := Identity{Keys: keys[0]}, Identity{Keys: keys[0], Next: keys[1]}, Identity{Keys: keys[1]}
	if during.PassSecret() == before.PassSecret() || during.PassSecret() != after.PassSecret() {
		t.Error("while keys are being replaced, passes do not rest on the new ones")
	}
}
