package message

import (
	"crypto"
	"crypto/ed25519"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A Verifier checks operators' signatures. It is safe for concurrent use.
type Verifier interface {
	// Signed checks a signature by an operator's peer key.
	Signed(operator int, message, signature []byte) bool
	// Cosigned checks a signature on a window.
	Cosigned(w *window.Window, s window.Signature) bool
}

// A Keyring also signs, as one operator.
type Keyring interface {
	Verifier
	Sign(message []byte) ([]byte, error)
	Cosign(w *window.Window, now time.Time) (window.Signature, error)
}

// NewVerifier returns the Verifier of a policy's keys.
func NewVerifier(p *policy.Policy) Verifier { return verifier{p} }

// NewKeyring returns the Keyring of operator self.
func NewKeyring(p *policy.Policy, self int, k *keys.Keys) Keyring {
	return keyring{verifier{p}, self, k}
}

type verifier struct{ policy *policy.Policy }

func (v verifier) Signed(operator int, message, signature []byte) bool {
	return ed25519.Verify(v.policy.Operator(operator).PeerKey, message, signature)
}

func (v verifier) Cosigned(w *window.Window, s window.Signature) bool {
	return s.Verify(v.policy, w) == nil
}

type keyring struct {
	verifier
	self int
	keys *keys.Keys
}

func (k keyring) Sign(message []byte) ([]byte, error) {
	return k.keys.Peer.Sign(nil, message, crypto.Hash(0))
}

func (k keyring) Cosign(w *window.Window, now time.Time) (window.Signature, error) {
	return window.Sign(k.policy, w, k.self, k.keys.Cosign, now)
}
