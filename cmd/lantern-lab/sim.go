package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/lab/seeded"
	"github.com/lantern-trust/lantern/internal/lab/slicesim"
)

func newSimCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sim --seeds A..B",
		Short: "Run the protocol from seeds, on a fake clock, network and disk",
		Long: `Simulate a consortium under faults and liars, once for each seed, and check every
promise. With the same build, a seed replays exactly.`,
		Example: "  lantern-lab sim --seeds 1..1000\n  lantern-lab sim --seeds 417 --trace\n  lantern-lab sim --amend --revoke",
		Args:    cobra.NoArgs,
	}
	seeds := cmd.Flags().String("seeds", "1..1000", "one seed, or the `range` A..B")
	workers := cmd.Flags().Uint("workers", uint(runtime.GOMAXPROCS(0)), "run `N` seeds at once")
	limit := cmd.Flags().Int("max-failures", 1, "stop after `N` failing seeds")
	trace := cmd.Flags().Bool("trace", false, "print every event of one seed")
	amend := cmd.Flags().Bool("amend", false, "let the consortium amend its policy during each run")
	revoke := cmd.Flags().Bool("revoke", false, "revoke certificates and keys during each run")
	outage := cmd.Flags().Bool("outage", false, "lose the quorum for minutes or hours in each run")
	bare := cmd.Flags().Bool("bare", false, "demand progress from exactly a quorum, after a lost index, a long absence or one-way cuts")
	steady := cmd.Flags().Bool("steady", false, "have no faults, and demand that slow operators and withheld endorsements lose no ACME order")
	for _, other := range []string{"amend", "revoke", "outage", "bare"} {
		cmd.MarkFlagsMutuallyExclusive("steady", other)
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		run := seeded.Simulation(slicesim.Options{Amend: *amend, Revoke: *revoke, Outage: *outage, Bare: *bare, Steady: *steady}.Run)
		first, last, err := parseSeeds(*seeds)
		switch {
		case err != nil:
			return err
		case *workers == 0:
			return errors.New("--workers must be at least 1")
		case *trace && first != last:
			return errors.New("--trace takes one seed")
		case *trace:
			return traceSeed(cmd.OutOrStdout(), run, first)
		}
		return exploreSeeds(cmd, run, first, last, int(*workers), *limit)
	}
	return cmd
}

func parseSeeds(text string) (first, last uint64, err error) {
	a, b, isRange := strings.Cut(text, "..")
	if !isRange {
		b = a
	}
	first, errA := strconv.ParseUint(a, 10, 63)
	last, errB := strconv.ParseUint(b, 10, 63)
	if errA != nil || errB != nil || last < first {
		return 0, 0, fmt.Errorf("--seeds is %q, and must be a number or a range such as 1..1000", text)
	}
	return first, last, nil
}

func traceSeed(out io.Writer, run seeded.Simulation, seed uint64) error {
	buffered := bufio.NewWriter(out)
	result := run(seed, buffered)
	if err := buffered.Flush(); err != nil || result.Violation == nil {
		return err
	}
	return result.Violation
}

func exploreSeeds(cmd *cobra.Command, run seeded.Simulation, first, last uint64, workers, limit int) error {
	// A run allocates far more than it keeps.
	debug.SetGCPercent(300)
	out, began := cmd.OutOrStdout(), time.Now()
	ran, failed, counts := 0, 0, map[string]int{}
	seeded.Explore(cmd.Context(), run, first, last, workers, func(result seeded.Result) bool {
		ran++
		for name, count := range result.Counts {
			counts[name] += count
		}
		if result.Violation == nil {
			return true
		}
		failed++
		fmt.Fprintf(out, "seed %d: %v\n", result.Seed, result.Violation)
		return failed < limit
	})
	if failed > 0 {
		return fmt.Errorf("%d of %d seeds failed; replay one with --seeds N --trace", failed, ran)
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(out, "%12d  %s\n", counts[name], name)
	}
	fmt.Fprintf(out, "%d seeds passed in %v\n", ran, time.Since(began).Round(time.Second))
	return cmd.Context().Err()
}
