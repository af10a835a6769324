package window

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// noteTypeMLDSA44 marks an ML-DSA-44 cosigner's key in C2SP tlog-cosignature.
const noteTypeMLDSA44 = 0x06

// Origin returns the first line of the log's checkpoints.
func Origin(p *policy.Policy) string { return mtc.NoteName(mtc.LogID(p.CAID)) }

// cosignedMessage returns the C2SP cosigned_message for the log as of w.
func (w *Window) cosignedMessage(p *policy.Policy, o *policy.Operator, timestamp uint64) []byte {
	name, origin := mtc.NoteName(o.CosignerID), Origin(p)
	m := []byte("subtree/v1\n\x00")
	m = append(append(m, byte(len(name))), name...)
	m = binary.BigEndian.AppendUint64(m, timestamp)
	m = append(append(m, byte(len(origin))), origin...)
	m = binary.BigEndian.AppendUint64(m, 0)
	m = binary.BigEndian.AppendUint64(m, w.Size)
	return append(m, w.Root[:]...)
}

// Checkpoint returns the log's C2SP checkpoint as of this window, as a note
// with each signer's cosignature. Every signer must be an operator of p.
func (s *Signed) Checkpoint(p *policy.Policy) []byte {
	note := fmt.Appendf(nil, "%s\n%d\n%s\n\n", Origin(p), s.Size, base64.StdEncoding.EncodeToString(s.Root[:]))
	for _, signature := range s.Signatures {
		o := p.Operator(signature.Operator)
		name := mtc.NoteName(o.CosignerID)
		keyID := sha256.Sum256(slices.Concat([]byte(name), []byte{'\n', noteTypeMLDSA44}, o.CosignKey.Bytes()))
		note = fmt.Appendf(note, "— %s %s\n", name, base64.StdEncoding.EncodeToString(slices.Concat(keyID[:4], signature.Checkpoint)))
	}
	return note
}
