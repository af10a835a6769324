package revoke

import (
	"context"
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
)

// A task gives a job's verdict, or returns why it cannot yet.
type task struct {
	need func() validate.Need
	try  func() error
}

func (t task) isUnwanted() bool { return t.need() == validate.Unwanted }

// queues has each door's tasks. The doors take turns at one core, so that a liar delays only its own.
type queues struct {
	machine chan struct{} // holds a token during a try
	byDoor  [policy.MaxOperator + 1]queue
}

type queue struct {
	wake  chan struct{}
	mu    sync.Mutex
	tasks []task
}

func newQueues() *queues {
	qs := &queues{machine: make(chan struct{}, 1)}
	for door := range qs.byDoor {
		qs.byDoor[door].wake = make(chan struct{}, 1)
	}
	return qs
}

// add lets no queue grow by dropped tasks, for which their door pays nothing.
func (qs *queues) add(door int, t task) {
	q := &qs.byDoor[door]
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.tasks) == cap(q.tasks) {
		q.tasks = slices.DeleteFunc(q.tasks, task.isUnwanted)
		q.tasks = slices.Grow(q.tasks, len(q.tasks))
	}
	q.tasks = append(q.tasks, t)
	pace.Wake(q.wake)
}

func (q *queue) take() (tasks []task) {
	q.mu.Lock()
	defer q.mu.Unlock()
	tasks, q.tasks = q.tasks, nil
	return tasks
}

// run works until ctx ends. failed hears of each try that has to be repeated.
func (qs *queues) run(ctx context.Context, failed func(error)) {
	var doors sync.WaitGroup
	for door := range qs.byDoor {
		doors.Go(func() { qs.serve(ctx, &qs.byDoor[door], failed) })
	}
	doors.Wait()
}

func (qs *queues) serve(ctx context.Context, q *queue, failed func(error)) {
	var waiting []task
	for ctx.Err() == nil {
		if len(waiting) > 0 {
			pace.For(ctx, retryPause)
		} else {
			select {
			case <-q.wake:
			case <-ctx.Done():
			}
		}
		waiting = slices.DeleteFunc(slices.Concat(waiting, q.take()), func(t task) bool {
			qs.machine <- struct{}{}
			defer func() { <-qs.machine }()
			if ctx.Err() != nil || t.isUnwanted() {
				return true
			}
			err := t.try()
			if err != nil {
				failed(err)
			}
			return err == nil
		})
	}
}
