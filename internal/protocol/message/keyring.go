package message

import (
	"crypto"
	"crypto/ed25519"
	"time"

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

// Keys are an operator's two keys, wherever they are kept.
type Keys interface {
	Signers() (peer, cosign crypto.Signer)
}

// NewVerifier returns the Verifier of a policy's keys.
func NewVerifier(p *policy.Policy) Verifier { return verifier{p} }

// NewKeyring returns the Keyring of operator self.
func NewKeyring(p *policy.Policy, self int, keys Keys) Keyring {
	peer, cosign := keys.Signers()
	return keyring{verifier{p}, self, peer, cosign}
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
	self         int
	peer, cosign crypto.Signer
}

func (k keyring) Sign(message []byte) ([]byte, error) {
	return k.peer.Sign(nil, message, crypto.Hash(0))
}

func (k keyring) Cosign(w *window.Window, now time.Time) (window.Signature, error) {
	return window.Sign(k.policy, w, k.self, k.cosign, now)
}
