package sim

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"hash/crc32"
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// Real signatures would be nearly all of a run's cost. These have the same sizes
// and are bound to signer and message, and no simulated liar forges one.

type verifier struct{}

func seal(operator int, message []byte) uint32 {
	return crc32.Update(uint32(operator), crc32.IEEETable, message)
}

func (verifier) Signed(operator int, message, signature []byte) bool {
	return binary.BigEndian.Uint32(signature) == seal(operator, message)
}

func (v verifier) Cosigned(w *window.Window, s window.Signature) bool {
	hash := w.Hash()
	return v.Signed(s.Operator, hash[:], s.Window)
}

type keyring struct {
	verifier
	process *process
}

func (k keyring) Sign(message []byte) ([]byte, error) {
	return k.sign(message, ed25519.SignatureSize), nil
}

func (k keyring) Cosign(w *window.Window, now time.Time) (window.Signature, error) {
	k.process.run.auditCosign(k.process, w, now)
	hash := w.Hash()
	return window.ParseSignature(append([]byte{byte(k.process.number)}, k.sign(hash[:], w.SignatureSize()-1)...))
}

func (k keyring) sign(message []byte, size int) []byte {
	signature := make([]byte, size)
	binary.BigEndian.PutUint32(signature, seal(k.process.number, message))
	return signature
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
