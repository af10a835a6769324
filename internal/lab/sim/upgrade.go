package sim

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// planUpgrade begins a run on the first release. Each process then switches at a
// moment of its own, or when the storm ends.
func (r *run) planUpgrade() {
	together := r.oneIn(2)
	at := r.upTo(r.storm)
	for _, p := range r.processes {
		if p.firstRelease = true; !together {
			at = r.upTo(r.storm)
		}
		r.after(at, func() {
			r.traps = append(r.traps, trap{r.anyMoment(), set(p.number), func(*process) { p.upgrade(r.mostlyShort(r.policy.Period)) }})
			r.after(r.between(r.policy.Period, 2*r.policy.Period), func() { p.upgrade(0) })
		})
	}
}

// upgrade cuts a process's power, and starts it again on this release.
func (p *process) upgrade(down time.Duration) {
	if p.firstRelease {
		p.run.tracef("%d is upgraded", p.number)
		p.firstRelease = false
		p.cutPower(down)
	}
}

// auditFormat checks a window that an honest operator is the first to sign.
func (r *run) auditFormat(p *process, w *window.Window) {
	switch {
	case w.Format == window.Format2 && p.firstRelease:
		r.violate("boundary", "operator %d signs window %d in a format that its release does not have", p.number, w.Number)
	case w.Format == window.Format2 && w.Boundary == w.Number && w.Number > 0:
		r.Counts["boundaries crossed"]++
	case w.Format == window.Format1 && !p.firstRelease:
		r.Counts["format 1 closes ended by this release"]++
	}
}

// date gives a yes the time of its CAA check, and notes the true time.
func (l *life) date(s *site, v request.Verdict, renewal bool) request.Verdict {
	if !v.Yes() {
		return v
	}
	var age time.Duration
	if !renewal && l.run.now < l.agedUntil && !l.firstRelease {
		age = tally.MaxAge + time.Hour
	}
	if renewal {
		l.run.Counts["yeses renewed"]++
	}
	s.checked[l.number] = max(s.checked[l.number], l.run.time().Add(-age).Unix())
	v.Checked = l.clock().Add(-age).Unix()
	return v
}

// auditAge checks an entry of format 2 against the true times of its CAA checks, as it is published.
func (r *run) auditAge(s *site, list *tally.List, o tally.Outcome) {
	const skew = 10 * time.Minute // more than any clock is wrong by
	if list.Format != window.Format2 || o.State != tally.Included {
		return
	}
	for operator := range (o.Yes & r.honest()).All() {
		if age := r.time().Sub(time.Unix(s.checked[operator], 0)); age > tally.MaxAge+skew {
			r.violate("P1 age", "%v is included on a CAA check that operator %d made %v before", s, operator, age)
		}
	}
}
