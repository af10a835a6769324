package main

import (
	"errors"
	"fmt"
	"net/netip"
	"runtime/debug"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/load"
	"github.com/lantern-trust/lantern/internal/lab/observe"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/policy"
)

// trafficGCPercent trades memory for CPU in the sites and the load, which keep
// little and discard much. Operators are other processes, and are not affected.
const trafficGCPercent = 400

// A part is the sites, the load or the observers of a run, as a process by itself.
type part struct {
	scenario   *scenario.Scenario
	population *population.Population
	record     *record.Writer
}

// partCommand completes cmd with what all parts share, and has it call run.
func partCommand(cmd *cobra.Command, mirrors *[]string, run func(part) error) *cobra.Command {
	flags := cmd.Flags()
	policyPath := flags.String("policy", "", "the consortium's policy `file`")
	first := flags.Uint64("first-batch", 0, "the `number` of the batch in which the load begins (default: the scenario's history)")
	dir := flags.String("record", "", "write a new file of the record in this `directory`")
	every := flags.Int("record-every", 1, "record one site in `N`")
	require(cmd, "policy")
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		debug.SetGCPercent(trafficGCPercent)
		var p part
		if p.scenario, err = scenario.Read(args[0]); err != nil {
			return err
		}
		if p.scenario.Load.First = p.scenario.Consortium.History; flags.Changed("first-batch") {
			p.scenario.Load.First = *first
		}
		consortium, err := policy.Load(*policyPath)
		if err != nil {
			return err
		}
		if p.population, err = population.New(p.scenario, consortium); err != nil {
			return err
		}
		if p.record, err = record.Create(*dir, record.UniqueName(cmd.Name()), *every); err != nil {
			return err
		}
		p.record.Begin(p.scenario, consortium, *mirrors)
		return errors.Join(run(p), p.record.Close())
	}
	return cmd
}

func require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}

func newSitesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sites SCENARIO --policy FILE --hosts HOST,...",
		Short: "Serve a scenario's sites, as one of several machines",
		Long: `Serve a scenario's sites until interrupted. Run it with the same arguments on each
of the hosts. It prints the [validation] table that each operator needs.`,
	}
	var placement sites.Placement
	var bind netip.Addr
	cmd.Flags().StringSliceVar(&placement.Hosts, "hosts", nil, "every `host` that serves the sites")
	cmd.Flags().IntVar(&placement.Port, "port", 12000, "the first `port`; each operator takes three more")
	cmd.Flags().TextVar(&bind, "bind", netip.IPv4Unspecified(), "the IPv4 `address` to listen on")
	require(cmd, "hosts")
	return partCommand(cmd, new([]string), func(p part) error {
		operators := p.scenario.Consortium.Operators
		internet, err := sites.Listen(sites.Options{Operators: operators, Placement: &placement, Bind: bind, Record: p.record})
		if err != nil {
			return err
		}
		defer internet.Close()
		internet.Populate(p.population)
		for operator := 1; operator <= operators; operator++ {
			v := internet.Validation(operator)
			fmt.Fprintf(cmd.OutOrStdout(), "# operator %d\n", operator)
			if err := toml.NewEncoder(cmd.OutOrStdout()).Encode(map[string]map[string]any{"validation": {
				"resolver": v.Resolver, "caa_identities": v.CAAIdentities, "allow_ranges": v.AllowRanges,
				"http_port": v.HTTPPort, "https_port": v.HTTPSPort,
			}}); err != nil {
				return err
			}
		}
		fmt.Fprintf(cmd.OutOrStdout(), "# load and observe with --sites %s\n", strings.Join(placement.Remote(), ","))
		<-cmd.Context().Done()
		return nil
	})
}

func newLoadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "load SCENARIO --policy FILE --sites URL,... --findings FILE",
		Short: "Send a scenario's requests, or a share of them, and verify the outcomes",
	}
	findings := cmd.Flags().String("findings", "", "write what was found to this `file`, for the judge")
	var shard population.Shard
	cmd.Flags().TextVar(&shard, "shard", population.Shard{Count: 1}, "send share `I/N` of the load, where I is from 1 to N")
	urls := cmd.Flags().StringSlice("sites", nil, "the `URL` of every machine of the sites")
	require(cmd, "findings", "sites")
	return partCommand(cmd, new([]string), func(p part) error {
		owners, err := load.New(load.Options{
			Scenario: p.scenario, Population: p.population, Keys: p.population.SubjectKeys(),
			Sites: sites.Remote(*urls), Shard: shard, Record: p.record,
		})
		if err != nil {
			return err
		}
		found, err := owners.Run(cmd.Context())
		if err != nil {
			return err
		}
		return found.WriteFile(*findings)
	})
}

func newObserveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "observe SCENARIO --policy FILE --sites URL,... --findings FILE",
		Short: "Time each batch, and check the log against what the sites showed",
	}
	findings := cmd.Flags().String("findings", "", "write what was found to this `file`, for the judge")
	urls := cmd.Flags().StringSlice("sites", nil, "the `URL` of every machine of the sites")
	mirrors := cmd.Flags().StringSlice("mirrors", nil, "the `URL` of each mirror to observe")
	extra := cmd.Flags().Uint64("extra-batches", 2, "go on for `N` batches after the load's, to see its last outcomes")
	require(cmd, "findings", "sites")
	return partCommand(cmd, mirrors, func(p part) error {
		observer, err := observe.Start(cmd.Context(), observe.Options{
			Scenario: p.scenario, Population: p.population, Keys: p.population.SubjectKeys(),
			Sites: sites.Remote(*urls), Mirrors: *mirrors, Record: p.record,
			Published: func(b judge.Batch) { cmd.PrintErrln(b) },
		})
		if err != nil {
			return err
		}
		found, err := observer.Finish(cmd.Context(), p.scenario.Load.End()+*extra, judge.Claims{})
		if err != nil {
			return err
		}
		return found.WriteFile(*findings)
	})
}

func newJudgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "judge SCENARIO FINDINGS...",
		Short: "Make a report of what loads and an observer found, and fail on a violation",
		Args:  cobra.MinimumNArgs(2),
	}
	reportPath := cmd.Flags().String("report", "", "write the report to this JSON `file`")
	usagePaths := cmd.Flags().StringSlice("usage", nil, "a JSON `file` with an operator's operator, cpu_ns and peak_rss_bytes")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, err := scenario.Read(args[0])
		if err != nil {
			return err
		}
		parts := make([]judge.Findings, len(args)-1)
		for i, path := range args[1:] {
			if parts[i], err = judge.ReadFindings(path); err != nil {
				return err
			}
		}
		usage, err := readUsage(*usagePaths)
		if err != nil {
			return err
		}
		return judge.NewReport(s, judge.Merge(parts...), usage, nil).Deliver(cmd.OutOrStdout(), *reportPath)
	}
	return cmd
}

func readUsage(paths []string) (map[int]process.Usage, error) {
	usage := make(map[int]process.Usage)
	for _, path := range paths {
		var file struct {
			Operator int `json:"operator"`
			process.Usage
		}
		if err := judge.ReadJSON(path, &file); err != nil {
			return nil, err
		}
		if file.Operator < 1 {
			return nil, fmt.Errorf("%s names no operator", path)
		}
		usage[file.Operator] = usage[file.Operator].Then(file.Usage)
	}
	return usage, nil
}
