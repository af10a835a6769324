// Package schedule runs tasks that wait on other people's machines, so that no
// busy, silent or throttling target, and no account, holds up the rest.
//
// The pool never cuts a task short. One that has not started costs a list node
// and no goroutine. Groups and accounts take turns for the pool's slots. A task whose target
// can take no more steps aside into that target's own queue, where they take
// turns again. A pool only gives turns: a [Starter], here or on another machine,
// runs the tasks as its CPU allows.
package schedule

import "time"

// A Priority says how much a task is wanted.
type Priority int

// The priorities, highest first.
const (
	Urgent   Priority = iota
	Spare             // runs only when nothing urgent could
	Unwanted          // dropped
)

// A Task is one exchange with one target.
type Task interface {
	// Priority is asked whenever the task reaches the head of a queue, and every few seconds. Like
	// Drop, it is called under the pool's lock and must not call the pool.
	Priority() Priority
	// Drop tells an unwanted task that it has left the pool.
	Drop()
	// Start gives the task its turn. It must not wait.
	Start(*Turn)
}

// A Ticket is a task's place in a pool.
type Ticket struct {
	Target, Account uint64 // hashes that outsiders cannot predict
	// Groups take turns, and accounts take turns within each.
	Group uint8
	// Weight is how many tasks at the target this one stands for, itself included.
	Weight uint8
	// Again marks a task that has had a turn, and Ahead one that goes before its account's others.
	Again, Ahead bool
}

// A Signal is how a target responded.
type Signal int

// The signals.
const (
	NoSignal Signal = iota
	Answered
	Throttled
	// Unavailable is a refusal that may come of the target's limit, or of a tenant that is down.
	// It counts as Throttled only while others are Recovered, which such a tenant's tasks never are.
	Unavailable
	// Recovered is Answered, for a task that the target had refused.
	Recovered
)

// A Size is how much a pool may do at once.
type Size struct {
	Slots int // turns
	Ahead int // those of them that have not begun
}

// Limits protect the targets, whatever a pool's size.
type Limits struct {
	// A target's window is how many tasks it may be working on. It starts at
	// Window, and grows with its answers.
	Window int
	// Linger is how long a task counts against the window. After that it is only
	// waiting, and the target's other tenants should not wait with it.
	Linger time.Duration
	// TargetSlots bounds all of one target's tasks in flight.
	TargetSlots int
	// Memory is how long a target's throttling is remembered.
	Memory time.Duration
}
