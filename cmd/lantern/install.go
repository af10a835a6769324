package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/cli/owner"
)

func newInstallCommand() *cobra.Command {
	var job owner.Installation
	cmd := &cobra.Command{
		Use:   "install --policy FILE --certificate FILE [--key FILE] NAME...",
		Short: "Serve the certificates that an ACME client gets",
		Long: `Verify the certificate that an ACME client has written, and make a directory like
that of lantern request. Point your server at server.pem there, and not at the
client's files: a browser takes only the compact form, which lantern makes after
the batch's close, and the client overwrites the certificate that works.

From then on, lantern renew takes in each certificate that the client writes, if
it verifies and has the names and the key. It moves server.pem on a day later.
Run it every few hours. The path of server.pem goes to standard output.`,
		Example: `  lantern install --policy policy.toml --out /etc/lantern/sites/example.com --reload 'systemctl reload nginx' \
      --certificate /etc/letsencrypt/live/example.com/cert.pem --key /etc/letsencrypt/live/example.com/privkey.pem example.com`,
		Args: cobra.MinimumNArgs(1),
	}
	load := policyFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, names []string) (err error) {
		if job.Policy, err = load(); err != nil {
			return err
		}
		job.Names, job.Progress = names, cmd.ErrOrStderr()
		path, err := owner.Install(cmd.Context(), job)
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), path)
		}
		return err
	}
	flags := cmd.Flags()
	flags.StringVar(&job.Certificate, "certificate", "", "the `file` in which the client keeps its newest certificate or chain, or Traefik's acme.json")
	flags.StringVar(&job.Key, "key", "", "the `file` in which it keeps that certificate's private key (default: the same file)")
	flags.StringVar(&job.Dir, "out", "", "the `directory` for this site's files (default: its first name)")
	flags.StringVar(&job.Reload, "reload", "", "a shell `command` to run whenever the files have changed, now and at renewals")
	cobra.CheckErr(cmd.MarkFlagRequired("certificate"))
	refuseEmpty(cmd)
	return cmd
}
