package order

import (
	"crypto/hmac"
	"crypto/subtle"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A Pass is an operator's note to itself that it saw a challenge pass: a MAC,
// under a key that no other operator has and that outlives its disk.
//
// A responder gives its pass to the front door, which puts it in the request. So an
// operator that has lost its disk since the
// challenge can still say yes, on nobody's word but its own. It could not check
// again, since the client has taken its response down.
//
// The pass of an order is the XOR of those of its names, which is as hard to
// forge as any one of them (Katz and Lindell, "Aggregate Message Authentication
// Codes").
type Pass [passSize]byte

const passSize = 16

func (m *Machine) passFor(id AuthzID) Pass {
	m.mac.Reset()
	text := append(append(make([]byte, 0, len(id.Order)+1), id.Order[:]...), byte(id.Name))
	m.mac.Write(text)
	return Pass(m.mac.Sum(text[:0]))
}

// gave reports whether claimed is this operator's pass for every name of an order.
func (m *Machine) gave(claimed []byte, order mtc.Hash, names int) bool {
	var want Pass
	for name := range names {
		one := m.passFor(AuthzID{order, name})
		subtle.XORBytes(want[:], want[:], one[:])
	}
	return hmac.Equal(claimed, want[:])
}

// Passes has a [Pass] for each founding operator, in the policy's order, and then
// the number and the pass of any that have joined since. A front door cannot check
// them, and need not: a wrong one only fails its own maker.
type Passes []byte

const namedPassSize = 1 + passSize

// passesSize returns the size of the founders' passes.
func passesSize(p *policy.Policy) int { return passSize * p.Seats() }

// named returns the part of s after the founders'.
func (s Passes) named(p *policy.Policy) []byte {
	rest := s[min(len(s), passesSize(p)):]
	return rest[:len(rest)-len(rest)%namedPassSize]
}

// of returns an operator's place in s, or nil if it has none.
func (s Passes) of(p *policy.Policy, operator int) []byte {
	if len(s) < passesSize(p) {
		return nil
	}
	if i := slices.IndexFunc(p.Founding().Operators, func(o policy.Operator) bool { return o.Number == operator }); i >= 0 {
		return s[i*passSize:][:passSize]
	}
	for named := range slices.Chunk(s.named(p), namedPassSize) {
		if int(named[0]) == operator {
			return named[1:]
		}
	}
	return nil
}

// add adds an operator's pass for one more name, in place if it can.
func (s Passes) add(p *policy.Policy, operator int, pass Pass) Passes {
	if place := s.of(p, operator); place != nil {
		subtle.XORBytes(place, place, pass[:])
		return s
	}
	return append(append(s, byte(operator)), pass[:]...)
}

// with returns the passes of more names, and changes neither argument.
func (s Passes) with(p *policy.Policy, more Passes) Passes {
	sum := slices.Clone(s)
	subtle.XORBytes(sum, s[:passesSize(p)], more)
	for named := range slices.Chunk(more.named(p), namedPassSize) {
		sum = sum.add(p, int(named[0]), Pass(named[1:]))
	}
	return sum
}

// trimmed returns a copy with one pass at most for each operator that the policy has had. A front door can add any number.
func (s Passes) trimmed(p *policy.Policy) Passes {
	kept := slices.Clone(s[:min(len(s), passesSize(p))])
	for operator := range (p.Everyone() &^ p.Founding().Members()).All() {
		if pass := s.of(p, operator); pass != nil {
			kept = kept.add(p, operator, Pass(pass))
		}
	}
	return kept
}
