package slicesim

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"hash/crc32"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// Real signatures would be nearly all of a run's cost. These have the same sizes and are
// bound to signer and message, and no simulated liar forges one. A window that names an
// amendment is truly signed, since the chain checks for itself.

// sign returns a signature of some size, by an operator's keys.
func sign(o *policy.Operator, message []byte, size int) []byte {
	signature := make([]byte, size)
	binary.BigEndian.PutUint32(signature, crc32.Update(crc32.ChecksumIEEE(o.PeerKey), crc32.IEEETable, message))
	return signature
}

// signerOf returns the signer with an operator's peer key in p.
func signerOf(p *policy.Policy, operator int) func([]byte) []byte {
	return func(message []byte) []byte { return sign(p.Latest(operator), message, ed25519.SignatureSize) }
}

type verifier struct {
	run *run
	// checked has the true signatures that have been verified.
	checked map[checkedSignature]bool
}

type checkedSignature struct {
	head     mtc.Hash
	operator int
	sum      uint32
}

func newVerifier(r *run) *verifier { return &verifier{r, map[checkedSignature]bool{}} }

func (*verifier) Signed(p *policy.Policy, operator int, message, signature []byte) bool {
	o := p.Operator(operator)
	return o != nil && bytes.HasPrefix(signature, sign(o, message, 4))
}

func (v *verifier) Cosigned(p *policy.Policy, w *window.Window, s window.Signature) bool {
	return w.Slice() != nil && v.CosignedSlice(p, w.Slice(), s)
}

func (v *verifier) CosignedSlice(p *policy.Policy, head *window.Slice, s window.Signature) bool {
	hash := head.Hash()
	if !v.run.trulySigns(head) {
		return v.Signed(p.At(head.Batch), s.Operator, hash[:], s.Window)
	}
	key := checkedSignature{hash, s.Operator, crc32.ChecksumIEEE(s.Append(nil))}
	if !v.checked[key] {
		v.checked[key] = s.VerifySlice(p, head) == nil
	}
	return v.checked[key]
}

func (r *run) trulySigns(head *window.Slice) bool {
	return r.trueKeys || head.Closes() && head.Amendment != (mtc.Hash{})
}

// cosign signs a head, with the keys that an operator has for its batch.
func (r *run) cosign(p *policy.Policy, head *window.Slice, operator int, now time.Time) (window.Signature, error) {
	inForce, hash := p.At(head.Batch), head.Hash()
	if r.trulySigns(head) {
		return window.SignSlice(p, head, operator, policytest.KeysIn(inForce, operator).Cosign, now)
	}
	return window.ParseSliceSignature(append([]byte{byte(operator)}, sign(inForce.Latest(operator), hash[:], head.SignatureSize(p)-1)...))
}

// A keyring is a process's [slicer.Keys].
type keyring struct {
	*verifier
	process *process
}

func (k keyring) Serves(p *policy.Policy) bool {
	return p.Members().Has(k.process.number) && p.Revision() >= k.process.keysFrom
}

func (k keyring) Sign(p *policy.Policy, message []byte) ([]byte, error) {
	if k.process.honest() && !k.Serves(p) {
		k.run.violate("in force", "operator %d signs under revision %d, for which it has no keys", k.process.number, p.Revision())
	}
	return signerOf(p, k.process.number)(message), nil
}
