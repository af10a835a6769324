// Package pledge agrees on slice 0: the point of the log at which slices begin. It is a state
// machine with no I/O and no clock. (What an operator's keys pledge about amendments is another matter.)
//
// Earlier releases decide a whole batch at once, and share no message with this one. So that both
// can never decide the same batch, and so that liars cannot leave each short of a quorum:
//
//  1. An operator whose log ends where a quorum's do signs that it is ready there, unless it has prevoted for a value after it.
//  2. With a quorum of those it pledges, unless it has precommitted for a value after it. It first stores
//     them, and then marks its data so that no earlier release will run on it again.
//  3. A quorum of pledges makes the point slice 0, for whoever sees them and whatever it had voted.
//
// A pledge for one point does not bar one for a later. An empty disk cannot tell a new log from
// one that it has forgotten, so a founding takes the same steps. One who comes later takes the word of f+1,
// once a quorum is at that point.
package pledge

import (
	"maps"

	"github.com/lantern-trust/lantern/policy"
)

// Config is what a Machine is made from.
type Config struct {
	Self int
	Keys Keys
	Past Past
	// Kept is the last [Step.Keep], if there has been one.
	Kept Statement
}

// Keys sign with the operator's peer key, and check the others'.
type Keys interface {
	Serves(*policy.Policy) bool
	Sign(p *policy.Policy, message []byte) ([]byte, error)
	Signed(p *policy.Policy, operator int, message, signature []byte) bool
}

// Past is what the operator did under an earlier release. Each field is one more than the last batch
// in which it voted so for a value, or zero. A decision counts as both votes.
type Past struct{ Prevoted, Precommitted uint64 }

// A Step is what the caller must do, in this order.
type Step struct {
	// Keep, unless it is nil, is to be synced. The data is then to be marked.
	Keep *Statement
	// Say is for all peers, again and again. If it has Begun, it is the last.
	Say Statement
}

// A Machine is for one goroutine at a time. After a step has failed, it must not be used again.
type Machine struct {
	Config
	policy *policy.Policy
	own    Statement
	heard  map[int]Statement // each peer's last, less its signatures
}

// New returns the machine of an operator whose log is as [Machine.Reach] says.
func New(c Config, p *policy.Policy, end Point) *Machine {
	// Its own word may never have left, and it may have gone back and voted since. It signs again if not.
	c.Kept.Ready = maps.Clone(c.Kept.Ready)
	delete(c.Kept.Ready, c.Self)
	m := &Machine{Config: c, heard: map[int]Statement{}}
	m.Reach(p, end)
	return m
}

// Reach says where the operator's public log ends, and the newest policy that it knows.
func (m *Machine) Reach(p *policy.Policy, end Point) {
	if m.policy = p; end != m.own.Point && !m.own.Begun {
		m.own = Statement{Point: end}
	}
	m.take(m.Kept)
}

// Receive takes a peer's statement.
func (m *Machine) Receive(from int, s Statement) {
	m.heard[from] = Statement{Point: s.Point, Begun: s.Begun}
	m.take(s)
}

func (m *Machine) take(s Statement) {
	if s.Point == m.own.Point && !m.own.Begun {
		m.own.Ready = m.merge(m.own.Ready, s.Ready, readyLabel)
		m.own.Pledges = m.merge(m.own.Pledges, s.Pledges, pledgeLabel)
	}
}

func (m *Machine) merge(known, offered Signatures, label string) Signatures {
	for operator, signature := range offered {
		if known[operator] == nil && m.Keys.Signed(m.inForce(), operator, m.own.message(m.policy, label), signature) {
			known = known.with(operator, signature)
		}
	}
	return known
}

// inForce returns the policy of those who could decide the next batch under an earlier release.
func (m *Machine) inForce() *policy.Policy { return m.policy.At(m.own.Batch) }

// Advance does all that the events so far allow. It fails only if the key does.
func (m *Machine) Advance() (step Step, err error) {
	if m.own.Begun {
		return Step{Say: m.own}, nil
	}
	if at, ok := m.attested(); ok {
		if at != m.own.Point {
			m.own = Statement{Point: at}
		}
		return m.begin(), nil
	}
	if !m.isCurrent() {
		return Step{Say: m.own}, nil
	}
	if m.owes(m.own.Ready, max(m.Past.Prevoted, m.Past.Precommitted)) {
		if m.own.Ready, err = m.sign(m.own.Ready, readyLabel); err != nil {
			return Step{}, err
		}
	}
	if len(m.own.Ready) >= m.policy.Quorum && m.owes(m.own.Pledges, m.Past.Precommitted) {
		// Liars may never say again that they are ready. The pledge itself is left out, since the mark may not follow.
		step.Keep = new(m.own)
		if m.own.Pledges, err = m.sign(m.own.Pledges, pledgeLabel); err != nil {
			return Step{}, err
		}
	}
	if m.own.Begun = len(m.own.Pledges) >= m.policy.Quorum; m.own.Begun && step.Keep == nil {
		return m.begin(), nil
	}
	step.Say = m.own
	return step, nil
}

func (m *Machine) begin() Step {
	m.own.Begun = true
	return Step{Keep: new(m.own), Say: m.own}
}

// owes reports whether the operator is to add its signature, given how far it had voted.
func (m *Machine) owes(s Signatures, voted uint64) bool {
	return s[m.Self] == nil && voted <= m.own.Batch && m.Keys.Serves(m.inForce())
}

func (m *Machine) sign(s Signatures, label string) (Signatures, error) {
	signature, err := m.Keys.Sign(m.inForce(), m.own.message(m.policy, label))
	return s.with(m.Self, signature), err
}

// attested returns the point at which more members have begun than can be lying. The policy may
// be out of date, and list keys that have left, so all but f of its members must be there.
func (m *Machine) attested() (Point, bool) {
	begun := map[Point]int{}
	for member := range m.policy.Members().All() {
		if s := m.heard[member]; s.Begun && m.elsewhere(s.Point) <= m.policy.Faults() {
			if begun[s.Point]++; begun[s.Point] > m.policy.Faults() {
				return s.Point, true
			}
		}
	}
	return Point{}, false
}

// isCurrent reports whether the log really ends where this operator's copy does. Keys that have left
// do not go away, nor does what was signed on an empty disk, so signatures alone could make a quorum
// for a point that the log has long passed. All but f of the newest members must be there too.
func (m *Machine) isCurrent() bool {
	elsewhere := m.elsewhere(m.own.Point)
	return elsewhere <= m.policy.Faults() && m.own.Batch+policy.Delay > m.policy.First()
}

// elsewhere counts the other members that have not said that they are at a point.
func (m *Machine) elsewhere(at Point) (count int) {
	for member := range m.policy.Members().All() {
		if s, heard := m.heard[member]; member != m.Self && (!heard || s.Point != at) {
			count++
		}
	}
	return count
}
