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
		failures := 0
		for _, f := range doctor.Examine(cmd.Context(), *path, *quick) {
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
	return cmd
}
