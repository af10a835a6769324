package slicesim

import (
	"math"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/simdisk"
	"github.com/lantern-trust/lantern/internal/protocol/ending/endingtest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

// A moment is a point in an operator's work. Faults at random times seldom fall
// within the few milliseconds that matter, so most wait for a moment.
type moment int

const (
	noMoment moment = iota
	filing          // a stamp or a binding is about to be written
	packing
	endorsing
	sealing
	proposing
	prevoting
	precommitting
	deciding // the decision is about to be written
	decided
	appending
	indexing
	signing // its signature has just left
	publishing
	answering
	moments
)

func (r *run) anyMoment() moment { return filing + moment(r.IntN(int(moments-filing))) }

// A trap strikes the next process of some operators that reaches a moment.
type trap struct {
	at     moment
	of     policy.Set
	strike func(*process)
}

func (r *run) setTrap(at moment, of policy.Set, strike func(*process)) {
	if !r.ended {
		r.traps = append(r.traps, trap{at, of, strike})
	}
}

func (l *life) reach(at moment) {
	r := l.run
	var sprung []trap
	r.traps = slices.DeleteFunc(r.traps, func(t trap) bool {
		springs := t.at == at && t.of.Has(l.number)
		if springs {
			sprung = append(sprung, t)
		}
		return springs
	})
	for _, t := range sprung {
		t.strike(l.process)
	}
}

// A fault strikes a process. If it lasts, it does so for the given time.
type fault struct {
	name   string
	strike func(p *process, d time.Duration)
}

func (r *run) faults() []fault {
	lose := func(of kinds) func(*process, time.Duration) {
		return func(_ *process, d time.Duration) { r.afflictPaths(trouble{kinds: of, loss: 1}, d) }
	}
	return []fault{
		{"kill", (*process).stop},
		{"power cut", (*process).cutPower},
		{"power cut of several", func(p *process, d time.Duration) { r.each(r.subset().With(p.number), (*process).cutPower, d) }},
		{"power cut of all", func(_ *process, d time.Duration) { r.each(r.everyone, (*process).cutPower, d) }},
		{"power cut at a write", func(p *process, _ time.Duration) {
			p.disk.Fail(r.IntN(12), math.MaxInt32)
			p.cutOnError = true
		}},
		{"failed write or sync", func(p *process, _ time.Duration) {
			if !p.cutOnError {
				p.disk.Fail(r.IntN(12), 1)
			}
		}},
		{"failed write to a store", func(p *process, _ time.Duration) { p.failStore = true }},
		{"full disk", func(p *process, d time.Duration) {
			p.disk.SetCapacity(p.disk.Used() + r.Int64N(2000))
			r.after(d, func() { p.disk.SetCapacity(-1) })
		}},
		{"empty disk", (*process).wipe},
		{"lost write-ahead log", func(p *process, d time.Duration) { p.forget(nil, p.withoutLog(), d) }},
		{"lost endings", (*process).loseEndings},
		{"old disk", r.rollBack},
		{"empty disk, with the only copy", r.loseOnlyCopy},
		{"pause", (*process).pause},
		{"pause of several", func(p *process, d time.Duration) { r.each(r.subset().With(p.number), (*process).pause, d) }},
		{"slow machine", func(p *process, d time.Duration) { p.slowUntil = r.now + d }},
		{"wrong clock", r.skewClock},
		{"isolation", func(p *process, d time.Duration) { r.partition(only(p.number), d) }},
		{"partition", func(_ *process, d time.Duration) { r.partition(r.subset(), d) }},
		{"cut paths", lose(allKinds)},
		{"lost votes", lose(kindsOf(message.SliceVotes, message.SlicePulse))},
		{"lost signatures", lose(kindsOf(message.SliceSigned))},
		{"lost parcels", lose(kindsOf(message.SliceParcel))},
		{"loss", func(_ *process, d time.Duration) {
			r.afflictPaths(trouble{kinds: r.someKinds(), loss: r.Float64()}, d)
		}},
		{"delay", func(_ *process, d time.Duration) { r.afflictPaths(trouble{kinds: r.someKinds(), delay: d}, d) }},
		{"hidden decision", r.hideDecision},
		{"signatures that only a door has", r.strand},
		{"an order that its door leaves short", r.orphan},
		{"twins change sides", func(*process, time.Duration) { r.splitTwins() }},
	}
}

// planFaults draws a few kinds of fault, and then many of those kinds. That
// reaches further than a little of everything in every run.
func (r *run) planFaults() {
	if r.calm {
		r.watch()
		return
	}
	r.planLongFaults()
	all := r.faults()
	var drawn []fault
	for range 2 + r.IntN(6) {
		drawn = append(drawn, pick(r, all...))
	}
	// A storm that ends just after a blow leaves the least for the healed to go on.
	sudden := r.OneIn(3)
	for range 1 + r.IntN(20) {
		f, lasts := pick(r, drawn...), r.MostlyShort(min(r.storm, 30*time.Second))
		strike := func(p *process) {
			if r.ended {
				return
			}
			r.count("fault: " + f.name)
			r.tracef("%s strikes %d for %v", f.name, p.number, lasts)
			f.strike(p, min(lasts, max(0, r.storm-r.now)))
			if sudden && r.now > r.storm/3 && r.OneIn(4) {
				r.after(r.MostlyShort(time.Second), r.healWhenDue)
			}
		}
		r.during(func() {
			if r.OneIn(3) {
				strike(pick(r, r.processes...))
			} else {
				r.setTrap(r.anyMoment(), r.everyone, strike)
			}
		})
	}
}

func (p *process) pause(d time.Duration) { p.pausedUntil = max(p.pausedUntil, p.run.now+d) }

// each strikes several operators at once.
func (r *run) each(victims policy.Set, strike func(*process, time.Duration), d time.Duration) {
	for _, p := range r.processes {
		if victims.Has(p.number) {
			strike(p, r.Between(d/2, d))
		}
	}
}

func (p *process) wipe(down time.Duration) { p.forget(nil, p.run.emptyStores(), down) }

// loseEndings is no fault in the sense of the threat model, as long as one honest operator has them.
func (p *process) loseEndings(down time.Duration) {
	if r := p.run; r.lostEndings.With(p.number).Len() <= 1 {
		r.lostEndings, p.endings = r.lostEndings.With(p.number), new(endingtest.Store)
		p.stop(down)
	}
}

// rollBack takes a backup now, and restores it at a later moment.
func (r *run) rollBack(p *process, d time.Duration) {
	restore := p.backUp()
	r.after(r.MostlyShort(r.storm), func() { r.setTrap(r.anyMoment(), r.everyone, func(*process) { restore(d) }) })
}

// backUp copies a process's disk now, and returns the blow that restores the copy.
func (p *process) backUp() func(down time.Duration) {
	disk, then := p.disk.Snapshot(), p.clone()
	return func(down time.Duration) { p.forget(disk, then.clone(), down) }
}

// forget replaces a process's disk, if the limit of f faulty operators allows. The operator
// counts against that until it has signed two slices that were proposed after its restart, and has no gap.
// An evicted liar counts until the first batch without it has closed.
func (p *process) forget(disk simdisk.Snapshot, then stores, down time.Duration) {
	r := p.run
	faulty := r.liarsIn(max(r.open, 2) - 2).With(p.number)
	for _, q := range r.processes {
		if q.forgetful {
			faulty = faulty.With(q.number)
		}
	}
	if faulty.Len() > r.policy.Faults() || r.ended {
		return
	}
	r.count("disks replaced")
	r.tracef("%d loses its disk", p.number)
	p.disk.Restore(disk)
	p.stores, p.forgotAt, p.cutOnError = then, r.now, false
	p.forgetful, p.doubted, p.redeemed = true, math.MaxUint64, 0
	p.loseOrders()
	p.rebuild()
	p.stop(down)
}

// loseOnlyCopy makes an operator the only one of the healed to know something, lets it act on
// that, wipes it, and ends the storm. It may be its own parcels, or what the doomed operators say:
// with one of the healed deaf to the proposal, that includes the last prevote of a quorum.
func (r *run) loseOnlyCopy(p *process, _ time.Duration) {
	all, victim := r.everyone, only(p.number)
	r.setTrap(pick(r, packing, sealing, proposing), all, func(*process) {
		r.block(all&^r.healed, r.healed&^victim, pick(r, allKinds, kindsOf(message.SliceVotes, message.SlicePulse, message.SliceSigned)), r.storm)
		if r.OneIn(2) {
			deaf := pick(r, kindsOf(message.SliceParcel), kindsOf(message.SliceProposal, message.SliceBody, message.SlicePulse))
			r.block(all, r.Some(r.healed&^victim, 1), deaf, r.storm)
			r.block(victim, all, kindsOf(message.SlicePulse), r.storm)
		}
		r.setTrap(pick(r, precommitting, r.anyMoment()), victim, func(*process) {
			r.after(pick(r, 0, r.UpTo(3*time.Second)), func() {
				p.wipe(0)
				r.healWhenDue()
			})
		})
	})
}

// deafness outlasts the wait for a proposal in the first rounds.
const deafness = 2 * time.Second

// hideDecision lets one operator decide in round 0 and tell nobody, while f others
// miss the proposal. Only the locks of the rest then keep the value.
func (r *run) hideDecision(p *process, d time.Duration) {
	all := r.everyone
	r.setTrap(sealing, all, func(*process) {
		deaf := r.Some(r.honest()&^only(p.number), r.policy.Faults())
		r.block(all, deaf, kindsOf(message.SliceProposal), deafness)
		r.block(all, deaf, kindsOf(message.SlicePulse), 2*deafness)
		r.setTrap(prevoting, only(p.number), func(*process) {
			r.after(0, func() { r.block(only(p.number), all, allKinds, d+4*deafness) })
		})
	})
}

// strand lets the doomed operators sign for one another alone, and ends the storm as soon as one of
// them has handed out a certificate.
func (r *run) strand(_ *process, d time.Duration) {
	doomed := r.everyone &^ r.healed
	r.setTrap(prevoting, doomed, func(*process) {
		r.block(doomed, r.healed, kindsOf(message.SliceSigned), d+deafness)
		r.setTrap(answering, doomed, func(*process) { r.after(0, r.healWhenDue) })
	})
}

// skewClock sets a clock wrong by up to hours. A quorum that is far ahead would rightly take
// the log there, and it would then stand still. So fewer than that are ever far off.
func (r *run) skewClock(p *process, d time.Duration) {
	most := pick(r, time.Second, 20*time.Second, 20*time.Second)
	if far := r.farOff.With(p.number); (far|r.liars).Len() < r.policy.Quorum && r.OneIn(2) {
		r.farOff, most = far, pick(r, 3*time.Minute, 20*time.Minute, 5*time.Hour)
	}
	p.skew = pick[time.Duration](r, 1, -1) * r.MostlyShort(most)
	r.tracef("%d's clock is off by %v", p.number, p.skew)
	r.after(d, func() { p.skew = 0 })
}

// partition cuts one side off from the other, in one direction or in both.
func (r *run) partition(side policy.Set, d time.Duration) {
	rest, directions := r.everyone&^side, pick(r, 1, 2, 3, 3)
	if directions&1 != 0 {
		r.block(side, rest, allKinds, d)
	}
	if directions&2 != 0 {
		r.block(rest, side, allKinds, d)
	}
}

// afflictPaths puts a trouble on all paths, or on some.
func (r *run) afflictPaths(t trouble, d time.Duration) {
	everywhere := r.OneIn(4)
	for from := range r.everyone.All() {
		if t.to[from] = r.subset(); everywhere {
			t.to[from] = r.everyone
		}
	}
	r.afflict(&t, d)
}

func (r *run) someKinds() kinds { return pick(r, allKinds, kinds(r.Uint64())) }
