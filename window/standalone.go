package window

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

var (
	// ErrNoStandalone is the error for a certificate of a format 1 batch, whose
	// subtree nobody has signed.
	ErrNoStandalone = errors.New("a certificate of a format 1 batch has no standalone form")
	// ErrNeedsPath is the error for a certificate of format 3 where only its bytes are at
	// hand. Its two forms have different paths: see [SignedSlice.Standalone].
	ErrNeedsPath = errors.New("the standalone form of a format 3 certificate needs a path from the log")
	// ErrNotInstant is the error for a slice whose signatures do not count for a certificate.
	ErrNotInstant = errors.New("only signatures on a window count, since the policy is not instant")
	// ErrRetired is the error for a standalone certificate that rests on retired keys alone.
	ErrRetired = errors.New("too many of the keys that signed it are retired")
)

// Standalone returns the standalone form of a DER certificate of s's own batch, in
// format 2: the same, with the subtree signatures of a quorum of its validators. The
// caller must have checked s with Verify. If too few of the validators have signed s,
// the error is ErrNoQuorum, and a later copy of the window may do.
func (s *Signed) Standalone(p *policy.Policy, der []byte) ([]byte, error) {
	c, err := mtc.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	head, err := c.Head()
	switch {
	case err != nil:
		return nil, err
	case p.Sliced(c.NotBefore, c.NotAfter):
		return nil, ErrNeedsPath
	case head != s.Head():
		return nil, fmt.Errorf("the certificate is not of batch %d", s.Number)
	case s.Format != Format2:
		return nil, ErrNoStandalone
	}
	return claim{kind: "batch", number: s.Number, policy: s.Under(p)}.signedBy(c, s.Signatures)
}

// Standalone returns the standalone form of a certificate of format 3, given its path in
// the whole log as of s, which is its own slice or any later one. The caller must have
// verified s's signatures. If too few are by the certificate's validators, the error is
// ErrNoQuorum, and a later slice may do.
func (s *SignedSlice) Standalone(p *policy.Policy, c *mtc.Certificate, path []mtc.Hash) ([]byte, error) {
	batch, _ := p.BatchOfValidity(c.NotBefore, c.NotAfter)
	switch {
	case !p.Sliced(c.NotBefore, c.NotAfter):
		return nil, errors.New("the certificate is not of format 3")
	case !s.Closes() && (!p.At(batch).Instant || !s.Under(p).Instant):
		return nil, ErrNotInstant
	}
	c, err := c.WithPath(s.Log(), path)
	if err != nil {
		return nil, err
	}
	return s.claim(p).signedBy(c, s.Signatures)
}

// signedBy returns a certificate with the subtree signatures of a quorum of its validators.
func (c claim) signedBy(certificate *mtc.Certificate, signatures []Signature) ([]byte, error) {
	var chosen []mtc.SubtreeSignature
	quorum := c.policy.Quorum
	for _, signature := range signatures {
		if policy.Set(certificate.Validators).Has(signature.Operator) && len(signature.Subtree) > 0 && len(chosen) < quorum {
			cosigner := mtc.BinaryID(c.policy.Operator(signature.Operator).CosignerID)
			chosen = append(chosen, mtc.SubtreeSignature{Cosigner: cosigner, Signature: signature.Subtree})
		}
	}
	if len(chosen) < quorum {
		return nil, fmt.Errorf("%v has %w from the certificate's validators: %d, want %d", c, ErrNoQuorum, len(chosen), quorum)
	}
	return certificate.WithSignatures(chosen)
}

// VerifyStandalone returns nil if c is of p's CA, and a quorum of its own validators have
// signed the subtree that its proof leads to, with the keys in force for its batch. In
// format 3 that subtree is the whole log as of some slice, so their later keys count too.
// Other cosigners' signatures are ignored, as the draft requires. It checks nothing that
// the certificate says: package verify does.
func VerifyStandalone(p *policy.Policy, c *mtc.Certificate) error {
	_, err := standaloneQuorum(p, c)
	return err
}

// VerifyStandalone is the function of that name, for a reader whose newest window w lists c's
// batch. A signature has no date, so retired keys could have made it today. They count only if
// c's path shows that w has the entry, or beside more keys in force than there may be liars.
func (w *Window) VerifyStandalone(p *policy.Policy, c *mtc.Certificate) error {
	signers, err := standaloneQuorum(p, c)
	if err != nil {
		return err
	}
	lasting := len(signers) - countRetired(signers, p.At(w.Number), p)
	if lasting <= p.Faults() && !w.confirms(c) {
		return fmt.Errorf("%w: %d are left, want %d. Its owner must make the standalone form again, or renew", ErrRetired, lasting, p.Faults()+1)
	}
	return nil
}

