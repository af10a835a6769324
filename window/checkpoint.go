package window

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// noteTypeMLDSA44 marks an ML-DSA-44 cosigner's key in C2SP tlog-cosignature.
	noteTypeMLDSA44 = 0x06
	keyIDSize       = 4
)

// Origin returns the first line of the log's checkpoints.
func Origin(p *policy.Policy) string { return mtc.NoteName(mtc.LogID(p.CAID)) }

// Checkpoint returns the log's C2SP checkpoint as of this window, as a note
// with each signer's cosignature. Every signer must be in force for it.
func (s *Signed) Checkpoint(p *policy.Policy) []byte {
	return checkpoint(s.Under(p), s.log(), s.Signatures)
}

func checkpoint(inForce *policy.Policy, log mtc.Subtree, signatures []Signature) []byte {
	note := noteText(inForce, log)
	for _, signature := range signatures {
		note = appendNoteLine(note, inForce.Operator(signature.Operator), signature.Checkpoint)
	}
	return note
}

func noteText(p *policy.Policy, log mtc.Subtree) []byte {
	return fmt.Appendf(nil, "%s\n%d\n%s\n\n", Origin(p), log.End, base64.StdEncoding.EncodeToString(log.Hash[:]))
}

func appendNoteLine(note []byte, o *policy.Operator, signature []byte) []byte {
	name, id, _ := noteKey(o)
	return fmt.Appendf(note, "— %s %s\n", name, base64.StdEncoding.EncodeToString(slices.Concat(id, signature)))
}

// VerifierKey returns an operator's cosigning key as a C2SP vkey, the form in
// which stock log tools take it.
func VerifierKey(o *policy.Operator) string {
	name, id, key := noteKey(o)
	return fmt.Sprintf("%s+%x+%s", name, id, base64.StdEncoding.EncodeToString(key))
}

func noteKey(o *policy.Operator) (name string, id, key []byte) {
	name, key = mtc.NoteName(o.CosignerID), append([]byte{noteTypeMLDSA44}, o.CosignKey.Bytes()...)
	hash := sha256.Sum256(append([]byte(name+"\n"), key...))
	return name, hash[:keyIDSize], key
}

// VerifyCheckpoint returns the log's size and root, if note is a checkpoint as
// [Signed.Checkpoint] writes it, with valid cosignatures from a quorum, in any
// order. As C2SP signed-note requires, it ignores signatures by other keys, such
// as witnesses', and refuses a bad one by an operator's key. A checkpoint names
// no batch, so the operators are those of p itself.
func VerifyCheckpoint(p *policy.Policy, note []byte) (size uint64, root mtc.Hash, err error) {
	text, signatures, _ := strings.Cut(string(note), "\n\n")
	fields := strings.Split(text, "\n")
	if len(fields) != 3 || !strings.HasSuffix(signatures, "\n") {
		return 0, root, errors.New("checkpoint is cut short or malformed")
	}
	// What fails to parse will differ from its encoding, below.
	var log mtc.Subtree
	log.End, _ = strconv.ParseUint(fields[1], 10, 64)
	hash, _ := base64.StdEncoding.DecodeString(fields[2])
	copy(log.Hash[:], hash)
	if !bytes.HasPrefix(note, noteText(p, log)) {
		return 0, root, errors.New("checkpoint is malformed, or of another log")
	}

	operators := map[string]*policy.Operator{} // by name and key ID
	for i := range p.Operators {
		name, id, _ := noteKey(&p.Operators[i])
		operators[name+" "+string(id)] = &p.Operators[i]
	}
	var signers policy.Set
	for line := range strings.Lines(signatures) {
		rest, marked := strings.CutPrefix(strings.TrimSuffix(line, "\n"), "— ")
		name, encoded, _ := strings.Cut(rest, " ")
		signature, err := base64.StdEncoding.DecodeString(encoded)
		if !marked || name == "" || err != nil || len(signature) <= keyIDSize {
			return 0, root, errors.New("checkpoint has a malformed signature line")
		}
		o := operators[name+" "+string(signature[:keyIDSize])]
		if o == nil {
			continue
		}
		if !cosignedBy(p, o, log, signature[keyIDSize:]) {
			return 0, root, fmt.Errorf("operator %d's cosignature on the checkpoint is invalid", o.Number)
		}
		signers = signers.With(o.Number)
	}
	if signers.Len() < p.Quorum {
		return 0, root, fmt.Errorf("checkpoint has %w: %d, want %d", ErrNoQuorum, signers.Len(), p.Quorum)
	}
	return log.End, log.Hash, nil
}
