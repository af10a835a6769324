package validate

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lantern-trust/lantern/internal/validate/schedule"
	"github.com/lantern-trust/lantern/policy"
)

// Askers are the front doors that want a job's verdict. The first may have filled its own turn, so each step of the
// job waits in all of their turns, and runs once, in the first to come. The job may be submitted for each of them,
// since it can also be held up on its way here. Only the first to arrive runs.
// The zero value has none. It is safe for concurrent use.
type Askers struct {
	arrived atomic.Bool

	mu      sync.Mutex
	doors   policy.Set
	waiting []*waiter
}

// A waiter is a step in a pool.
type waiter struct {
	sharedTask
	pool   *schedule.Pool
	ticket schedule.Ticket
	doors  policy.Set // in whose turns it waits
}

// Set replaces the doors. A step that already waits in a door's turn stays there.
func (a *Askers) Set(doors policy.Set) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.doors = doors
	for _, w := range a.waiting {
		w.waitFor(doors)
	}
}

// Doors returns those that were last set.
func (a *Askers) Doors() policy.Set {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.doors
}

// Arrived reports whether a validator has the job.
func (a *Askers) Arrived() bool { return a.arrived.Load() }

// add queues a step. The askers may be nil.
func (a *Askers) add(pool *schedule.Pool, task schedule.Task, ticket schedule.Ticket) {
	if a == nil || ticket.Group == retrying {
		pool.Add(task, ticket)
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	w := &waiter{sharedTask: sharedTask{task: task}, pool: pool, ticket: ticket}
	a.waiting = append(slices.DeleteFunc(a.waiting, func(w *waiter) bool { return w.taken.Load() }), w)
	w.waitFor(a.doors.With(int(ticket.Group)))
}

func (w *waiter) waitFor(doors policy.Set) {
	for door := range (doors &^ w.doors).All() {
		if w.doors, w.ticket.Group = w.doors.With(door), uint8(door); !w.taken.Load() {
			w.pool.Add(w, w.ticket)
		}
	}
}

// A sharedTask waits in several queues. The first to take it has it.
type sharedTask struct {
	task  schedule.Task
	taken atomic.Bool
}

func (s *sharedTask) Priority() schedule.Priority {
	if s.taken.Load() {
		return schedule.Unwanted
	}
	return s.task.Priority()
}

func (s *sharedTask) Drop() {
	if !s.taken.Swap(true) {
		s.task.Drop()
	}
}

func (s *sharedTask) Start(turn *schedule.Turn) {
	if !s.taken.Swap(true) {
		s.task.Start(turn)
		return
	}
	turn.Begin()
	turn.End(schedule.NoSignal)
}
