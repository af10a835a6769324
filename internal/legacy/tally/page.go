package tally

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/legacy/lane"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A State is what a batch decided for a request.
type State uint8

const (
	Waiting State = iota
	Included
	Rejected
	Revoked // a revocation, that the batch's list carries out
)

// An Outcome is one line of an outcome list.
type Outcome struct {
	ID          request.ID
	State       State
	FirstChance bool
	Parcel      mtc.Hash // where the request is
	Position    int
	Entry       uint64 // if included, its place in the batch
	Finding
}

// Barred reports whether the request was rejected although a quorum said yes.
func (o Outcome) Barred(quorum int) bool { return o.State == Rejected && o.Yes.Len() >= quorum }

// A Finding is the operators' verdicts on a request. For an included one, Yes
// is its entry's validators.
type Finding struct {
	Yes policy.Set
	No  []lane.Objection // by ascending operator
}

func (f Finding) append(w wire.Writer) wire.Writer {
	w.U64(uint64(f.Yes))
	w.U32(len(f.No))
	for _, no := range f.No {
		w.U8(no.Operator)
		wire.WriteNo(&w, no.Verdict)
	}
	return w
}

// PageSize is the number of outcomes in a page. The longest reasons from the
// most operators still fit one message.
const PageSize = 512

// keysPerPage is for the pages with no lines that end a list, and have the keys that its batch listed.
const keysPerPage = 1 << 15

// The layout of a line. Lines have one size, so any can be read in place.
const (
	atState       = len(request.ID{})
	atFirstChance = atState + 1
	atParcel      = atFirstChance + 1
	atPosition    = atParcel + 2
	atFinding     = atPosition + 2
	atEntry       = atFinding + 2
	lineSize      = atEntry + 4
)

// A Page is a run of outcomes: the unit in which a list is hashed, stored and
// fetched. Its lines point into tables of its distinct parcels and findings.
type Page struct {
	Name mtc.Hash
	Body []byte

	parcels  []mtc.Hash
	findings []Finding
	lines    []byte
}

// NewPage returns the page that has the given outcomes, of which there are at most PageSize.
func NewPage(p *policy.Policy, outcomes []Outcome) *Page {
	page := &Page{}
	parcels, findings := map[mtc.Hash]int{}, map[string]int{}
	var table, finding, lines wire.Writer
	var parcel, found int // a line mostly has those of the line before
	for i, o := range outcomes {
		var ok bool
		if i == 0 || o.Parcel != page.parcels[parcel] {
			if parcel, ok = parcels[o.Parcel]; !ok {
				parcel = len(page.parcels)
				parcels[o.Parcel], page.parcels = parcel, append(page.parcels, o.Parcel)
			}
		}
		if i == 0 || o.Yes != page.findings[found].Yes || !slices.Equal(o.No, page.findings[found].No) {
			finding = o.append(finding[:0])
			if found, ok = findings[string(finding)]; !ok {
				found = len(page.findings)
				findings[string(finding)], page.findings = found, append(page.findings, o.Finding)
				table.Raw(finding)
			}
		}
		lines.Raw(o.ID[:])
		lines.U8(int(o.State))
		lines.Bool(o.FirstChance)
		lines.U16(parcel)
		lines.U16(o.Position)
		lines.U16(found)
		lines.U32(int(o.Entry))
	}
	w := make(wire.Writer, 0, 12+len(page.parcels)*len(mtc.Hash{})+len(table)+len(lines))
	w.Hashes(page.parcels)
	w.U32(len(page.findings))
	w.Raw(table)
	w.U32(len(outcomes))
	w.Raw(lines)
	page.Name, page.Body, page.lines = wire.Name(p, "outcome page", w), w, w[len(w)-len(lines):]
	return page
}

// ParsePage decodes a page. It keeps body.
func ParsePage(p *policy.Policy, body []byte) (*Page, error) {
	r := wire.NewReader(body)
	page := &Page{Name: wire.Name(p, "outcome page", body), Body: body, parcels: r.Hashes(PageSize)}
	page.findings = make([]Finding, r.Count(PageSize))
	for i := range page.findings {
		f := &page.findings[i]
		f.Yes = policy.Set(r.U64())
		for range r.Count(p.Seats()) {
			f.No = append(f.No, lane.Objection{Operator: r.Operator(p), Verdict: wire.ReadNo(r)})
		}
	}
	page.lines = r.Raw(r.Count(PageSize) * lineSize)
	for i := range page.Len() {
		line := page.line(i)
		if State(line[atState]) > Revoked || u16(line, atParcel) >= len(page.parcels) || u16(line, atFinding) >= len(page.findings) {
			r.Fail("line %d is out of range", i)
		}
	}
	if len(page.lines) == 0 && r.More() {
		r.Hashes(keysPerPage)
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("outcome page: %w", err)
	}
	return page, nil
}

func u16(line []byte, at int) int { return int(binary.BigEndian.Uint16(line[at:])) }

// Len returns the number of outcomes in the page.
func (g *Page) Len() int { return len(g.lines) / lineSize }

func (g *Page) line(i int) []byte { return g.lines[i*lineSize:][:lineSize] }

// Outcome returns the page's i'th outcome.
func (g *Page) Outcome(i int) Outcome {
	line := g.line(i)
	return Outcome{
		ID:          request.ID(line),
		State:       State(line[atState]),
		FirstChance: line[atFirstChance] != 0,
		Parcel:      g.parcels[u16(line, atParcel)],
		Position:    u16(line, atPosition),
		Entry:       uint64(binary.BigEndian.Uint32(line[atEntry:])),
		Finding:     g.findings[u16(line, atFinding)],
	}
}
