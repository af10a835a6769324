package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/lab/demo"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Watch seven operators issue, refuse and survive",
		Long: `Start seven operators and three mirrors on this machine, and tell a short story:
an honest site, a site that lies to two operators, one that lies to three, the
death of two operators, and the batch's close. Each step is checked, and
nothing is left behind.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir, err := os.MkdirTemp("", "lantern-demo-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(dir)
			return demo.Run(cmd.Context(), dir, cmd.OutOrStdout())
		},
	}
}
