package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/cli/doctor"
)

func newDoctorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check an operator's installation",
		Long: `Check the configuration, keys, disk, listeners, resolver, peers and clock, read
the stored data for damage, and say how to fix what is wrong. Run it as the user
that runs the operator. It is safe while the operator is running.

The exit status is 1 if any check fails. Warnings do not count.`,
		Example: "  sudo -u lantern lantern doctor",
		Args:    cobra.NoArgs,
	}
	path := configFlag(cmd)
	quick := cmd.Flags().Bool("quick", false, "do not read the stored data, which on a full disk takes minutes")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return printFindings(cmd, doctor.Examine(cmd.Context(), *path, *quick))
	}
	return cmd
}

func newWorkerDoctorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check a worker's installation",
		Long: `Check the configuration, the credential, the way to the core, the listeners and
the resolver, and say how to fix what is wrong. Run it as the user that runs the
worker. It is safe while the worker is running.

The exit status is 1 if any check fails. Warnings do not count.`,
		Example: "  sudo -u lantern-worker lantern worker doctor",
		Args:    cobra.NoArgs,
	}
	path := workerConfigFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return printFindings(cmd, doctor.ExamineWorker(cmd.Context(), *path))
	}
	return cmd
}

func printFindings(cmd *cobra.Command, findings []doctor.Finding) error {
	failures := 0
	for _, f := range findings {
		fmt.Fprintln(cmd.OutOrStdout(), f)
		if f.Level == doctor.Fail {
			failures++
		}
	}
	if failures > 0 {
		return fmt.Errorf("%d of the checks failed", failures)
	}
	return nil
}
