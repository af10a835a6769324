package sim

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"hash/crc32"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// Real signatures would be nearly all of a run's cost. These have the same sizes
// and are bound to signer and message, and no simulated liar forges one. Only a
// window that names an amendment is truly signed, since the chain checks for itself.

type verifier struct{}

// sign returns a signature of some size, by an operator's keys.
func sign(o *policy.Operator, message []byte, size int) []byte {
	signature := make([]byte, size)
	binary.BigEndian.PutUint32(signature, crc32.Update(crc32.ChecksumIEEE(o.PeerKey), crc32.IEEETable, message))
	return signature
}

func (verifier) Signed(p *policy.Policy, operator int, message, signature []byte) bool {
	o := p.Operator(operator)
	return o != nil && bytes.HasPrefix(signature, sign(o, message, 4))
}

func (v verifier) Cosigned(p *policy.Policy, w *window.Window, s window.Signature) bool {
	if w.Amendment != (mtc.Hash{}) {
		return s.Verify(p, w) == nil
	}
	hash := w.Hash()
	return v.Signed(p.At(w.Number), s.Operator, hash[:], s.Window)
}

type keyring struct {
	verifier
	process *process
}

func (k keyring) Serves(p *policy.Policy) bool {
	return p.Members().Has(k.process.number) && p.Revision() >= k.process.keysFrom
}

func (k keyring) Sign(p *policy.Policy, message []byte) ([]byte, error) {
	return sign(p.Latest(k.process.number), message, ed25519.SignatureSize), nil
}

func (k keyring) Cosign(p *policy.Policy, w *window.Window, now time.Time) (window.Signature, error) {
	k.process.run.auditCosign(k.process, w, now)
	number, inForce, hash := k.process.number, p.At(w.Number), w.Hash()
	if w.Amendment != (mtc.Hash{}) {
		return window.Sign(p, w, number, policytest.KeysIn(inForce, number).Cosign, now)
	}
	return window.ParseSignature(append([]byte{byte(number)}, sign(inForce.Operator(number), hash[:], w.SignatureSize()-1)...))
}

// proofOf returns a simulated owner's proof.
func proofOf(id request.ID) []byte { return id[len(id)-8:] }

// prove also takes real proofs, which package liar puts on its forgeries.
func prove(p *policy.Policy, requests []*request.Request, ids []request.ID) {
	real := request.NewVerifier(p)
	for i, r := range requests {
		if r != nil && !bytes.Equal(r.Proof, proofOf(ids[i])) && real.Verify(r, ids[i]) != nil {
			requests[i] = nil
		}
	}
}
