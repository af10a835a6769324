// Lantern runs an operator or a mirror of the certificate authority, and
// requests, verifies and audits its certificates.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/version"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "lantern:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "lantern",
		Short:         "A certificate authority that independent operators run together",
		Version:       version.String(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newKeygenCommand())
	root.AddCommand(newPolicyCommand())
	root.AddCommand(newVerifyCommand())
	root.AddCommand(newInspectCommand())
	root.AddCommand(newHeadsCommand())
	root.AddCommand(newInitCommand())
	root.AddCommand(newOperatorCommand())
	root.AddCommand(newEvidenceCommand())
	root.AddCommand(newObservationsCommand())
	root.AddCommand(newDoctorCommand())
	root.AddCommand(newStatusCommand())
	root.AddCommand(newRequestCommand())
	root.AddCommand(newMirrorCommand())
	root.AddCommand(newAuditCommand())
	root.AddCommand(newWatchCommand())
	root.AddCommand(newRebuildCommand())
	root.AddCommand(newExportCommand())
	return root
}
