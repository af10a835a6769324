package format

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"filippo.io/mldsa"
)

// A revision is the policy from one batch on.
type revision struct {
	choices
	hash            Hash
	first, lifetime uint64
	members         Set
	operators       map[int]Operator
}

// at returns the revision in force for a batch.
func (p *Policy) at(batch uint64) *revision {
	i := len(p.revisions) - 1
	for p.revisions[i].first > batch {
		i--
	}
	return &p.revisions[i]
}

// MembersAt returns the operators in force for a batch.
func (p *Policy) MembersAt(batch uint64) Set { return p.at(batch).members }

// Lifetime returns that of a request which was made for batch t.
func (p *Policy) Lifetime(t uint64) uint64 { return p.at(t).lifetime }

// Everyone returns all who have been operators.
func (p *Policy) Everyone() (s Set) {
	for _, r := range p.revisions {
		s |= r.members
	}
	return s
}

// Highest returns the highest number that any operator has had.
func (p *Policy) Highest() int { return bits.Len64(uint64(p.Everyone())) - 1 }

// URL returns an operator's address under the newest policy, or nothing if it has left.
func (p *Policy) URL(operator int) string {
	return p.revisions[len(p.revisions)-1].operators[operator].URL
}

// Amendments counts those that have been applied.
func (p *Policy) Amendments() int { return len(p.revisions) - 1 }

// named is what a window or a slice says of the policy: two revision hashes.
type named struct{ inForce, onItsWay Hash }

// checkNamed tests that the policy in force for a batch is named, and any that
// comes into force within so many batches more.
func (p *Policy) checkNamed(n named, batch, ahead uint64) error {
	now, soon := p.at(batch).hash, p.at(batch+ahead).hash
	if soon == now {
		soon = Hash{}
	}
	if n != (named{now, soon}) {
		return fmt.Errorf("a head of batch %d names other policies than the amendments give", batch)
	}
	return nil
}

// An amendment is a change with its signatures, none of them checked.
type amendment struct {
	choices
	hash, amends      Hash
	expiry, lifetime  uint64
	members           Set
	described         map[int]Operator
	approvals, proofs map[int][]byte
}

func (p *Policy) parseAmendment(raw []byte) (*amendment, error) {
	r := reader{rest: raw}
	version := r.uint(1)
	r.require((version == 0x51 || version == 0x53 || version == 0x54) && r.hash() == p.Hash)
	a := &amendment{choices: defaultChoices, amends: r.hash(), expiry: r.uint(8), lifetime: r.uint(8), described: map[int]Operator{}}
	r.take(3 * 8) // patience, capacity and the tally's version
	for n := r.uint(8); n > 0 && !r.failed; n-- {
		r.vector(2) // a CAA identity
	}
	a.members = Set(r.uint(8))
	for n := r.uint(8); n > 0 && !r.failed; n-- {
		number, _, id := r.uint(8), r.vector(2), r.vector(2)
		cosignKey, err := mldsa.NewPublicKey(mldsa.MLDSA44(), r.vector(2))
		peerKey, url, _, _ := r.vector(2), r.vector(2), r.vector(2), r.vector(2)
		r.require(err == nil && len(peerKey) == ed25519.PublicKeySize && number < 64 && a.members.Has(int(number)))
		a.described[int(number)] = Operator{string(url), string(id), cosignKey, peerKey}
	}
	if version != 0x51 {
		instant := r.uint(8)
		a.choices = choices{instant == 1, r.uint(8)}
		_, known := drafts[a.draft]
		r.require(instant <= 1 && known && (version == 0x54 || a.needSlices()))
	}
	if version == 0x54 {
		r.require(len(r.vector(2)) > 0) // the shared URL
	}
	a.hash = Sum(p.message("amendment", raw[:len(raw)-len(r.rest)]))
	a.approvals, a.proofs = r.signatures(cosignSize), r.signatures(cosignSize+ed25519.SignatureSize)
	return a, r.end()
}

const cosignSize = 2420

// signatures reads a set of operators, and so many bytes for each.
func (r *reader) signatures(size uint64) map[int][]byte {
	all := map[int][]byte{}
	for s := r.uint(8); s != 0; s &= s - 1 {
		all[bits.TrailingZeros64(s)] = r.take(size)
	}
	return all
}

