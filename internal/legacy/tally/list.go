// Package tally reads the outcome lists of formats 1 and 2, which say of each request of a
// batch whether it was included, was rejected or had to wait.
package tally

import (
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// maxPages keeps a header within one message. It allows 128 million outcomes.
const maxPages = 250_000

// A Header is the root of an outcome list. A window has its hash, and it has the
// hashes of its pages and of the list before, so one signed window vouches for
// all that an operator with an empty disk must fetch.
type Header struct {
	Name mtc.Hash

	Format    window.Format
	Batch     uint64
	Previous  mtc.Hash
	Reporters policy.Set // of the batch's cut
	Edge      mtc.Edge   // of the log, after the batch
	PageNames []mtc.Hash

	// In format 2: the cut's time, and for each operator the date of its oldest yes
	// to a new request. That stands for every yes of its that the list carries over.
	Time    int64
	Checked [policy.MaxOperator + 1]int64
	// Unproven are the newcomers that no cut has yet shown to sign a window.
	Unproven policy.Set
}

func (h *Header) Marshal() []byte {
	var w wire.Writer
	if h.Format == window.Format2 {
		w.Format2()
		w.Time(h.Time)
		for _, date := range h.Checked {
			w.Time(date)
		}
		w.U64(uint64(h.Unproven))
	}
	w.U64(h.Batch)
	w.Hash(h.Previous)
	w.U64(uint64(h.Reporters))
	w.U64(h.Edge.Size)
	w.Hashes(h.Edge.Hashes)
	w.Hashes(h.PageNames)
	return w
}

func (h *Header) setName(p *policy.Policy) { h.Name = wire.Name(p, "outcome list", h.Marshal()) }

// ParseHeader decodes the header of an outcome list.
func ParseHeader(p *policy.Policy, body []byte) (*Header, error) {
	r := wire.NewReader(body)
	h := &Header{Format: window.Format1}
	if r.Format2() {
		h.Format, h.Time = window.Format2, r.Time()
		for i := range h.Checked {
			h.Checked[i] = r.Time()
		}
		h.Unproven = policy.Set(r.U64())
	}
	h.Batch, h.Previous, h.Reporters = r.Batch(), r.Hash(), policy.Set(r.U64())
	h.Edge, h.PageNames = mtc.Edge{Size: r.U64(), Hashes: r.Hashes(64)}, r.Hashes(maxPages)
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("outcome list: %w", err)
	}
	h.setName(p)
	return h, nil
}

// A List is the outcomes of one batch.
type List struct {
	Header
	Pages []*Page // as PageNames has them
}

// NewList returns the list that has the given outcomes, under a header whose
// name and pages it fills in. It is for a history that is made up.
func NewList(p *policy.Policy, header Header, outcomes []Outcome) *List {
	l := &List{Header: header}
	for some := range slices.Chunk(outcomes, PageSize) {
		page := NewPage(p, some)
		l.Pages, l.PageNames = append(l.Pages, page), append(l.PageNames, page.Name)
	}
	l.setName(p)
	return l
}

// LastBatch returns the last batch that can have an outcome for a request. That
// left two more tries for an entry made at the latest possible last chance.
func LastBatch(p *policy.Policy, id request.ID) uint64 {
	return id.Batch() + p.At(id.Batch()).Lifetime + 2
}
