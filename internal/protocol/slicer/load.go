package slicer

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

// A Load is the state of an operator's validator, disk and line. Pulses carry it, and no rule of the slicer reads it.
type Load struct {
	// For is what each front door is told, this operator's own among them.
	For map[int]message.Load
	// Arrived counts all the names that this front door has let in, once the other operators have them.
	Arrived int
}

// SetLoad sets what the next pulses say. The slicer keeps the map.
func (c *Machine) SetLoad(l Load) { c.peers.load = l }

// Able returns the operators in force that are up, less any that can store no yes or have halted. One that is
// recovering is among them, since it is worth waiting for.
func (s *Summary) Able() (able policy.Set) {
	for _, p := range s.present() {
		if !p.Load.Unable && p.Load.Halted == "" {
			able = able.With(p.Operator)
		}
	}
	return able
}

// Halted returns the operators in force whose last word was that they have halted, even if they are down now.
func (s *Summary) Halted() (halted policy.Set) {
	for i := range s.Peers {
		if s.Peers[i].Load.Halted != "" {
			halted = halted.With(s.Peers[i].Operator)
		}
	}
	if s.Self.Load.Halted != "" {
		halted = halted.With(s.Self.Operator)
	}
	return halted
}

// Credit returns how many names the front door may have let in so far: what had arrived, and
// one part in f+1 of the room that a quorum has told it of since. fit is the same for sockets.
func (s *Summary) Credit() (names int, fit line.ByStanding) {
	present, parts := s.present(), s.Policy.Faults()+1
	part := func(names int) int { return (names + parts - 1) / parts }
	for standing := range fit {
		fit[standing] = s.ofQuorum(present, func(p Peer) int { return p.Arrived + part(p.Load.Fit[standing]) })
	}
	return s.ofQuorum(present, func(p Peer) int { return p.Arrived + part(p.Load.Room) }), fit
}

// DiskLeft returns what a quorum has left of this front door's share of their disks.
// One that is down, or has yet to say, is taken to have what this operator has.
func (s *Summary) DiskLeft(own int) int {
	return s.ofQuorum(append(slices.Clip(s.Peers), s.Self), func(p Peer) int {
		if !p.Up || p.Load == (message.Load{}) {
			return own
		}
		return int(p.Load.Disk)
	})
}

func (s *Summary) present() []Peer {
	return slices.DeleteFunc(append(slices.Clip(s.Peers), s.Self), func(p Peer) bool { return !p.Up })
}

// ofQuorum returns the most that a quorum of the operators reach, which liars cannot raise or lower past the honest.
func (s *Summary) ofQuorum(operators []Peer, measure func(Peer) int) int {
	if len(operators) < s.Policy.Quorum {
		return 0
	}
	values := make([]int, len(operators))
	for i, p := range operators {
		values[i] = measure(p)
	}
	slices.Sort(values)
	return values[len(values)-s.Policy.Quorum]
}
