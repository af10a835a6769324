package slicehost

import (
	"fmt"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

type counter struct {
	message.SliceVerifier
	checks int
}

func (c *counter) Signed(p *policy.Policy, operator int, signed, signature []byte) bool {
	c.checks++
	return c.SliceVerifier.Signed(p, operator, signed, signature)
}

func TestAMemoVouchesOnlyForTheSameKeyMessageAndSignature(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	rotated, err := policytest.Amendment(p, policytest.Rotate(1)).Preview(p)
	if err != nil {
		t.Fatal(err)
	}
	c := &counter{SliceVerifier: message.NewVerifier()}
	m, text := newMemo(c), []byte("a seal")
	signature := sealtest.Signer(p, 1)(text)
	for range 3 {
		if !m.Signed(p, 1, text, signature) || c.checks != 1 {
			t.Fatalf("a good signature was refused, or checked %d times", c.checks)
		}
	}
	if m.Signed(p, 2, text, signature) || m.Signed(p, 9, text, signature) || m.Signed(rotated, 1, text, signature) ||
		m.Signed(p, 1, text[1:], signature) || m.Signed(p, 1, text, sealtest.Unsigned(text)) {
		t.Error("a signature passed for another")
	}
	for i := range 3 * memoSize {
		m.Signed(p, 1, fmt.Append(nil, i), nil)
	}
	if before := c.checks; !m.Signed(p, 1, text, signature) || c.checks == before {
		t.Error("it holds every signature for ever")
	}
}

func afterOneSlice() *policytest.CA {
	ca := policytest.NewCA(policy.Policy{Instant: true})
	ca.Format = window.Format3
	r := sealtest.Item(ca.Policy, 1, 0).Request
	ca.Slice(policytest.Subject{Key: r.Key, Names: r.Names, Validators: ca.Policy.Members()})
	return ca
}

func TestAMemoVouchesOnlyForTheSameHeadAndSigner(t *testing.T) {
	ca := afterOneSlice()
	m, signed := newMemo(message.NewVerifier()), ca.SignSlice(1)
	other, stolen := *signed.Slice, signed.Signatures[0]
	other.Number, stolen.Operator = 2, 2
	if !m.CosignedSlice(ca.Policy, signed.Slice, signed.Signatures[0]) {
		t.Error("a good signature was refused")
	}
	if m.CosignedSlice(ca.Policy, &other, signed.Signatures[0]) || m.CosignedSlice(ca.Policy, signed.Slice, stolen) {
		t.Error("a signature passed for another")
	}
}
