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
	signers, err := standaloneSigners(p, c)
	if err == nil && signers.Len() < p.Quorum {
		return fmt.Errorf("the certificate has %w from its validators: %d, want %d", ErrNoQuorum, signers.Len(), p.Quorum)
	}
	return err
}

// StandaloneSigners returns the validators whose signatures VerifyStandalone counts. There
// are none if any of theirs is invalid.
func StandaloneSigners(p *policy.Policy, c *mtc.Certificate) policy.Set {
	signers, _ := standaloneSigners(p, c)
	return signers
}

func standaloneSigners(p *policy.Policy, c *mtc.Certificate) (signers policy.Set, _ error) {
	if c.CAID != p.CAID {
		return 0, fmt.Errorf("the certificate is of CA %s, not %s", c.CAID, p.CAID)
	}
	head, err := c.Head()
	if err != nil {
		return 0, err
	}
	batch, ok := p.BatchOfValidity(c.NotBefore, c.NotAfter)
	newest, sliced := p, c.NotBefore.Equal(p.Opening(batch))
	p = p.At(batch)
	switch {
	case !ok:
		return 0, errors.New("no batch has the certificate's validity")
	case !sliced:
		newest = p
	case head.Start != 0:
		return 0, fmt.Errorf("the certificate's subtree starts at %d, and operators sign only the whole log", head.Start)
	}
	for number := range (policy.Set(c.Validators) & p.Members()).All() {
		switch present, valid := signedAs(identities(number, p, newest), p, c, head); {
		case valid:
			signers = signers.With(number)
		case present:
			return 0, fmt.Errorf("operator %d's signature on the certificate's subtree is invalid", number)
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
// whether one of those is valid for head.
func signedAs(identities []*policy.Operator, p *policy.Policy, c *mtc.Certificate, head mtc.Subtree) (present, valid bool) {
	for _, o := range identities {
		id := mtc.BinaryID(o.CosignerID)
		i := slices.IndexFunc(c.Signatures, func(s mtc.SubtreeSignature) bool { return bytes.Equal(s.Cosigner, id) })
		if i >= 0 && verifyMLDSA(o, subtreeMessage(p, o, head), c.Signatures[i].Signature) {
			return true, true
		}
		present = present || i >= 0
	}
	return present, false
}
