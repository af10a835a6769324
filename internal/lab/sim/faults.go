package sim

import (
	"math"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/simdisk"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A moment is a point in an operator's work. Faults at random times seldom fall
// within the few milliseconds of a close, so most wait for a moment.
type moment int

const (
	noMoment moment = iota
	holding
	reporting
	proposing
	staging
	prevoting
	precommitting
	deciding // the decision is about to be written
	decided
	signing // its signature has just left
	publishing
	moments
)

func (r *run) anyMoment() moment { return holding + moment(r.rand.IntN(int(moments-holding))) }

// A trap strikes the next process of some operators that reaches a moment.
type trap struct {
	at     moment
	of     policy.Set
	strike func(*process)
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
	return []fault{
		{"kill", (*process).stop},
		{"power cut", (*process).cutPower},
		{"power cut of several", func(p *process, d time.Duration) { r.each(r.subset().With(p.number), (*process).cutPower, d) }},
		{"power cut of all", func(_ *process, d time.Duration) { r.each(r.everyone, (*process).cutPower, d) }},
		{"power cut at a write", func(p *process, _ time.Duration) {
			p.disk.Fail(r.rand.IntN(12), math.MaxInt32)
			p.cutOnError = true
		}},
		{"failed write or sync", func(p *process, _ time.Duration) {
			if !p.cutOnError {
				p.disk.Fail(r.rand.IntN(12), 1)
			}
		}},
		{"failed write to the log", func(p *process, _ time.Duration) { p.failLog = true }},
		{"full disk", func(p *process, d time.Duration) {
			p.disk.SetCapacity(p.disk.Used() + r.rand.Int64N(2000))
			r.after(d, func() { p.disk.SetCapacity(-1) })
		}},
		{"bit rot", (*process).rot},
		{"empty disk", (*process).wipe},
		{"old disk", r.rollBack},
		{"empty disk, with the only copy", r.loseOnlyCopy},
		{"pause", (*process).pause},
		{"pause of several", func(p *process, d time.Duration) { r.each(r.subset().With(p.number), (*process).pause, d) }},
		{"slow machine", func(p *process, d time.Duration) { p.slowUntil = r.now + d; r.impair(p, d+4*r.policy.Period) }},
		{"broken resolver", func(p *process, d time.Duration) {
			p.failingUntil, p.saysFailing = r.now+d, true
			r.impair(p, d+r.policy.Patience)
		}},
		{"old CAA checks", func(p *process, d time.Duration) { p.agedUntil = r.now + d; r.impair(p, d+r.policy.Patience) }},
		{"wrong clock", r.skewClock},
		{"isolation", func(p *process, d time.Duration) { r.partition(set(p.number), d) }},
		{"partition", func(_ *process, d time.Duration) { r.partition(r.subset(), d) }},
		{"cut paths", func(_ *process, d time.Duration) { r.afflictPaths(trouble{kinds: allKinds, loss: 1}, d) }},
		{"loss", func(_ *process, d time.Duration) {
			r.afflictPaths(trouble{kinds: r.someKinds(), loss: r.rand.Float64()}, d)
		}},
		{"delay", func(_ *process, d time.Duration) { r.afflictPaths(trouble{kinds: r.someKinds(), delay: d}, d) }},
		{"lost votes", func(_ *process, d time.Duration) {
			r.afflictPaths(trouble{kinds: kinds(message.Votes, message.Status), loss: 1}, d)
		}},
		{"hidden decision", r.hideDecision},
		{"twins change sides", func(*process, time.Duration) { r.splitTwins() }},
	}
}

// planFaults draws a few kinds of fault, and then many of those kinds. That
// reaches further than a little of everything in every run.
func (r *run) planFaults() {
	if r.calm {
		return
	}
	if r.oneIn(4) && r.left == 0 {
		r.planUpgrade()
	}
	all := r.faults()
	var kinds []fault
	for range 2 + r.rand.IntN(6) {
		kinds = append(kinds, pick(r, all...))
	}
	// A storm that ends just after a blow leaves the least for the healed to go on.
	sudden := r.oneIn(3)
	for range 1 + r.rand.IntN(24) {
		f, lasts := pick(r, kinds...), r.mostlyShort(2*r.storm)
		strike := func(p *process) {
			if !r.ended {
				r.Counts["fault: "+f.name]++
				r.tracef("%s strikes %d for %v", f.name, p.number, lasts)
				f.strike(p, min(lasts, r.storm-r.now))
				if sudden && r.oneIn(4) {
					r.after(r.mostlyShort(time.Second), r.heal)
				}
			}
		}
		r.after(r.upTo(r.storm), func() {
			if r.oneIn(3) {
				strike(pick(r, r.processes...))
			} else {
				r.traps = append(r.traps, trap{r.anyMoment(), r.everyone, strike})
			}
		})
	}
}

func (p *process) pause(d time.Duration) {
	p.pausedUntil = max(p.pausedUntil, p.run.now+d)
	p.run.miss(p, d)
}

// each strikes several operators at once.
func (r *run) each(victims policy.Set, strike func(*process, time.Duration), d time.Duration) {
	for _, p := range r.processes {
		if victims.Has(p.number) {
			strike(p, r.between(d/2, d))
		}
	}
}

func (p *process) wipe(down time.Duration) { p.forget(nil, ledger{staged: map[mtc.Hash]bool{}}, down) }

// loseOnlyCopy makes an operator the only one of the healed to know something,
// lets it act on that, wipes it, and ends the storm. It may be its own data, or
// what the doomed operators say: with one of the healed deaf to the proposal,
// that includes the last prevote of a quorum.
func (r *run) loseOnlyCopy(p *process, _ time.Duration) {
	all, victim := r.everyone, set(p.number)
	if r.oneIn(2) {
		r.block(victim, all, kinds(message.Parcel, message.Record), r.storm)
	}
	r.traps = append(r.traps, trap{pick(r, holding, reporting, reporting), all, func(*process) {
		r.block(all&^r.healed, r.healed&^victim, pick(r, allKinds, kinds(message.Votes, message.Status)), r.storm)
		if r.oneIn(2) {
			r.block(all, r.some(r.healed&^victim, 1), kinds(message.Proposal, message.Status), r.storm)
			r.block(victim, all, kinds(message.Status), r.storm)
		}
		r.traps = append(r.traps, trap{pick(r, precommitting, r.anyMoment()), victim, func(*process) {
			r.after(pick(r, 0, r.upTo(3*time.Second)), func() {
				p.wipe(0)
				r.heal()
			})
		}})
	}})
}

// deafness outlasts the wait for a proposal in the first rounds.
const deafness = 1500 * time.Millisecond

// hideDecision lets one operator decide in round 0 and tell nobody, while f others
// miss the proposal. Only the locks of the rest then keep the value.
func (r *run) hideDecision(p *process, d time.Duration) {
	all := r.everyone
	r.traps = append(r.traps, trap{reporting, all, func(*process) {
		deaf := r.some(r.honest()&^set(p.number), r.policy.Faults())
		r.block(all, deaf, kinds(message.Proposal), deafness)
		r.block(all, deaf, kinds(message.Status), 3*deafness)
		r.traps = append(r.traps, trap{prevoting, set(p.number), func(*process) {
			r.after(0, func() { r.block(set(p.number), all, allKinds, d+4*deafness) })
		}})
	}})
}

// rollBack takes a backup now, and restores it at a later moment.
func (r *run) rollBack(p *process, d time.Duration) {
	backup, then := p.disk.Snapshot(), p.clone()
	r.after(r.mostlyShort(r.storm), func() {
		r.traps = append(r.traps, trap{r.anyMoment(), r.everyone, func(*process) { p.forget(backup, then, d) }})
	})
}

// forget replaces a process's disk, if the limit of f faulty operators allows.
// The operator counts against it until it has signed the window after the first
// that is proposed after its restart: see journal/model.md. An evicted liar counts
// until the first window without it is published.
func (p *process) forget(backup simdisk.Snapshot, then ledger, down time.Duration) {
	r := p.run
	faulty := r.liarsIn(max(r.audited, 1) - 1).With(p.number)
	for _, q := range r.processes {
		if q.forgetful {
			faulty = faulty.With(q.number)
		}
	}
	if faulty.Len() > r.policy.Faults() || r.ended {
		return
	}
	r.Counts["disks replaced"]++
	r.tracef("%d loses its disk", p.number)
	p.disk.Restore(backup)
	p.ledger, p.forgetful, p.trustedAt, p.cutOnError = then, true, math.MaxUint64, false
	p.rebuild()
	p.stop(down)
}

func (r *run) skewClock(p *process, d time.Duration) {
	p.skew = pick[time.Duration](r, 1, -1) * r.mostlyShort(3*r.policy.Period)
	r.impair(p, d+r.policy.Patience) // a step forward cuts its patience short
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

// block loses all messages of some kinds from one set of operators to another.
func (r *run) block(from, to policy.Set, kinds uint32, d time.Duration) {
	t := &trouble{kinds: kinds, loss: 1}
	for sender := range from.All() {
		t.to[sender] = to
	}
	r.afflict(t, d)
}

// afflictPaths puts a trouble on all paths, or on some.
func (r *run) afflictPaths(t trouble, d time.Duration) {
	everywhere := r.oneIn(4)
	for from := range r.everyone.All() {
		if t.to[from] = r.subset(); everywhere {
			t.to[from] = r.everyone
		}
	}
	r.afflict(&t, d)
}

func (r *run) someKinds() uint32 { return pick(r, allKinds, r.rand.Uint32()) }
