package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/cli/owner"
)

func newRenewCommand() *cobra.Command {
	var (
		f       ownerFlags
		renewal owner.Renewal
		report  = renewalReport{counts: make(map[owner.State]int)}
	)
	cmd := &cobra.Command{
		Use:   "renew --policy FILE DIR...",
		Short: "Renew the certificates that are due",
		Long: `Renew what is due in directories that lantern request made, or in folders of
them, all together. A certificate is due at a random point from its 6th to
its 8th day, and at once if it is revoked; a compromised key is replaced. Run this
every few hours: each run also retries what failed, resumes what was interrupted,
adds the compact form that browsers need, and moves server.pem on to a certificate
once it is a day old.

Each site is renewed as its renewal.toml says. --standalone, --webroot,
--dns-hook, --account, --key and --csr are for directories that have no such
file. A site that lantern install made is renewed by its ACME client: this
verifies what that has written, and fails if it is overdue.

Exit status:
  0  every site is renewed, not due, or in use by another run
  1  nothing was tried: the command line or the policy file is wrong
  2  a site or a reload command failed, and the next run tries again
  3  whatever else went wrong: what a site serves is revoked or has under a day
     left, or a site failed whose newest certificate is revoked`,
		Example: `  lantern renew --policy policy.toml /etc/lantern/sites
  lantern renew --policy policy.toml --force --new-key /etc/lantern/sites/example.com`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			report.out = cmd.OutOrStdout()
			err := f.run(cmd, func(ctx context.Context, options owner.Options) error {
				renewal.Options, renewal.Challenge, renewal.Dirs, renewal.Report = options, f.challenge, dirs, report.add
				renewal.Unbounded = cmd.Flags().Changed("timeout")
				return owner.Renew(ctx, renewal)
			})
			if err != nil && !errors.As(err, new(owner.ReloadError)) {
				p, _ := f.policy() // without it, the sites' own records must do
				if owner.Alarms(cmd.Context(), owner.Options{Policy: p, Progress: cmd.ErrOrStderr()}, dirs, report.add); report.urgent == 0 {
					return err
				}
			}
			return report.end(err)
		},
	}
	f.addTo(cmd)
	flags := cmd.Flags()
	flags.Lookup("timeout").Usage = "stop after this long, as if interrupted; 0 means never (default: three periods, usually 3h)"
	flags.BoolVar(&renewal.Force, "force", false, "renew even what is not due")
	flags.BoolVar(&renewal.NewKey, "new-key", false, "replace the key of each site that is renewed")
	flags.StringVar(&renewal.Reload, "reload", "", "a shell `command` to run once after any files have changed, beside each site's own")
	flags.StringVar(&renewal.Account, "account", "", "the account's private key `file`, for a directory with no renewal.toml and no account.key")
	flags.StringVar(&renewal.Key, "key", "", "the certificate's private key `file`, for a directory with no renewal.toml and no key.pem")
	flags.StringVar(&renewal.CSR, "csr", "", "the signing request `file`, for such a directory whose key is kept elsewhere")
	flags.BoolVar(&report.json, "json", false, "write one JSON object for each site")
	refuseEmpty(cmd)
	return cmd
}

// A renewalReport writes the sites' results, and sums them up.
type renewalReport struct {
	out  io.Writer
	json bool

	counts  map[owner.State]int
	urgent  int
	unmet   int // sites that were busy, and so have not heard of --force
	nextDue time.Time
	err     error // of writing
}

func (r *renewalReport) add(result owner.Result) {
	dir := result.Dir
	r.counts[result.State]++
	if result.Urgent {
		r.urgent++
	}
	if result.State == owner.Busy && result.Error != "" {
		r.unmet++
	}
	if result.State != owner.Failed && !result.Due.IsZero() && (r.nextDue.IsZero() || result.Due.Before(r.nextDue)) {
		r.nextDue = result.Due
	}
	switch {
	case r.json:
		r.err = cmp.Or(r.err, json.NewEncoder(r.out).Encode(result))
	case result.State == owner.Renewed:
		r.printf("renewed  %s: valid until %s", result.Dir, result.NotAfter.Format(time.RFC3339))
	case result.State == owner.Busy:
		r.printf("busy     %s: %s", result.Dir, cmp.Or(result.Error, "another run is using it"))
	case result.State == owner.Failed:
		if result.Revoked {
			result.Dir += " (REVOKED)"
		} else if !result.NotAfter.IsZero() {
			result.Dir += " (valid until " + result.NotAfter.Format(time.RFC3339) + ")"
		}
		r.printf("FAILED   %s: %s", result.Dir, strings.ReplaceAll(result.Error, "\n", "\n         "))
	}
	if result.Urgent && !r.json {
		r.printf("URGENT   %s: %s", dir, result.Alarm)
	}
}

func (r *renewalReport) printf(format string, args ...any) {
	_, err := fmt.Fprintf(r.out, format+"\n", args...)
	r.err = cmp.Or(r.err, err)
}

// end takes the renewal's error, and returns the command's.
func (r *renewalReport) end(err error) error {
	failed := r.counts[owner.Failed]
	if !r.json {
		summary := fmt.Sprintf("%d renewed, %d not due, %d failed.", r.counts[owner.Renewed], r.counts[owner.NotDue], failed)
		if !r.nextDue.IsZero() {
			summary += " The next is due at " + r.nextDue.Format(time.RFC3339) + "."
		}
		r.printf("%s", summary)
	}
	err = errors.Join(err, r.err)
	if r.unmet > 0 {
		err = errors.Join(err, fmt.Errorf("%d were in use, and --force must be given again for them", r.unmet))
	}
	switch {
	case r.urgent > 0:
		return exitError{3, errors.Join(fmt.Errorf("%d failed, and %d are down or soon will be", failed, r.urgent), err)}
	case failed > 0:
		return exitError{2, errors.Join(fmt.Errorf("%d failed; the next run tries again", failed), err)}
	case err != nil:
		return exitError{2, err}
	}
	return nil
}
