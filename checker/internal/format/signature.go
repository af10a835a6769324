package format

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"filippo.io/mldsa"
)

const oidName = "oid/1.3.6.1.4.1."

func (o Operator) signed(message, signature []byte) bool {
	return o.cosignKey != nil && mldsa.Verify(o.cosignKey, message, signature, nil) == nil
}

func (p *Policy) cosigned(o Operator, timestamp uint64, b Batch) []byte {
	return slices.Concat([]byte("subtree/v1\n\x00"), vector(1, oidName+o.cosigner), be(8, timestamp),
		vector(1, oidName+p.caID+".0.1"), be(8, b.Start), be(8, b.End), b.Head[:])
}

// A statement is what one operator's signature on a window or a slice covers.
type statement struct {
	batch   uint64
	message []byte
	trees   []Batch // the log, with a timestamp, and then a subtree; fewer if the signature has fewer parts
}

func (p *Policy) windowMessage(w *Window) []byte { return p.windowStatement(w).message }

func (p *Policy) windowStatement(w *Window) statement {
	if w.Closing != nil {
		return p.sliceStatement(w.Closing)
	}
	s := statement{w.Number, p.message("window signature", be(8, w.Number), w.Hash[:]), []Batch{{0, w.Size, w.Root}}}
	if w.signsSubtree() {
		s.trees = append(s.trees, w.Newest())
	}
	return s
}

// SignedMessages returns what an operator signs for w: the input of its window
// signature, of its checkpoint cosignature and, if w has one, of its subtree signature.
func (p *Policy) SignedMessages(w *Window, operator int, timestamp uint64) [][]byte {
	return p.messages(p.windowStatement(w), operator, timestamp)
}

func (p *Policy) messages(s statement, operator int, timestamp uint64) [][]byte {
	messages := [][]byte{s.message}
	for _, tree := range s.trees {
		messages, timestamp = append(messages, p.cosigned(p.at(s.batch).operators[operator], timestamp, tree)), 0
	}
	return messages
}

// VerifySignature checks every part of a signature on w. It returns the signer,
// and the time on the signer's clock, which is zero if it signed after a later window.
func (p *Policy) VerifySignature(w *Window, raw []byte) (operator int, signedAt time.Time, err error) {
	if err := p.checkNamed(w.named, w.Number, 2); err != nil {
		return 0, signedAt, err
	}
	return p.verify(p.windowStatement(w), raw)
}

func (p *Policy) verify(s statement, raw []byte) (operator int, signedAt time.Time, err error) {
	r := reader{rest: raw}
	operator, parts, timestamp := int(r.uint(1)), [][]byte{r.take(cosignSize)}, uint64(0)
	if len(s.trees) > 0 {
		timestamp = r.uint(8)
	}
	for range s.trees {
		parts = append(parts, r.take(cosignSize))
	}
	if r.end() != nil || timestamp >= 1<<63 || !p.MembersAt(s.batch).Has(operator) {
		return 0, signedAt, errors.New("the signature is malformed, or is not by an operator in force")
	}
	for i, message := range p.messages(s, operator, timestamp) {
		if !p.at(s.batch).operators[operator].signed(message, parts[i]) {
			return 0, signedAt, fmt.Errorf("operator %d's signature on a head of batch %d does not verify", operator, s.batch)
		}
	}
	if timestamp != 0 {
		signedAt = time.Unix(int64(timestamp), 0)
	}
	return operator, signedAt, nil
}

// verifyQuorum checks signatures on s, and that they make a quorum with those of the signers already known.
func (p *Policy) verifyQuorum(s statement, signatures [][]byte, signers Set) (Set, error) {
	for _, raw := range signatures {
		operator, _, err := p.verify(s, raw)
		if err != nil {
			return 0, err
		}
		signers |= SetOf(operator)
	}
	if signers.Len() < p.Quorum {
		return 0, fmt.Errorf("a head of batch %d has only the signers %v", s.batch, signers)
	}
	return signers, nil
}
