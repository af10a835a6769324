package slicer

import (
	"cmp"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// silence is how long a peer may go unheard before it counts as down.
	silence = 2 * time.Second
	// maxEarly is how many of a peer's latest messages are kept for slices to come.
	maxEarly = 32
	// farBehind is how many slices an operator lacks when nobody waits for it any more, as after a long partition.
	farBehind = 16
)

// peers knows who is up, and whether this operator has recovered.
type peers struct {
	*env
	all    []*remote
	serial uint64 // counts the rounds of pulses
	load   Load

	// recovered is false after every start. Nothing on a disk says that it is not an
	// old copy, so until then the operator endorses, votes and signs nothing.
	recovered bool
	// unheard is the first slice that cannot have been proposed before the start.
	unheard uint64

	confirmed uint64 // see [Machine.Barrier]
	backing   backing
}

// A remote is what this operator knows of a peer.
type remote struct {
	number int
	pulse  *message.Pulse // its latest
	// synced is the furthest that it has announced. Certificates rest on that, so a lost disk does not take it back.
	synced []message.Synced
	heard  time.Time
	echoed uint64 // the round of pulses in which its echo last moved
	early  []*message.Message
	body   *apply.Proposal // the last that it sent ahead of a proposal

	lag     time.Duration // its clock less ours, less the trip here
	arrived int           // Load.Arrived, when it was heard
	score   Score

	claim    uint64 // the Next of its first answer to this start, or zero
	answered bool   // this operator has all that it could have told of
	greet    bool   // it has restarted, and is answered at once
	lastAsk  int    // by the fetcher's count; zero gives the next turn to one that has just helped
	backing  backing

	allowance // for this round
	accused   []message.Kind
	recalling bool // a task is reading for it
}

// An allowance is the work that a peer has caused in one round of pulses.
type allowance struct {
	names, recalls, recalled, copied int
	greeted, taught, offered         bool
}

// seat makes the given operators the peers, and keeps what it knows of those who stay.
func (ps *peers) seat(roster policy.Set) {
	ps.roster = roster
	var all []*remote
	for number := range ps.others().All() {
		all = append(all, cmp.Or(ps.find(number), &remote{number: number, pulse: &message.Pulse{}}))
	}
	ps.all = all
}

// find returns nil for this operator, and for one that has left.
func (ps *peers) find(number int) *remote {
	if i := slices.IndexFunc(ps.all, func(p *remote) bool { return p.number == number }); i >= 0 {
		return ps.all[i]
	}
	return nil
}

func (ps *peers) isUp(p *remote) bool { return ps.now.Before(p.heard.Add(silence)) }

// isInTouch reports whether a peer is up, and hears this operator too. Its echo may be as old as the links
// are slow, but it must move. That is timed in rounds of pulses, since one that was never sent cannot come back.
func (ps *peers) isInTouch(p *remote) bool {
	return ps.isUp(p) && p.pulse.Echo.Boot == ps.Boot && ps.serial-p.echoed <= uint64(silence/ps.ripening())
}

// inTouch returns the peers that are so, and this operator.
func (ps *peers) inTouch() policy.Set {
	set := only(ps.Self)
	for _, p := range ps.all {
		if ps.isInTouch(p) {
			set = set.With(p.number)
		}
	}
	return set
}

// where returns the peers that are up, and whose latest pulse passes a test.
func (ps *peers) where(test func(*message.Pulse) bool) (set policy.Set) {
	for _, p := range ps.all {
		if ps.isUp(p) && test(p.pulse) {
			set = set.With(p.number)
		}
	}
	return set
}

// reachable returns the operators in force that are in touch, have recovered and keep up, and this one.
func (ps *peers) reachable() policy.Set {
	return (ps.where(func(s *message.Pulse) bool { return !s.Recovering && s.Next+farBehind > ps.next() }) | only(ps.Self)) & ps.inTouch() & ps.inForce().Members()
}

