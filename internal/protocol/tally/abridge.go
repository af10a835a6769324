package tally

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// The tally gives a line to all that liars hold, with the details of their noes, which take
// many times the room of the lines. A finding with at most f verdicts may be liars' alone, and only
// the next tally reads it, if its request waits. So memory keeps the lines, and the disk the rest.

const (
	// fewFindings is how many such findings a page may keep in any case.
	fewFindings = 16
	// onDisk is the place of a finding that an abridged page lacks. No parsed page has so many.
	onDisk = pageSize
)

// Abridged returns the page without its body and those findings, or the page itself if that saves
// little. One of the last list keeps the findings of the requests that wait.
func (g *Page) Abridged(p *policy.Policy, last bool) *Page {
	isSlight := func(f Finding) bool { return f.Yes.Len()+len(f.No) <= p.Faults() }
	slight := 0
	for _, f := range g.findings {
		if isSlight(f) {
			slight++
		}
	}
	if slight <= fewFindings {
		return g
	}
	short := &Page{Name: g.Name, parcels: slices.Clone(g.parcels), lines: slices.Clone(g.lines)}
	places := map[int]int{}
	for i := range short.len() {
		line, place := short.line(i), onDisk
		if old := u16(line, atFinding); old != onDisk && (!isSlight(g.findings[old]) || last && State(line[atState]) == Waiting) {
			var kept bool
			if place, kept = places[old]; !kept {
				place = len(short.findings)
				places[old], short.findings = place, append(short.findings, g.findings[old])
			}
		}
		binary.BigEndian.PutUint16(line[atFinding:], uint16(place))
	}
	return short
}

// Abridged returns a history that gives the same tallies in less memory. It leaves h as it is.
func (h History) Abridged(p *policy.Policy) History {
	short := slices.Clone(h)
	for i, l := range h {
		pages := make([]*Page, len(l.Pages))
		for j, page := range l.Pages {
			pages[j] = page.Abridged(p, l == h.Last())
		}
		if !slices.Equal(pages, l.Pages) {
			l.Index()
			short[i] = &List{Header: l.Header, Pages: pages}
			short[i].indexOnce.Do(func() { short[i].seed, short[i].index = l.seed, l.index })
		}
	}
	return short
}

// Whole returns the outcome with its finding. If that is not in memory, it reads the body of its page.
func (o Outcome) Whole(p *policy.Policy, read func(name mtc.Hash) ([]byte, error)) (Outcome, error) {
	if o.abridged == nil {
		return o, nil
	}
	body, err := read(o.abridged.Name)
	if err != nil {
		return o, err
	}
	page, err := ParsePage(p, body)
	if err != nil {
		return o, err
	}
	for i := range page.len() {
		if request.ID(page.line(i)) == o.ID {
			return page.outcome(i), nil
		}
	}
	return o, fmt.Errorf("outcome page %v lacks request %v", o.abridged.Name, o.ID)
}
