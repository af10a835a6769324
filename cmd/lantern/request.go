package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/cli/owner"
)

type requestFlags struct {
	job                 owner.Job
	policy              policyLoader
	standalone, webRoot string
	hook                client.DNSHook
	timeout             time.Duration
}

func newRequestCommand() *cobra.Command {
	var f requestFlags
	cmd := &cobra.Command{
		Use:   "request --policy FILE (--standalone ADDRESS | --webroot DIR | --dns-hook PROGRAM) NAME...",
		Short: "Get a certificate for your site",
		Long: `Get a certificate: answer the challenge, check the receipt, wait for the batch,
verify the certificate and write it. The wait is up to one period, usually an
hour. If you interrupt it, the same command resumes it. Run it again to renew.

The directory gets cert.pem and, unless you bring your own, key.pem and
account.key. Progress goes to standard error, and the certificate's path to
standard output.

A DNS hook is run once for each name, and must add or remove that one TXT value:

  PROGRAM present _acme-challenge.example.com. VALUE
  PROGRAM cleanup _acme-challenge.example.com. VALUE`,
		Example: `  lantern request --policy policy.toml --standalone :80 example.com www.example.com
  lantern request --policy policy.toml --webroot /var/www/html --csr site.csr
  lantern request --policy policy.toml --dns-hook ./hook.sh example.com '*.example.com'`,
		RunE: f.run,
	}
	flags := cmd.Flags()
	f.policy = policyFlag(cmd)
	flags.StringVar(&f.standalone, "standalone", "", "answer http-01 by listening on this `address`, which port 80 must reach")
	flags.StringVar(&f.webRoot, "webroot", "", "answer http-01 with files in your web server's `directory`")
	flags.StringVar(&f.hook.Program, "dns-hook", "", "answer dns-01 by running this `program`")
	flags.DurationVar(&f.hook.Propagation, "dns-wait", 30*time.Second, "time for the hook's records to reach all your name servers")
	flags.StringVar(&f.job.NamesFile, "names-file", "", "a `file` with more names")
	flags.StringVar(&f.job.Key, "key", "", "a private key `file` to certify (default: key.pem in the directory, made if missing)")
	flags.StringVar(&f.job.CSR, "csr", "", "a signing request `file` that gives the key and names")
	flags.StringVar(&f.job.Account, "account", "", "the account's private key `file` (default: account.key in the directory, made if missing)")
	flags.StringVar(&f.job.Dir, "out", "", "the `directory` for this certificate's files (default: its first name)")
	flags.BoolVar(&f.job.New, "new", false, "drop an interrupted request, and send a new one")
	flags.IntVar(&f.job.Operator, "operator", 0, "the `number` of the operator to try first (default: any)")
	flags.DurationVar(&f.timeout, "timeout", 0, "stop after this long, as if interrupted (default: never)")
	cmd.MarkFlagsMutuallyExclusive("standalone", "webroot", "dns-hook")
	cmd.MarkFlagsMutuallyExclusive("key", "csr")
	return cmd
}

func (f *requestFlags) run(cmd *cobra.Command, names []string) (err error) {
	job := f.job
	job.Names, job.Progress = names, cmd.ErrOrStderr()
	if job.Policy, err = f.policy(); err != nil {
		return err
	}
	switch {
	case f.standalone != "":
		solver := new(client.Standalone)
		server, err := serveChallenges(f.standalone, solver)
		if err != nil {
			return err
		}
		defer server.Close()
		job.Solver = solver
	case f.webRoot != "":
		job.Solver = client.WebRoot(f.webRoot)
	case f.hook.Program != "":
		f.hook.Output = job.Progress
		job.Solver = f.hook
	default:
		return errors.New("say how to answer the challenge: --standalone, --webroot or --dns-hook")
	}

	ctx := cmd.Context()
	if f.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, f.timeout)
		defer cancel()
	}
	path, err := owner.Run(ctx, job)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(cmd.OutOrStdout(), path)
	return err
}

func serveChallenges(address string, solver http.Handler) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--standalone wants a free address such as :80 (beside a running web server, use --webroot): %w", err)
	}
	server := &http.Server{Handler: solver, ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, MaxHeaderBytes: 16 << 10}
	go func() { _ = server.Serve(listener) }() // until it is closed
	return server, nil
}
