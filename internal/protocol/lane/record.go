package lane

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"unique"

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

// maxRecords is the most records in a lane. An operator writes at most ten a
// second when the period is long, so they last it over seven hours.
const maxRecords = 1 << 18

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
	// CAA check. Zero stands for the opening of the oldest request's batch t.
	Checked int64

	// Head is the signed part, and what a receipt quotes. It commits to all the
	// fields above. Sign and ParseRecord set it, and Name, its hash.
	Head request.Hold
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
		WriteNo(&w, no.Verdict)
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
	c.Head = request.Hold{Operator: c.Operator, Batch: c.Batch, Rest: sha256.Sum256(unsigned)}
	for _, h := range c.Holds {
		c.Head.Parcels = append(c.Head.Parcels, h.Name)
	}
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
		c.No[i].Verdict = ReadNo(r)
	}
	if r.Bool() {
		size := window.SignatureSize
		if !c.Format1 {
			size = r.U16()
		}
		cosignature := ReadCosignature(r, size)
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

// date returns the date of the record's yeses.
func (c *Record) date(p *policy.Policy) int64 {
	if c.Checked != 0 || len(c.Yes) == 0 {
		return c.Checked
	}
	oldest := slices.MinFunc(c.Yes, func(a, b request.ID) int { return cmp.Compare(a.Batch(), b.Batch()) })
	return p.Opening(oldest.Batch()).Unix()
}

// Load returns how much of its lane's cap the record takes.
func (c *Record) Load() Load {
	load := Load{Records: 1, Stated: uint64(4 + len(c.Holds) + len(c.Yes) + len(c.No)), Details: uint64(len(c.Amendment))}
	if c.Cosignature != nil {
		load.Stated += 32
	}
	for _, h := range c.Holds {
		load.Held += uint64(max(h.Cost, 1))
	}
	for _, no := range c.No {
		load.Details += uint64(len(no.Detail))
	}
	return load
}

// A Load measures a lane, or part of one, against the cap.
type Load struct {
	Records uint64
	Held    uint64 // the cost of the parcels that it names
	Stated  uint64 // its verdicts, and a little for each record
	Details uint64 // the bytes of its noes' details, and of amendments
}

func (l Load) Plus(m Load) Load {
	return Load{l.Records + m.Records, l.Held + m.Held, l.Stated + m.Stated, l.Details + m.Details}
}

// overhead is the room for a lane's records themselves, beside their verdicts.
const overhead = 4 * maxRecords

// Fits reports whether a lane of this load is within the cap of the policy in force for it. The room for
// verdicts is for two on each request of a full batch and of both liars' lanes.
func (l Load) Fits(p *policy.Policy) bool {
	return l.Records <= maxRecords && l.Held <= p.Capacity && l.Stated <= 8*p.Capacity+overhead && l.Details <= 128*p.Capacity+overhead
}

// WriteNo encodes a verdict of no, whose detail must be [request.Printable].
func WriteNo(w *wire.Writer, v request.Verdict) {
	w.U8(int(v.Problem))
	w.Bool(v.Final)
	w.U8(int(v.Name))
	w.U8(len(v.Detail))
	*w = append(*w, v.Detail...)
}

// ReadNo decodes a verdict of no. Equal details share their memory.
func ReadNo(r *wire.Reader) request.Verdict {
	v := request.Verdict{Problem: request.Problem(r.U8()), Final: r.Bool(), Name: uint8(r.U8())}
	v.Detail = unique.Make(string(r.Raw(r.U8()))).Value()
	if v.Yes() || v.Detail != request.Printable(v.Detail, request.MaxDetailSize) {
		r.Fail("a no needs a problem and a short, printable detail")
	}
	return v
}

// ReadCosignature decodes an operator's signature on a window.
func ReadCosignature(r *wire.Reader, size int) window.Signature {
	s, err := window.ParseSignature(r.Raw(size))
	if err != nil {
		r.Fail("%w", err)
	}
	return s
}
