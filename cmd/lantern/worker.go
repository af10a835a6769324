package main

import (
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/worker"
	"github.com/lantern-trust/lantern/internal/worker/credential"
)

func newWorkerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "worker",
		Short: "Check sites and serve clients for an operator, on another machine",
		Long: `Dial an operator's core, and take as much of its work as this machine has room for.
A worker has no signing key and no data. Start and stop it at any time.`,
		Example: "  lantern worker --config " + worker.DefaultPath,
		Args:    cobra.NoArgs,
	}
	path := workerConfigFlag(cmd)
	logger := logFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := worker.Load(*path)
		if err != nil {
			return err
		}
		return worker.Run(cmd.Context(), c, logger())
	}
	cmd.AddCommand(newCredentialCommand(), newWorkerDoctorCommand())
	return cmd
}

func workerConfigFlag(cmd *cobra.Command) *string {
	return cmd.Flags().StringP("config", "c", worker.DefaultPath, "the worker's configuration `file`")
}

func newCredentialCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "credential --name NAME --may check,serve --out FILE",
		Short: "Admit a new worker, and write its credential",
		Long: `Run this on the core's machine, and move the file to the worker's. The core admits
the worker within a second, with no restart. To dismiss a worker, delete its NAME.crt
from the core's folder of credentials.

Whoever has a credential to check can make this operator say a false yes. One that
may only serve cannot. Neither can sign or vote.`,
		Example: "  lantern worker credential --name w1 --may check,serve --out w1.pem",
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	name := flags.String("name", "", "what the logs, the metrics and lantern status call the worker")
	roles := flags.StringSlice("may", nil, "its `roles`: check, serve or both")
	out := flags.String("out", "", "the `file` to write, which must not exist")
	require(cmd, "name", "may", "out")
	return runWith(cmd, configLoader(cmd), func(c *config.Config, _ []string) error {
		m := credential.Member{Name: *name}
		for _, role := range *roles {
			m.Roles = append(m.Roles, credential.Role(role))
		}
		keys, err := os.Stat(c.Keys)
		if err != nil {
			return err
		}
		// The core runs as the owner of its key file, and this command often as root.
		owner := int(keys.Sys().(*syscall.Stat_t).Uid)
		if err := credential.Issue(c.Workers.Credentials, m, *out, owner); err != nil {
			return err
		}
		cmd.Printf("Wrote %s. It is secret: move it to the worker's machine.\n", *out)
		if c.Workers.Listen == "" {
			cmd.Printf("The core takes no workers yet. Set workers.listen in %s, and restart it.\n", cmd.Flag("config").Value)
		}
		return nil
	})
}