// Amend checks the record of an amendment and applies it, unless it is one that p has.
// Nothing else may use p meanwhile.
func (p *Policy) Amend(record []byte) error {
	r := reader{rest: record}
	r.require(r.uint(1) == 0x52)
	a, err := p.parseAmendment(r.vector(4))
	signed, badWindow := p.parseSigned(r.vector(4), nil)
	r.require(signed.bare)
	if err := errors.Join(err, badWindow, r.end()); err != nil {
		return err
	}
	w, signatures := signed.Window, map[int][]byte{}
	for _, raw := range signed.Signatures {
		signatures[int(raw[0])] = raw[1:]
	}
	before := p.at(w.Number)
	next := p.revise(before, a, w)
	switch {
	case a.amends != before.hash || w.inForce != before.hash || next == nil:
		return fmt.Errorf("window %d does not record its amendment, or not under the policy in force", w.Number)
	case !before.signedByQuorum(p.Quorum, signatures, p.windowMessage(w)):
		return fmt.Errorf("window %d lacks a quorum of good signatures", w.Number)
	case !before.signedByQuorum(p.Quorum, a.approvals, p.message("amendment approval", a.hash[:])):
		return errors.New("the amendment lacks a quorum of good approvals")
	case slices.ContainsFunc(p.revisions, func(known revision) bool { return known.hash == next.hash }):
		return nil
	case before != &p.revisions[len(p.revisions)-1]:
		return fmt.Errorf("window %d records a second amendment of one policy", w.Number)
	}
	if err := p.checkSeats(before, next, a); err != nil {
		return err
	}
	p.revisions = append(p.revisions, *next)
	return nil
}

// revise returns the revision that w names as on its way, if a makes it in time.
func (p *Policy) revise(before *revision, a *amendment, w *Window) *revision {
	next := &revision{choices: a.choices, lifetime: a.lifetime, members: a.members, operators: maps.Clone(before.operators)}
	maps.Copy(next.operators, a.described)
	maps.DeleteFunc(next.operators, func(number int, _ Operator) bool { return !a.members.Has(number) })
	for next.first = max(w.Number+1, before.first+2); next.first <= w.Number+2; next.first++ {
		next.hash = Sum(p.message("amended policy", before.hash[:], a.hash[:], be(8, next.first)))
		if next.hash == w.onItsWay && uint64(p.Close(next.first-2).Unix()) <= a.expiry && len(next.operators) == a.members.Len() {
			return next
		}
	}
	return nil
}

func (r *revision) signedByQuorum(quorum int, signatures map[int][]byte, message []byte) bool {
	for number, signature := range signatures {
		if o, ok := r.operators[number]; !ok || mldsa.Verify(o.cosignKey, message, signature, nil) != nil {
			return false
		}
	}
	return len(signatures) >= quorum
}

// checkSeats tests how many seats change, and that each new key is in its operator's hands.
func (p *Policy) checkSeats(before, next *revision, a *amendment) error {
	joined, left := next.members&^before.members, before.members&^next.members
	changed, message := max(joined.Len(), left.Len()), p.message("amendment proof", a.hash[:])
	keyed := 0
	for number, o := range a.described {
		if p.reuses(before, number, o) {
			return fmt.Errorf("operator %d has a key or a cosigner ID that is not its own, or was retired", number)
		}
		old, stays := before.operators[number]
		if stays && a.draft == 9 && old.cosigner == o.cosigner && !old.cosignKey.Equal(o.cosignKey) {
			return fmt.Errorf("operator %d has a new cosigning key under its old ID", number)
		}
		if stays && old.cosignKey.Equal(o.cosignKey) && old.peerKey.Equal(o.peerKey) {
			continue
		}
		keyed++
		if stays {
			changed++
		}
		proof := a.proofs[number]
		if proof == nil || mldsa.Verify(o.cosignKey, message, proof[:cosignSize], nil) != nil || !ed25519.Verify(o.peerKey, message, proof[cosignSize:]) {
			return fmt.Errorf("operator %d has not proved that it has its new keys", number)
		}
	}
	if len(a.proofs) != keyed {
		return errors.New("the amendment has a proof from an operator with no new key")
	}
	seats := len(p.Operators)
	if changed > seats-p.Quorum || next.members.Len() > seats || (next.members&^joined).Len() < p.Quorum || joined&p.Everyone() != 0 {
		return fmt.Errorf("operators %v may not follow operators %v", next.members, before.members)
	}
	return nil
}

// reuses reports whether o, as a new description of an operator, has a new key or
// cosigner ID that anyone has had, or a new cosigner ID with its old cosigning key.
func (p *Policy) reuses(before *revision, number int, o Operator) bool {
	own, stays := before.operators[number]
	newCosignKey, newPeerKey := !stays || !own.cosignKey.Equal(o.cosignKey), !stays || !own.peerKey.Equal(o.peerKey)
	newID := !stays || own.cosigner != o.cosigner
	for _, r := range p.revisions {
		for _, old := range r.operators {
			if newID && (old.cosigner == o.cosigner || !newCosignKey) ||
				newCosignKey && old.cosignKey.Equal(o.cosignKey) || newPeerKey && old.peerKey.Equal(o.peerKey) {
				return true
			}
		}
	}
	return false
}
