package main

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/trail"
	"github.com/lantern-trust/lantern/request"
)

func newHaltCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "halt --reason TEXT",
		Short: "Make this operator refuse new certificates",
		Long: `Make this operator endorse no new certificate until "lantern resume", also after
a restart. Three operators that halt stop the consortium. Revocation, renewal
information and the log go on.`,
		Example: `  sudo -u lantern lantern halt --reason "Looking into http-01: https://example.org/incidents/7"`,
		Args:    cobra.NoArgs,
	}
	path := configFlag(cmd)
	reason := cmd.Flags().String("reason", "", fmt.Sprintf("the public reason: one line of `text`, of up to %d ASCII characters", request.MaxReason))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := request.CheckReason(*reason); err != nil {
			return fmt.Errorf("--reason: %w", err)
		}
		return setHalt(cmd, *path, *reason)
	}
	return cmd
}

func newResumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "resume",
		Short:   "End this operator's halt",
		Long:    "End this operator's halt. No check that it began before now counts for a new\ncertificate, so mend any fault in its checks first.",
		Example: "  sudo -u lantern lantern resume",
		Args:    cobra.NoArgs,
	}
	path := configFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return setHalt(cmd, *path, "") }
	return cmd
}

// setHalt halts an operator, or resumes it if the reason is "".
func setHalt(cmd *cobra.Command, path, reason string) error {
	c, err := config.Load(path)
	if err != nil {
		return err
	}
	if err := datadir.Exists(c.Data); err != nil {
		return err
	}
	was, err := datadir.Halted(c.Data)
	if err != nil {
		return err
	}
	if was != "" && reason == "" { // A resume gets its line only after a halt's, and the file may have been made by hand.
		if err := trail.In(c.Data).AddHalt(was); err != nil {
			return err
		}
	}
	if err := trail.In(c.Data).AddHalt(reason, "user", whoRuns()); err != nil {
		if reason == "" {
			return err
		}
		cmd.PrintErrf("Halting all the same, with no line in the audit trail: %v\n", err)
	}
	switch {
	case was == reason:
	case reason == "":
		err = datadir.Resume(c.Data)
	default:
		err = datadir.Halt(c.Data, reason)
	}
	if err != nil {
		return err
	}
	health, err := awaitHalt(cmd.Context(), c.Listen.Admin, reason)
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		cmd.Printf("No operator is running at %s. The change is stored, and holds from its next start.\n", c.Listen.Admin)
		return nil
	case err != nil:
		return fmt.Errorf("the change is stored, but the operator has not confirmed it, so restart that: %w", err)
	case reason == "":
		cmd.Printf("Operator %d has resumed.\n", health.Operator)
	default:
		cmd.Printf("Operator %d has halted.\n", health.Operator)
	}
	if halts := health.Halts(); len(halts) > 0 {
		cmd.Printf("As it sees it, %v.\nRun \"lantern status\" to see whether the consortium is issuing.\n", halts)
	}
	return nil
}

// awaitHalt returns the operator's health, once that has the reason.
func awaitHalt(ctx context.Context, admin, reason string) (health *api.Health, err error) {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	operator := client.NewOperator("http://"+admin, logclient.NewHTTPClient())
	if !pace.Poll(ctx, 50*time.Millisecond, func() bool {
		health, err = operator.Health(ctx)
		return err != nil || health.Halted == reason
	}) {
		return nil, ctx.Err()
	}
	return health, err
}
