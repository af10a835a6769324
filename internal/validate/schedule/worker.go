package schedule

import (
	"context"
	"time"
)

// maxIdle is how many workers may wait for a task.
const maxIdle = 256

// A turn is a task that has been started.
type turn struct {
	*item
	gate    *gate
	hurry   time.Duration
	started time.Time
}

// A worker is the inbox of a goroutine that takes one turn after another. A new
// goroutine for each would have to grow its stack again, and would share its
// context's locks with every other.
type worker chan turn

// worker returns the worker that was busy last, or a new one.
func (p *Pool) worker() worker {
	if last := len(p.idle) - 1; last >= 0 {
		w := p.idle[last]
		p.idle = p.idle[:last]
		return w
	}
	w := make(worker, 1)
	ctx, cancel := context.WithCancel(p.ctx)
	p.workers.Go(func() {
		defer cancel()
		p.work(ctx, w)
	})
	return w
}

func (p *Pool) work(ctx context.Context, w worker) {
	for t := range w {
		outcome := t.task.Run(ctx, t.hurry)
		took := time.Since(t.started)
		p.update(func() {
			p.finish(t.target, t.gate, outcome, took)
			if p.ctx != nil && len(p.idle) < maxIdle {
				p.idle = append(p.idle, w)
			} else {
				close(w)
			}
		})
	}
}

// stop starts nothing more, and dismisses the idle workers.
func (p *Pool) stop() {
	for _, w := range p.idle {
		close(w)
	}
	p.ctx, p.idle = nil, nil
}
