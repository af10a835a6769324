package node

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// sweepBudget is about ten milliseconds' work.
const sweepBudget = 20_000

// carry takes what a published batch leaves undone into the next.
type carry struct {
	*env
	signer *signer
	lanes  *lanes

	settled uint64 // how many batches have been carried over

	// carried has the parcels that the next tally reads again; nil for one that
	// is still missing. It does not change once the batch is active.
	carried  map[mtc.Hash]*lane.Parcel
	leftover *leftover // until then

	// open has the requests on their last chance, or short of signers. undecided are those that may
	// hold up a report.
	open      map[lane.Slot]lastOutcome
	undecided []lane.Slot
	recountAt time.Time

	scores [policy.MaxOperator + 1]tally.Score
}

// A lastOutcome is how the last batch left a request.
type lastOutcome struct {
	yes        policy.Set // that still count
	validators policy.Set
	missed     policy.Set // those whose verdicts were here, and not in the cut
	included   bool
}

// A leftover is what a published batch leaves for the next.
type leftover struct {
	batch   uint64
	parcels map[mtc.Hash]*lane.Parcel
	missing []mtc.Hash          // those of them that are still nil
	open    []tally.Outcome     // waiting, or short of signing validators
	late    map[request.ID]bool // those of open that are past their first chance
	scores  [policy.MaxOperator + 1]tally.Score
}

// active reports whether the next batch can be worked on: the one before it has
// been published and carried over.
func (c *carry) active() bool { return c.settled == c.signer.next() }

// start runs once the head is published.
func (c *carry) start() {
	list := c.signer.history.Last()
	c.env.start(&Settle{Policy: c.Policy, History: c.signer.history, Signers: c.signer.signers, PruneBelow: tally.FirstParcel(c.Policy, list.Batch)})
}

// Run reads what the list leaves for the next batch.
func (t *Settle) Run() {
	t.History = t.History.Abridged(t.Policy)
	p, list := t.Policy, t.History.Last()
	left := &leftover{batch: list.Batch, parcels: map[mtc.Hash]*lane.Parcel{}, late: map[request.ID]bool{}, scores: list.Scores(p)}
	var last mtc.Hash
	for o := range list.Carried(p) {
		if o.Parcel != last {
			if _, ok := left.parcels[o.Parcel]; !ok {
				left.parcels[o.Parcel], left.missing = nil, append(left.missing, o.Parcel)
			}
			last = o.Parcel
		}
		if !o.Entered() || (o.Yes&t.Signers).Len() < p.Quorum {
			left.open = append(left.open, o)
			if !o.FirstChance {
				left.late[o.ID] = true
			}
		}
	}
	t.left = left
}

// settle takes a leftover, and reports whether it is the head's.
func (c *carry) settle(t *Settle) bool {
	if t.left.batch != c.signer.head.Number {
		return false
	}
	c.signer.history, c.signer.outcomes = t.History, t.History
	for i, score := range t.left.scores {
		c.scores[i].Verdicts += score.Verdicts
		c.scores[i].Disagreements += score.Disagreements
	}
	c.carried, c.leftover, c.open, c.undecided = t.left.parcels, t.left, nil, nil
	return true
}

func (c *carry) carries(parcel mtc.Hash) bool {
	_, ok := c.carried[parcel]
	return ok
}

// needs reports whether a parcel must outlive its lanes: it is carried, or it has an
// entry that is still short of signers. The carried copy of that may be a liar's, with
// a broken proof, and an operator with new keys must validate the request again.
func (c *carry) needs(parcel *lane.Parcel) bool {
	late := c.leftover.late
	return c.carries(parcel.Name) || len(late) > 0 && slices.ContainsFunc(parcel.IDs, func(id request.ID) bool { return late[id] })
}

// missing returns the carried parcels that are not here.
func (c *carry) missing() []mtc.Hash {
	if c.leftover == nil {
		return nil
	}
	return c.leftover.missing
}

// A reopened is a request that the last batch has left open.
type reopened struct {
	parcel *parcel
	slot   lane.Slot
	unsaid bool // the cut missed this operator's yes, and the next may not reach back to it
}

