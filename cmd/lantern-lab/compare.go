package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

func newCompareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "compare SCENARIO.toml BUILD...",
		Short: "Run a scenario on several builds in turn, and print their figures side by side",
		Long: `Each BUILD is a directory with lantern and lantern-lab. Only the operators come from
it: this program plays the sites and the owners, and judges. Each round has the
next seed. Violations are counted, and do not change the exit status.`,
		Example: "  lantern-lab compare scenarios/hard-day.toml old/bin bin --scale 0.1 --rounds 3",
		Args:    cobra.MinimumNArgs(2),
	}
	var v variation
	v.define(cmd)
	rounds := cmd.Flags().Int("rounds", 1, "run each build `N` times")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		debug.SetGCPercent(trafficGCPercent)
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		defer table.Flush()
		fmt.Fprintln(table, "build\tseed\tissued\tper CPU-s\tpeak MiB\tworst publication\twait p99\twrongly rejected\trefused\tput off\tdeferred\tviolations")
		for round := range *rounds {
			for _, build := range args[1:] {
				s, err := v.read(cmd, args[0])
				if err != nil {
					return err
				}
				s.Seed += uint64(round)
				r, err := tryBuild(cmd, s, build)
				if err != nil {
					return fmt.Errorf("%s: %w", build, err)
				}
				r.Summary(cmd.ErrOrStderr())
				fmt.Fprintf(table, "%s\t%d\t%d\t%.0f\t%.0f\t%.3f s\t%.3f s\t%d\t%d\t%d\t%d\t%d\n", build, r.Seed, r.Issued, r.IssuedPerCPUSecond,
					r.OperatorPeakRSSMiB, r.CloseToPublish.Max, r.Wait.P99, r.WronglyRejected, r.Refused, r.PutOff, r.Deferred, len(r.Violations))
			}
		}
		return nil
	}
	return cmd
}

func tryBuild(cmd *cobra.Command, s *scenario.Scenario, build string) (*judge.Report, error) {
	build, err := filepath.Abs(build)
	if err != nil {
		return nil, err
	}
	var o rig.Options
	o.Lantern, o.Lab = filepath.Join(build, "lantern"), filepath.Join(build, "lantern-lab")
	if o.Dir, err = os.MkdirTemp("", "lantern-run-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(o.Dir)
	return rig.Run(cmd.Context(), s, o)
}
