package main

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/base/heap"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

func newNodeCommand() *cobra.Command {
	var (
		f        runFlags
		machines rig.Machines
		start    int64
	)
	cmd := &cobra.Command{
		Use:   "node SCENARIO.toml",
		Short: "Play one machine's part of a scenario that is spread over several",
		Long: `Run this on every machine, with the same arguments but for --here. Each plays the
parts for which the lists name it, and makes the scenario's events happen to its
own operators. The [network] table is ignored, unless you give --distance.

If --sites is the same list as --operators, each operator finds every site on its
own machine, as each worker does on its own, and no validation crosses the network.

The first host of --load judges the run, writes the report and exits. The others
run until they are interrupted. After a power failure, run the same command again.

The keys follow from the scenario's seed, so use a private network.`,
		Example: `  lantern-lab node scenarios/headline.toml --here "$(hostname)" --start 1800000000 \
    --operators a,b,c,d,e,f,g --sites h,i --load j --dir out --data /mnt/disk --report report.json`,
		Args: cobra.ExactArgs(1),
	}
	f.define(cmd)
	flags := cmd.Flags()
	flags.StringVar(&machines.Here, "here", "", "this machine's `host`, as the lists spell it")
	flags.StringSliceVar(&machines.Operators, "operators", nil, "the `hosts` of the operators, in order")
	flags.StringSliceVar(&machines.Workers, "worker-hosts", nil, "the `hosts` of operator 1's workers, then of operator 2's, and so on (default: beside their cores)")
	flags.StringSliceVar(&machines.Mirrors, "mirrors", nil, "the `hosts` of the scenario's mirrors, in order")
	flags.StringSliceVar(&machines.Sites, "sites", nil, "the `hosts` that share the sites and resolvers")
	flags.StringSliceVar(&machines.Load, "load", nil, "the `hosts` that share the load")
	flags.IntVar(&machines.Processes, "processes", 1, "share the load among `N` processes on each of its hosts")
	flags.IntVar(&machines.Process, processFlag, 0, "which of those this is")
	cobra.CheckErr(flags.MarkHidden(processFlag))
	flags.StringVar(&machines.Guests, "guests", "", "the `host`, of those of --load, on which real clients order names under guest.test")
	flags.BoolVar(&machines.Distance, "distance", false, "add the delays and losses of the [network] table to the links between operators")
	flags.IntVar(&machines.Port, "port", 9000, fmt.Sprintf("the first of the %d ports that are used", rig.PortsUsed))
	flags.Int64Var(&start, "start", 0, "when the first batch opens, in Unix `seconds`; leave time for all to start")
	flags.StringVar(&f.Dir, "dir", "", "the `directory` for the policy, configurations and logs")
	flags.StringVar(&machines.Data, "data", "", "the `directory` for the nodes' disks (default: --dir)")
	require(cmd, "here", "operators", "sites", "load", "start", "dir")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		f.Start = time.Unix(start, 0)
		// A machine that has lost power starts a second file.
		recorder := fmt.Sprintf("%s-%d-%d", machines.Here, machines.Process, time.Now().Unix())
		return f.perform(cmd, args[0], recorder, func(s *scenario.Scenario) (*judge.Report, error) {
			stop, err := startSiblings(cmd, machines)
			defer stop()
			if err != nil {
				return nil, err
			}
			defer runtime.KeepAlive(widenHeap())
			return machines.Run(cmd.Context(), s, f.Options)
		})
	}
	return cmd
}

const processFlag = "process"

// startSiblings runs this command again for each further process of the host's load.
func startSiblings(cmd *cobra.Command, m rig.Machines) (stop func(), err error) {
	var siblings []*process.Process
	stop = func() {
		for _, p := range siblings {
			_ = p.Stop(5 * time.Second) // The judge misses the findings of one that failed.
		}
	}
	if m.Process > 0 || !slices.Contains(m.Load, m.Here) {
		return stop, nil
	}
	self, err := os.Executable()
	for i := 1; i < min(m.Processes, rig.MaxProcesses) && err == nil; i++ {
		sibling := exec.Command(self, append(slices.Clone(os.Args[1:]), fmt.Sprintf("--%s=%d", processFlag, i))...)
		sibling.Stderr = cmd.ErrOrStderr()
		var p *process.Process
		if p, err = process.Start(sibling, nil); err == nil {
			siblings = append(siblings, p)
		}
	}
	return stop, err
}

// widenHeap returns a ballast, which is never touched. The sites keep so little that Go would collect every
// second or two, shrink their stacks each time, and give pages back that it soon needs again.
func widenHeap() []byte {
	const ballast, inHugePages = 24 << 20, 512 << 20
	heap.AskForHugePages(inHugePages)
	return make([]byte, ballast)
}
