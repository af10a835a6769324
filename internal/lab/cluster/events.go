package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/faulty"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

const (
	// stragglers is how long operators at a breakpoint wait for the event's others.
	stragglers = 500 * time.Millisecond
	// flush is the time given to a message that has just been sent to really leave.
	flush = 20 * time.Millisecond
)

// Strike makes one event happen now, to all its operators at once, and leaves
// it to the caller to undo it.
func (c *Cluster) Strike(e scenario.Event) (undo func() error, err error) { return c.strike(e, 0) }

// strike is Strike for the options' event with the given number, or for none.
func (c *Cluster) strike(e scenario.Event, number int) (undo func() error, err error) {
	if err := e.Check(len(c.Operators)); err != nil {
		return nil, err
	}
	if e.Leader {
		return nil, errors.New("an event for the leader must be listed in the options")
	}
	nodes := c.touched(e)
	for _, n := range nodes {
		if needsHooks(e) && mayStrike(e, n.Number) && n.settings == nil || needsRelays(e) && !c.network.relayed() {
			return nil, fmt.Errorf("%s was not started with the hooks for %s: list the event in the options, or set Hooks", n.Name, e.Action)
		}
	}
	undos := make([]func() error, len(nodes))
	c.reportEvent(e, number, "")
	err = atOnce(nodes, func(i int, n *Node) (err error) {
		if undos[i], err = n.strike(e); e.Action == scenario.Stop && len(e.Workers) == 0 {
			c.report(Fault{Operator: n.Number, Action: "stopped", Event: number})
		}
		return err
	})
	return func() error {
		defer c.reportEvent(e, number, "end-")
		return atOnce(nodes, func(i int, _ *Node) error { return undos[i]() })
	}, err
}

// undoAt undoes an event at the given time, unless it lasts for good.
func (c *Cluster) undoAt(ctx context.Context, e scenario.Event, end time.Time, undo func() error) error {
	if e.ForGood() || e.Action == scenario.SaveDisk || !pace.Until(ctx, end) {
		return nil
	}
	return undo()
}

// touched returns the nodes on this machine that e acts on. A fault of the
// network touches all, since each has the relays of its own outgoing links.
func (c *Cluster) touched(e scenario.Event) []*Node {
	if len(e.Workers) > 0 {
		return slices.DeleteFunc(slices.Clone(c.Workers), func(n *Node) bool {
			return !n.local || !mayStrike(e, n.Number) || !slices.Contains(e.Workers, n.Worker)
		})
	}
	return slices.DeleteFunc(slices.Clone(c.Operators), func(n *Node) bool {
		return !n.local || !needsRelays(e) && !mayStrike(e, n.Number)
	})
}

func (c *Cluster) reportEvent(e scenario.Event, number int, prefix string) {
	f := Fault{Action: prefix + string(e.Action), Event: number}
	if e.When != "" {
		f.Batch, f.Detail = new(c.FirstBatch+e.Batch), string(e.When)
	}
	f.Detail = cmp.Or(e.Folder, f.Detail)
	if len(e.Workers) > 0 {
		for _, n := range c.touched(e) {
			c.report(Fault{Operator: n.Number, Worker: n.Worker, Action: "worker-" + f.Action, Event: number})
		}
		return
	}
	for _, f.Operator = range e.Operators {
		if c.Operator(f.Operator).local {
			c.report(f)
		}
	}
}

// Play makes the options' events and amendments happen, and returns when all are over. If ctx
// ends first, faults in progress stay. What goes wrong is left for Audit.
func (c *Cluster) Play(ctx context.Context) {
	events := c.options.Events
	order := make([]int, len(events))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(i, j int) int { return c.due(events[i]).Compare(c.due(events[j])) })
	var playing sync.WaitGroup
	playing.Go(func() { c.amendAll(ctx) })
	for _, i := range order {
		e := events[i]
		if len(c.touched(e)) == 0 || c.missed(e) {
			continue
		}
		struck := make(chan struct{})
		playing.Go(func() {
			if err := c.play(ctx, e, i+1, struck); err != nil {
				c.report(Fault{Action: errorAction, Event: i + 1, Detail: fmt.Sprintf("event %d (%s): %v", i+1, e.Action, err)})
			}
		})
		if !e.Triggered() && c.due(e).Before(time.Now()) {
			<-struck // Overdue events keep their order.
		}
	}
	playing.Wait()
}

