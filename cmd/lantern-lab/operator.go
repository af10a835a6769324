package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/lab/faulty"
	"github.com/lantern-trust/lantern/internal/operator/config"
)

func newOperatorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:    "operator",
		Short:  "Run an operator that fails or lies as its standard input says",
		Hidden: true, // The other commands run it.
		Args:   cobra.NoArgs,
	}
	path := cmd.Flags().String("config", "", "the operator's configuration `file`")
	require(cmd, "config")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := config.Load(*path)
		if err != nil {
			return err
		}
		log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		return faulty.Run(cmd.Context(), c, log, cmd.InOrStdin(), cmd.OutOrStdout())
	}
	return cmd
}
