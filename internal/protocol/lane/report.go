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
	Operator  int
	Batch     uint64
	Tips      []mtc.Hash
	Signature []byte
}

func (c *Report) unsigned() wire.Writer {
	var w wire.Writer
	w.U8(c.Operator)
	w.U64(c.Batch)
	w.Hashes(c.Tips)
	return w
}

// Message returns what the operator signs.
func (c *Report) Message(p *policy.Policy) []byte { return p.Message("report", c.unsigned()) }

func (c *Report) Marshal() []byte { return append(c.unsigned(), c.Signature...) }

func readReport(p *policy.Policy, r *wire.Reader) *Report {
	return &Report{Operator: r.Operator(p), Batch: r.Batch(), Tips: r.Hashes(2 * len(p.Operators)), Signature: r.Signature()}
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

// A Cut is the reports of a quorum or more for one batch, by ascending
// operator. It fixes what the tally reads.
type Cut []*Report

func (c Cut) Batch() uint64 { return c[0].Batch }

func (c Cut) Name(p *policy.Policy) mtc.Hash { return wire.Name(p, "cut", c.Marshal()) }

// Reporters returns the operators whose reports are in the cut.
func (c Cut) Reporters() (set policy.Set) {
	for _, report := range c {
		set = set.With(report.Operator)
	}
	return set
}

func (c Cut) Marshal() []byte {
	var w wire.Writer
	w.U32(len(c))
	for _, report := range c {
		w.Raw(report.Marshal())
	}
	return w
}

// ParseCut decodes a cut. The caller checks the reports' signatures.
func ParseCut(p *policy.Policy, body []byte) (Cut, error) {
	r := wire.NewReader(body)
	cut := make(Cut, r.Count(len(p.Operators)))
	for i := range cut {
		cut[i] = readReport(p, r)
		if i > 0 && (cut[i].Operator <= cut[i-1].Operator || cut[i].Batch != cut[0].Batch) {
			r.Fail("reports out of order, or for different batches")
		}
	}
	if len(cut) < p.Quorum {
		r.Fail("%d reports are not a quorum", len(cut))
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("cut: %w", err)
	}
	return cut, nil
}
