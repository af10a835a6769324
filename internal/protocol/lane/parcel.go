// Package lane holds what operators tell each other between closes, and what
// they say about it at the close.
//
// Requests travel in a [Parcel]. For each batch, each operator writes a lane: a
// hash chain of signed [Record] values with its holds, its verdicts and its
// signature on the last window. A [Pool] follows everyone's lanes. At the close
// a [Report] names the tips that one operator has, and a [Cut] is a quorum of
// reports: the input of the tally.
package lane

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// The limits of a parcel. It is the unit in which a request is read back from
// disk, so it stays small.
const (
	MaxParcelRequests = 256
	MaxParcelSize     = 1 << 20
)

// A Parcel is a run of requests that one front door sends to all. Its exported
// fields never change once it is in a Pool, so a tally may read them while the
// pool moves on.
type Parcel struct {
	Name   mtc.Hash
	Digest mtc.Hash // of its bytes
	Sender int
	Batch  uint64 // it may be held in this batch and the next
	Stamp  uint64 // when it was packed; it only orders the entries
	Cost   int    // its share of a lane's capacity
	// Lasting is what it leaves behind. Nothing that is signed depends on it.
	Lasting ration.Cost

	IDs   []request.ID
	Slots []Slot // set by the Pool

	contents atomic.Pointer[Contents]
	revokes  []bool     // by position; nil if no request is a revocation
	keys     []mtc.Hash // by position, once the contents are gone
}

// Pack encodes a parcel with as many of the requests as fit, and returns how
// many that is.
func Pack(sender int, batch uint64, now time.Time, requests []*request.Request) (body []byte, packed int) {
	const headRoom = 64
	size := 0
	for _, r := range requests[:min(len(requests), MaxParcelRequests)] {
		if size+r.Size() > MaxParcelSize-headRoom {
			break
		}
		size += 4 + r.Size()
		packed++
	}
	w := make(wire.Writer, 0, headRoom+size)
	w.U8(sender)
	w.U64(batch)
	w.U64(uint64(now.UnixMicro()))
	w.U32(packed)
	for _, r := range requests[:packed] {
		w.U32(r.Size())
		w = r.Append(w)
	}
	return w, packed
}

// splitParcel reads a parcel's header, and appends its requests to encoded.
func splitParcel(p *policy.Policy, body []byte, encoded [][]byte) (*Parcel, [][]byte, error) {
	r := wire.NewReader(body)
	if len(body) > MaxParcelSize {
		r.Fail("%d bytes is over the limit of %d", len(body), MaxParcelSize)
	}
	parcel := &Parcel{Sender: r.Operator(p), Batch: r.Batch(), Stamp: r.U64()}
	for range r.Count(MaxParcelRequests) {
		encoded = append(encoded, r.Bytes())
	}
	if len(encoded) == 0 {
		r.Fail("no requests")
	}
	if err := r.Done(); err != nil {
		return nil, nil, fmt.Errorf("parcel: %w", err)
	}
	return parcel, encoded, nil
}

// ParseParcel decodes a parcel and names it. It checks structure only, which
// every operator judges alike: the requests' proofs are the caller's to check.
// The requests alias body, and the Parcel does not.
func ParseParcel(p *policy.Policy, body []byte) (*Parcel, []*request.Request, error) {
	parcel, encoded, err := splitParcel(p, body, make([][]byte, 0, MaxParcelRequests))
	if err != nil {
		return nil, nil, err
	}
	requests := make([]*request.Request, len(encoded))
	parcel.IDs = make([]request.ID, len(encoded))
	contents := &Contents{subjectEnds: make([]uint32, len(encoded))}
	subjects := make([]byte, 0, 96*len(encoded))
	for i, b := range encoded {
		r, err := request.Parse(b)
		switch {
		case err != nil:
		case r.Revocation == nil:
			subjects, err = mtc.AppendSubject(subjects, r.Key, r.Names)
		case parcel.revokes == nil:
			parcel.revokes, contents.revocations = make([]bool, len(encoded)), make([]*request.Revocation, len(encoded))
			fallthrough
		default:
			parcel.revokes[i], contents.revocations[i] = true, r.Revocation
		}
		if err != nil {
			return nil, nil, fmt.Errorf("parcel: request %d: %w", i, err)
		}
		requests[i], parcel.IDs[i], contents.subjectEnds[i] = r, r.ID(p), uint32(len(subjects))
		parcel.Lasting = parcel.Lasting.Plus(ration.Of(r))
	}
	contents.subjects = slices.Clone(subjects)
	parcel.contents.Store(contents)
	parcel.Cost = max(len(encoded), len(body)/1024)
	parcel.Digest = sha256.Sum256(body)
	parcel.Name = request.ParcelName(p, len(encoded), mtc.Root(parcel.Leaves()), parcel.Digest)
	return parcel, requests, nil
}

// A Span is where a request is in an encoded parcel.
type Span struct{ Start, End uint32 }

// Spans returns where each request of an encoded parcel is.
func Spans(p *policy.Policy, body []byte) ([]Span, error) {
	_, encoded, err := splitParcel(p, body, make([][]byte, 0, MaxParcelRequests))
	spans, end := make([]Span, len(encoded)), len(body)
	for i, r := range slices.Backward(encoded) {
		spans[i] = Span{uint32(end - len(r)), uint32(end)}
		end -= 4 + len(r) // with its length
	}
	return spans, err
}

// Leaves returns the leaves of the tree that receipts lead through.
func (c *Parcel) Leaves() []mtc.Hash {
	leaves := make([]mtc.Hash, len(c.IDs))
	for i := range c.IDs {
		leaves[i] = mtc.LeafHash(c.IDs[i][:])
	}
	return leaves
}

// CountsIn reports whether the parcel may be held in batch n, and every request
// in it counts there.
func (c *Parcel) CountsIn(p *policy.Policy, n uint64) bool {
	return c.Ref().fits(n) && !slices.ContainsFunc(c.IDs, func(id request.ID) bool { return !id.CountsIn(p, n) })
}

// Compare gives the canonical order of parcels. It is close to the order of
// arrival, so the front of a batch stops changing long before the close.
func (c *Parcel) Compare(d *Parcel) int {
	if order := cmp.Or(cmp.Compare(c.Batch, d.Batch), cmp.Compare(c.Stamp, d.Stamp)); order != 0 {
		return order
	}
	return bytes.Compare(c.Name[:], d.Name[:])
}

// Ref returns the form in which a hold names the parcel.
func (c *Parcel) Ref() ParcelRef { return ParcelRef{c.Name, c.Batch, c.Cost} }

// A ParcelRef names a parcel and declares what it costs, so that a lane's cap
// can be enforced before the parcel is fetched.
type ParcelRef struct {
	Name  mtc.Hash
	Batch uint64
	Cost  int
}

func (r ParcelRef) fits(lane uint64) bool { return r.Batch == lane || r.Batch+1 == lane }
