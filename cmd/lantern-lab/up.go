package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/cli/chromium"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/mtc"
)

func newUpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Keep a cluster running on this machine",
		Long: `Found a consortium in a new directory, and run its operators, mirrors and
simulated sites until interrupted. When all are ready, DIR/cluster.json has the
policy's path, the consortium's ACME URL, and each node's
URLs, pid, data directory and command line.

It prints commands to try, which end with a page open in Chromium. That page is
served for every certificate in a folder under DIR/www.

A node that you kill stays down. Its command line starts it again.`,
		Example: "  lantern-lab up --dir /tmp/lab --period 1h --first-close 1m",
		Args:    cobra.NoArgs,
	}
	s, err := scenario.Parse(nil)
	cobra.CheckErr(err)
	var o rig.Options
	table, flags := &s.Consortium, cmd.Flags()
	flags.StringVar(&o.Dir, "dir", "", "a new `directory` for the policy, and each node's configuration, disk and log")
	flags.DurationVar(&table.Period.Duration, "period", table.Period.Duration, "time between closes, in whole seconds")
	firstClose := flags.Duration("first-close", 0, "close the first batch after this time, in whole seconds (default: after a whole period)")
	table.Instant = flags.Bool("instant", true, "issue certificates at once; with =false they wait for the close")
	flags.Uint8Var((*uint8)(&table.Draft), "draft", uint8(mtc.Draft5), "the `version` of the draft that certificates follow: 5 or 9")
	flags.IntVar(&table.Operators, "operators", table.Operators, "number of operators: 4, 7, 10, ...")
	flags.IntVar(&table.Workers, "workers", 0, "number of workers for each operator")
	flags.IntVar(&table.Mirrors, "mirrors", 2, "number of mirrors")
	flags.IntVar(&table.Window, "window", 336, "number of batches that are valid at once")
	flags.Uint64Var(&table.History, "history", 0, "start with this many batches already published")
	flags.IntVar(&table.HistoryEntries, "history-entries", 0, "made-up entries in each of those")
	require(cmd, "dir")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := errors.Join(s.Check(), requireEmpty(o.Dir)); err != nil {
			return err
		}
		if *firstClose < 0 || *firstClose > table.Period.Duration || *firstClose%time.Second != 0 {
			return fmt.Errorf("--first-close is %v, but must be whole seconds, and at most the period (%v)", *firstClose, table.Period)
		}
		o.Elapsed = (table.Period.Duration - *firstClose) % table.Period.Duration
		o.TLS, o.Name, o.Progress = true, "localhost", cmd.ErrOrStderr()
		r, err := rig.Start(cmd.Context(), s, o)
		if err != nil {
			return err
		}
		defer r.Close() // A node that the user has killed is no failure.
		manifest, err := r.WriteManifest()
		if err != nil {
			return err
		}
		defer os.Remove(manifest)
		site, err := startWeb(cmd.Context(), r.Policy, filepath.Join(r.Dir, webFolder), cmd.OutOrStdout())
		if err != nil {
			return err
		}
		printTour(cmd.OutOrStdout(), r, site, manifest)
		<-cmd.Context().Done()
		return nil
	}
	return cmd
}

// printTour prints commands to try, which work as they stand.
func printTour(w io.Writer, r *rig.Rig, site *web, manifest string) {
	lab, _ := os.Executable() // An empty name spoils only a hint.
	browser := "chromium"
	if os.Geteuid() == 0 {
		browser += " --no-sandbox" // or it will not run as root
	}
	fmt.Fprintf(w, `%[1]d operators and %[2]d mirrors are running, and a batch closes every %[3]v.
They are listed in %[4]s. Ctrl-C stops them.

In another terminal, point a name at a port of yours and get it a certificate:

  cd %[5]s
  %[6]s point --dir . shop.test 127.0.0.1:8080
  %[7]s request --policy policy.toml --standalone 127.0.0.1:8080 shop.test
  %[7]s verify --policy policy.toml --offline shop.test/standalone.pem
  %[7]s inspect shop.test/cert.pem

Or use a stock ACME client. Its one URL still works when you kill %[18]d of the operators:

  REQUESTS_CA_BUNDLE=%[10]s certbot certonly --server %[9]s -n --agree-tos --register-unsafely-without-email --config-dir certbot --work-dir certbot --logs-dir certbot --standalone --http-01-port 8080 -d www.shop.test
  %[7]s verify --policy policy.toml certbot/live/www.shop.test/cert.pem

Forbid a name by CAA, and see what each operator says:

  %[6]s dns --dir . add 'no.shop.test. CAA 0 issue "other.example"'
  %[7]s request --policy policy.toml --standalone 127.0.0.1:8080 no.shop.test

Open a site in Chromium %[11]s. The lab serves a page for each certificate under %[12]s:

  %[6]s point --dir . www.example.com 127.0.0.1:8080
  %[7]s request --policy policy.toml --standalone 127.0.0.1:8080 --out %[12]s/example www.example.com

Chromium needs the compact form, so wait for the batch to close (the first does at %[17]s). Then:

  %[7]s renew --policy policy.toml %[12]s/example
  %[7]s heads --policy policy.toml --chromium profile
  %[13]s --user-data-dir=profile --no-first-run --no-proxy-server --enable-features=%[14]s --host-resolver-rules='MAP www.example.com %[15]s, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1' %[16]swww.example.com

Status page:     %[8]s/
ACME directory:  %[9]s (its HTTPS root is %[10]s)
`, len(r.Operators), len(r.Mirrors), r.Policy.Period, manifest, r.Dir, lab, r.Lantern, r.Operator(1).URL, r.Directory(), r.TLSRoot,
		chromium.Versions, webFolder, browser, chromium.Features, site.secure, site.start, r.Policy.Close(r.FirstBatch).Local().Format(time.TimeOnly),
		r.Policy.Faults())
}
