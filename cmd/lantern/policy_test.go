package main

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

func TestPolicyRefusesAZeroThatItWouldTakeForADefault(t *testing.T) {
	for _, flag := range []string{"--period=0s", "--draft=0", "--window=0", "--lifetime=0", "--capacity=0"} {
		cmd := newRootCommand()
		cmd.SilenceErrors, cmd.SilenceUsage = true, true
		cmd.SetArgs([]string{"policy", "--ca-id=32473.1", "--start=2027-01-01T00:00:00Z", flag, "operator.toml"})
		if err := cmd.Execute(); err == nil || !strings.Contains(err.Error(), "cannot be zero") {
			t.Errorf("%s: %v", flag, err)
		}
	}
}

func TestEveryNewPolicyBeginsInSlices(t *testing.T) {
	t.Chdir(t.TempDir())
	founders, _ := policytest.New(policy.Policy{}, 4)
	command := "policy --ca-id=32473.1 --start=" + time.Now().UTC().Format(time.RFC3339)
	for _, o := range founders.Operators {
		name := fmt.Sprint(o.Number, ".toml")
		saveFiles(t, map[string][]byte{name: o.Marshal()})
		command += " " + name
	}
	for _, flags := range []string{"", "--instant=false", "--instant=false --draft=5", "--instant=false --draft=9"} {
		var file bytes.Buffer
		cmd := newRootCommand()
		cmd.SetOut(&file)
		cmd.SetErr(t.Output())
		cmd.SetArgs(strings.Fields(command + " " + flags))
		logtest.Must(t, cmd.Execute())
		if p, err := policy.Parse(file.Bytes()); err != nil || !p.BeganInSlices() {
			t.Errorf("with %q, its operators would first agree where slices begin: %v", flags, err)
		}
	}
}

func TestVkeysLeavesOutRetiredKeys(t *testing.T) {
	t.Chdir(t.TempDir())
	l := logtest.NewWithPolicy(t, policy.Policy{Start: time.Now().Add(-10 * time.Hour).Truncate(time.Second)}, 1)
	founding := l.Policy().Founding()
	saveFiles(t, map[string][]byte{"policy.toml": founding.Marshal()})
	l.Amend(policytest.Rotate(3))
	for range policy.Delay {
		l.Append(0, logtest.Everyone)
	}
	keys := string(expectRun(t, "vkeys --policy policy.toml", true, window.VerifierKey(founding.Operator(1))))
	if strings.Contains(keys, window.VerifierKey(founding.Operator(3))) {
		t.Error("operator 3's retired key is printed")
	}
}
