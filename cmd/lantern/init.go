package main

import (
	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
)

func newInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Create an operator's data directory",
		Long: `Create the data directory that the configuration names. It must be absent or empty.

Run this once before the first start, and again after losing the disk. The
operator then learns what it needs from its peers before it signs anything.`,
		Example: "  lantern init --config /etc/lantern/config.toml",
		Args:    cobra.NoArgs,
	}
	return runWith(cmd, configLoader(cmd), func(c *config.Config, _ []string) error {
		id, err := c.Identity()
		if err != nil {
			return err
		}
		if err := datadir.Init(c.Data, id.Policy, id.Number); err != nil {
			return err
		}
		cmd.Printf("Created %s for operator %d (%s) under policy %v.\n", c.Data, id.Number, id.Policy.Latest(id.Number).Name, id.Policy.Hash())
		return nil
	})
}
