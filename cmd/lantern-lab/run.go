package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// variation is how the command line changes a scenario.
type variation struct {
	seed    uint64
	scale   float64
	changes []string
	workers int
	length  time.Duration
}

func (v *variation) define(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.Uint64Var(&v.seed, "seed", 0, "draw other sites and keys, from seed `N` (default: the scenario's)")
	flags.Float64Var(&v.scale, "scale", 1, "multiply the load, its bursts and floods, and the hosts' limits by this `factor`")
	flags.DurationVar(&v.length, "length", 0, "send for only this `long` around the close, at the same rate, with shorter faults")
	flags.IntVar(&v.workers, "workers", 0, "give each operator `N` workers (default: as the scenario says)")
	flags.StringArrayVar(&v.changes, "set", nil, "change the scenario by a `line` of TOML, such as consortium.cores=2")
}

func (v *variation) read(cmd *cobra.Command, path string) (*scenario.Scenario, error) {
	changes := v.changes
	if cmd.Flags().Changed("workers") {
		changes = append(slices.Clip(changes), fmt.Sprintf("consortium.workers = %d", v.workers))
	}
	s, err := scenario.Read(path, changes...)
	if err != nil {
		return nil, err
	}
	if cmd.Flags().Changed("seed") {
		s.Seed = v.seed
	}
	if cmd.Flags().Changed("length") {
		if err := s.Shorten(v.length); err != nil {
			return nil, err
		}
	}
	return s, s.Scale(v.scale)
}

// runFlags are what run and node have in common.
type runFlags struct {
	rig.Options
	variation
	report, record string
	recordEvery    int
	allowSlow      bool
}

func (f *runFlags) define(cmd *cobra.Command) {
	f.variation.define(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.report, "report", "", "write the report to this JSON `file`")
	flags.StringVar(&f.record, "record", "", "write what everyone saw to this `directory`")
	flags.IntVar(&f.recordEvery, "record-every", 1, "record one site in `N`")
	flags.StringVar(&f.Profiles, "profiles", "", "write profiles of this machine's operators, workers and lab to this `directory`, at a quarter of the load and at three")
	flags.BoolVar(&f.allowSlow, "allow-slow", false, "report the bounds on rate and latency, and do not fail by them")
	flags.StringVar(&f.Lantern, "lantern", "", "the lantern `binary` to try (default: the one beside this program, or else build it)")
	flags.StringVar(&f.Unbound.Config, "unbound", "", "give each operator a real unbound with this configuration `file`; needs port 53")
	flags.StringVar(&f.Lab, "lab", "", "the lantern-lab `binary` that plays operators with hooks (default: this one)")
}

// perform reads the scenario, and calls try with the record open. If try gives a
// report, perform delivers it, and fails if it has a violation.
func (f *runFlags) perform(cmd *cobra.Command, path, recorder string, try func(*scenario.Scenario) (*judge.Report, error)) error {
	s, err := f.read(cmd, path)
	if err != nil {
		return err
	}
	debug.SetGCPercent(trafficGCPercent)
	f.Progress = cmd.ErrOrStderr()
	if f.Record, err = record.Create(f.record, recorder, f.recordEvery); err != nil {
		return err
	}
	report, err := try(s)
	if err = errors.Join(err, f.Record.Close()); report == nil {
		return err
	}
	if f.allowSlow {
		report.AllowSlow()
	}
	return errors.Join(err, report.Deliver(cmd.OutOrStdout(), f.report))
}

func newRunCommand() *cobra.Command {
	var f runFlags
	cmd := &cobra.Command{
		Use:   "run SCENARIO.toml",
		Short: "Run a scenario on this machine, and check the promises",
		Long: `Start the scenario's operators, mirrors and sites, send its load, make its faults
happen, and check the promises from the outside. The exit status is not zero if
there is any violation.`,
		Example: "  lantern-lab run scenarios/smoke.toml --report report.json",
		Args:    cobra.ExactArgs(1),
	}
	f.define(cmd)
	cmd.Flags().StringVar(&f.Dir, "dir", "", "keep the operators' disks and logs in this new `directory` (default: a temporary one)")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if f.Dir == "" {
			if f.Dir, err = os.MkdirTemp("", "lantern-run-"); err != nil {
				return err
			}
			defer os.RemoveAll(f.Dir)
		}
		if err := requireEmpty(f.Dir); err != nil {
			return err
		}
		return f.perform(cmd, args[0], "run", func(s *scenario.Scenario) (*judge.Report, error) {
			return rig.Run(cmd.Context(), s, f.Options)
		})
	}
	return cmd
}

// requireEmpty refuses a directory that has anything in it: each start founds a
// new consortium, which could not use an old one's disks.
func requireEmpty(dir string) error {
	if userfile.IsURL(dir) {
		return fmt.Errorf("%s is a URL; name a directory on this machine", dir)
	}
	entries, err := os.ReadDir(dir)
	if len(entries) > 0 {
		return fmt.Errorf("%s is not empty; remove it, or name a new directory", dir)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
