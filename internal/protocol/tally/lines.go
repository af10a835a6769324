package tally

import "github.com/lantern-trust/lantern/policy"

// PageSize is the number of outcomes in a full page.
const PageSize = pageSize

// Len returns the number of outcomes in the page.
func (g *Page) Len() int { return g.len() }

// Outcome returns the page's i'th outcome.
func (g *Page) Outcome(i int) Outcome { return g.outcome(i) }

// NewPage returns the page that has the given outcomes, of which there are at most PageSize.
func NewPage(p *policy.Policy, outcomes []Outcome) *Page {
	return encodePage(p, 0, len(outcomes), func(i int) Outcome { return outcomes[i] }, nil)
}

// NewList returns the list that has the given outcomes, under a header whose
// name and pages it fills in. It is for a history that is made by other means.
func NewList(p *policy.Policy, header Header, outcomes []Outcome) *List {
	return newList(p, header, len(outcomes), func(i int) Outcome { return outcomes[i] })
}
