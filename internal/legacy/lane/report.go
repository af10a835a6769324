package lane

import (
	"fmt"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A Report is an operator's signed statement, at the close of a batch, of the
// tips that it has of everyone's lanes for that batch and the one before. An
// honest operator has synced each tip, its ancestors and their parcels.
type Report struct {
	// Format1 marks a report of the first release, which has no clock.
	Format1 bool

	Operator  int
	Batch     uint64
	Tips      []mtc.Hash
	Clock     int64 // the operator's, in Unix seconds
	Signature []byte
}

func (c *Report) unsigned() wire.Writer {
	var w wire.Writer
	if !c.Format1 {
		w.Format2()
		w.Time(c.Clock)
	}
	w.U8(c.Operator)
	w.U64(c.Batch)
	w.Hashes(c.Tips)
	return w
}

// Message returns what the operator signs.
func (c *Report) Message(p *policy.Policy) []byte { return p.Message("report", c.unsigned()) }

func (c *Report) Marshal() []byte { return append(c.unsigned(), c.Signature...) }

func readReport(p *policy.Policy, r *wire.Reader) *Report {
	c := &Report{Format1: !r.Format2()}
	if !c.Format1 {
		c.Clock = r.Time()
	}
	c.Operator, c.Batch, c.Tips, c.Signature = r.Operator(p), r.Batch(), r.Hashes(2*p.Seats()), r.Signature()
	return c
}

// ParseReport decodes a report. The caller checks its signature.
func ParseReport(p *policy.Policy, body []byte) (*Report, error) {
	r := wire.NewReader(body)
	report := readReport(p, r)
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("report: %w", err)
	}
	return report, nil
}
