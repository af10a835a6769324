package node

import (
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

type settler struct {
	signers policy.Set // of the published window

	// carried has the parcels that the next tally reads again; nil for one that
	// is still missing. It does not change once the height is active.
	carried  map[mtc.Hash]*lane.Parcel
	leftover *leftover // until then

	// open has the requests on their last chance. undecided are those that may
	// hold up a report.
	open      map[lane.Slot]firstChance
	undecided []lane.Slot
	recountAt time.Time

	scores [policy.MaxOperator + 1]tally.Score
}

// A firstChance is how the last batch left a request.
type firstChance struct {
	yes      policy.Set
	included bool
}

// A leftover is what a published batch leaves for the next.
type leftover struct {
	number  uint64
	missing []mtc.Hash      // parcels
	open    []tally.Outcome // waiting, or short of signing validators
}

// settle runs once the head is published: it drops what no later batch needs.
func (n *Node) settle() {
	h, list, signers := n.head, n.history.Last(), n.signers
	left := &leftover{number: h.Number}
	carried := map[mtc.Hash]*lane.Parcel{}
	var scores [policy.MaxOperator + 1]tally.Score
	n.onDisk(false, func(s Store) error {
		var last mtc.Hash
		for o := range list.Carried(n.Policy) {
			if o.Parcel != last {
				if _, ok := carried[o.Parcel]; !ok {
					carried[o.Parcel], left.missing = nil, append(left.missing, o.Parcel)
				}
				last = o.Parcel
			}
			if o.State == tally.Waiting || (o.Yes&signers).Len() < n.Policy.Quorum {
				left.open = append(left.open, o)
			}
		}
		scores = list.Scores(n.Policy)
		// Owners may ask about any list in the history, whose parcels can be two
		// batches older still.
		return s.Prune(left.number - min(left.number, uint64(tally.HistoryLength(n.Policy))+1))
	}, func() {
		if h != n.head {
			return
		}
		for i, score := range scores {
			n.scores[i].Verdicts += score.Verdicts
			n.scores[i].Disagreements += score.Disagreements
		}
		n.carried, n.leftover, n.open, n.undecided, n.suspect = carried, left, nil, nil, true
		n.prune()
	})
}

func (n *Node) carries(parcel mtc.Hash) bool {
	_, ok := n.carried[parcel]
	return ok
}

// prune and sweep run only between a publication and the next tally, since they
// free the slots that a tally's result is written in.
func (n *Node) prune() {
	floor := n.floor()
	n.pool.Prune(floor, func(c *lane.Parcel) bool { return n.carries(c.Name) })
	maps.DeleteFunc(n.parcels, func(name mtc.Hash, _ *parcel) bool { return n.pool.Parcel(name) == nil })
	old := func(s share, _ uint64) bool { return s.batch < floor }
	maps.DeleteFunc(n.taken, old)
	maps.DeleteFunc(n.held, old)
}

// sweepBudget is about ten milliseconds' work.
const sweepBudget = 20_000

// sweep frees some of the slots that prune has left, and reports whether it is done.
func (n *Node) sweep() bool {
	done := n.pool.Sweep(sweepBudget, func(slot lane.Slot) {
		if c := n.check(slot); c != nil {
			n.cancel(c)
		}
	})
	if !done {
		n.wake = n.now
	}
	return done
}

// carryOver makes the next height active, once the carried parcels are here.
func (n *Node) carryOver() {
	left := n.leftover
	if left == nil || left.number != n.head.Number || !n.sweep() {
		return
	}
	left.missing = slices.DeleteFunc(left.missing, func(name mtc.Hash) bool {
		n.carried[name] = n.pool.Parcel(name)
		return n.carried[name] != nil
	})
	if len(left.missing) > 0 {
		return
	}
	n.leftover, n.settled, n.resumedAt = nil, left.number+1, n.now
	n.open = map[lane.Slot]firstChance{}
	for _, o := range left.open {
		if o.State == tally.Waiting || !n.enough(o.Yes) { // More may have signed since.
			n.reopen(o)
		}
	}
	// The parcel that an outcome names may be a liar's copy, with a broken proof.
	for _, c := range n.pool.Parcels() {
		if p := n.parcels[c.Name]; len(n.open) > 0 && n.vouched(p) {
			n.want(p)
		}
	}
	n.reviewAll()
}

func (n *Node) reopen(o tally.Outcome) {
	p := n.parcels[o.Parcel]
	slot := p.Slots[o.Position]
	r := n.pool.At(slot)
	if r.Yes.Has(n.Self) && !o.Yes.Has(n.Self) {
		// The cut missed it, and the next may not reach back to its lane.
		n.say(o.ID, request.Verdict{})
	}
	r.Yes |= o.Yes
	for _, no := range o.No {
		n.pool.Object(slot, no)
	}
	if r.Parcel == nil {
		r.Parcel, r.Position = p.Parcel, uint16(o.Position)
	}
	n.open[slot], n.undecided = firstChance{o.Yes, o.State == tally.Included}, append(n.undecided, slot)
	if n.lacksCheck(slot) {
		n.want(p)
	}
}

// isOpen reports whether a verdict on a tallied request can still help its owner.
func (n *Node) isOpen(slot lane.Slot) bool {
	first, ok := n.open[slot]
	return ok && (!first.included || !n.enough(first.yes))
}

// anyUndecided reports whether a report made now could leave a request on its
// last chance undecided.
func (n *Node) anyUndecided() bool {
	for ; len(n.undecided) > 0; n.undecided = n.undecided[1:] {
		if slot := n.undecided[0]; !n.isDecided(slot, n.pool.At(slot).Yes) {
			return true
		}
	}
	if len(n.open) == 0 {
		return false
	}
	if !n.due(n.recountAt) {
		return true
	}
	n.recountAt = n.now.Add(n.pace.gossip)
	for slot, yes := range n.recount() {
		if !n.isDecided(slot, yes) {
			return true
		}
	}
	return false
}

// recount returns the yes that a report would show for each open request. The
// pool's own count is quicker, but takes in forks and the next batch's lanes.
func (n *Node) recount() map[lane.Slot]policy.Set {
	yes := make(map[lane.Slot]policy.Set, len(n.open))
	for slot, first := range n.open {
		yes[slot] = first.yes
	}
	for _, link := range n.pool.Tips(n.floor(), n.height.number) {
		for ; link != nil; link = link.Up {
			for _, slot := range link.Yes {
				if set, ok := yes[slot]; ok {
					yes[slot] = set.With(link.Operator)
				}
			}
		}
	}
	return yes
}

// isDecided reports whether a request has enough yes or enough no. Here a
// passing no counts: its operator has had its try.
func (n *Node) isDecided(slot lane.Slot, yes policy.Set) bool {
	against := slices.DeleteFunc(n.pool.Objections(slot), func(o lane.Objection) bool { return yes.Has(o.Operator) })
	return n.enough(yes) || len(against) > n.Policy.Faults()
}
