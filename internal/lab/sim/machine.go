package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/request"
)

// What checks cost, in a run with load: a name takes its share of the CPU to start,
// and then a socket until its site answers.
const (
	sockets  = 32
	siteTime = 200 * time.Millisecond // at most
	timeout  = 30 * time.Second
	tick     = 100 * time.Millisecond
)

// A machine is a validator with limits.
type machine struct {
	speed  float64 // names a second
	cpu    float64 // the names that it may start now
	visits int
	queue  []*node.Check

	ticks, busy float64 // all, and those in which urgent work was left waiting
}

// work starts as many checks as a machine has CPU and sockets for, in the validator's
// order, and lets its front door give turns.
func (r *run) work(p *process) {
	r.after(tick, func() { r.work(p) })
	m, l := r.machines[p], p.life
	l.giveTurns()
	m.queue = slices.DeleteFunc(m.queue, func(c *node.Check) bool { return c.Need() == node.Unwanted })
	rank := func(c *node.Check) int {
		switch {
		case c.Reserve:
			return 2
		case c.Promising():
			return 0
		}
		return 1
	}
	slices.SortStableFunc(m.queue, func(a, b *node.Check) int {
		return cmp.Or(cmp.Compare(a.Need(), b.Need()), cmp.Compare(a.Batch, b.Batch), cmp.Compare(rank(a), rank(b)))
	})
	m.cpu = min(m.cpu, 1) + m.speed*tick.Seconds()
	for ; len(m.queue) > 0 && m.cpu >= 1 && m.visits < sockets; m.queue = m.queue[1:] {
		m.cpu--
		l.visit(m, m.queue[0])
	}
	if m.ticks++; len(m.queue) > 0 && m.queue[0].Need() == node.Urgent {
		m.busy++
	}
}

// visit makes the one attempt that a check has.
func (l *life) visit(m *machine, c *node.Check) {
	r, s := l.run, l.run.siteOf(c.ID)
	v, takes := s.verdicts(l.number, false)[0], r.upTo(siteTime)
	if v.Problem == request.Connection {
		takes = timeout
	}
	m.visits++
	l.post(func() { l.node.Started(c) })
	l.after(takes, func() {
		m.visits--
		s.visit(l.number, v)
		r.doors[l.process].record.Note(r.ownerOf[c.ID], v.Yes())
		v = l.date(s, v, false)
		l.post(func() { l.node.Verdict(c, v) })
	})
}
