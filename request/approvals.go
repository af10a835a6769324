package request

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"
	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/policy"
)

// approvals are ML-DSA-44 signatures, by operator.
type approvals map[int][]byte

func (a approvals) with(more approvals) approvals {
	all := approvals{}
	maps.Copy(all, a)
	maps.Copy(all, more)
	return all
}

func (a approvals) append(dst []byte) []byte {
	for _, operator := range slices.Sorted(maps.Keys(a)) {
		dst = append(append(dst, byte(operator)), a[operator]...)
	}
	return dst
}

// appendReason appends nothing for "". What it appends begins with a byte that is no operator's number.
func appendReason(dst []byte, reason string) []byte {
	if reason == "" {
		return dst
	}
	return append(append(dst, 0, byte(len(reason))), reason...)
}

// parseApprovals also reads the reason that may come first.
func parseApprovals(b []byte) (_ approvals, reason string, _ error) {
	if s := cryptobyte.String(b); len(b) > 0 && b[0] == 0 {
		var text cryptobyte.String
		if !s.Skip(1) || !s.ReadUint8LengthPrefixed(&text) || len(text) == 0 || len(text) > MaxReason {
			return nil, "", errors.New("the decision's reason is empty, too long or cut short")
		}
		reason, b = string(text), s
	}
	a, last := approvals{}, 0
	for one := range slices.Chunk(b, 1+mldsa44.SignatureSize) {
		operator := int(one[0])
		if len(one) <= mldsa44.SignatureSize || operator <= last || operator > policy.MaxOperator {
			return nil, "", errors.New("an approval is cut short, repeated or out of order")
		}
		a[operator], last = one[1:], operator
	}
	return a, reason, nil
}

func (a approvals) valid(p *policy.Policy, message []byte) (set policy.Set) {
	for operator, signature := range a {
		if o := p.Operator(operator); o != nil && mldsa44.Verify(o.CosignKey, message, nil, signature) {
			set = set.With(operator)
		}
	}
	return set
}

func (a approvals) verify(p *policy.Policy, message []byte) error {
	if count := a.valid(p, message).Len(); count < p.Quorum {
		return fmt.Errorf("%w: %d of those in force have, and %d must", ErrUnapproved, count, p.Quorum)
	}
	return nil
}
