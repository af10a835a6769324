// Package sim runs a whole consortium from one seed: the real state machine of
// package node over the real write-ahead log, on a fake clock, network and disk.
//
// A run has two parts. In the storm, owners submit and look up requests while
// faults strike and up to f operators lie. Then a quorum of honest operators is
// healed, and must catch up and issue a certificate. An auditor that sees every
// message checks the promises throughout.
//
//	plan.go     what the seed decides before the run
//	process.go  an operator's process: start, step, crash
//	world.go    what a node acts on: disk, jobs, validator
//	network.go  delay, loss, reordering and cuts
//	faults.go   the faults, and the moments at which they strike
//	attacks.go  lies beyond those of package liar
//	stall.go    lies against fetching, and the bound on a close
//	flood.go    liars that fill their lanes, and the bound on what is kept of that
//	owners.go   requests, their sites, resends and look-ups
//	audit.go    the checks on what operators sign
//	outcomes.go the checks on what they publish
//	upgrade.go  the way into format 2, and the age of a yes
//	amend.go    amendments, and the keys that they leave behind
//	handover.go policy files, pledges, and the faults of a handover
//	load.go     too much work, and the lines; machine.go has what checks cost
//	outage.go   faults that take minutes or hours, and the bound on each close
//	heal.go     the end of the storm, and the check on progress
//
// A run uses one goroutine and one random source, so it replays exactly.
package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/seeded"
	"github.com/lantern-trust/lantern/policy"
)

// A Result is what one seed came to.
type Result = seeded.Result

// A run is one simulation.
type run struct {
	Result
	plan
	policy *policy.Policy // the founding one
	rand   *rand.Rand
	trace  io.Writer // or nil

	now    time.Duration
	agenda agenda
	serial uint64
	over   bool

	processes []*process // a pair of twins has two
	traps     []trap
	network
	owners
	auditor
	healing
	amending
	revoking
	loading
	deadline
	flooding
}

// Run simulates one seed. If trace is not nil, it gets a line for each event.
func Run(seed uint64, trace io.Writer) Result {
	r := newRun(seed, trace)
	r.drawPlan()
	return r.play(func() {
		r.splitTwins()
		r.planRequests()
		r.planFaults()
	})
}

func newRun(seed uint64, trace io.Writer) *run {
	return &run{
		Result: Result{Seed: seed, Counts: map[string]int{}}, rand: rand.New(rand.NewPCG(seed, 0)), trace: trace,
		owners: newOwners(), auditor: newAuditor(),
	}
}

// play sets up the plan's operators, lets script fill the agenda, and runs that.
func (r *run) play(script func()) (result Result) {
	defer func() {
		if cause := recover(); cause != nil {
			r.violate("panic", "%v\n%s", cause, debug.Stack())
			result = r.Result
		}
	}()
	r.layNetwork()
	for number := range r.everyone.All() {
		r.addProcess(number)
		if r.twins.Has(number) {
			r.addProcess(number)
		}
	}
	script()
	r.after(r.storm, r.heal)
	for !r.over {
		e := heap.Pop(&r.agenda).(*event)
		r.now = e.at
		e.do()
	}
	return r.Result
}

// violate ends the run.
func (r *run) violate(check, format string, args ...any) {
	if r.Violation == nil {
		r.Violation, r.over = &seeded.Violation{Check: check, At: r.now, Detail: fmt.Sprintf(format, args...)}, true
		r.tracef("VIOLATION %v", r.Violation)
	}
}

func (r *run) tracef(format string, args ...any) {
	if r.trace != nil {
		fmt.Fprintf(r.trace, "%9.4f %s\n", r.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// time returns the true time.
func (r *run) time() time.Time { return r.policy.Start.Add(r.now) }

func (r *run) after(d time.Duration, do func()) {
	r.serial++
	heap.Push(&r.agenda, &event{r.now + d, r.serial, do})
}

type event struct {
	at     time.Duration
	serial uint64 // breaks ties
	do     func()
}

// An agenda is a heap of events, the earliest first.
type agenda []*event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)   { *a = append(*a, e.(*event)) }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].serial < a[j].serial
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
