package slicehost

import (
	"crypto/sha256"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// memoSize is some seconds' worth of signatures at any load.
const memoSize = 1 << 14

// A memo checks each signature once. Every peer forwards a seal, with its door's
// signature and its endorsers', and the proposal has it again. A liar that floods the memo costs
// only those repeats.
type memo struct {
	message.SliceVerifier
	checks *lru.Cache[mtc.Hash, func() bool]
}

func newMemo(v message.SliceVerifier) *memo {
	checks, _ := lru.New[mtc.Hash, func() bool](memoSize) // It fails only for a size below 1.
	return &memo{v, checks}
}

// once has those who ask at once wait for one check. OnceValue lets go of the message when that has run.
func (m *memo) once(check func() bool, name ...[]byte) bool {
	check = sync.OnceValue(check)
	if earlier, ok, _ := m.checks.PeekOrAdd(sha256.Sum256(slices.Concat(name...)), check); ok {
		return earlier()
	}
	return check()
}

func (m *memo) Signed(p *policy.Policy, operator int, signed, signature []byte) bool {
	return m.signed(p.Operator(operator), signed, signature, func() bool { return m.SliceVerifier.Signed(p, operator, signed, signature) })
}

func (m *memo) signed(by *policy.Operator, signed, signature []byte, check func() bool) bool {
	digest := sha256.Sum256(signed)
	return by != nil && m.once(check, []byte{0}, by.PeerKey, digest[:], signature)
}

func (m *memo) CosignedSlice(p *policy.Policy, head *window.Slice, s window.Signature) bool {
	known, signed := p.RevisionHash(), window.SignedSlice{Slice: head, Signatures: []window.Signature{s}}
	return m.once(func() bool { return m.SliceVerifier.CosignedSlice(p, head, s) }, []byte{1}, known[:], signed.Marshal())
}

// memoKeys are keys whose checks, which the slicer makes on its loop, go by the memo.
type memoKeys struct {
	message.Keyring
	memo *memo
	self int
}

// Sign notes the signature as good, since it comes back in seals and quorums.
func (k memoKeys) Sign(p *policy.Policy, signed []byte) ([]byte, error) {
	signature, err := k.Keyring.Sign(p, signed)
	if err == nil {
		k.memo.signed(p.Operator(k.self), signed, signature, func() bool { return true })
	}
	return signature, err
}

func (k memoKeys) Signed(p *policy.Policy, operator int, signed, signature []byte) bool {
	return k.memo.Signed(p, operator, signed, signature)
}
