package main

import (
	"strings"
	"testing"
)

func TestPolicyRefusesAZeroThatItWouldTakeForADefault(t *testing.T) {
	for _, flag := range []string{"--period=0s", "--patience=0s", "--window=0", "--lifetime=0", "--capacity=0"} {
		cmd := newRootCommand()
		cmd.SilenceErrors, cmd.SilenceUsage = true, true
		cmd.SetArgs([]string{"policy", "--ca-id=32473.1", "--start=2027-01-01T00:00:00Z", flag, "operator.toml"})
		if err := cmd.Execute(); err == nil || !strings.Contains(err.Error(), "cannot be zero") {
			t.Errorf("%s: %v", flag, err)
		}
	}
}
