package order

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A Pass is an operator's note to itself that it saw a challenge pass: a MAC,
// under a key that no other operator has and that outlives its disk.
//
// A checker gives its pass to the front door, which puts it in the request. So a
// receipt covers the passes too, and an operator that has lost its disk since the
// challenge can still say yes, on nobody's word but its own. It could not check
// again, since the client has taken its response down.
//
// The pass of an order is the XOR of those of its names, which is as hard to
// forge as any one of them (Katz and Lindell, "Aggregate Message Authentication
// Codes").
type Pass [passSize]byte

const passSize = 16

func (m *Machine) passFor(id AuthzID) Pass {
	mac := hmac.New(sha256.New, m.Secret[:])
	mac.Write(append(id.Order[:], byte(id.Name)))
	return Pass(mac.Sum(nil))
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

// Passes has a [Pass] for each operator, in the policy's order. A front door cannot
// check them, and need not: a wrong one only fails its own maker.
type Passes []byte

func passesSize(p *policy.Policy) int { return passSize * len(p.Operators) }

// of returns an operator's place in s, or nil if s is of the wrong length.
func (s Passes) of(p *policy.Policy, operator int) []byte {
	if len(s) != passesSize(p) {
		return nil
	}
	i := slices.IndexFunc(p.Operators, func(o policy.Operator) bool { return o.Number == operator })
	return s[i*passSize:][:passSize]
}

// with returns the passes of more names, and changes neither argument.
func (s Passes) with(more Passes) Passes {
	sum := slices.Clone(s)
	subtle.XORBytes(sum, s, more)
	return sum
}
