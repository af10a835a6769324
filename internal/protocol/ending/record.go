package ending

import (
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A Record is an ending that a slice has taken.
type Record struct {
	*Ending
	Door int
}

// Record returns what the log keeps of an ending that a door has packed.
func (e *Ending) Record(door int) Record {
	kept := *e
	if !e.IsChange() {
		kept.Signed = nil
	}
	return Record{&kept, door}
}

// Size returns that of the record's encoding.
func (r Record) Size() int { return 1 + 4 + r.Request(0).Size() }

func (r Record) write(w *wire.Writer) {
	w.U8(r.Door)
	w.Bytes(r.Request(0).Append(nil))
}

func readRecord(in *wire.Reader) Record {
	door := in.U8()
	r, err := ParseRequest(in.Bytes())
	if err != nil || r.Batch != 0 || door > policy.MaxOperator {
		in.Fail("the record of an ending is malformed")
		return Record{}
	}
	return Record{Of(r), door}
}

// WriteRecords appends the one encoding of some records.
func WriteRecords(w *wire.Writer, records []Record) {
	w.U32(len(records))
	for _, r := range records {
		r.write(w)
	}
}

// ReadRecords undoes [WriteRecords].
func ReadRecords(in *wire.Reader) (records []Record) {
	for range in.Count(in.Len()) {
		r := readRecord(in)
		if r.Ending == nil {
			return nil
		}
		records = append(records, r)
	}
	return records
}

// A Chain stands for all the endings of the log up to some point. It begins at zero, and no batch resets it.
type Chain struct {
	Count uint64
	Hash  mtc.Hash
}

// With returns the chain after some more records.
func (c Chain) With(p *policy.Policy, records ...Record) Chain {
	for _, r := range records {
		var w wire.Writer
		c.Write(&w)
		r.write(&w)
		c = Chain{c.Count + 1, wire.Name(p, "ending record", w)}
	}
	return c
}

// Write appends the chain's encoding.
func (c Chain) Write(w *wire.Writer) {
	w.U64(c.Count)
	w.Hash(c.Hash)
}

// ReadChain undoes [Chain.Write].
func ReadChain(in *wire.Reader) Chain { return Chain{in.Slice(), in.Hash()} }

// A Page is consecutive records, with the chain before them.
type Page struct {
	Before  Chain
	Records []Record
}
