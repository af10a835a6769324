package main

import (
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"
)

// newProgress returns a Printf to standard error that drops all but a line
// every few seconds, and is silent for a quick job. It is safe for concurrent use.
func newProgress(cmd *cobra.Command) func(format string, args ...any) {
	sometimes := &rate.Sometimes{Interval: 5 * time.Second}
	sometimes.Do(func() {})
	return func(format string, args ...any) {
		sometimes.Do(func() { cmd.PrintErrf(format+"\n", args...) })
	}
}
