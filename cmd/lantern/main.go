// As in go.mod, whose godebug line `go install ...@version` ignores.
//go:debug x509negativeserial=1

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

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/version"
)

// The scheduler's settings are the whole process's, so they are not left to the commands, which tests run side by side.
func init() {
	if len(os.Args) > 1 && (os.Args[1] == "operator" || os.Args[1] == "worker") {
		pace.SlackenTimers()
		go pace.FitProcs()
	}
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal kills
	cmd, err := newRootCommand().ExecuteContextC(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "lantern:", err)
		if !cmd.SilenceUsage {
			fmt.Fprintf(os.Stderr, "Usage: %s\nFor more, add --help.\n", cmd.UseLine())
		}
		os.Exit(exitStatus(cmd, err))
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
	root.SetOut(os.Stdout) // or cobra's Print functions write to standard error
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			prepare(cmd)
			root.AddCommand(cmd)
		}
	}
	group("For site owners:", newRequestCommand(), newInstallCommand(), newRenewCommand(), newProxyCommand(), newRevokeCommand(), newStolenCommand(), newRebuildCommand(), newWatchCommand())
	group("For relying parties:", newVerifyCommand(), newHeadsCommand(), newInspectCommand())
	group("For mirrors and auditors:", newMirrorCommand(), newExportCommand(), newAuditCommand(), newEvidenceCommand(), newVkeysCommand())
	group("For operators:", newKeygenCommand(), newPolicyCommand(), newInitCommand(), newOperatorCommand(), newWorkerCommand(),
		newDoctorCommand(), newStatusCommand(), newAmendCommand(), newHaltCommand(), newResumeCommand(), newFindCommand(), newExplainCommand(), newObservationsCommand())
	return root
}

// prepare gives cmd and its subcommands what all have in common.
func prepare(cmd *cobra.Command) {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cmd.SilenceUsage = true // the command line has parsed
		return run(cmd, args)
	}
	refuseRepeats(cmd)
	refuseURLs(cmd)
	for _, sub := range cmd.Commands() {
		prepare(sub)
	}
}
