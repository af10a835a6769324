package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/relay"
	"github.com/lantern-trust/lantern/journal/experiments/cometbft/rig"
	"github.com/lantern-trust/lantern/policy"
)

const patience = 40 * time.Second

// oneWay is half the round trip in scenarios/headline.toml.
func oneWay(from, to int) time.Duration {
	return time.Millisecond / 2 * [][]time.Duration{
		{0, 90, 140, 190, 230, 120, 300},
		{90, 0, 100, 150, 200, 170, 260},
		{140, 100, 0, 110, 170, 190, 180},
		{190, 150, 110, 0, 90, 280, 130},
		{230, 200, 170, 90, 0, 300, 100},
		{120, 170, 190, 280, 300, 0, 290},
		{300, 260, 180, 130, 100, 290, 0},
	}[from-1][to-1]
}

type process struct {
	setup rig.Setup
	cmd   *exec.Cmd
	in    *json.Encoder
}

// A cluster is seven processes, and what they have said.
type cluster struct {
	program string
	nodes   map[int]*process
	events  chan rig.Event

	batch     uint64 // the last to close
	leader    int    // of the next
	value     string // decided for batch
	ready     policy.Set
	decided   policy.Set
	signed    map[rig.Event]string // by event less its value
	conflicts []string             // step@batch, counted from the last to close
	cpu       time.Duration        // of the processes that have ended
}

func newCluster(program, dir string) *cluster {
	c := &cluster{program: program, nodes: map[int]*process{}, events: make(chan rig.Event, 4096), batch: rig.FirstBatch - 1, signed: map[rig.Event]string{}}
	address := func(from, to, port int) string {
		target := fmt.Sprintf("127.77.%d.%d:%d", os.Getpid()%256, to, port)
		if from == to {
			return target
		}
		listener := rig.Must(net.Listen("tcp", "127.0.0.1:0"))
		quality := relay.Quality{Delay: oneWay(from, to)}
		go relay.New(target, relay.NewPath(quality, 1), relay.NewPath(quality, 2)).Serve(context.Background(), listener)
		return listener.Addr().String()
	}
	for from := 1; from <= rig.Operators; from++ {
		setup := rig.Setup{Self: from, Dir: filepath.Join(dir, fmt.Sprint(from)), Peers: map[int]string{}, Own: map[int]string{}}
		for to := 1; to <= rig.Operators; to++ {
			setup.Peers[to], setup.Own[to] = address(from, to, 17701), address(from, to, 17702)
		}
		c.nodes[from] = &process{setup: setup}
	}
	return c
}

func (c *cluster) start(node int) {
	p := c.nodes[node]
	p.cmd = exec.Command(c.program)
	p.cmd.Stderr = os.Stderr
	p.in = json.NewEncoder(rig.Must(p.cmd.StdinPipe()))
	out := json.NewDecoder(rig.Must(p.cmd.StdoutPipe()))
	rig.Check(p.cmd.Start())
	rig.Check(p.in.Encode(p.setup))
	go func() {
		for e := (rig.Event{}); out.Decode(&e) == nil; {
			c.events <- e
		}
	}()
	if c.batch >= rig.FirstBatch {
		rig.Check(p.in.Encode(rig.Close{Batch: c.batch}))
	}
}

func (c *cluster) kill(node int) {
	p := c.nodes[node]
	rig.Check(p.cmd.Process.Kill())
	_ = p.cmd.Wait() // it reports the signal
	c.cpu += p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()
	p.cmd = nil
	only := policy.Set(0).With(node)
	c.ready, c.decided = c.ready&^only, c.decided&^only
}

// close closes the next batch. fault may change what a node is told.
func (c *cluster) close(fault func(node int, c *rig.Close)) time.Time {
	c.batch, c.decided, c.value = c.batch+1, 0, ""
	closed := time.Now()
	for node, p := range c.nodes {
		order := rig.Close{Batch: c.batch}
		if fault != nil {
			fault(node, &order)
		}
		if p.cmd != nil {
			rig.Check(p.in.Encode(order))
		}
	}
	return closed
}

// await takes events until a condition holds. The run ends if it never does.
func (c *cluster) await(what string, condition func() bool) {
	for deadline := time.After(patience); !condition(); {
		select {
		case e := <-c.events:
			c.take(e)
		case <-deadline:
			c.dumpUndecided()
			log.Fatalf("STUCK: batch %d: no %s in %v; ready %v, decided %v, signed twice %v", c.batch, what, patience, c.ready, c.decided, c.conflicts)
		}
	}
}

// dumpUndecided has the nodes that are behind print their goroutines.
func (c *cluster) dumpUndecided() {
	for node, p := range c.nodes {
		if p.cmd != nil && !c.decided.Has(node) {
			log.Printf("node %d: signal: %v; exit: %v", node, p.cmd.Process.Signal(syscall.SIGQUIT), p.cmd.Wait())
		}
	}
}

func (c *cluster) take(e rig.Event) {
	switch value := e.Value; {
	case e.Kind == rig.Ready:
		c.ready = c.ready.With(e.Node)
	case e.Kind == rig.Signed:
		e.Value = ""
		if first, ok := c.signed[e]; ok && first != value {
			c.conflicts = append(c.conflicts, fmt.Sprintf("%s@%d", e.Step, int(e.Batch)-int(c.batch)))
		}
		c.signed[e] = value
	case e.Batch == c.batch:
		if c.value != "" && c.value != value {
			log.Fatalf("FORK: batch %d has two decisions", c.batch)
		}
		c.value, c.leader, c.decided = value, e.NextLeader, c.decided.With(e.Node)
	}
}

// decision waits until five nodes could sign the window.
func (c *cluster) decision() {
	c.await("decision", func() bool { return c.decided.Len() >= rig.Quorum })
}

// settle starts the nodes that are down, and waits until all have caught up.
func (c *cluster) settle() {
	for node, p := range c.nodes {
		if p.cmd == nil {
			c.start(node)
		}
	}
	c.await("catching up", func() bool {
		return c.ready.Len() == rig.Operators && (c.batch < rig.FirstBatch || c.decided == c.ready)
	})
}