// isFarBehind reports whether an honest peer has left this operator behind.
func (ps *peers) isFarBehind() bool {
	ahead := ps.where(func(s *message.Pulse) bool { return s.Next >= ps.next()+farBehind })
	return (ahead & ps.inForce().Members() & ps.newest.Members()).Len() > ps.newest.Faults()
}

// acts reports whether this operator takes part in the open batch.
func (ps *peers) acts() bool { return ps.recovered && ps.serves(ps.state.Batch()) }

// hear takes a peer's newest pulse, after the messages that it enclosed.
func (ps *peers) hear(p *remote, s *message.Pulse) {
	p.greet = p.greet || s.Stamp.Boot != p.pulse.Stamp.Boot
	if s.Echo != p.pulse.Echo {
		p.echoed = ps.serial
	}
	p.pulse, p.heard = s, ps.now
	if n := len(s.Synced); n > 0 && (p.synced == nil || s.Synced[n-1].Number >= min(p.synced[len(p.synced)-1].Number, ps.next()-1)) {
		p.synced = s.Synced
	}
	p.lag, p.arrived = s.Clock.Sub(ps.clock), ps.load.Arrived
	if s.Echo.Boot == ps.Boot {
		// From behind, this operator could not take in what was enclosed.
		p.answered = p.answered || s.Next <= ps.next()
		p.claim = cmp.Or(p.claim, s.Next)
	}
}

// recover ends the recovery once 2f peers have answered. They and this operator share an
// honest member with every quorum. So it has by then got back its own votes in the slice
// that it is at, or has gone past the slices that those peers were at.
func (ps *peers) recover() {
	if ps.recovered {
		return
	}
	answered := only(ps.Self)
	for _, p := range ps.all {
		if p.answered = p.answered || 0 < p.claim && p.claim < ps.next(); p.answered {
			answered = answered.With(p.number)
		}
	}
	if p := ps.inForce(); (answered&p.Members()).Len() >= p.Quorum && ps.handoverIsOpen(answered) {
		ps.recovered, ps.unheard = true, ps.next()+1
		ps.Log.Info("recovered", "batch", ps.state.Batch(), "slice", ps.next())
	}
}

// handoverIsOpen reports whether this operator may take part under the policy in force, which
// may be earlier than the one that it was given. It may be needed to bring that one into force.
//
// But keys that have left do not go away. With a few operators that were cut off, and this one
// back from an old disk, they are a quorum of the old policy, and could sign a second head. So
// all but f of the new policy's operators must have answered. If that policy has signed anything,
// an honest one of them is ahead, and its answer does not count until this operator has caught up.
// The keys of one that is leaving are among those that this guards against, so it need not wait.
func (ps *peers) handoverIsOpen(answered policy.Set) bool {
	given := ps.Policy
	if ps.inForce().First() >= given.First() {
		return true
	}
	leaving := !given.Members().Has(ps.Self)
	return ps.serves(ps.state.Batch()) && (leaving || (given.Members()&^answered).Len() <= given.Faults())
}

// awaited returns the operators of an amendment that have not answered, while that keeps this one out of the handover.
func (ps *peers) awaited() policy.Set {
	answered := only(ps.Self)
	for _, p := range ps.all {
		if p.answered {
			answered = answered.With(p.number)
		}
	}
	if ps.recovered || !ps.serves(ps.state.Batch()) || ps.handoverIsOpen(answered) {
		return 0
	}
	return ps.Policy.Members() &^ answered
}

// accuse keeps one pair of conflicting messages of a kind for each operator and batch.
func (ps *peers) accuse(operators policy.Set, kind message.Kind, first, second interface{ Marshal() []byte }) {
	news := false
	for _, p := range ps.all {
		if operators.Has(p.number) && !slices.Contains(p.accused, kind) {
			p.accused, news = append(p.accused, kind), true
		}
	}
	if news && !ps.restoring {
		ps.start(&Accuse{First: frame(kind, first), Second: frame(kind, second)})
	}
}

func (p *remote) keepEarly(m *message.Message) {
	p.early = append(slices.Delete(p.early, 0, max(0, len(p.early)+1-maxEarly)), m)
}
