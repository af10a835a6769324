package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/cli/owner"
)

func newStolenCommand() *cobra.Command {
	var (
		f     ownerFlags
		theft owner.Theft
	)
	cmd := &cobra.Command{
		Use:   "stolen --policy FILE DIR...",
		Short: "Replace and revoke the keys of sites that were broken into",
		Long: `Give each site in or below the directories a new key and certificate, serve those
at once, and revoke every key that it has had. A key is revoked even if its site
gets no new certificate, and that cannot be undone.

It then says what is left for you to do. The revocations take effect when the
open batch closes. It waits for that, checks the signed list, and adds the compact
forms that browsers need.

For a day, the same command resumes: it keeps the keys made since its first run.

Exit status:
  0  every site serves a new key, and the old ones are revoked
  1  the command line or the policy file is wrong, or the wait for compact forms
     alone was cut short
  2  something is left, or a reload command failed
  3  the revocations are acknowledged, but the wait for their list was cut short`,
		Example: `  lantern stolen --policy policy.toml /etc/lantern/sites/example.com
  lantern stolen --policy policy.toml /etc/lantern/sites`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			theft.Say = func(format string, args ...any) { _, _ = fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...) } // The work goes on without a reader.
			err := f.run(cmd, func(ctx context.Context, options owner.Options) error {
				theft.Options, theft.Dirs = options, dirs
				return owner.Recover(ctx, theft)
			})
			if errors.As(err, new(owner.LeftError)) || errors.As(err, new(owner.ReloadError)) {
				return exitError{2, err}
			}
			return err
		},
	}
	f.addCommon(cmd)
	flags := cmd.Flags()
	flags.BoolVar(&theft.New, "new", false, "do not resume: the keys made since the last run are stolen too")
	flags.BoolVar(&theft.NoWait, "no-wait", false, "exit once the revocations are acknowledged, and leave the compact forms to lantern renew")
	flags.StringVar(&theft.Reload, "reload", "", "a shell `command` to run after any files have changed, beside each site's own")
	refuseEmpty(cmd)
	return cmd
}