// missed reports whether e was over before this supervisor began, as it may be
// when a machine comes back from a real power failure.
func (c *Cluster) missed(e scenario.Event) bool {
	return c.options.Placement != nil && !e.ForGood() && c.due(e).Add(e.For.Duration).Before(c.founded)
}

func (c *Cluster) due(e scenario.Event) time.Time { return e.Due(c.Policy, c.FirstBatch) }

// play carries out one event, and closes struck once it has begun or never will.
func (c *Cluster) play(ctx context.Context, e scenario.Event, number int, struck chan<- struct{}) error {
	began, release := c.due(e), func() {}
	if e.Triggered() {
		var first int
		first, release = c.awaitStep(ctx, e)
		if began = time.Now(); e.Leader {
			e.Operators, e.Leader = []int{first}, false
		}
	} else {
		pace.Until(ctx, began)
	}
	stops, announce := e.Action == scenario.Stop || e.Action == scenario.Restart, sync.OnceFunc(func() { close(struck) })
	if stops {
		release() // An operator that stands still cannot stop cleanly.
	}
	if stops && len(e.Workers) == 0 {
		announce() // It first finishes its orders, and no other operator's event waits for that.
	}
	if stops || len(e.Workers) > 0 {
		before := time.Now()
		defer c.awaitRestarts(e)()
		began = began.Add(time.Since(before))
	}
	if e.Action == scenario.Restart && len(e.Workers) == 0 {
		defer pace.For(ctx, time.Second) // until the new process can take a signal
	}
	var undo func() error
	var err error
	if ctx.Err() == nil {
		undo, err = c.strike(e, number)
	}
	release()
	announce()
	if undo == nil || err != nil {
		return err
	}
	if stops && len(e.Workers) == 0 { // It is away only once it has exited.
		began = time.Now()
	}
	return c.undoAt(ctx, e, began.Add(e.For.Duration), undo)
}

// awaitRestarts waits while one of e's operators, or a worker of one, is being restarted, as its people would:
// either may take long to stop. If e is a restart, later events then wait until done is called.
func (c *Cluster) awaitRestarts(e scenario.Event) (done func()) {
	cores := slices.DeleteFunc(slices.Clone(c.Operators), func(n *Node) bool { return !mayStrike(e, n.Number) })
	for _, n := range cores {
		n.restarting.Lock()
	}
	done = sync.OnceFunc(func() {
		for _, n := range cores {
			n.restarting.Unlock()
		}
	})
	if e.Action != scenario.Restart {
		done()
	}
	return done
}

// awaitStep waits until e's operators are at its step, where they stand still
// until release, and returns the first to get there.
func (c *Cluster) awaitStep(ctx context.Context, e scenario.Event) (first int, release func()) {
	point := faulty.Breakpoint{Step: e.When, Batch: c.FirstBatch + e.Batch, Leader: e.Leader, FirstRound: c.options.Placement != nil}
	nodes := slices.DeleteFunc(c.touched(e), func(n *Node) bool { return !mayStrike(e, n.Number) })
	reached := make(chan int, len(nodes))
	for _, n := range nodes {
		n.setBreakpoint(point, reached)
	}
	release = func() {
		for _, n := range nodes {
			n.clearBreakpoint(point)
		}
	}
	select {
	case first = <-reached:
	case <-ctx.Done():
		return 0, release
	}
	others, cancel := context.WithTimeout(ctx, stragglers)
	defer cancel()
	for range min(len(nodes), len(e.Operators)) - 1 {
		select {
		case <-reached:
		case <-others.Done():
		}
	}
	time.Sleep(flush)
	return first, release
}

// mayStrike reports whether an operator is, or may turn out to be, one of e's.
func mayStrike(e scenario.Event, operator int) bool {
	return e.Leader || slices.Contains(e.Operators, operator)
}

func (n *Node) setBreakpoint(point faulty.Breakpoint, reached chan int) {
	n.adjust(func(s *faulty.Settings) {
		n.reached[point] = reached
		s.Breakpoints = append(s.Breakpoints, point)
	})
}

func (n *Node) clearBreakpoint(point faulty.Breakpoint) {
	n.adjust(func(s *faulty.Settings) {
		delete(n.reached, point)
		s.Breakpoints = slices.DeleteFunc(s.Breakpoints, func(b faulty.Breakpoint) bool { return b == point })
	})
}

// atOnce calls f for every node in parallel.
func atOnce(nodes []*Node, f func(i int, n *Node) error) error {
	errs := make([]error, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		calls.Go(func() { errs[i] = f(i, n) })
	}
	calls.Wait()
	return errors.Join(errs...)
}
