package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/cli/owner"
)

// ownerFlags are those that request and renew share.
type ownerFlags struct {
	policy    policyLoader
	challenge owner.Challenge
	dnsWait   tomlfile.Duration
	operator  int
	timeout   time.Duration
}

// addCommon adds all but the challenge's.
func (f *ownerFlags) addCommon(cmd *cobra.Command) {
	flags := cmd.Flags()
	f.policy = policyFlag(cmd)
	flags.IntVar(&f.operator, "operator", 0, "the `number` of the operator to try first (default: any)")
	flags.DurationVar(&f.timeout, "timeout", 0, "stop after this long, as if interrupted (default: never)")
}

func (f *ownerFlags) addTo(cmd *cobra.Command) {
	flags := cmd.Flags()
	f.addCommon(cmd)
	flags.StringVar(&f.challenge.Standalone, "standalone", "", "answer http-01 by listening on this `address`, which port 80 must reach")
	flags.StringVar(&f.challenge.WebRoot, "webroot", "", "answer http-01 with files in your web server's `directory`")
	flags.StringVar(&f.challenge.DNSHook, "dns-hook", "", "answer dns-01 by running this `program`")
	flags.BoolVar(&f.challenge.DNSPersist, "dns-persist", false, "answer dns-persist-01 with a lasting TXT record that names your account")
	flags.DurationVar(&f.dnsWait.Duration, "dns-wait", owner.DefaultDNSWait, "time for the hook's records to reach all your name servers")
	cmd.MarkFlagsMutuallyExclusive("standalone", "webroot", "dns-hook", "dns-persist")
}

// run checks the flags, and calls do within the timeout.
func (f *ownerFlags) run(cmd *cobra.Command, do func(context.Context, owner.Options) error) error {
	if cmd.Flags().Changed("dns-wait") {
		if f.challenge.DNSHook == "" {
			return errors.New("--dns-wait has an effect only with --dns-hook")
		}
		f.challenge.DNSWait = &f.dnsWait
	}
	if f.timeout < 0 {
		return fmt.Errorf("--timeout %v is negative", f.timeout)
	}
	p, err := f.policy()
	if err != nil {
		return err
	}
	ctx := cmd.Context()
	if f.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, f.timeout, fmt.Errorf("--timeout %v has run out", f.timeout))
		defer cancel()
	}
	return do(ctx, owner.Options{Policy: p, Operator: f.operator, Progress: cmd.ErrOrStderr()})
}

func newRequestCommand() *cobra.Command {
	var (
		f   ownerFlags
		job owner.Job
	)
	cmd := &cobra.Command{
		Use:   "request --policy FILE (--standalone ADDRESS | --webroot DIR | --dns-hook PROGRAM | --dns-persist) NAME...",
		Short: "Get a certificate for your site",
		Long: `Get a certificate: answer the challenge, verify the certificate and write it.
That takes seconds, or until the batch closes if the policy is not instant. If you
interrupt it, the same command resumes it.

Point your server at server.pem in the directory, and run lantern renew every
few hours. After the batch's close, that adds the compact form, which browsers
need. Progress goes to standard error, and the path of cert.pem to standard
output.

A DNS hook is run once for each name, and must add or remove that one TXT value:

  PROGRAM present _acme-challenge.example.com. VALUE
  PROGRAM cleanup _acme-challenge.example.com. VALUE`,
		Example: `  lantern request --policy policy.toml --standalone :80 example.com www.example.com
  lantern request --policy policy.toml --webroot /var/www/html --reload 'nginx -s reload' example.com
  lantern request --policy policy.toml --webroot /var/www/html --csr site.csr
  lantern request --policy policy.toml --dns-hook ./hook.sh example.com '*.example.com'`,
		RunE: func(cmd *cobra.Command, names []string) error {
			return f.run(cmd, func(ctx context.Context, options owner.Options) error {
				job.Options, job.Challenge, job.Names = options, f.challenge, names
				if in, err := os.Stdin.Stat(); err == nil && in.Mode()&os.ModeCharDevice != 0 {
					job.Terminal = os.Stdin
				}
				path, err := owner.Run(ctx, job)
				if err != nil {
					return err
				}
				_, err = fmt.Fprintln(cmd.OutOrStdout(), path)
				return err
			})
		},
	}
	f.addTo(cmd)
	flags := cmd.Flags()
	flags.IntVar(&f.challenge.DNSParallel, "dns-parallel", 0, "let renewals run the hook for this `number` of sites at once, up to 64 (default: one call of any hook at a time)")
	flags.StringVar(&job.NamesFile, "names-file", "", "a `file` with more names")
	flags.StringVar(&job.Key, "key", "", "a private key `file` to certify: RSA, ECDSA, Ed25519 or ML-DSA (default: key.pem in the directory, made if missing)")
	flags.StringVar(&job.CSR, "csr", "", "a signing request `file` that gives the key and names")
	flags.BoolVar(&job.NewKey, "new-key", false, "replace key.pem, now and at every renewal")
	flags.StringVar(&job.Account, "account", "", "the account's private key `file` (default: account.key in the directory, made if missing)")
	flags.StringVar(&job.Dir, "out", "", "the `directory` for this certificate's files (default: its first name)")
	flags.StringVar(&job.Reload, "reload", "", "a shell `command` to run whenever the files have changed, now and at renewals")
	flags.BoolVar(&job.New, "new", false, "drop an interrupted request, and send a new one")
	cmd.MarkFlagsMutuallyExclusive("key", "csr", "new-key")
	refuseEmpty(cmd)
	return cmd
}