// Endangered reports whether one more amendment of p could end a standalone certificate
// whose batch w lists, or one has. One that was signed on its own window never is.
func (w *Window) Endangered(p *policy.Policy, c *mtc.Certificate) bool {
	if batch, _ := p.BatchOfValidity(c.NotBefore, c.NotAfter); p.RetiredSince(batch) == 0 || w.confirms(c) {
		return false
	}
	signers, _ := standaloneSigners(p, c)
	return countRetired(signers, p, p) > 0
}

// confirms reports whether the start of c's path leads to the subtree that w has for its entry.
func (w *Window) confirms(c *mtc.Certificate) bool {
	_, to, listed := w.SubtreeOf(c.Index)
	for length := 0; listed && length <= len(c.Proof); length++ {
		if _, err := c.WithPath(to, c.Proof[:length]); err == nil {
			return true
		}
	}
	return false
}

// countRetired returns how many signers have a key that no policy has, from one to a later one.
func countRetired(signers []*policy.Operator, from, to *policy.Policy) (count int) {
	for _, signer := range signers {
		if !slices.ContainsFunc(identities(signer.Number, from, to), func(o *policy.Operator) bool { return o.CosignKey.Equal(signer.CosignKey) }) {
			count++
		}
	}
	return count
}

func standaloneQuorum(p *policy.Policy, c *mtc.Certificate) ([]*policy.Operator, error) {
	signers, err := standaloneSigners(p, c)
	if err == nil && len(signers) < p.Quorum {
		return nil, fmt.Errorf("the certificate has %w from its validators: %d, want %d", ErrNoQuorum, len(signers), p.Quorum)
	}
	return signers, err
}

// StandaloneSigners returns the validators whose signatures VerifyStandalone counts. There
// are none if any of theirs is invalid.
func StandaloneSigners(p *policy.Policy, c *mtc.Certificate) (numbers policy.Set) {
	signers, _ := standaloneSigners(p, c)
	for _, o := range signers {
		numbers = numbers.With(o.Number)
	}
	return numbers
}

// standaloneSigners returns each validator that has signed c, as it was when it had that key.
func standaloneSigners(p *policy.Policy, c *mtc.Certificate) (signers []*policy.Operator, _ error) {
	if c.CAID != p.CAID {
		return nil, fmt.Errorf("the certificate is of CA %s, not %s", c.CAID, p.CAID)
	}
	head, err := c.Head()
	if err != nil {
		return nil, err
	}
	batch, ok := p.BatchOfValidity(c.NotBefore, c.NotAfter)
	newest, sliced := p, c.NotBefore.Equal(p.Opening(batch))
	p = p.At(batch)
	switch {
	case !ok:
		return nil, errors.New("no batch has the certificate's validity")
	case !sliced:
		newest = p
	case head.Start != 0:
		return nil, fmt.Errorf("the certificate's subtree starts at %d, and operators sign only the whole log", head.Start)
	}
	for number := range (policy.Set(c.Validators) & p.Members()).All() {
		switch present, signer := signedAs(identities(number, p, newest), p, c, head); {
		case signer != nil:
			signers = append(signers, signer)
		case present:
			return nil, fmt.Errorf("operator %d's signature on the certificate's subtree is invalid", number)
		}
	}
	return signers, nil
}

// identities returns an operator as it was with each cosigning key that it had from one
// policy to a later one, oldest first.
func identities(number int, from, to *policy.Policy) (all []*policy.Operator) {
	for q := to; q != from.Previous(); q = q.Previous() {
		if o := q.Operator(number); o != nil {
			all = append(all, o)
		}
	}
	slices.Reverse(all)
	return slices.CompactFunc(all, func(a, b *policy.Operator) bool { return a.CosignKey.Equal(b.CosignKey) })
}

// signedAs reports whether c has a signature under any of one operator's identities, and
// returns the one for which it is valid for head, if any.
func signedAs(identities []*policy.Operator, p *policy.Policy, c *mtc.Certificate, head mtc.Subtree) (present bool, signer *policy.Operator) {
	for _, o := range identities {
		id := mtc.BinaryID(o.CosignerID)
		i := slices.IndexFunc(c.Signatures, func(s mtc.SubtreeSignature) bool { return bytes.Equal(s.Cosigner, id) })
		if i >= 0 && verifyMLDSA(o, subtreeMessage(p, o, head), c.Signatures[i].Signature) {
			return true, o
		}
		present = present || i >= 0
	}
	return present, nil
}
