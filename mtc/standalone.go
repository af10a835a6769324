package mtc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// A SubtreeSignature is one cosigner's signature on the subtree that a
// certificate's proof leads to: the draft's MTCSignature.
type SubtreeSignature struct {
	// Cosigner is the cosigner's ID, as BinaryID gives it.
	Cosigner []byte
	// Signature is over CosignedMessage, with a timestamp of zero.
	Signature []byte
}

// compare is the order in which a certificate lists its signatures.
func (s SubtreeSignature) compare(t SubtreeSignature) int {
	return cmp.Or(cmp.Compare(len(s.Cosigner), len(t.Cosigner)), bytes.Compare(s.Cosigner, t.Cosigner))
}

// CosignedMessage returns what a cosigner signs for a subtree of a CA's log. A
// timestamp other than zero says that the subtree is the whole log, as large as
// the cosigner had seen it at that Unix time.
func CosignedMessage(cosignerID, caID string, timestamp uint64, subtree Subtree) []byte {
	name, origin := NoteName(cosignerID), NoteName(LogID(caID))
	m := append(make([]byte, 0, 256), "subtree/v1\n\x00"...)
	m = append(append(m, byte(len(name))), name...)
	m = binary.BigEndian.AppendUint64(m, timestamp)
	m = append(append(m, byte(len(origin))), origin...)
	m = binary.BigEndian.AppendUint64(m, subtree.Start)
	m = binary.BigEndian.AppendUint64(m, subtree.End)
	return append(m, subtree.Hash[:]...)
}

// WithSignatures returns the DER of a parsed certificate with these signatures,
// given in any order, in place of its own. It keeps the path, and does not verify them.
func (c *Certificate) WithSignatures(signatures []SubtreeSignature) (der []byte, err error) {
	other := *c
	other.Signatures = slices.SortedFunc(slices.Values(signatures), SubtreeSignature.compare)
	if err := checkCosigners(other.Signatures); err != nil {
		return nil, err
	}
	return other.marshal()
}

func checkCosigners(signatures []SubtreeSignature) error {
	var last SubtreeSignature
	for _, s := range signatures {
		if last.compare(s) >= 0 {
			return errors.New("a signature's cosigner ID is empty, repeated or out of order")
		}
		last = s
	}
	return nil
}

func (c *Certificate) addSignatures(b *cryptobyte.Builder) {
	for _, s := range c.Signatures {
		b.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(s.Cosigner) })
		b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(s.Signature) })
	}
}

func (c *Certificate) parseSignatures(list cryptobyte.String) error {
	for !list.Empty() {
		var cosigner, signature cryptobyte.String
		if !list.ReadUint8LengthPrefixed(&cosigner) || !list.ReadUint16LengthPrefixed(&signature) {
			return errors.New("a signature is cut short")
		}
		c.Signatures = append(c.Signatures, SubtreeSignature{cosigner, signature})
	}
	return checkCosigners(c.Signatures)
}
