package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

func newHistoryCommand() *cobra.Command {
	var (
		spec          history.Spec
		template      policy.Policy
		dir           string
		port          uint16
		format, draft uint8
	)
	cmd := &cobra.Command{
		Use:   "history --dir DIR",
		Short: "Make up a valid signed log of any size",
		Long: `Write DIR/policy.toml and DIR/log: a log that ends now, signed by seven operators
with well-known keys. Entries have one or two varied names and a key hash of
their own, and take about 55 bytes of disk each.

With --format 3 the log has instant certificates, of draft 9 unless --draft says 5.
If earlier formats come first, it is as after an upgrade: its first window in
format 3 records the amendment to those two, which is in force two batches later.

To start a scenario from such a log, set history and history_entries in its
[consortium] table instead.`,
		Example: `  lantern-lab history --dir h --batches 336 --entries 250000
  lantern-lab history --dir h3 --batches 20 --format 3 --format2 5 --revoked 3 --absent 7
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
			spec.Format = window.Format(format)
			p, err := historyPolicy(template, &spec, mtc.Draft(draft))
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
	flags.Uint8Var(&format, "format", 2, "the format of the last batches: 1, 2 or 3")
	flags.Uint64Var(&spec.Format1, "format1", 0, "how many batches come first, in format 1")
	flags.Uint64Var(&spec.Format2, "format2", 0, "how many batches follow those, in format 2")
	flags.Uint8Var(&draft, "draft", 0, "the draft of format 3's certificates: 5, or 9 by default")
	flags.IntVar(&spec.Revoked, "revoked", 0, "how many of its last entries each batch revokes")
	flags.IntVar(&spec.Absent, "absent", 0, "an `operator` that stops after a slice of the last batch but one, whose first entry needs it")
	flags.DurationVar(&template.Period, "period", time.Hour, "time between batches")
	flags.IntVar(&template.WindowLength, "window", 336, "batches that are valid at once")
	flags.Uint16Var(&port, "port", 8001, "the loopback port in operator 1's URL; the others follow it")
	require(cmd, "dir")
	return cmd
}

// historyPolicy returns the founding policy, and gives spec the amendment that an upgrade needs.
func historyPolicy(template policy.Policy, spec *history.Spec, draft mtc.Draft) (*policy.Policy, error) {
	instant := func(p *policy.Policy) { p.Instant, p.MTCDraft = true, cmp.Or(draft, mtc.Draft9) }
	switch {
	case spec.Format < window.Format1 || spec.Format > window.Format3:
		return nil, fmt.Errorf("--format is %d, want 1, 2 or 3", spec.Format)
	case draft != 0 && draft != mtc.Draft5 && (draft != mtc.Draft9 || spec.Format != window.Format3):
		return nil, fmt.Errorf("--draft is %d, want 5, or 9 with --format 3", draft)
	case spec.Format != window.Format3:
		return policy.New(template)
	case spec.Format1 == 0 && spec.Format2 == 0:
		instant(&template)
		return policy.New(template)
	}
	p, err := policy.New(template)
	if err == nil {
		spec.Amendment = policytest.Amendment(p, instant)
	}
	return p, err
}
