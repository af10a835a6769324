package request

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"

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

func parseApprovals(b []byte) (approvals, error) {
	a, last := approvals{}, 0
	for one := range slices.Chunk(b, 1+mldsa44.SignatureSize) {
		operator := int(one[0])
		if len(one) <= mldsa44.SignatureSize || operator <= last || operator > policy.MaxOperator {
			return nil, errors.New("an approval is cut short, repeated or out of order")
		}
		a[operator], last = one[1:], operator
	}
	return a, nil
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
