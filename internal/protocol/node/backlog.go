package node

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/policy"
)

// openFloors is the floor of the names without a verdict, in floors of those that wait to start.
const openFloors = 4

// work is an amount of validation that this operator owes.
type work struct {
	checks  int32 // that are urgent, and have no verdict yet
	open    int32 // their names, and those passed here that lack a quorum's verdicts
	waiting int32 // those of them that wait to start, and the names that lag
}

func (w work) plus(v work) work {
	return work{w.checks + v.checks, w.open + v.open, w.waiting + v.waiting}
}

func (w work) less(v work) work { return w.plus(work{-v.checks, -v.open, -v.waiting}) }

// A ledger has the work that is owed, by the front door that brought it.
type ledger struct {
	all    work
	byDoor [policy.MaxOperator + 1]work
}

func (l *ledger) add(door int, w work) {
	l.all, l.byDoor[door] = l.all.plus(w), l.byDoor[door].plus(w)
}

// A backlog is the work that this operator has promised, and the work that it has
// lately done. It applies the rule of package line twice. The names that wait to start
// are limited by those started, which bounds the queue. The names with no verdict are
// limited by those settled, which bounds what slow sites and the scouts keep out of it.
type backlog struct {
	*env
	lanes *lanes
	carry *carry

	ledger
	validator        line.Validator
	started, settled line.Recent
	kept             keptPace

	// A request that this operator has passed stays open until a quorum has given verdicts.
	// After a span it lags, and counts as waiting too. Holds thus follow the fifth
	// validator, and not the fifth holder, who may be a liar that checks nothing.
	lags   map[lane.Slot]*lag
	unripe []*lag // oldest first
}

// A keptPace is the most that was done lately, as of a rest in a full batch.
type keptPace struct {
	batch            uint64
	started, settled int
	until            time.Time
}

type lag struct {
	slot        lane.Slot
	from        time.Time
	door, names uint8
	ripe        bool
}

func newBacklog(e *env, l *lanes, c *carry) *backlog {
	span := line.HoldSpan(e.Policy.Period)
	return &backlog{
		env: e, lanes: l, carry: c, lags: map[lane.Slot]*lag{},
		started: line.Recent{Span: span}, settled: line.Recent{Span: min(max(e.Policy.Period/4, span), e.Policy.Period/2)},
	}
}

func (b *backlog) floor() int { return b.validator.Floor(b.Policy.Period / 2) }

// newFloor is the floor for what is promised now, which is due at the close after next.
// It allows for half of that time, as floor does for the least that a request can have.
func (b *backlog) newFloor() int {
	return b.validator.Floor(b.Policy.Close(b.Policy.OpenBatch(b.clock)+1).Sub(b.clock) / 2)
}

func (b *backlog) isIdle() bool { return int(b.all.waiting) < b.floor() }

// keepPace is called while the open batch is full. Running out of work then says nothing
// of the operator's pace, so the next batch begins at that pace, and not from the floor.
func (b *backlog) keepPace(open uint64) {
	if !b.isIdle() {
		return
	}
	if b.kept.batch != open || !b.now.Before(b.kept.until) {
		b.kept = keptPace{batch: open}
	}
	b.kept.started, b.kept.settled = b.done()
	b.kept.until = b.now.Add(b.started.Span)
}

// done returns the names that have lately been started, and settled.
func (b *backlog) done() (started, settled int) {
	started, settled = b.started.Sum(b.now), b.settled.Sum(b.now)
	if b.now.Before(b.kept.until) {
		return max(started, b.kept.started), max(settled, b.kept.settled)
	}
	return started, settled
}

func (b *backlog) busyDoors() (doors int) {
	for door := range b.roster.All() {
		if b.byDoor[door] != (work{}) {
			doors++
		}
	}
	return doors
}

// room returns how many more names may be promised to a front door. It may be negative.
func (b *backlog) room(door int) int { return b.roomAfter(&b.ledger, door, false) }

