package main

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/fleet"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/policy"
)

func newFleetCommand() *cobra.Command {
	var (
		o        fleet.Options
		current  = scenario.MirrorGroup{Kind: scenario.MirrorCurrent}
		stalled  = scenario.MirrorGroup{Kind: scenario.MirrorStalled}
		duration time.Duration
		report   string
	)
	cmd := &cobra.Command{
		Use:   "fleet --policy FILE --dir DIR --for DURATION",
		Short: "Run many mirrors against a running consortium, and time them",
		Long: `Start empty mirrors on this machine, and readers that ask the operators for
batches and never read them. Time each new batch from the first operator that
serves it to the last of these mirrors, on this machine's clock.

Run one on each of several machines to show a whole population of mirrors.`,
		Example: "  lantern-lab fleet --policy policy.toml --dir fleet --mirrors 10 --stalled 50 --for 5m --report fleet.json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			for _, g := range []scenario.MirrorGroup{current, stalled} {
				if g.Count != 0 {
					o.Groups, err = append(o.Groups, g), errors.Join(err, g.Check())
				}
			}
			if err = errors.Join(err, requireEmpty(o.Dir)); err != nil {
				return err
			}
			if o.Policy, err = policy.Load(o.PolicyPath); err != nil {
				return err
			}
			if o.Lantern, err = process.Find(cmd.Context(), "lantern", filepath.Join(o.Dir, "bin")); err != nil {
				return err
			}
			f, err := fleet.Start(o)
			if err != nil {
				return err
			}
			defer f.Close()
			pace.For(cmd.Context(), duration)
			r := f.Report()
			r.Summary(cmd.OutOrStdout())
			if report != "" {
				text, _ := json.MarshalIndent(r, "", "  ") // numbers and strings cannot fail
				err = os.WriteFile(report, append(text, '\n'), 0o644)
			}
			return errors.Join(err, f.Err())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.PolicyPath, "policy", "", "the consortium's policy `file`")
	flags.StringVar(&o.Dir, "dir", "", "a new `directory` for the mirrors' data")
	flags.IntVar(&current.Count, "mirrors", 1, "how many mirrors")
	flags.IntVar(&stalled.Count, "stalled", 0, "how many readers that read nothing")
	flags.DurationVar(&duration, "for", 0, "how long to run, unless interrupted")
	flags.StringVar(&report, "report", "", "write each batch's times and each mirror's usage to this JSON `file`")
	require(cmd, "policy", "dir", "for")
	return cmd
}
