// Package orders runs the real rules for ACME orders and accounts from a seed, on a
// fake clock, network and disk, among liars, and checks what they promise.
//
// The core is an abstraction here, since package slicesim tests it: a front door packs an order
// each second, and five yeses to one parcel issue it.
package orders

import (
	"container/heap"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/seeded"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	period = 20 * time.Second
	// Owners come, and faults strike, from begin until calm. Then everything is mended.
	begin = 2 * period
	calm  = begin + 2*period
	// slowBy is how long a slow operator takes to look at a site. It is within a
	// challenge's time.
	slowBy = 8 * time.Second
)

// A plan is the kind of world that a seed makes. Each has promises of its own.
type plan int

const (
	// chaos has crashes, lost disks, partitions and liars. Only safety holds until the calm.
	chaos plan = iota
	// withholders has five honest operators that are usually prompt, and two liars that
	// pass at once and give no verdict. No order may be lost.
	withholders
	// laggard has one operator that is slow, or silent. Orders soon wait only two seconds for it.
	laggard
	// both has the liars and a slow operator. Orders may be lost only until the front
	// door has had time to see the withholding.
	both
	// laggards has two slow operators, and the promises of laggard.
	laggards
)

func (p plan) String() string {
	return [...]string{"chaos", "withholders", "laggard", "both", "laggards"}[p]
}

// A run is one seed's world.
type run struct {
	rand   *rand.Rand
	policy *policy.Policy
	plan   plan
	log    ordertest.Log
	now    time.Duration
	events events

	operators [policy.MaxOperator + 1]*operator // nil for a liar
	honest    policy.Set
	// Liars and forgetful operators are never more than the policy allows for.
	liars, forgetful, slow policy.Set
	withhold               bool
	cutOff                 policy.Set // a partition's smaller side
	loss                   float64

	// responses has, for each challenge whose response is up, the thumbprint in it.
	responses map[order.AuthzID]string
	passed    map[order.AuthzID]policy.Set // who has really seen it
	madeAt    map[mtc.Hash]time.Duration
	owners    []*owner
	requests  map[request.ID]*submission
	submitted []*submission

	trace  io.Writer
	digest hash.Hash32
	result seeded.Result
}

// Run simulates one seed. With a trace, it prints every event.
func Run(seed uint64, trace io.Writer) seeded.Result {
	p, _ := policytest.New(policy.Policy{Period: period}, 7)
	r := &run{
		rand: rand.New(rand.NewPCG(seed, 0xac3e)), policy: p,
		responses: map[order.AuthzID]string{}, passed: map[order.AuthzID]policy.Set{},
		madeAt: map[mtc.Hash]time.Duration{}, requests: map[request.ID]*submission{},
		trace: trace, digest: crc32.NewIEEE(), result: seeded.Result{Seed: seed, Counts: map[string]int{}},
	}
	r.every(period, func() bool {
		r.log.Publish()
		return true
	})
	end := r.draw()
	for r.result.Violation == nil && r.now < end {
		next := heap.Pop(&r.events).(event)
		r.now = next.at
		next.happen()
	}
	r.auditEnd()
	r.result.Digest = r.digest.Sum32()
	return r.result
}

// draw makes the plan, and returns the time of its end.
func (r *run) draw() time.Duration {
	r.plan = []plan{chaos, chaos, chaos, withholders, laggard, both, laggards}[r.rand.IntN(7)]
	r.count("plans: " + r.plan.String())
	r.honest = r.policy.Members()
	liars := map[plan]int{chaos: r.rand.IntN(3), withholders: 2, both: 2}[r.plan]
	for range liars {
		r.liars = r.liars.With(r.pick(r.honest))
		r.honest &^= r.liars
	}
	r.withhold = r.plan != chaos
	for range map[plan]int{laggard: 1, both: 1, laggards: 2}[r.plan] {
		r.slow = r.slow.With(r.pick(r.honest &^ r.slow))
	}
	r.logf("plan %v; liars %v; slow %v", r.plan, r.liars, r.slow)
	for n := range r.honest.All() {
		r.operators[n] = r.newOperator(n)
		r.at(begin-r.between(2*time.Second, 4*time.Second), r.operators[n].start)
	}
	if r.plan != chaos {
		r.planSteadyOwners()
		return calm + period
	}
	r.planOwners()
	r.planPlots()
	return r.planFaults()
}

func (r *run) pick(from policy.Set) int {
	skip := r.rand.IntN(from.Len())
	for n := range from.All() {
		if skip == 0 {
			return n
		}
		skip--
	}
	panic("unreachable")
}

func (r *run) chance(p float64) bool { return r.rand.Float64() < p }

func (r *run) between(least, most time.Duration) time.Duration {
	return least + time.Duration(r.rand.Int64N(int64(most-least)))
}

func (r *run) count(what string) { r.result.Counts[what]++ }

func (r *run) logf(format string, args ...any) {
	if r.trace != nil {
		fmt.Fprintf(r.trace, "%9.3f  %s\n", r.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// require records a violation unless ok.
func (r *run) require(ok bool, check, format string, args ...any) {
	if !ok && r.result.Violation == nil {
		r.result.Violation = &seeded.Violation{Check: check, At: r.now, Detail: fmt.Sprintf(format, args...)}
	}
}

func (r *run) at(when time.Duration, happen func()) {
	r.events.made++
	heap.Push(&r.events, event{max(when, r.now), r.events.made, happen})
}

func (r *run) after(wait time.Duration, happen func()) { r.at(r.now+wait, happen) }

// every repeats an event for as long as it returns true.
func (r *run) every(gap time.Duration, happen func() bool) {
	r.after(gap, func() {
		if happen() {
			r.every(gap, happen)
		}
	})
}

type event struct {
	at     time.Duration
	serial int
	happen func()
}

type events struct {
	heap []event
	made int
}

func (e *events) Len() int      { return len(e.heap) }
func (e *events) Swap(i, j int) { e.heap[i], e.heap[j] = e.heap[j], e.heap[i] }
func (e *events) Push(x any)    { e.heap = append(e.heap, x.(event)) }

func (e *events) Less(i, j int) bool {
	a, b := e.heap[i], e.heap[j]
	return a.at < b.at || a.at == b.at && a.serial < b.serial
}

func (e *events) Pop() any {
	last := e.heap[len(e.heap)-1]
	e.heap = e.heap[:len(e.heap)-1]
	return last
}
