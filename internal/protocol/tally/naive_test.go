package tally_test

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// naive is the tally's rule, written over request IDs and whole records: no
// slots, no pages and no cache.
type naive struct {
	policy     *policy.Policy
	records    map[mtc.Hash]*lane.Record
	parcels    map[mtc.Hash]*lane.Parcel
	tallied    map[request.ID]bool
	last       []tally.Outcome
	lastFormat window.Format
	holders    map[*lane.Parcel]policy.Set     // in this cut
	noes       map[request.ID][]lane.Objection // of this cut, also those that a yes beats

	// Of this cut, and the dates that the last list gave its operators' yeses.
	format window.Format
	now    int64
	dates  map[int]int64
}

func (n *naive) counts(date int64) bool { return n.format != window.Format2 || n.now-date <= 8*3600 }

func (n *naive) dateOf(c *lane.Record) int64 {
	date := c.Checked
	for _, id := range c.Yes {
		if opening := n.policy.Opening(id.Batch()).Unix(); c.Format1 && (date == 0 || opening < date) {
			date = opening
		}
	}
	return date
}

// fresh returns the yeses of a carried outcome that still count.
func (n *naive) fresh(o tally.Outcome) (yes policy.Set) {
	for operator := range o.Yes.All() {
		date, ok := n.dates[operator]
		if !ok || !o.FirstChance {
			date = n.policy.Opening(o.ID.Batch()).Unix()
		}
		if n.counts(date) {
			yes = yes.With(operator)
		}
	}
	return yes
}

func (n *naive) noteDates(tips []mtc.Hash, outcomes []tally.Outcome) {
	n.dates = map[int]int64{}
	first := map[request.ID]bool{}
	for _, o := range outcomes {
		first[o.ID] = o.FirstChance && n.format == window.Format2
	}
	for _, tip := range tips {
		for c := n.records[tip]; c != nil; c = n.records[c.Parent] {
			if date := n.dateOf(c); n.counts(date) && slices.ContainsFunc(c.Yes, func(id request.ID) bool { return first[id] }) {
				n.dates[c.Operator] = min(cmp.Or(n.dates[c.Operator], date), date)
			}
		}
	}
}

func (n *naive) tally(batch uint64, tips []mtc.Hash) (outcomes []tally.Outcome) {
	said, held, signers := n.read(batch, tips)
	for _, o := range n.last {
		before, all := o.Yes, sum(tally.Finding{No: o.No}, tally.Finding{No: n.noes[o.ID]})
		o.Yes = n.fresh(o)
		o.Finding = sum(o.Finding, said[o.ID])
		entered := o.State == tally.Included || o.State == tally.Waiting && !o.FirstChance
		lookedAt := o.FirstChance || n.lastFormat == window.Format2 && batch <= o.ID.Batch()+n.policy.Lifetime+2
		short := entered && lookedAt && (before&signers).Len() < n.policy.Quorum
		heard := before
		for _, no := range all.No {
			if no.Final {
				heard = heard.With(no.Operator)
			}
		}
		switch waited := o.State == tally.Waiting && o.FirstChance; {
		case (waited || short && o.Yes&^before != 0) && o.Yes.Len() >= n.policy.Quorum:
			o.State = tally.Included
		case waited:
			o.State = tally.Rejected
		case short && n.format == window.Format2 && batch < o.ID.Batch()+n.policy.Lifetime+2 && heard != n.policy.Members():
			o.State, o.Finding = tally.Waiting, sum(tally.Finding{Yes: before}, tally.Finding{No: all.No})
		default:
			continue
		}
		o.FirstChance = false
		outcomes = append(outcomes, o)
	}
	for _, parcel := range held {
		for position, id := range parcel.IDs {
			if !n.tallied[id] && id.Batch() <= batch && batch < id.Batch()+n.policy.Lifetime {
				n.tallied[id] = true
				f := sum(said[id])
				o := tally.Outcome{ID: id, State: n.firstState(f), FirstChance: true, Parcel: parcel.Name, Position: position, Finding: f}
				sound := func(c *lane.Parcel) bool { return n.holders[c].Len() > n.policy.Faults() && slices.Contains(c.IDs, id) }
				if i := slices.IndexFunc(held, sound); i >= 0 && n.format == window.Format2 {
					o.Parcel, o.Position = held[i].Name, slices.Index(held[i].IDs, id)
				}
				outcomes = append(outcomes, o)
			}
		}
	}
	var entries uint64
	for i := range outcomes {
		if outcomes[i].Entry = 0; outcomes[i].State == tally.Included {
			outcomes[i].Entry, entries = entries, entries+1
		}
	}
	n.last, n.lastFormat = outcomes, n.format
	n.noteDates(tips, outcomes)
	return outcomes
}

func (n *naive) read(batch uint64, tips []mtc.Hash) (said map[request.ID]tally.Finding, held []*lane.Parcel, signers policy.Set) {
	said, n.noes = map[request.ID]tally.Finding{}, map[request.ID][]lane.Objection{}
	n.holders = map[*lane.Parcel]policy.Set{}
	for _, tip := range tips {
		for c := n.records[tip]; c != nil; c = n.records[c.Parent] {
			counts := n.counts(n.dateOf(c))
			for _, id := range c.Yes {
				if counts {
					said[id] = sum(said[id], tally.Finding{Yes: policy.Set(0).With(c.Operator)})
				}
			}
			for _, no := range c.No {
				n.noes[no.ID] = append(n.noes[no.ID], lane.Objection{Operator: c.Operator, Verdict: no.Verdict})
				said[no.ID] = sum(said[no.ID], tally.Finding{No: n.noes[no.ID]})
			}
			for _, hold := range c.Holds {
				n.holders[n.parcels[hold.Name]] |= policy.Set(0).With(c.Operator)
			}
			if c.Batch == batch && c.Cosignature != nil && isValid(*c.Cosignature) {
				signers = signers.With(c.Operator)
			}
		}
	}
	return said, slices.SortedFunc(maps.Keys(n.holders), (*lane.Parcel).Compare), signers
}

func (n *naive) firstState(f tally.Finding) tally.State {
	final := slices.DeleteFunc(slices.Clone(f.No), func(no lane.Objection) bool { return !no.Final })
	switch {
	case f.Yes.Len() >= n.policy.Quorum:
		return tally.Included
	case len(final) > n.policy.Faults():
		return tally.Rejected
	}
	return tally.Waiting
}

// sum keeps one verdict of each operator: a yes, a final no, or the least problem.
func sum(findings ...tally.Finding) (total tally.Finding) {
	var all []lane.Objection
	for _, f := range findings {
		total.Yes, all = total.Yes|f.Yes, append(all, f.No...)
	}
	passing := map[bool]int{false: 1}
	slices.SortFunc(all, func(a, b lane.Objection) int {
		return cmp.Or(a.Operator-b.Operator, passing[a.Final]-passing[b.Final], cmp.Compare(a.Problem, b.Problem))
	})
	done := total.Yes
	for _, no := range all {
		if !done.Has(no.Operator) {
			done, total.No = done.With(no.Operator), append(total.No, no)
		}
	}
	return total
}
