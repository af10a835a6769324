package check

import (
	"errors"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/format"
)

// readCertificate verifies a certificate as a relying party would that had
// every signature in the record.
func (c *checker) readCertificate(s *site, raw []byte, at time.Time, honestDoor bool) {
	cert, err := c.policy.ParseCertificate(raw)
	switch {
	case err != nil:
	case cert.Subject() != s.subject || !cert.Dense:
		err = errors.New("the certificate has another key, other names or the dates of an earlier format")
	case cert.Standalone():
		err = c.verifyStandalone(cert)
	default:
		err = c.verifyCompact(cert)
	}
	if err != nil {
		c.Violate("P1/bad-certificate", "%v: %v", s, err)
		return
	}
	if b := c.batches[cert.Batch]; b != nil {
		b.certified.Store(true)
	}
	place := placement{cert.Batch, cert.Index, cert.Validators}
	s.certified.add(place)
	s.noteSigned(place, at)
	if honestDoor && (s.completed.IsZero() || at.Before(s.completed)) {
		s.complete, s.completed, s.cosigners = place, at, c.policy.Signers(cert)
	}
}

func (c *checker) verifyStandalone(cert *format.Certificate) error {
	if err := c.policy.CheckStandalone(cert); err != nil {
		return err
	}
	if !c.policy.Instant(cert.Batch) && !c.closesAt(cert.Proves.End) {
		return errors.New("the certificate rests on a slice, and its batch is not instant")
	}
	c.claimRoot(cert.Proves.End, cert.Proves.Head)
	c.Count("standalone certificates", 1)
	return nil
}

func (c *checker) closesAt(size uint64) bool {
	for _, b := range c.batches {
		if b.Size == size {
			return true
		}
	}
	return false
}

func (c *checker) verifyCompact(cert *format.Certificate) error {
	b := c.batches[cert.Batch]
	if b == nil || cert.Index < b.Newest().Start || b.SubtreeOf(cert.Batch, cert.Index) != cert.Proves {
		return fmt.Errorf("the proof does not lead to a signed subtree of batch %d", cert.Batch)
	}
	if signers := c.signersOf(b, cert.Index, c.signed); (signers & cert.Validators).Len() < c.policy.Quorum {
		return fmt.Errorf("validators %v and signers %v do not share a quorum", cert.Validators, signers)
	}
	c.Count("compact certificates", 1)
	return nil
}

// signersOf returns those who count for the compact form of an entry, by windows and by some signed sizes.
func (c *checker) signersOf(b *batch, index uint64, sizes reach) format.Set {
	signers := c.signers[head{b.Number, b.Newest()}]
	if c.policy.Instant(b.Number) {
		signers |= sizes.past(index)
	}
	return signers
}

// checkNotStranded tests that sources serve what the compact form of an honest door's certificate needs.
// The door and four peers have those signatures, so some of any five operators' views do.
func (c *checker) checkNotStranded(s *site) {
	b := c.batches[s.complete.batch]
	if s.completed.IsZero() || b == nil || c.viewed.past(b.Number).Len() < c.policy.Quorum {
		return
	}
	if signers := c.signersOf(b, s.complete.index, c.served); (signers & s.complete.validators).Len() < c.policy.Quorum {
		c.Violate("P4/stranded", "%v has a certificate with the validators %v, and the sources show only the signers %v", s, s.complete.validators, signers)
	}
}
