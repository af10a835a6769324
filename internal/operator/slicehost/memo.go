package slicehost

import (
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// memoSize is some seconds' worth of signatures at any load.
const memoSize = 1 << 14

// A memo checks each signature by a peer key once. Every peer forwards a seal, with its door's
// signature and its endorsers', and the proposal has it again. A liar that floods the memo costs
// only those repeats.
type memo struct {
	message.SliceVerifier

	mu           sync.Mutex
	newer, older map[mtc.Hash]func() bool
}

func newMemo(v message.SliceVerifier) *memo {
	return &memo{SliceVerifier: v, newer: map[mtc.Hash]func() bool{}}
}

// Signed has those who ask at once wait for one check.
func (m *memo) Signed(p *policy.Policy, operator int, signed, signature []byte) bool {
	o := p.Operator(operator)
	if o == nil {
		return false
	}
	digest := sha256.Sum256(signed)
	name := sha256.Sum256(slices.Concat(o.PeerKey, digest[:], signature))
	m.mu.Lock()
	check := m.newer[name]
	if check == nil {
		check = m.older[name]
	}
	if check == nil {
		if len(m.newer) == memoSize {
			m.older, m.newer = m.newer, map[mtc.Hash]func() bool{}
		}
		// OnceValue lets go of the message once it has run.
		check = sync.OnceValue(func() bool { return m.SliceVerifier.Signed(p, operator, signed, signature) })
		m.newer[name] = check
	}
	m.mu.Unlock()
	return check()
}
