// Package slicesim runs a whole consortium from one seed: the real slicer of package slicer, its real driver,
// the real machines for orders and accounts and the real write-ahead log, on a fake clock, network and disk.
//
// A run has two parts. In the storm, owners ask for certificates while faults strike and up
// to f operators lie. Then a quorum of honest operators is healed, and must catch up and issue.
// An auditor that sees every message checks the promises throughout.
//
// The run:
//
//	plan.go         what the seed decides before the run
//	process.go      an operator's process: start, step, crash
//	world.go        what a slicer acts on; stores.go and desk.go have what its tasks use
//	network.go      delay, loss, reordering and cuts
//	faults.go       the faults, and the moments at which they strike; outage.go has the long ones
//	bare.go         the faults that matter only to the last operator of a quorum
//	upgrade.go      the pledges, and requests that an earlier release held
//	amend.go        amendments; handover.go has policy files, and the faults of a handover
//	steady.go       a run with no storm, in which no order may be lost
//	wait.go         a run with no storm, which times certificates
//
// Clients, doors and liars:
//
//	owners.go       requests and their sites; doors.go takes them to a slicer
//	revoke.go       revocations of requests and keys
//	subscribers.go  owners with ACME accounts; orders.go has their orders, and visits.go their later polls
//	endings.go      their key changes and deactivations, and thieves with their keys
//	native.go       the native door and its checks
//	calls.go        what an ACME door answers; acme.go and accounts.go run its two machines
//	liar.go         the world of package liar; rogue.go chooses what a lying door packs, and plots.go makes its orders
//
// The checks:
//
//	audit.go        on what operators say and sign; yeses.go and votes.go have more
//	ledger.go       on each slice; reference.go says what it must have
//	answers.go      on what slicers tell owners
//	challenges.go   on real orders, before the slicer has them
//	accountkeys.go  on account keys
//	statuses.go     on the statuses of orders and authorizations
//	gate.go         on what a door reads after a barrier
//	bounds.go       on memory and stores
//	heal.go         on progress, after the storm; entered.go is for orders that have an entry
//
// A run uses one goroutine and one random source, so it replays exactly.
package slicesim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/seeded"
)

// Options say what a run has beside requests, faults and liars. All but the last may be combined.
type Options struct {
	Amend  bool // up to three amendments
	Revoke bool // owners, strangers and operators who revoke what is issued
	Outage bool // a quorum is lost for minutes or hours
	Bare   bool // exactly a quorum must go on, after a lost index or a new lifetime, beside operators that are cut off one way
	Steady bool // in place of all else: no faults, and no order may be lost to slow operators or withheld yeses
}

// A run is one simulation.
type run struct {
	seeded.Result
	plan
	seeded.Dice
	trace io.Writer // or nil

	now    time.Duration // since the run began
	agenda agenda
	serial uint64
	over   bool

	processes []*process // a pair of twins has two
	traps     []trap
	network
	owners
	auditor
	ledger
	healing
	amending
	verifier *verifier
}

// Run simulates one seed. If trace is not nil, it gets a line for each event.
func (o Options) Run(seed uint64, trace io.Writer) seeded.Result {
	r := newRun(seed, trace)
	if o.Steady {
		return r.play(r.planSteady)
	}
	return r.play(func() {
		r.drawPlan(o)
		r.addProcesses()
		r.splitTwins()
		r.planFaults()
		if o.Bare {
			r.planBare()
		}
		r.planUpgrade()
		r.planRequests()
		if o.Amend {
			r.planAmendments()
		}
		if o.Outage {
			r.planOutage()
		}
		r.after(r.storm, r.healWhenDue)
	})
}

func newRun(seed uint64, trace io.Writer) *run {
	r := &run{
		Result: seeded.Result{Seed: seed, Counts: map[string]int{}}, Dice: seeded.Dice{Rand: rand.New(rand.NewPCG(seed, 0))}, trace: trace,
		auditor: newAuditor(),
	}
	r.verifier = newVerifier(r)
	return r
}

// play lets a script fill the agenda, and runs that.
func (r *run) play(script func()) (result seeded.Result) {
	defer func() {
		if cause := recover(); cause != nil {
			r.violate("panic", "%v\n%s", cause, debug.Stack())
			result = r.Result
		}
	}()
	for script(); !r.over; {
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

// count notes that the run has reached a case of interest.
func (r *run) count(name string) { r.Counts[name]++ }

// time returns the true time.
func (r *run) time() time.Time { return r.began.Add(r.now) }

// closeOf returns when in the run a batch is due to close.
func (r *run) closeOf(batch uint64) time.Duration { return r.policy.Close(batch).Sub(r.began) }
