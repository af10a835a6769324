package main

import (
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/log/export"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/policy"
)

func newExportCommand() *cobra.Command {
	var (
		o    export.Options
		data string
	)
	cmd := &cobra.Command{
		Use:   "export --policy FILE --data DIR --out DIR",
		Short: "Write the log as plain files, for a web server or CDN",
		Long: `Write the log as tlog-tiles and windows, at the paths that a mirror serves.
Tile clients, relying parties, mirrors and audits can all read the result.

Run it again after each batch: it adds what is new, mends what has been changed,
and replaces the heads last. The mirror or operator, and the web server, may keep running.`,
		Example: `  lantern export --policy policy.toml --data /var/lib/lantern-mirror --out /srv/www/lantern`,
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&data, "data", "", "a mirror's or an operator's data `directory`")
	flags.StringVar(&o.Dir, "out", "", "the `directory` to write to")
	flags.BoolVar(&o.Gzip, "gzip", false, "write entry tiles as NAME.gz, a quarter of the size, for nginx's gzip_static")
	require(cmd, "data", "out")
	return runWith(cmd, policyFlag(cmd), func(p *policy.Policy, _ []string) error {
		if _, err := os.Stat(datadir.Layout(data).Log); err == nil { // it is an operator's
			data = datadir.Layout(data).Log
		}
		store, err := logstore.OpenSnapshot(data, p, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)))
		if err != nil {
			return err
		}
		progress := newProgress(cmd)
		o.Progress = func(level int, done, total uint64) {
			progress("Tiles of level %d: %d%%", max(level, 0), 100*done/total)
		}
		o.NotHeld = func(batches []uint64) {
			cmd.PrintErrf("Warning: the entries of %d expired batches, from %d to %d, are not held. The retention setting would keep them, and no source has served them so far.\n",
				len(batches), batches[0], batches[len(batches)-1])
		}
		w, err := export.Run(cmd.Context(), store, o)
		if err == nil {
			cmd.Printf("%s holds the log up to window %d, with tree size %d.\n", o.Dir, w.Number, w.Size)
		}
		return err
	})
}
