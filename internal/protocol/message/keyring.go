package message

import (
	"crypto"
	"crypto/ed25519"
	"fmt"
	"time"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A Verifier checks operators' signatures. It is safe for concurrent use.
type Verifier interface {
	// Signed checks a signature by the peer key that an operator has in p.
	Signed(p *policy.Policy, operator int, message, signature []byte) bool
	// Cosigned checks a signature on a window, under the policy in force for that.
	Cosigned(p *policy.Policy, w *window.Window, s window.Signature) bool
}

// A SliceVerifier also checks a signature on a slice's head, under the policy in force for that.
type SliceVerifier interface {
	Verifier
	CosignedSlice(p *policy.Policy, head *window.Slice, s window.Signature) bool
}

func (verifier) CosignedSlice(p *policy.Policy, head *window.Slice, s window.Signature) bool {
	return s.VerifySlice(p, head) == nil
}

// A Keyring also signs, as one operator, with whichever of its keys a policy lists.
type Keyring interface {
	Verifier
	// Serves reports whether p lists the operator, with keys that are on the ring.
	Serves(p *policy.Policy) bool
	Sign(p *policy.Policy, message []byte) ([]byte, error)
	// Cosign signs a window of any format.
	Cosign(p *policy.Policy, w *window.Window, now time.Time) (window.Signature, error)
	SignSlice(p *policy.Policy, head *window.Slice, now time.Time) (window.Signature, error)
}

// Keys are an operator's two keys, wherever they are kept.
type Keys interface {
	Signers() (peer, cosign crypto.Signer)
}

// NewVerifier returns the Verifier of real signatures.
func NewVerifier() SliceVerifier { return verifier{} }

// NewKeyring returns the Keyring of operator self. It has more than one pair of
// keys while an amendment replaces them.
func NewKeyring(self int, keys ...Keys) Keyring {
	ring := keyring{self: self}
	for _, k := range keys {
		peer, cosign := k.Signers()
		ring.pairs = append(ring.pairs, pair{peer, cosign, peer.Public().(ed25519.PublicKey), cosign.Public().(*mldsa44.PublicKey)})
	}
	return ring
}

type verifier struct{}

func (verifier) Signed(p *policy.Policy, operator int, message, signature []byte) bool {
	o := p.Operator(operator)
	return o != nil && ed25519.Verify(o.PeerKey, message, signature)
}

func (verifier) Cosigned(p *policy.Policy, w *window.Window, s window.Signature) bool {
	return s.Verify(p, w) == nil
}

type keyring struct {
	verifier
	self  int
	pairs []pair
}

type pair struct {
	peer, cosign crypto.Signer
	peerKey      ed25519.PublicKey
	cosignKey    *mldsa44.PublicKey
}

func (k keyring) pairIn(p *policy.Policy) (pair, error) {
	for _, pair := range k.pairs {
		if o := p.Operator(k.self); o != nil && o.PeerKey.Equal(pair.peerKey) && o.CosignKey.Equal(pair.cosignKey) {
			return pair, nil
		}
	}
	return pair{}, fmt.Errorf("the policy in force from batch %d does not list operator %d with these keys", p.First(), k.self)
}

func (k keyring) Serves(p *policy.Policy) bool {
	_, err := k.pairIn(p)
	return err == nil
}

func (k keyring) Sign(p *policy.Policy, message []byte) ([]byte, error) {
	pair, err := k.pairIn(p)
	if err != nil {
		return nil, err
	}
	return pair.peer.Sign(nil, message, crypto.Hash(0))
}

func (k keyring) Cosign(p *policy.Policy, w *window.Window, now time.Time) (window.Signature, error) {
	pair, err := k.pairIn(w.Under(p))
	if err != nil {
		return window.Signature{}, err
	}
	return window.Sign(p, w, k.self, pair.cosign, now)
}

func (k keyring) SignSlice(p *policy.Policy, head *window.Slice, now time.Time) (window.Signature, error) {
	pair, err := k.pairIn(p.At(head.Batch))
	if err != nil {
		return window.Signature{}, err
	}
	return window.SignSlice(p, head, k.self, pair.cosign, now)
}
