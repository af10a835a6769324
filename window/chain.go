package window

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/policy"
)

const recordV1 = 0x52

// A Chain is the proof of how a consortium's policy has changed. For each amendment
// it has a record: the amendment, and a window that names it, signed by a quorum of
// the policy before. Approvals alone prove nothing to a reader, since operators may
// approve two amendments of one policy, and only the log says which was made.
//
// A Chain can be built only by checking each record, from the founding policy on.
type Chain struct {
	policy   *policy.Policy
	window   *Signed // bare; nil in the empty chain
	previous *Chain
}

// NewChain returns the empty chain of p's consortium.
func NewChain(p *policy.Policy) *Chain { return &Chain{policy: p.Founding()} }

// Policy returns the newest policy that c proves.
func (c *Chain) Policy() *policy.Policy { return c.policy }

// Len returns the number of records.
func (c *Chain) Len() int { return c.policy.Revision() }

// Window returns the window of c's last record, or nil if c is empty.
func (c *Chain) Window() *Signed {
	if c.window == nil {
		return nil
	}
	return c.window.WithChain(c)
}

// Prefix returns the chain of c's first k records, or c if it has no more.
func (c *Chain) Prefix(k int) *Chain {
	for c.Len() > max(k, 0) {
		c = c.previous
	}
	return c
}

// Extend returns c with one more record. The window is either of the two that name
// the amendment as on its way, and may be bare.
func (c *Chain) Extend(a *policy.Amendment, s *Signed) (*Chain, error) {
	plain := *s.Window
	plain.chain, plain.carried, plain.cosignatures = nil, nil, nil
	s = (&Signed{Window: &plain, Signatures: s.Signatures}).Bare()
	if err := s.VerifyBare(c.policy); err != nil {
		return nil, err
	}
	next, err := c.policy.Amend(a, s.Number)
	if s.Number > 0 && (err != nil || next.RevisionHash() != s.Amendment) {
		next, err = c.policy.Amend(a, s.Number-1)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("window %d: %w", s.Number, err)
	case next.RevisionHash() != s.Amendment:
		return nil, fmt.Errorf("window %d does not record amendment %s", s.Number, a.Hash())
	}
	for i, signature := range s.Signatures {
		s.Signatures[i] = signature.Clone() // a chain outlives the buffer that it came in
	}
	return &Chain{policy: next, window: s, previous: c}, nil
}

// MaxRecordSize returns the size of the largest record under p.
func MaxRecordSize(p *policy.Policy) int { return 1 + 4 + p.MaxAmendmentSize() + 4 + MaxSignedSize(p) }

// MarshalRecord returns the encoding of record k, which is from 1 to c.Len().
func (c *Chain) MarshalRecord(k int) []byte {
	c = c.Prefix(k)
	return appendBlock(appendBlock([]byte{recordV1}, c.policy.Amendment().Marshal()), c.window.Marshal())
}

// ExtendEncoded is Extend for an encoded record of at most MaxRecordSize bytes.
func (c *Chain) ExtendEncoded(record []byte) (*Chain, error) {
	s := cryptobyte.String(record)
	if _, err := readVersion(&s, "record of an amendment", recordV1); err != nil {
		return nil, err
	}
	var first, second []byte
	if !readBlock(&s, &first) || !readBlock(&s, &second) || !s.Empty() {
		return nil, errors.New("record of an amendment has the wrong length")
	}
	a, err := policy.ParseAmendment(first)
	if err != nil {
		return nil, err
	}
	signed, err := ParseSigned(c.policy, second)
	switch {
	case err != nil:
		return nil, err
	case !signed.IsBare():
		return nil, errors.New("the window in the record of an amendment is not bare")
	}
	return c.Extend(a, signed)
}

// Beyond returns, oldest first, the windows of c's records that are not in other.
func (c *Chain) Beyond(other *Chain) (windows []*Signed) {
	for ; c.window != nil && !other.policy.Extends(c.policy); c = c.previous {
		windows = append(windows, c.Window())
	}
	slices.Reverse(windows)
	return windows
}

// Newest returns c's policy if that is an amended form of p, and otherwise p. So
// what a reader already knows is never taken back.
func (c *Chain) Newest(p *policy.Policy) *policy.Policy {
	if c != nil && c.Len() > p.Revision() && c.policy.Extends(p) {
		return c.policy
	}
	return p
}

// appendTo appends all of c's records.
func (c *Chain) appendTo(b []byte) []byte {
	b = append(b, byte(c.Len()))
	for k := 1; k <= c.Len(); k++ {
		b = appendBlock(b, c.MarshalRecord(k))
	}
	return b
}

// readChain reads what appendTo wrote of a chain that is not empty, and checks it.
func readChain(p *policy.Policy, s *cryptobyte.String) (*Chain, error) {
	var count uint8
	if !s.ReadUint8(&count) || count == 0 {
		return nil, errors.New("view has no count of amendments")
	}
	c := NewChain(p)
	for range count {
		var record []byte
		if !readBlock(s, &record) {
			return nil, errors.New("view is cut short")
		}
		next, err := c.ExtendEncoded(record)
		if err != nil {
			return nil, fmt.Errorf("amendment %d: %w", c.Len()+1, err)
		}
		c = next
	}
	return c, nil
}
