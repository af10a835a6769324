package slicedriver

import (
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// A BulkDesk is a [Desk] to which many grants cost less together than one by one.
type BulkDesk interface {
	GrantAll([]verdict.Candidate) []request.Verdict
}

// GrantAll returns what a desk's Grant says of each candidate, in order.
func GrantAll(d Desk, candidates []verdict.Candidate) []request.Verdict {
	if bulk, ok := d.(BulkDesk); ok {
		return bulk.GrantAll(candidates)
	}
	verdicts := make([]request.Verdict, len(candidates))
	for i, c := range candidates {
		verdicts[i] = d.Grant(c.Parcel, c.Item, c.Was)
	}
	return verdicts
}

// grants are those of one task, which are put off so that they can be made together.
type grants struct {
	desk       Desk
	orders     map[mtc.Hash]bool // that the task has come to since the last were made
	candidates []verdict.Candidate
	say        []func(request.Verdict) // for each
	asked      bool
}

// comeTo precedes the facts of an ACME order. They must show any grant that the task has for the same order.
func (g *grants) comeTo(order mtc.Hash) {
	if g.orders[order] {
		g.finish()
	}
	g.orders[order] = true
}

func (g *grants) add(c verdict.Candidate, say func(request.Verdict)) {
	g.candidates, g.say, g.asked = append(g.candidates, c), append(g.say, say), true
}

// finish makes those that wait, and reports whether there have been any.
func (g *grants) finish() bool {
	for n, v := range GrantAll(g.desk, g.candidates) {
		g.say[n](v)
	}
	g.candidates, g.say = nil, nil
	clear(g.orders)
	return g.asked
}
