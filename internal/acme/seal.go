package acme

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A seal is an operator's note to itself that it saw a challenge pass: a MAC,
// under a key that no other operator has and that outlives its disk.
//
// A witness gives its seal to the front door, which puts it in the request. So a
// receipt covers the seals too, and an operator that has lost its disk since the
// challenge can still say yes, on nobody's word but its own. It could not check
// again, since the client has taken its response down.
//
// The seal of an order is the XOR of those of its names, which is as hard to
// forge as any one of them (Katz and Lindell, "Aggregate Message Authentication
// Codes").
type seal [sealSize]byte

const sealSize = 16

// A sealer makes one operator's seals.
type sealer struct{ key []byte }

func (s sealer) ofChallenge(id authzID) seal {
	mac := hmac.New(sha256.New, s.key)
	mac.Write(append(id.order[:], byte(id.name)))
	return seal(mac.Sum(nil))
}

// made reports whether claimed is this operator's seal on every name of an order.
func (s sealer) made(claimed []byte, order mtc.Hash, names int) bool {
	var want seal
	for name := range names {
		one := s.ofChallenge(authzID{order, name})
		subtle.XORBytes(want[:], want[:], one[:])
	}
	return hmac.Equal(claimed, want[:])
}

// seals has a seal for each operator, in the policy's order. A front door cannot
// check them, and need not: a wrong one only fails its own maker.
type seals []byte

func newSeals(p *policy.Policy) seals { return make(seals, sealSize*len(p.Operators)) }

// of returns an operator's place in s, or nil if s is of the wrong length.
func (s seals) of(p *policy.Policy, operator int) []byte {
	if len(s) != sealSize*len(p.Operators) {
		return nil
	}
	i := slices.IndexFunc(p.Operators, func(o policy.Operator) bool { return o.Number == operator })
	return s[i*sealSize:][:sealSize]
}

// with returns the seals of more names, and changes neither argument.
func (s seals) with(more seals) seals {
	sum := slices.Clone(s)
	subtle.XORBytes(sum, s, more)
	return sum
}

// The proof of an ACME request is the client's finalize JWS, a zero byte, which
// JSON never has, and the seals.
func joinProof(signed []byte, s seals) []byte { return slices.Concat(signed, []byte{0}, s) }

func splitProof(proof []byte) (signed []byte, _ seals) {
	signed, s, _ := bytes.Cut(proof, []byte{0})
	return signed, s
}
