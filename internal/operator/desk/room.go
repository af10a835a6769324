package desk

import (
	"context"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// revokingRoom is for revocations by a challenge, at a door that has spent its share of the disk.
const revokingRoom = 16

// checks counts the names at this operator's validator, from every door.
type checks struct {
	waiting int
	byDoor  line.ByDoor // of those waiting
	trying  line.ByDoor // that have no verdict yet

	came, cameHere, started line.Recent // cameHere through this operator's own door
	busyAt                  time.Time
}

func newChecks() checks {
	lately := line.Recent{Span: line.Span}
	return checks{came: lately, cameHere: lately, started: lately}
}

// doorsLike returns how many doors as busy as this one would bring all the names, of so many at most.
func (c *checks) doorsLike(doors int) int {
	now := time.Now()
	if own := c.cameHere.Sum(now); own > 0 {
		return min((c.came.Sum(now)+own-1)/own, doors)
	}
	return doors
}

// Load returns what the slicer's pulses are to tell each front door.
//
// While the validator has no queue, a name that still waits after a span is waiting for its
// own site or name servers. Anyone can order such names, so they take no room. Nor, ever, do those at a host that throttles.
func (d *Desk) Load() slicer.Load {
	p, state, unable := d.operator.Newest(), d.with.Validator, d.with.Unable()
	works, visits, aside := state.Sound(), state.Visits(), state.Aside()
	v := line.Validator{Sound: works && !d.with.DiskFull(), Queued: state.Queued(), Sockets: state.Sockets()}

	d.mu.Lock()
	defer d.mu.Unlock()
	c, now := &d.checks, time.Now()
	waiting, started := max(c.waiting-aside, 0), c.started.Sum(now)
	if !v.Queued {
		waiting = min(waiting, c.came.Sum(now))
	} else if waiting > v.Floor() {
		c.busyAt = now
	}
	load, doors := slicer.Load{For: map[int]message.Load{}, Arrived: d.arrived}, len(p.Operators)
	for door := range (p.Members() | p.At(d.machine.Batch).Members()).All() {
		l := message.Load{Fit: visits.Fit(c.trying[door], doors), Disk: int64(d.with.Rations.Left(door)), Unable: unable || d.with.DiskFull()}
		if works && !unable {
			l.Room = max(v.Room(line.Against(waiting, c.byDoor[door], doors), started), 0)
		}
		if l.Disk <= 0 {
			l.Room = min(l.Room, revokingRoom)
		}
		load.For[door] = l
	}
	return load
}

// A watch counts the names of one challenge or job, until its first verdict. The desk's lock guards its counts.
type watch struct {
	door            int
	waiting, trying int

	// The rest is for a job.
	wanted    context.Context
	drop      func()
	askers    validate.Askers
	submitted policy.Set // the later askers that have had a job
}

// watch needs mu.
func (d *Desk) watch(door, names int) *watch {
	c, now := &d.checks, time.Now()
	c.waiting, c.byDoor[door], c.trying[door] = c.waiting+names, c.byDoor[door]+names, c.trying[door]+names
	if c.came.Add(now, names); door == d.with.Self {
		c.cameHere.Add(now, names)
	}
	return &watch{door: door, waiting: names, trying: names}
}

func (d *Desk) started(w *watch) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if c := &d.checks; w.waiting > 0 {
		w.waiting, c.waiting, c.byDoor[w.door] = w.waiting-1, c.waiting-1, c.byDoor[w.door]-1
		c.started.Add(time.Now(), 1)
	}
}

// end may be called more than once.
func (c *checks) end(w *watch) {
	c.waiting, c.byDoor[w.door], c.trying[w.door] = c.waiting-w.waiting, c.byDoor[w.door]-w.waiting, c.trying[w.door]-w.trying
	w.waiting, w.trying = 0, 0
}

// Watch counts a challenge as waiting until it starts or ends. The validator must be
// given the challenge that it returns.
func (d *Desk) Watch(c validate.Challenge) validate.Challenge {
	d.mu.Lock()
	defer d.mu.Unlock()
	w, watched := d.watch(c.Door, 1), c
	watched.Started = func() {
		if d.started(w); c.Started != nil {
			c.Started()
		}
	}
	watched.Done = func(v request.Verdict) {
		d.mu.Lock()
		d.checks.end(w)
		d.mu.Unlock()
		c.Done(v)
	}
	return watched
}
