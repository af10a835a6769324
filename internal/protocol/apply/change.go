package apply

import (
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// MaxChangeSize is the size of the largest encoded [Change], which fits one message.
// It holds about 16,000 usual requests.
const MaxChangeSize = 15 << 20

// room returns how large the rules of a change let it grow.
func (c *Change) room() int {
	if c.Rules == seal.Rules0 {
		return 7 << 20
	}
	return MaxChangeSize
}

// changeOverhead is the size of an ordinary slice's change less its records.
const changeOverhead = 8 + 8 + mtc.HashSize + 1 + 8 + 8 + 4

// A Change is all that a slice did. The slice's head covers every part of it but the choice
// of signatures on an amendment. It is immutable.
type Change struct {
	Rules    seal.Rules
	Number   uint64
	Batch    uint64
	Time     time.Time
	Proposal mtc.Hash
	Records  []Record
	Endings  []ending.Record // none under [seal.Rules0]

	// Only a closing slice has the rest.
	Amendment *policy.Amendment
	Unproven  policy.Set
}

// A Record is a request that got an entry, or a revocation that was granted.
type Record struct {
	Request    *request.Request // without its proof
	ID         request.ID
	Door       int
	Stamp      uint64
	Validators policy.Set

	Index   uint64           // of the entry
	Related *revocation.List // the request's earlier entries

	// Revoked is all that a revocation added to the batch's list, and nil for a certificate.
	Revoked *revocation.List
}

// Size returns that of the record's encoding, or a little more.
func (r Record) Size() int {
	return 4 + r.Request.Size() + 1 + 8 + 8 + 8 + 4 + r.Related.Size() + r.Revoked.Size()
}

// Marshal returns the change's one encoding.
func (c *Change) Marshal() []byte {
	var w wire.Writer
	w.U64(c.Batch)
	seal.WriteTime(&w, c.Time)
	w.Hash(c.Proposal)
	writeAmendment(&w, c.Amendment)
	w.U64(uint64(c.Unproven))
	seal.WriteSlice(&w, c.Rules, c.Number)
	if w = appendRecords(w, c.Records); len(c.Endings) > 0 {
		ending.WriteRecords(&w, c.Endings)
	}
	return w
}

// MarshalRecords returns the one encoding of some records.
func MarshalRecords(records []Record) []byte { return appendRecords(nil, records) }

func appendRecords(w wire.Writer, records []Record) []byte {
	size := len(w) + changeOverhead
	for _, r := range records {
		size += r.Size()
	}
	w = append(make(wire.Writer, 0, size), w...)
	w.U32(len(records))
	for _, r := range records {
		w = r.append(w)
	}
	return w
}

func (r Record) append(w wire.Writer) wire.Writer {
	w.U32(r.Request.Size())
	w = r.Request.Append(w)
	w.U8(r.Door)
	w.U64(r.Stamp)
	w.U64(uint64(r.Validators))
	w.U64(r.Index)
	if r.Revoked != nil {
		w.Bytes(r.Revoked.Marshal())
	} else {
		w.Bytes(r.Related.Marshal())
	}
	return w
}

// ParseChange decodes a change, and keeps body.
func ParseChange(p *policy.Policy, body []byte) (*Change, error) {
	r := wire.NewReader(body)
	if len(body) > MaxChangeSize {
		r.Fail("%d bytes is over the limit of %d", len(body), MaxChangeSize)
	}
	c := ReadChangeHeader(r)
	if c.Records = readRecords(p, r); r.More() {
		if c.Endings = ending.ReadRecords(r); len(c.Endings) == 0 {
			r.Fail("an empty list of endings is never written")
		}
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("change: %w", err)
	}
	return c, nil
}

// ReadChangeHeader reads what a change has before its records.
func ReadChangeHeader(r *wire.Reader) *Change {
	c := &Change{Batch: r.Batch(), Time: seal.ReadTime(r), Proposal: r.Hash(), Amendment: readAmendment(r), Unproven: policy.Set(r.U64())}
	c.Rules, c.Number = seal.ReadSlice(r)
	return c
}

// ParseRecords undoes [MarshalRecords], and keeps body.
func ParseRecords(p *policy.Policy, body []byte) ([]Record, error) {
	r := wire.NewReader(body)
	records := readRecords(p, r)
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("records: %w", err)
	}
	return records, nil
}

// CutRecords is [ParseRecords] for a reader of only a few. It gives the index and the bytes of each, for [ParseRecord].
func CutRecords(body []byte, take func(index uint64, record []byte)) error {
	r := wire.NewReader(body)
	for range r.Count(r.Len()) {
		rest := body[len(body)-r.Len():]
		r.Bytes()
		r.Raw(1 + 8 + 8) // the door, the stamp and the validators
		index := r.U64()
		r.Bytes()
		take(index, rest[:len(rest)-r.Len()])
	}
	return r.Done()
}

// ParseRecord decodes one record, and keeps its bytes.
func ParseRecord(p *policy.Policy, body []byte) (Record, error) {
	r := wire.NewReader(body)
	record := readRecord(p, r, 0)
	return record, r.Done()
}

func readRecords(p *policy.Policy, r *wire.Reader) (records []Record) {
	for i := range r.Count(r.Len()) {
		if records = append(records, readRecord(p, r, i)); records[i].Request == nil {
			break
		}
	}
	return records
}

func readRecord(p *policy.Policy, r *wire.Reader, i int) Record {
	q, err := request.Parse(r.Bytes())
	if err != nil {
		r.Fail("request %d: %w", i, err)
		return Record{}
	}
	record := Record{Request: q, ID: q.ID(p), Door: r.U8(), Stamp: r.Batch(), Validators: policy.Set(r.U64()), Index: r.U64()}
	if q.Revocation == nil {
		record.Related = seal.ReadEarlier(r)
	} else if record.Revoked = seal.ReadList(r, MaxChangeSize); record.Revoked == nil {
		r.Fail("revocation %d revokes nothing", i)
	}
	return record
}
