// Command compare takes seven nodes of one core through the drills, and prints a
// line for each close: the drill, the leader, the seconds, and what was signed twice.
//
//	go build -o bin/ ./... && bin/compare -node bin/comet
package main

import (
	"flag"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/journal/experiments/cometbft/rig"
)

// rest lets the last messages of one drill arrive before the next.
const rest = 700 * time.Millisecond

func main() {
	program := flag.String("node", "", "the node's `program`: ours or comet")
	shift := flag.Int("shift", 0, "closes to skip, so that other operators lead in each drill")
	only := flag.String("only", "", "repeat this `drill` twenty times, and run no other")
	flag.Parse()
	dir := rig.Must(os.MkdirTemp("", "compare"))
	defer os.RemoveAll(dir)
	c := newCluster(*program, dir)
	c.settle()
	time.Sleep(4 * time.Second) // CometBFT redials, and makes its first block
	for range 1 + *shift {
		c.timeClose(nil)
		c.settle()
	}
	for _, d := range c.drills() {
		if *only == d.name {
			d.times = 20
		} else if *only != "" {
			continue
		}
		for range d.times {
			time.Sleep(rest)
			leader := c.leader
			took := d.run(leader)
			c.settle()
			fmt.Printf("%s\t%d\t%.3f\t%v\n", d.name, leader, took.Seconds(), c.conflicts)
			c.conflicts = nil
		}
	}
	for node := range c.nodes {
		c.kill(node)
	}
	fmt.Printf("CPU, all nodes\t-\t%.3f\t[]\n", c.cpu.Seconds())
}

type drill struct {
	name  string
	times int
	run   func(leader int) time.Duration
}

func (c *cluster) drills() []drill {
	drills := []drill{
		{"all well", 7, func(int) time.Duration { return c.timeClose(nil) }},
		{"leader silent", 2, c.silent},
		{"leader lying", 2, func(leader int) time.Duration {
			return c.timeClose(func(node int, order *rig.Close) { order.Lie = node == leader })
		}},
		{"data 1 s late", 2, c.late(time.Second)},
		{"data 3 s late", 1, c.late(3 * time.Second)},
		{"leader killed", 2, func(leader int) time.Duration { c.kill(leader); return c.timeClose(nil) }},
	}
	for _, disk := range []string{"intact", "old", "empty"} {
		drills = append(drills, drill{"back, " + disk + " disk", 1, c.comeBack(disk, false)}, drill{"fifth, " + disk + " disk", 1, c.comeBack(disk, true)})
	}
	return drills
}

func (c *cluster) timeClose(fault func(int, *rig.Close)) time.Duration {
	closed := c.close(fault)
	c.decision()
	return time.Since(closed)
}

// silent freezes the leader, whose connections stay open.
func (c *cluster) silent(leader int) time.Duration {
	frozen := c.nodes[leader].cmd.Process
	rig.Check(frozen.Signal(syscall.SIGSTOP))
	took := c.timeClose(nil)
	rig.Check(frozen.Signal(syscall.SIGCONT))
	return took
}

// behind counts the places from the leader to a node.
func behind(leader, node int) int { return (node - leader + rig.Operators) % rig.Operators }

// late keeps data from three nodes, so that no quorum has it.
func (c *cluster) late(delay time.Duration) func(int) time.Duration {
	return func(leader int) time.Duration {
		return c.timeClose(func(node int, order *rig.Close) {
			if behind(leader, node) > 3 {
				order.Late = delay
			}
		})
	}
}

// comeBack kills the leader just after its prevote, and starts it a second later
// on the given disk. The old one is from just before the close. It times the start
// to that node's decision. If it is the fifth, two others are down throughout.
func (c *cluster) comeBack(disk string, fifth bool) func(int) time.Duration {
	return func(leader int) time.Duration {
		dir := c.nodes[leader].setup.Dir
		rig.Check(os.CopyFS(dir+".old", os.DirFS(dir)))
		defer os.RemoveAll(dir + ".old")
		for node := range c.nodes {
			if fifth && behind(leader, node) > 4 {
				c.kill(node)
			}
		}
		c.close(nil)
		c.await("prevote", func() bool {
			_, ok := c.signed[rig.Event{Kind: rig.Signed, Node: leader, Batch: c.batch, Step: "prevote"}]
			return ok
		})
		time.Sleep(20 * time.Millisecond)
		c.kill(leader)
		if disk != "intact" {
			rig.Check(os.RemoveAll(dir))
		}
		if disk == "old" {
			rig.Check(os.Rename(dir+".old", dir))
		}
		time.Sleep(time.Second)
		started := time.Now()
		c.start(leader)
		c.await("return", func() bool { return c.decided.Has(leader) && c.ready.Has(leader) })
		return time.Since(started)
	}
}
