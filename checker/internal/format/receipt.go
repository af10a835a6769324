package format

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// A Receipt is a quorum's word that it holds a request on disk.
type Receipt struct {
	Batch, Count, Index uint64
	Digest              Hash
	Path                []Hash
	Holds               [][]byte
}

// A ReceiptVerifier checks receipts. Many share a hold, so it remembers the
// holds that verified. It is safe for concurrent use.
type ReceiptVerifier struct {
	Policy   *Policy
	verified sync.Map // of the hashes of holds
}

// Verify checks that r is a receipt for id, and returns who signed it.
func (v *ReceiptVerifier) Verify(r *Receipt, id ID) (holders Set, err error) {
	p := v.Policy
	if t := id.FirstBatch(); r.Batch < t || r.Batch >= t+p.Lifetime(t) {
		return 0, fmt.Errorf("batch %d is outside the request's lifetime", r.Batch)
	}
	root, err := climb(Leaf(id[:]), r.Index, r.Count, r.Path)
	if err != nil {
		return 0, err
	}
	parcel := Sum(p.message("parcel", be(4, r.Count), root[:], r.Digest[:]))
	for _, hold := range r.Holds {
		operator, err := v.verifyHold(hold, r.Batch, parcel)
		if err != nil {
			return 0, err
		}
		holders |= SetOf(operator)
	}
	if holders.Len() != len(r.Holds) || holders.Len() < p.Quorum {
		return 0, fmt.Errorf("it has %d holds, by operators %v", len(r.Holds), holders)
	}
	return holders, nil
}

func (v *ReceiptVerifier) verifyHold(hold []byte, batch uint64, parcel Hash) (int, error) {
	r := reader{rest: hold}
	r.require(r.uint(1) == 1)
	operator, held := int(r.uint(1)), r.uint(8)
	var parcels []Hash
	for n := r.uint(2); n > 0 && !r.failed; n-- {
		parcels = append(parcels, r.hash())
	}
	r.hash() // the rest of the lane record
	signature := r.take(ed25519.SignatureSize)
	inForce := v.Policy.at(batch)
	if r.end() != nil || !inForce.members.Has(operator) {
		return 0, errors.New("a hold is malformed, or is not by an operator")
	}
	if held != batch || !slices.Contains(parcels, parcel) {
		return 0, fmt.Errorf("operator %d's hold is for another batch or parcel", operator)
	}
	sum := Sum(hold)
	if _, ok := v.verified.Load(sum); !ok {
		unsigned := hold[:len(hold)-len(signature)]
		signed := v.Policy.message("lane", unsigned)
		if inForce.hash != v.Policy.Hash {
			signed = v.Policy.message("amended lane", inForce.hash[:], unsigned)
		}
		if !ed25519.Verify(inForce.operators[operator].peerKey, signed, signature) {
			return 0, fmt.Errorf("operator %d's hold does not verify", operator)
		}
		v.verified.Store(sum, nil)
	}
	return operator, nil
}
