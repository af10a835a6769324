package policy

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/mtc"
)

const (
	// MaxAmendments is how often one consortium's policy can be amended.
	MaxAmendments = 255
	// Delay is the number of batches from the window that records an amendment to the
	// first under it. Window n is decided before batch n+1 has a slice, so
	// every operator knows who will serve a batch before the one before it closes.
	Delay = 2
)

// A link is a policy's place in the chain. It is zero in a founding policy.
type link struct {
	previous  *Policy
	amendment *Amendment
	revision  int
	first     uint64
	hash      mtc.Hash
	departed  Set
}

// Amend returns the policy that follows p if window n records a.
func (p *Policy) Amend(a *Amendment, n uint64) (*Policy, error) {
	next, err := a.verify(p)
	switch {
	case err != nil:
		return nil, err
	case n < p.link.first:
		return nil, fmt.Errorf("amendment %d is not in force before batch %d, and no other is taken until then", p.Revision(), p.link.first)
	case n > p.OpenBatch(a.expires) || p.Close(n).After(a.expires):
		return nil, fmt.Errorf("%w: at %s, before the close of batch %d", ErrExpired, a.expires.Format(time.RFC3339), n)
	}
	next.link.first = n + Delay
	before, terms := p.RevisionHash(), a.Hash()
	body := binary.BigEndian.AppendUint64(slices.Concat(before[:], terms[:]), next.link.first)
	next.link.hash = sha256.Sum256(p.Message("amended policy", body))
	return next, nil
}

// Revision returns the number of amendments that led to p.
func (p *Policy) Revision() int { return p.link.revision }

// RevisionHash is how windows name p. It covers p's values, its first batch and
// all the policies before it. A founding policy's is its Hash.
func (p *Policy) RevisionHash() mtc.Hash {
	if p.link.previous == nil {
		return p.hash
	}
	return p.link.hash
}

// First returns the first batch for which p is in force.
func (p *Policy) First() uint64 { return p.link.first }

// Previous returns the policy that p replaced, or nil if p is the founding one.
func (p *Policy) Previous() *Policy { return p.link.previous }

// Amendment returns what made p of the previous policy, or nil.
func (p *Policy) Amendment() *Amendment { return p.link.amendment }

// Founding returns the first policy of p's consortium.
func (p *Policy) Founding() *Policy { return p.At(0) }

// At returns the policy in force for a batch, as far as p knows: p or an earlier one.
func (p *Policy) At(batch uint64) *Policy {
	for batch < p.link.first {
		p = p.link.previous
	}
	return p
}

// Pending returns the policy that is recorded and not yet in force as of window n,
// or nil if p knows of none.
func (p *Policy) Pending(n uint64) *Policy {
	if next := p.At(n + Delay); next.link.first > n {
		return next
	}
	return nil
}

// History yields p and then each earlier policy, back to the founding one.
func (p *Policy) History() iter.Seq[*Policy] {
	return func(yield func(*Policy) bool) {
		for q := p; q != nil && yield(q); q = q.link.previous {
		}
	}
}

// Extends reports whether p is older itself, or an amended form of it.
func (p *Policy) Extends(older *Policy) bool {
	return p.At(older.link.first).RevisionHash() == older.RevisionHash()
}

// Everyone returns the operators of p and of all the policies before it.
func (p *Policy) Everyone() Set { return p.members | p.link.departed }

// Latest is Operator, except that it gives a departed operator as it last was.
func (p *Policy) Latest(number int) *Operator {
	for q := range p.History() {
		if o := q.Operator(number); o != nil {
			return o
		}
	}
	return nil
}

// SharedURLs yields the shared URL of p and of each earlier policy that has one. They all count
// for ever, since clients and CAA records keep the URLs of accounts under them.
func (p *Policy) SharedURLs() iter.Seq[string] {
	return func(yield func(string) bool) {
		for q := p; q != nil; q = q.link.previous {
			if q.SharedURL != "" && !yield(q.SharedURL) {
				return
			}
		}
	}
}

// Joined returns the operators that p's amendment admitted.
func (p *Policy) Joined() Set {
	if p.link.previous == nil {
		return 0
	}
	return p.members &^ p.link.previous.members
}

// Left returns the operators that p's amendment removed.
func (p *Policy) Left() Set {
	if p.link.previous == nil {
		return 0
	}
	return p.link.previous.members &^ p.members
}

// Rekeyed returns the operators that stayed, and got a new key by p's amendment.
func (p *Policy) Rekeyed() (rekeyed Set) {
	if p.link.previous == nil {
		return 0
	}
	for number := range (p.members & p.link.previous.members).All() {
		if !slices.Equal(p.Operator(number).keys(), p.link.previous.Operator(number).keys()) {
			rekeyed = rekeyed.With(number)
		}
	}
	return rekeyed
}