// finish makes the next batch active, once the pruned slots are free and the
// carried parcels are here. It calls gone for each request that it forgets.
func (c *carry) finish(gone func(lane.Slot)) (requests []reopened, done bool) {
	left := c.leftover
	if left == nil || left.batch != c.signer.head.Number {
		return nil, false
	}
	if !c.lanes.Sweep(sweepBudget, gone) {
		c.wake = c.now
		return nil, false
	}
	left.missing = slices.DeleteFunc(left.missing, func(name mtc.Hash) bool {
		c.carried[name] = c.lanes.Parcel(name)
		return c.carried[name] != nil
	})
	if len(left.missing) > 0 {
		return nil, false
	}
	c.lanes.Enter(left.batch + 1)
	c.leftover, c.settled, c.open = nil, left.batch+1, map[lane.Slot]lastOutcome{}
	for _, o := range left.open {
		if !o.Entered() || !c.signer.haveSigned(o.Yes) { // More may have signed since.
			requests = append(requests, c.reopen(o))
		}
	}
	return requests, true
}

func (c *carry) reopen(o tally.Outcome) reopened {
	p := c.lanes.parcels[o.Parcel]
	slot := p.Slots[o.Position]
	r := c.lanes.At(slot)
	counting := c.signer.history.Last().Counting(c.lanes.Tenure(), o)
	unsaid := r.Yes.Has(c.Self) && !counting.Yes.Has(c.Self) && c.lanes.ownsWord(c.signer.next())
	missed := (r.Yes | c.lanes.Objectors(slot)) &^ counting.Yes
	r.Yes |= counting.Yes
	for _, no := range counting.No {
		c.lanes.Object(slot, no)
		if !r.Yes.Has(no.Operator) && (no.Final || !r.No.Has(no.Operator)) { // The cut has its last word.
			missed &^= only(no.Operator)
		}
	}
	if r.Parcel == nil {
		r.Parcel, r.Position = p.Parcel, uint16(o.Position)
	}
	c.open[slot], c.undecided = lastOutcome{counting.Yes, o.Yes, missed, o.Entered()}, append(c.undecided, slot)
	return reopened{p, slot, unsaid}
}

// isOpen reports whether a verdict on a tallied request can still help its owner.
func (c *carry) isOpen(slot lane.Slot) bool {
	first, ok := c.open[slot]
	return ok && (!first.included || !c.signer.haveSigned(first.validators))
}

// anyUndecided reports whether a report made now would cut off a request on its last
// chance that the verdicts of those who are awaited for it could still save.
func (c *carry) anyUndecided(awaited func(lane.Slot) policy.Set) bool {
	canSave := func(slot lane.Slot, yes policy.Set) bool {
		most := yes | awaited(slot)
		return !c.isSaved(slot, yes) && most != yes && most.Len() >= c.Policy.Quorum
	}
	for ; len(c.undecided) > 0; c.undecided = c.undecided[1:] {
		if slot := c.undecided[0]; canSave(slot, c.lanes.At(slot).Yes) {
			return true
		}
	}
	if len(c.open) == 0 {
		return false
	}
	if !c.due(c.recountAt) {
		return true
	}
	c.recountAt = c.now.Add(c.pace.gossip)
	for slot, yes := range c.recount() {
		if canSave(slot, yes&c.lanes.At(slot).Yes) { // The pool has forgotten those that are too old.
			return true
		}
	}
	return false
}

// recount returns the yes that a report would show for each open request. The
// pool's own count is quicker, but takes in forks and the next batch's lanes.
func (c *carry) recount() map[lane.Slot]policy.Set {
	yes := make(map[lane.Slot]policy.Set, len(c.open))
	for slot, first := range c.open {
		yes[slot] = first.yes
	}
	for _, link := range c.lanes.reportable() {
		for ; link != nil && c.lanes.Tenure().Counts(link); link = link.Up {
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
func (c *carry) isDecided(slot lane.Slot, yes policy.Set) bool {
	against := slices.DeleteFunc(c.lanes.Objections(slot), func(o lane.Objection) bool { return yes.Has(o.Operator) })
	return c.isSaved(slot, yes) || len(against) > c.Policy.Faults()
}

// isSaved reports whether a request has an entry that verifies, or the yeses for one.
func (c *carry) isSaved(slot lane.Slot, yes policy.Set) bool {
	return c.open[slot].included && c.signer.haveSigned(c.open[slot].validators) || c.signer.enough(yes)
}
