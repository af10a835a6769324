package window_test

import (
	"encoding/hex"
	"testing"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"

	"github.com/lantern-trust/lantern/internal/policytest"
	"github.com/lantern-trust/lantern/policy"
)

// These values were computed from docs/formats.md without this module's code.
// If one changes, every stored window and certificate is void.
func TestDocumentedEncodings(t *testing.T) {
	const (
		policyHash = "1f06a6bd610e4677178409f4220ad1adeb7cb343c24689e8ad0e777ba02e0994"
		leafHash   = "a92d8fa09b447fd3f456343356b5e4a51462a07969af38296836db2f22fdb0a6"
		windowHash = "4cd2b73226ab84faae3fdb50e2df195d1ceb1e1cf4c3d6a00229ba3a3750fb4d"
	)
	ca := policytest.NewCA(policy.Policy{})
	zeroKey := append([]byte("\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21"), make([]byte, 33)...)
	ca.Issue(policytest.Subject{Key: zeroKey, Names: []string{"example.test"}, Validators: 0b111110})
	if w := ca.Window; w.Policy.String() != policyHash || w.Root.String() != leafHash || w.Hash().String() != windowHash {
		t.Errorf("policy %v, leaf %v, window %v", w.Policy, w.Root, w.Hash())
	}

	body, err := hex.DecodeString(policyHash + "0000000000000000" + windowHash)
	message := append([]byte("lantern/v1 window signature\x00"), body...)
	if err != nil || !mldsa44.Verify(ca.Policy.Operator(1).CosignKey, message, nil, ca.Sign(1).Signatures[0].Window) {
		t.Errorf("the window signature is not over %x: %v", message, err)
	}
}
