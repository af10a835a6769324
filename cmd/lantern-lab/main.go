// As in go.mod, whose godebug line `go install ...@version` ignores.
//go:debug x509negativeserial=1

// Lantern-lab runs Lantern against a simulated internet, under load and faults.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/version"
)

// The scheduler's settings are the whole process's, so they are not left to the commands, which tests run side by side.
func init() {
	if len(os.Args) > 1 && (os.Args[1] == "operator" || os.Args[1] == "node") {
		pace.SlackenTimers()
		go pace.FitProcs()
	}
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "lantern-lab:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "lantern-lab",
		Short:         "Run Lantern against a simulated internet, under load and faults",
		Version:       version.String(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetOut(os.Stdout) // or cobra's Print functions write to standard error
	root.AddCommand(newDemoCommand(), newUpCommand(), newRunCommand(), newCompareCommand(), newNodeCommand(), newOperatorCommand())
	root.AddCommand(newPointCommand(), newDNSCommand())
	root.AddCommand(newSitesCommand(), newLoadCommand(), newObserveCommand(), newJudgeCommand())
	root.AddCommand(newHistoryCommand(), newFleetCommand())
	root.AddCommand(newSimCommand())
	return root
}