// roomAfter is room for another ledger, and for a parcel that may have twice the allowance.
func (b *backlog) roomAfter(l *ledger, door int, doubled bool) int {
	against := func(all, own int32) int {
		names := line.Against(int(all), int(own), len(b.Policy.Operators))
		if doubled {
			return names / 2
		}
		return names
	}
	own, floor := l.byDoor[door], b.newFloor()
	started, settled := b.done()
	return min(
		b.validator.Room(against(l.all.waiting, own.waiting), started, floor),
		b.validator.Room(against(l.all.open, own.open), settled, openFloors*floor),
	)
}

// awaitOthers keeps a request open that this operator has passed, and reports whether it
// does. Nobody else owes a verdict on one that too few hold, so a front door cannot use up
// an operator's room by offering to it alone.
func (b *backlog) awaitOthers(c *Check) bool {
	in := b.lanes.At(c.slot).Parcel
	if in == nil || b.lags[c.slot] != nil || b.hasVerdicts(c.slot) {
		return false
	}
	if p := b.lanes.parcels[in.Name]; p == nil || !b.lanes.hasHolders(p) {
		return false
	}
	l := &lag{slot: c.slot, from: b.now.Add(b.started.Span), door: c.sender, names: c.names}
	b.lags[c.slot], b.unripe = l, append(b.unripe, l)
	b.add(int(l.door), work{open: int32(l.names)})
	return true
}

// ripen counts the requests that have begun to lag.
func (b *backlog) ripen() {
	for ; len(b.unripe) > 0 && !b.now.Before(b.unripe[0].from); b.unripe = b.unripe[1:] {
		if l := b.unripe[0]; b.lags[l.slot] == l {
			l.ripe = true
			b.add(int(l.door), work{waiting: int32(l.names)})
		}
	}
}

// settle counts names that are open no longer, unless their request has lapsed.
func (b *backlog) settle(slot lane.Slot, names int32) {
	if !b.lanes.IsTallied(slot) || b.carry.isOpen(slot) {
		b.settled.Add(b.now, int(names))
	}
}

// review ends a request's lag, if the others have caught up.
func (b *backlog) review(slot lane.Slot) {
	if l := b.lags[slot]; l != nil && b.hasVerdicts(slot) {
		b.settle(slot, int32(l.names))
		b.endLag(slot)
	}
}

// arrears counts the requests on their last chance to which an honest operator owes its
// first verdict: f+1 have held each since before some time, so all must check it, and more than f have
// not. Neither liars nor sites can bring that about, since a site's silence gets a verdict too.
func (b *backlog) arrears(heldBy time.Time) (count int) {
	lacking := map[lane.Slot]bool{}
	for slot := range b.carry.open {
		if !b.hasVerdicts(slot) {
			lacking[slot] = true
		}
	}
	if len(lacking) == 0 {
		return 0
	}
	for _, p := range b.lanes.parcels { // A request may be in several, and not held in the first.
		for _, slot := range p.Slots {
			if lacking[slot] && b.lanes.hasHolders(p) && p.owedAt.Before(heldBy) {
				count++
			}
		}
	}
	return count
}

// hasVerdicts reports whether a request needs no more first verdicts.
func (b *backlog) hasVerdicts(slot lane.Slot) bool {
	yes, objectors := b.lanes.At(slot).Yes, b.lanes.Objectors(slot)
	return (yes|objectors).Len() >= b.Policy.Quorum || (objectors&^yes).Len() > b.Policy.Faults() ||
		b.carry.active() && b.lanes.IsTallied(slot) && !b.carry.isOpen(slot)
}

func (b *backlog) endLag(slot lane.Slot) {
	l := b.lags[slot]
	if l == nil {
		return
	}
	gone := work{open: -int32(l.names)}
	if l.ripe {
		gone.waiting = gone.open
	}
	b.add(int(l.door), gone)
	delete(b.lags, slot)
}
