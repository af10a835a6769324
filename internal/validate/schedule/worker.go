package schedule

import (
	"context"
	"time"
)

// maxIdle is how many workers may wait for a task.
const maxIdle = 256

// A worker is a goroutine that takes one turn after another. A new goroutine for
// each would have to grow its stack again, and would share its context's locks
// with every other.
type worker struct {
	tasks chan Task

	// Its turn, under the pool's lock.
	turn      uint64 // zero between turns
	gate      *gate
	started   time.Time
	lingering bool
	epoch     uint64 // of the pool's tenure
}

// worker returns the worker that was busy last, or a new one.
func (p *Pool) worker() *worker {
	if last := len(p.idle) - 1; last >= 0 {
		w := p.idle[last]
		p.idle = p.idle[:last]
		return w
	}
	w := &worker{tasks: make(chan Task, 1)}
	ctx, cancel := context.WithCancel(p.ctx)
	p.workers.Go(func() {
		defer cancel()
		p.work(ctx, w)
	})
	return w
}

func (p *Pool) work(ctx context.Context, w *worker) {
	for task := range w.tasks {
		signal := task.Run(ctx)
		now := time.Now()
		p.update(func() {
			p.finish(w, signal, now)
			if p.ctx != nil && len(p.idle) < maxIdle {
				p.idle = append(p.idle, w)
			} else {
				close(w.tasks)
			}
		})
	}
}

// stop starts nothing more, and dismisses the idle workers.
func (p *Pool) stop() {
	for _, w := range p.idle {
		close(w.tasks)
	}
	p.ctx, p.idle = nil, nil
}
