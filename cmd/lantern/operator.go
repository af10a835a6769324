package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/operator"
	"github.com/lantern-trust/lantern/internal/operator/config"
)

func newOperatorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "operator",
		Short: "Run one operator of the consortium",
		Long: `Take requests, validate them, agree on each batch with the other operators, sign
it, and serve the log.

At every start the operator first catches up with its peers. It can be stopped
at any moment, by any means.`,
		Example: "  lantern operator --config /etc/lantern/config.toml",
		Args:    cobra.NoArgs,
	}
	logger := logFlag(cmd)
	return runWith(cmd, configLoader(cmd), func(c *config.Config, _ []string) error {
		o, err := operator.Open(c, logger(), operator.Parts{})
		if err != nil {
			return err
		}
		return o.Run(cmd.Context())
	})
}

// logFlag adds --log-level and --log-json, and returns what makes the logger once the flags are parsed.
func logFlag(cmd *cobra.Command) func() *slog.Logger {
	var level slog.Level
	cmd.Flags().TextVar(&level, "log-level", slog.LevelInfo, "log only from this `level` up: debug, info, warn or error")
	asJSON := cmd.Flags().Bool("log-json", false, "log one JSON object a line, in place of key=value")
	return func() *slog.Logger {
		options := &slog.HandlerOptions{Level: level}
		if *asJSON {
			return slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), options))
		}
		return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), options))
	}
}
