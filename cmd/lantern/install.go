package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/cli/owner"
	"github.com/lantern-trust/lantern/policy"
)

func newInstallCommand() *cobra.Command {
	var job owner.Installation
	var store owner.StoreInstallation
	cmd := &cobra.Command{
		Use:   "install --policy FILE (--certificate FILE [--key FILE] NAME... | --store PATH --out DIR [--follow])",
		Short: "Serve the certificates that an ACME client gets",
		Long: `Verify the certificate that an ACME client has written, and make a directory like
that of lantern request. Point your server at server.pem there, and not at the
client's files: a browser takes only the compact form, which lantern makes after
the batch's close, and the client overwrites the certificate that works.

From then on, lantern renew takes in each certificate that the client writes, if
it verifies and has the names and the key. It moves server.pem on a day later.
Run it every few hours. The path of server.pem goes to standard output.

With --store, install every site that the client has, each in a directory of --out.
A site that has left the store moves to .removed there. The output and the exit
status are those of lantern renew. With --follow, go on doing all that, in place
of a timer, and print only what changes or fails.`,
		Example: `  lantern install --policy policy.toml --out /etc/lantern/sites/example.com --reload 'systemctl reload nginx' \
      --certificate /etc/letsencrypt/live/example.com/cert.pem --key /etc/letsencrypt/live/example.com/privkey.pem example.com
  lantern install --policy policy.toml --store /var/lib/caddy/.local/share/caddy/certificates --out /etc/lantern/sites --follow`,
	}
	flags := cmd.Flags()
	flags.StringVar(&job.Certificate, "certificate", "", "the `file` in which the client keeps its newest certificate or chain, or Traefik's acme.json")
	flags.StringVar(&job.Key, "key", "", "the `file` in which it keeps that certificate's private key (default: the same file)")
	flags.StringVar(&job.Dir, "out", "", "the `directory` for this site's files (default: its first name)")
	flags.StringVar(&job.Reload, "reload", "", "a shell `command` to run whenever the files have changed, now and at renewals")
	flags.StringVar(&store.Store, "store", "", "the `path` of the folder in which the client keeps all its certificates and keys, or of Traefik's acme.json")
	flags.BoolVar(&store.Follow, "follow", false, "keep following the store")
	cmd.MarkFlagsOneRequired("certificate", "store")
	cmd.MarkFlagsMutuallyExclusive("certificate", "store")
	cmd.MarkFlagsMutuallyExclusive("certificate", "follow")
	cmd.MarkFlagsMutuallyExclusive("key", "store")
	runWith(cmd, policyFlag(cmd), func(p *policy.Policy, names []string) error {
		switch job.Policy, job.Names, job.Progress = p, names, cmd.ErrOrStderr(); {
		case store.Store != "" && (len(names) > 0 || job.Dir == ""):
			return errors.New("--store takes no names, and needs --out, the folder for its sites")
		case store.Store != "":
			store.Options, store.Dir, store.Reload = job.Options, job.Dir, job.Reload
			return installStore(cmd, store)
		case len(names) == 0:
			return errors.New("give the names that the certificate must have")
		}
		path, err := owner.Install(cmd.Context(), job)
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), path)
		}
		return err
	})
	refuseEmpty(cmd)
	return cmd
}

func installStore(cmd *cobra.Command, job owner.StoreInstallation) error {
	report := &renewalReport{out: cmd.OutOrStdout(), counts: make(map[owner.State]int)}
	job.Report = report.add
	err := owner.InstallStore(cmd.Context(), job)
	if job.Follow || len(report.counts) == 0 {
		return err
	}
	return report.end(err)
}
