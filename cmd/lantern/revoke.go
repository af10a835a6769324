package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/cli/owner"
)

func newRevokeCommand() *cobra.Command {
	var (
		f     ownerFlags
		job   owner.Revocation
		entry uint64
	)
	cmd := &cobra.Command{
		Use:   "revoke --policy FILE (--key KEY | --standalone ADDRESS | --webroot DIR | --dns-hook PROGRAM) (CERT | --entry N)",
		Short: "Take a certificate back",
		Long: `Revoke a certificate. Sign with its key or with the account that ordered it. If
you have neither, show control of all its names, as for lantern request. In place
of a file, --entry takes the number that lantern watch prints.

The operators acknowledge it within seconds, and the open batch lists it. The
command waits for the close to check that, and you may interrupt the wait. Revocation
cannot be undone.

With --compromised, every certificate that has the key fails, whoever ordered it,
and the key is never certified again. Given a site's directory in place of --key
and CERT, it does that for the key of each live certificate there. To replace
those keys too, use lantern stolen.

Exit status:
  0  a signed list has the revocation
  1  it has failed, or is not known to have been acknowledged
  3  it is acknowledged and will take effect, but the wait was cut short

The commands below are for operators, who can revoke anything if a quorum approve.`,
		Example: `  lantern revoke --policy policy.toml --key example.com/key.pem --compromised example.com/cert.pem
  lantern revoke --policy policy.toml --compromised example.com
  lantern revoke --policy policy.toml --key example.com/account.key example.com/cert.pem
  lantern revoke --policy policy.toml --webroot /var/www/html --entry 2049`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			switch byEntry := cmd.Flags().Changed("entry"); {
			case byEntry == (len(args) == 1):
				return errors.New("give either a certificate's file, or --entry N")
			case byEntry:
				job.Entry = &entry
			default:
				job.Certificate = args[0]
			}
			return f.run(cmd, func(ctx context.Context, options owner.Options) error {
				job.Options, job.Challenge = options, f.challenge
				result, err := owner.Revoke(ctx, job)
				if result == "" {
					return err
				}
				_, unsaid := fmt.Fprintln(cmd.OutOrStdout(), result) // a directory's keys may be revoked in part
				return errors.Join(err, unsaid)
			})
		},
	}
	f.addTo(cmd)
	cmd.Flags().Lookup("dns-persist").Hidden = true // A revocation by a challenge has an account of its own, which no record names.
	cmd.Flags().StringVar(&job.Key, "key", "", "the private key `file` of the certificate, or of the account that ordered it")
	cmd.Flags().Uint64Var(&entry, "entry", 0, "the `number` of the certificate's entry, in place of its file")
	cmd.Flags().BoolVar(&job.Compromised, "compromised", false, "revoke the key too, for ever; --key must be the certificate's")
	cmd.MarkFlagsOneRequired("key", "standalone", "webroot", "dns-hook", "compromised")
	cmd.MarkFlagsMutuallyExclusive("key", "standalone", "webroot", "dns-hook")
	refuseEmpty(cmd)
	cmd.AddCommand(newDecisionDraftCommand(), newDecisionShowCommand(), newDecisionSignCommand(), newDecisionSubmitCommand())
	return cmd
}
