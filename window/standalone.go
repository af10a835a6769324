package window

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// ErrNoStandalone is the error for a certificate of a format 1 batch, whose
// subtree nobody has signed.
var ErrNoStandalone = errors.New("a certificate of a format 1 batch has no standalone form")

// Standalone returns the standalone form of a DER certificate of s's own batch:
// the same, with the subtree signatures of a quorum of its validators. The caller
// must have checked s with Verify. If too few of the validators have signed s, the
// error is ErrNoQuorum, and a later copy of the window may do.
func (s *Signed) Standalone(p *policy.Policy, der []byte) ([]byte, error) {
	c, err := mtc.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	head, err := c.Head()
	switch {
	case err != nil:
		return nil, err
	case head != s.Head():
		return nil, fmt.Errorf("the certificate is not of batch %d", s.Number)
	case s.Format != Format2:
		return nil, ErrNoStandalone
	}
	var chosen []mtc.SubtreeSignature
	for _, signature := range s.Signatures {
		if policy.Set(c.Validators).Has(signature.Operator) && len(signature.Subtree) > 0 && len(chosen) < p.Quorum {
			cosigner := mtc.BinaryID(s.Under(p).Operator(signature.Operator).CosignerID)
			chosen = append(chosen, mtc.SubtreeSignature{Cosigner: cosigner, Signature: signature.Subtree})
		}
	}
	if len(chosen) < p.Quorum {
		return nil, fmt.Errorf("batch %d has %w from the certificate's validators: %d, want %d", s.Number, ErrNoQuorum, len(chosen), p.Quorum)
	}
	return c.WithSignatures(chosen)
}

// VerifyStandalone returns nil if c is of p's CA, and a quorum of its own
// validators have signed the subtree that its proof leads to, with the keys in force
// for its batch. Other cosigners' signatures are ignored, as the draft requires. It
// checks nothing that the certificate says: package verify does.
func VerifyStandalone(p *policy.Policy, c *mtc.Certificate) error {
	if c.CAID != p.CAID {
		return fmt.Errorf("the certificate is of CA %s, not %s", c.CAID, p.CAID)
	}
	head, err := c.Head()
	if err != nil {
		return err
	}
	batch, _ := p.BatchOf(c.NotBefore)
	p = p.At(batch)
	signers := 0
	for number := range (policy.Set(c.Validators) & p.Members()).All() {
		o := p.Operator(number)
		id := mtc.BinaryID(o.CosignerID)
		i := slices.IndexFunc(c.Signatures, func(s mtc.SubtreeSignature) bool { return bytes.Equal(s.Cosigner, id) })
		if i < 0 {
			continue
		}
		if !verifyMLDSA(o, subtreeMessage(p, o, head), c.Signatures[i].Signature) {
			return fmt.Errorf("operator %d's signature on the certificate's subtree is invalid", number)
		}
		signers++
	}
	if signers < p.Quorum {
		return fmt.Errorf("the certificate has %w from its validators: %d, want %d", ErrNoQuorum, signers, p.Quorum)
	}
	return nil
}

func subtreeMessage(p *policy.Policy, o *policy.Operator, head mtc.Subtree) []byte {
	return mtc.CosignedMessage(o.CosignerID, p.CAID, 0, head)
}

// signsSubtree reports whether a signature on w includes one on its batch. An
// empty batch is no subtree.
func (w *Window) signsSubtree() bool { return w.Format == Format2 && w.Head().Size() > 0 }
