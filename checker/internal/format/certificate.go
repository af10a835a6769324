package format

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
)

const maxCertificate = 128 << 10

// A Certificate is an entry, its place in the log, and the subtree that its
// proof leads to. Whether anyone signed that is for the caller to find.
type Certificate struct {
	Entry
	Index  uint64
	Proves Batch

	signatures map[string][]byte // by cosigner ID, as a relative OID
	leaf       Hash
	path       []Hash
}

// Standalone reports whether the certificate has any signature.
func (c *Certificate) Standalone() bool { return len(c.signatures) > 0 }

// ParseCertificate reads a certificate as strictly as [Policy.ParseEntry] reads
// an entry, and follows its inclusion proof.
func (p *Policy) ParseCertificate(raw []byte) (*Certificate, error) {
	if len(raw) > maxCertificate {
		return nil, errors.New("the certificate is too large")
	}
	c, outer := new(Certificate), (&reader{rest: raw}).enter()
	tbs := outer.enter()
	serial := bigEndian(tbs.skip(1).enter().rest)
	c.Index = serial - maxLogSize
	p.readValidity(&c.Entry, tbs.skip(2))
	key, _ := tbs.skip(1).element()
	c.setKey(key)
	c.readExtensions(tbs)
	_, proof := outer.skip(1).element()
	draft := drafts[p.draft(&c.Entry)]
	want := der(sequence,
		der(sequence, []byte(version3), derInteger(serial), []byte(draft.algorithm), p.issuerToSubject(&c.Entry), key, p.extensions(&c.Entry)),
		[]byte(draft.algorithm), der(3, proof))
	if !bytes.Equal(raw, want) || serial/maxLogSize != 1 {
		return nil, errors.New("the certificate is not in the documented form")
	}
	return c, c.follow(proof, draft.listLength, Leaf(p.encodeEntry(&c.Entry)))
}

func (c *Certificate) follow(proof []byte, listLength uint64, leaf Hash) (err error) {
	r := reader{rest: proof}
	r.require(r.uint(3) == 0) // no unused bits, no entry extensions
	start, end, hashes, list := r.uint(6), r.uint(6), reader{rest: r.vector(2)}, reader{rest: r.vector(listLength)}
	r.require(start <= c.Index && c.Index < end)
	path := hashes.hashes()
	c.signatures = map[string][]byte{}
	for last := []byte(nil); len(list.rest) > 0; {
		id := list.vector(1)
		list.require(cmp.Or(len(last)-len(id), bytes.Compare(last, id)) < 0)
		last, c.signatures[string(id)] = id, list.vector(2)
	}
	if errors.Join(r.end(), hashes.end(), list.end()) != nil {
		return errors.New("the certificate's proof is malformed")
	}
	c.Proves, c.leaf, c.path = Batch{Start: start, End: end}, leaf, path
	c.Proves.Head, err = climb(leaf, c.Index-start, end-start, path)
	return err
}

// passesThrough reports whether some first part of c's path leads to a subtree.
func (c *Certificate) passesThrough(b Batch) bool {
	for n := range len(c.path) + 1 {
		if head, err := climb(c.leaf, c.Index-b.Start, b.End-b.Start, c.path[:n]); err == nil && head == b.Head {
			return true
		}
	}
	return false
}

// signersFrom returns c's validators that have signed it with a key which is in force for a batch, or later.
func (p *Policy) signersFrom(batch uint64, c *Certificate) (signers Set) {
	for _, r := range p.revisions {
		for number, o := range r.operators {
			if !p.validators(c).Has(number) || r.hash != p.at(batch).hash && r.first <= batch {
				continue
			}
			if id, err := relativeOID(o.cosigner); err == nil && o.signed(p.cosigned(o, 0, c.Proves), c.signatures[string(id)]) {
				signers |= SetOf(number)
			}
		}
	}
	return signers
}

// validators returns those that c names and that are in force for its batch.
func (p *Policy) validators(c *Certificate) Set { return c.Validators & p.MembersAt(c.Batch) }

// Signers returns the validators whose signatures c claims to have.
func (p *Policy) Signers(c *Certificate) (signers Set) {
	for number := range p.at(c.Batch).operators {
		for id := range p.identities(c, number) {
			if _, present := c.signatures[id]; present {
				signers |= SetOf(number)
			}
		}
	}
	return signers & c.Validators
}

// CheckStandalone tests that a quorum of c's validators have signed the subtree that it leads to.
func (p *Policy) CheckStandalone(c *Certificate) error {
	if c.Dense && c.Proves.Start != 0 {
		return errors.New("the certificate's range is not the whole log")
	}
	var signers Set
	for number := range p.at(c.Batch).operators {
		if !c.Validators.Has(number) {
			continue
		}
		for id, keys := range p.identities(c, number) {
			signature, present := c.signatures[id]
			if !present {
				continue
			}
			if !slices.ContainsFunc(keys, func(o Operator) bool { return o.signed(p.cosigned(o, 0, c.Proves), signature) }) {
				return fmt.Errorf("operator %d's signature in the certificate does not verify", number)
			}
			signers |= SetOf(number)
		}
	}
	if signers.Len() < p.Quorum {
		return fmt.Errorf("of validators %v, only %v have signed the certificate", c.Validators, signers)
	}
	return nil
}

// identities returns the keys that may sign c for an operator, by cosigner ID:
// that of its batch, and in format 3 any later one.
func (p *Policy) identities(c *Certificate, number int) map[string][]Operator {
	all, own := map[string][]Operator{}, p.at(c.Batch)
	for _, r := range p.revisions {
		if o, ok := r.operators[number]; ok && (r.hash == own.hash || c.Dense && r.first > c.Batch) {
			if id, err := relativeOID(o.cosigner); err == nil {
				all[string(id)] = append(all[string(id)], o)
			}
		}
	}
	return all
}
