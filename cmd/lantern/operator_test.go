package main

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/spf13/cobra"
)

func TestLogsCanBeJSON(t *testing.T) {
	var out bytes.Buffer
	cmd := new(cobra.Command)
	cmd.SetErr(&out)
	logger := logFlag(cmd)
	if err := cmd.ParseFlags([]string{"--log-json", "--log-level", "warn"}); err != nil {
		t.Fatal(err)
	}
	logger().Info("hidden")
	logger().Warn("halted", "reason", "two\nlines")
	var line struct{ Msg, Reason string }
	if err := json.Unmarshal(out.Bytes(), &line); err != nil || line.Msg != "halted" || line.Reason != "two\nlines" {
		t.Errorf("the log is %q: %v", &out, err)
	}
}
