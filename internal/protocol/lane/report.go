package lane

import (
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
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

// Format returns the format that the cut calls for: format 2 once more than f of
// its reports are in it. The first release cannot read such a cut, so it holds no
// lock on one, and f liars can neither bring the change about nor hold it back.
func (c Cut) Format(p *policy.Policy) window.Format {
	upgraded := 0
	for _, report := range c {
		if !report.Format1 {
			upgraded++
		}
	}
	if upgraded > p.Faults() {
		return window.Format2
	}
	return window.Format1
}

// Time returns the median of the reporters' clocks, in Unix seconds, which liars
// cannot move beyond an honest one. No report is taken to be older than the close.
func (c Cut) Time(p *policy.Policy) int64 {
	clocks := make([]int64, len(c))
	for i, report := range c {
		clocks[i] = report.Clock
	}
	slices.Sort(clocks)
	return max(clocks[len(c)/2], p.Close(c.Batch()).Unix())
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
	cut := make(Cut, r.Count(p.Seats()))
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
