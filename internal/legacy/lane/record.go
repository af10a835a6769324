package lane

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// The limits of a record.
const (
	MaxHolds    = 128
	MaxVerdicts = 8192 // of yes, and of no
)

// A Record is one link of a lane.
type Record struct {
	// Format1 marks a record of the first release, which has no date.
	Format1 bool

	Operator int
	Batch    uint64
	Seq      int      // 0 for a lane's first record
	Parent   mtc.Hash // zero for a lane's first record

	Holds       []ParcelRef
	Yes         []request.ID
	No          []Refusal
	Cosignature *window.Signature // the author's, on window Batch-1
	Amendment   []byte            // encoded, for the tally to take; not in format 1

	// Checked dates every yes of the record, in Unix seconds: none rests on an older
	// CAA check. Zero stands for the opening of each request's batch.
	Checked int64

	// Head commits to all the fields above. Sign and ParseRecord set it, and Name, its hash.
	Head Head
	Name mtc.Hash
}

// A Refusal is a verdict of no on a request.
type Refusal struct {
	ID request.ID
	request.Verdict
}

// Sign signs the record and returns its encoding.
func (c *Record) Sign(p *policy.Policy, sign func(message []byte) []byte) []byte {
	var w wire.Writer
	if !c.Format1 {
		w.Format2()
		w.Time(c.Checked)
	}
	w.U8(c.Operator)
	w.U64(c.Batch)
	w.U32(c.Seq)
	w.Hash(c.Parent)
	w.U32(len(c.Holds))
	for _, h := range c.Holds {
		w.Hash(h.Name)
		w.U64(h.Batch)
		w.U32(h.Cost)
	}
	w.U32(len(c.Yes))
	for i := range c.Yes {
		w.Raw(c.Yes[i][:])
	}
	w.U32(len(c.No))
	for _, no := range c.No {
		w.Raw(no.ID[:])
		wire.WriteNo(&w, no.Verdict)
	}
	w.Bool(c.Cosignature != nil)
	if c.Cosignature != nil {
		signature := c.Cosignature.Append(nil)
		if !c.Format1 {
			w.U16(len(signature))
		}
		w.Raw(signature)
	}
	if c.Amendment != nil {
		w.Bytes(c.Amendment)
	}
	message := c.setHead(p, w)
	c.Head.Signature = sign(message)
	w.Raw(c.Head.Signature)
	return w
}

// setHead derives Head and Name from the unsigned encoding, and returns the
// message that the author signs.
func (c *Record) setHead(p *policy.Policy, unsigned []byte) []byte {
	const version = 1
	w := wire.Writer{version, byte(c.Operator)}
	w.U64(c.Batch)
	w.U16(len(c.Holds))
	for _, h := range c.Holds {
		w.Hash(h.Name)
	}
	w.Hash(sha256.Sum256(unsigned))
	c.Head = Head{batch: c.Batch, unsigned: w}
	message := c.Head.Message(p)
	c.Name = sha256.Sum256(message)
	return message
}

// ParseRecord decodes a record. The caller checks Head.Signature.
func ParseRecord(p *policy.Policy, body []byte) (*Record, error) {
	r := wire.NewReader(body)
	c := &Record{Format1: !r.Format2()}
	if !c.Format1 {
		c.Checked = r.Time()
	}
	c.Operator, c.Batch, c.Seq, c.Parent = r.Operator(p), r.Batch(), r.U32(), r.Hash()
	if (c.Seq == 0) != (c.Parent == mtc.Hash{}) {
		r.Fail("only a lane's first record has no parent")
	}
	c.Holds = make([]ParcelRef, r.Count(MaxHolds))
	for i := range c.Holds {
		c.Holds[i] = ParcelRef{Name: r.Hash(), Batch: r.Batch(), Cost: r.U32()}
		if !c.Holds[i].fits(c.Batch) {
			r.Fail("lane %d holds a parcel of batch %d", c.Batch, c.Holds[i].Batch)
		}
	}
	c.Yes = make([]request.ID, r.Count(MaxVerdicts))
	for i := range c.Yes {
		copy(c.Yes[i][:], r.Raw(len(request.ID{})))
	}
	c.No = make([]Refusal, r.Count(MaxVerdicts))
	for i := range c.No {
		copy(c.No[i].ID[:], r.Raw(len(request.ID{})))
		c.No[i].Verdict = wire.ReadNo(r)
	}
	if r.Bool() {
		size := window.SignatureSize
		if !c.Format1 {
			size = r.U16()
		}
		cosignature := readCosignature(r, size)
		if c.Cosignature = &cosignature; cosignature.Operator != c.Operator {
			r.Fail("another operator's signature on a window")
		}
	}
	if r.Len() > ed25519.SignatureSize && !c.Format1 {
		if c.Amendment = r.Bytes(); len(c.Amendment) == 0 || len(c.Amendment) > p.MaxAmendmentSize() {
			r.Fail("an amendment of %d bytes", len(c.Amendment))
		}
	}
	signature := r.Signature()
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("lane record: %w", err)
	}
	c.setHead(p, body[:len(body)-len(signature)])
	c.Head.Signature = signature
	return c, nil
}

// A Head is the signed part of a record.
type Head struct {
	batch     uint64
	unsigned  wire.Writer
	Signature []byte
}

// Message returns the bytes that the author signed.
func (h *Head) Message(p *policy.Policy) []byte {
	if p = p.At(h.batch); p.Revision() > 0 {
		inForce := p.RevisionHash()
		return p.Message("amended lane", append(inForce[:], h.unsigned...))
	}
	return p.Message("lane", h.unsigned)
}

// An Objection is one operator's no.
type Objection struct {
	Operator int
	request.Verdict
}

func readCosignature(r *wire.Reader, size int) window.Signature {
	s, err := window.ParseSignature(r.Raw(size))
	if err != nil {
		r.Fail("%w", err)
	}
	return s
}
