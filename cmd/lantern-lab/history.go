package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/policy"
)

func newHistoryCommand() *cobra.Command {
	var (
		spec     history.Spec
		template policy.Policy
		dir      string
		port     uint16
	)
	cmd := &cobra.Command{
		Use:   "history --dir DIR",
		Short: "Make up a valid signed log of any size",
		Long: `Write DIR/policy.toml and DIR/log: a log that ends now, signed by seven operators
with well-known keys. Entries have one or two varied names and a key hash of
their own, and take about 55 bytes of disk each.

To start a scenario from such a log, set history and history_entries in its
[consortium] table instead.`,
		Example: `  lantern-lab history --dir h --batches 336 --entries 250000
  lantern mirror --policy h/policy.toml --data h/log --listen 127.0.0.1:8001 --source http://127.0.0.1:8001`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			const operators, century = 7, 100 * 365 * 24 * time.Hour
			if template.Period <= 0 || spec.Batches == 0 || spec.Batches > uint64(century/4/template.Period) ||
				spec.Entries < 0 || spec.Entries > scenario.MaxBatchSize {
				return fmt.Errorf("want at least one batch of 0 to %d entries, and at most 25 years of them", scenario.MaxBatchSize)
			}
			p, keys := policytest.New(policy.Policy{}, operators)
			template.CAID, template.TestSuffixes, template.Operators = p.CAID, p.TestSuffixes, p.Operators
			template.Start = time.Now().Truncate(time.Second).Add(-time.Duration(spec.Batches) * template.Period)
			for i := range template.Operators {
				template.Operators[i].URL = fmt.Sprintf("http://127.0.0.1:%d", int(port)+i)
			}
			p, err := policy.New(template)
			if err = errors.Join(err, requireEmpty(dir)); err != nil {
				return err
			}
			h, err := history.Build(cmd.Context(), filepath.Join(dir, "log"), p, keys, spec)
			if err != nil {
				return err
			}
			example := (&history.Author{Policy: p, Seed: spec.Seed}).Site(h.Latest.Number, 0).Names[0]
			cmd.Printf("Wrote %d batches of %d entries. The last begins with %s.\n", spec.Batches, spec.Entries, example)
			return os.WriteFile(filepath.Join(dir, "policy.toml"), p.Marshal(), 0o644)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", "", "a new `directory` to write to")
	flags.Uint64Var(&spec.Batches, "batches", 336, "how many batches")
	flags.IntVar(&spec.Entries, "entries", 1000, "entries in each batch")
	flags.Uint64Var(&spec.Seed, "seed", 0, "decides the entries")
	flags.DurationVar(&template.Period, "period", time.Hour, "time between batches")
	flags.IntVar(&template.WindowLength, "window", 336, "batches that are valid at once")
	flags.Uint16Var(&port, "port", 8001, "the loopback port in operator 1's URL; the others follow it")
	require(cmd, "dir")
	return cmd
}
