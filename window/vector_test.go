package window_test

import (
	"encoding/hex"
	"testing"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// These values were computed from docs/reference/formats.md without this module's code.
// If one changes, every stored window and certificate is void.
func TestDocumentedEncodings(t *testing.T) {
	const (
		policyHash = "1f06a6bd610e4677178409f4220ad1adeb7cb343c24689e8ad0e777ba02e0994"
		leafHash   = "29e00c46b4abfc07775e7a9d19334bbdb0a27357d974523e818cc64f0c2ad2a8"
		windowHash = "cc4ca3e7add01b3a60e926b448a64294f39498c2ba82e7dd98f931c6afdd9907"
	)
	ca := policytest.NewCA(policy.Policy{})
	ca.Format = window.Format1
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
