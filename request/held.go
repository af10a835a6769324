package request

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// MaxHoldParcels is the most parcels that one hold can list.
const MaxHoldParcels = 1<<16 - 1

// A Hold is an operator's signed promise that it has some parcels on disk and
// will name them in its report for a batch. It is the head of a record in the
// operator's lane, so the promise and the record cost one signature.
type Hold struct {
	Operator  int
	Batch     uint64
	Parcels   []mtc.Hash // at most MaxHoldParcels
	Rest      mtc.Hash   // hashes the remainder of the lane record
	Signature []byte     // Ed25519, by the operator's peer key, on Message
}

// Message returns the bytes that the operator signs. They name the policy in force
// for the batch, so holds made under two policies never add up to a receipt.
func (h *Hold) Message(p *policy.Policy) []byte {
	if p = p.At(h.Batch); p.Revision() > 0 {
		inForce := p.RevisionHash()
		return p.Message("amended lane", h.appendUnsigned(inForce[:]))
	}
	return p.Message("lane", h.appendUnsigned(nil))
}

// Verify checks the hold's signature.
func (h *Hold) Verify(p *policy.Policy) error {
	op := p.At(h.Batch).Operator(h.Operator)
	if op == nil {
		return fmt.Errorf("hold is from operator %d, which the policy does not list", h.Operator)
	}
	if len(h.Parcels) > MaxHoldParcels || !ed25519.Verify(op.PeerKey, h.Message(p), h.Signature) {
		return fmt.Errorf("hold from operator %d has a bad signature", h.Operator)
	}
	return nil
}

// Append appends the hold's encoding, with its signature, to dst.
func (h *Hold) Append(dst []byte) []byte { return append(h.appendUnsigned(dst), h.Signature...) }

func (h *Hold) appendUnsigned(dst []byte) []byte {
	dst = slices.Grow(dst, 12+(len(h.Parcels)+1)*len(h.Rest)+ed25519.SignatureSize)
	dst = binary.BigEndian.AppendUint64(append(dst, version, byte(h.Operator)), h.Batch)
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(h.Parcels)))
	return append(appendHashes(dst, h.Parcels), h.Rest[:]...)
}

// ParseHold decodes what [Hold.Append] writes, which is at most 2.1 MB. It does
// not check the signature, which aliases b.
func ParseHold(b []byte) (Hold, error) {
	var (
		s           = cryptobyte.String(b)
		h           Hold
		v, operator uint8
		count       uint16
		parcels     []byte
	)
	if s.ReadUint8(&v) && v != version {
		return Hold{}, fmt.Errorf("hold has version %d, not %d", v, version)
	}
	if !s.ReadUint8(&operator) || !s.ReadUint64(&h.Batch) || !s.ReadUint16(&count) ||
		!s.ReadBytes(&parcels, int(count)*len(h.Rest)) || !s.CopyBytes(h.Rest[:]) ||
		!s.ReadBytes(&h.Signature, ed25519.SignatureSize) || !s.Empty() {
		return Hold{}, errors.New("hold has the wrong length")
	}
	h.Operator, h.Parcels = int(operator), splitHashes(make([]mtc.Hash, 0, count), parcels)
	return h, nil
}

// MarshalText returns the hold's encoding in base64.
func (h Hold) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, h.Append(nil)), nil
}

// UnmarshalText reads what MarshalText writes.
func (h *Hold) UnmarshalText(text []byte) error {
	b, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("hold: %w", err)
	}
	*h, err = ParseHold(b)
	return err
}

// ParcelName returns the name of a parcel of count requests. root is the
// Merkle root over the leaf hashes of their IDs, which lets a receipt show one
// request alone; digest is the SHA-256 of the parcel's bytes.
func ParcelName(p *policy.Policy, count int, root, digest mtc.Hash) mtc.Hash {
	body := binary.BigEndian.AppendUint32(make([]byte, 0, 68), uint32(count))
	return sha256.Sum256(p.Message("parcel", append(append(body, root[:]...), digest[:]...)))
}

// A HeldReceipt shows that a quorum of operators hold a request on disk. It
// promises an outcome in a batch no later than Batch+1.
type HeldReceipt struct {
	Batch  uint64     `json:"batch"`
	Digest mtc.Hash   `json:"digest"` // of the parcel that carries the request
	Count  int        `json:"count"`  // requests in that parcel
	Index  int        `json:"index"`  // the request's place among them
	Path   []mtc.Hash `json:"path"`   // from the request's ID to the parcel's root
	Holds  []Hold     `json:"holds"`
}

// Verify checks that r is a receipt for the request id: a quorum of distinct
// operators hold its parcel in a batch in which the request counts.
func (r *HeldReceipt) Verify(p *policy.Policy, id ID) error {
	return r.verify(p, id, func(h *Hold) error { return h.Verify(p) })
}

func (r *HeldReceipt) verify(p *policy.Policy, id ID, verifyHold func(*Hold) error) error {
	if t := id.Batch(); !id.CountsIn(p, r.Batch) {
		return fmt.Errorf("receipt is for batch %d, not one from %d to %d", r.Batch, t, t+p.At(t).Lifetime-1)
	}
	if r.Index < 0 || r.Index >= r.Count || r.Count != int(uint32(r.Count)) {
		return fmt.Errorf("receipt places the request at %d of %d", r.Index, r.Count)
	}
	root, err := mtc.EvaluateProof(mtc.LeafHash(id[:]), uint64(r.Index), uint64(r.Count), r.Path)
	if err != nil {
		return fmt.Errorf("receipt's path: %w", err)
	}
	parcel := ParcelName(p, r.Count, root, r.Digest)

	var holders policy.Set
	for i := range r.Holds {
		h := &r.Holds[i]
		if h.Batch != r.Batch || !slices.Contains(h.Parcels, parcel) {
			return fmt.Errorf("hold from operator %d is not for this request in batch %d", h.Operator, r.Batch)
		}
		if err := verifyHold(h); err != nil {
			return err
		}
		if holders.Has(h.Operator) {
			return fmt.Errorf("receipt has two holds from operator %d", h.Operator)
		}
		holders = holders.With(h.Operator)
	}
	if holders.Len() < p.Quorum {
		return fmt.Errorf("receipt has holds from %d operators, and needs %d", holders.Len(), p.Quorum)
	}
	return nil
}

// rememberedHolds bounds a ReceiptVerifier's memory. A hold recurs only among
// requests sent within moments of each other, so forgetting all is cheap.
const rememberedHolds = 1 << 14

// A ReceiptVerifier checks receipts as [HeldReceipt.Verify] does, but remembers
// good holds, which requests that travelled together share. It is safe for
// concurrent use.
type ReceiptVerifier struct {
	policy *policy.Policy

	mu   sync.Mutex
	good map[mtc.Hash]bool // by the hash of the encoded hold
}

// NewReceiptVerifier returns a ReceiptVerifier for policy p.
func NewReceiptVerifier(p *policy.Policy) *ReceiptVerifier {
	return &ReceiptVerifier{policy: p, good: make(map[mtc.Hash]bool)}
}

// Verify checks that r is a receipt for the request id.
func (v *ReceiptVerifier) Verify(r *HeldReceipt, id ID) error {
	return r.verify(v.policy, id, v.verifyHold)
}

func (v *ReceiptVerifier) verifyHold(h *Hold) error {
	key := sha256.Sum256(h.Append(nil))
	v.mu.Lock()
	good := v.good[key]
	v.mu.Unlock()
	// The encoding has only the low byte of the operator's number.
	if good && v.policy.At(h.Batch).Operator(h.Operator) != nil {
		return nil
	}
	if err := h.Verify(v.policy); err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.good) >= rememberedHolds {
		clear(v.good)
	}
	v.good[key] = true
	return nil
}
