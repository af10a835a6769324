package node

import (
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// witnesses works out which yeses are sure to count in a cut, whatever their authors do next.
//
// A heartbeat names tips that its sender has synced, and the sender never leaves a chain for
// a fork. So if a quorum has named a record before the close, an honest report in every cut leads to it.
type witnesses struct {
	*env
	signer *signer
	lanes  *lanes

	byLane map[laneID]*testimony
}

// A testimony is how far the operators have one lane.
type testimony struct {
	cuts [2]certainty // those of the lane's batch, and of the next
}

type sighting struct {
	link *lane.Link // the last that an operator has named, of those that are complete here
	// awaited is one that it has named since. If only its newest counted, none would while this operator lags.
	awaited mtc.Hash
}

// A certainty is the part of a lane that every cut of one batch has.
type certainty struct {
	named  [policy.MaxOperator + 1]sighting // before that batch's close
	length int
	yes    lane.SlotSet
}

// hear takes the tips of an operator's heartbeat. One that was sent after a close, by either
// clock, may have followed its sender's report.
func (w *witnesses) hear(operator int, sent time.Time, tips []message.Tip) {
	open := max(w.lanes.unclosed(), w.Policy.OpenBatch(sent))
	maps.DeleteFunc(w.byLane, func(id laneID, _ *testimony) bool { return id.batch+1 < w.signer.next() })
	for _, tip := range tips {
		id := laneID{tip.Operator, tip.Batch}
		if id.batch+1 < w.signer.next() || w.lanes.Tip(id.operator, id.batch) == nil {
			continue
		}
		if w.byLane[id] == nil {
			w.byLane[id] = &testimony{}
		}
		for cut := max(id.batch, open); cut <= id.batch+1; cut++ {
			w.sight(&w.byLane[id].cuts[cut-id.batch].named[operator], tip.Name)
			w.extend(id, cut)
		}
	}
}

func (w *witnesses) sight(s *sighting, name mtc.Hash) {
	if link := w.lanes.Complete(s.awaited); link != nil {
		*s = sighting{link: link}
	}
	if link := w.lanes.Complete(name); link != nil {
		*s = sighting{link: link}
	} else if s.awaited == (mtc.Hash{}) {
		s.awaited = name
	}
}

// extend adds the records that a quorum has named to what is sure of a cut.
func (w *witnesses) extend(id laneID, cut uint64) {
	sure, inForce := &w.byLane[id].cuts[cut-id.batch], w.newest.At(cut)
	var named []*lane.Link
	for operator := range inForce.Members().All() {
		if link := sure.named[operator].link; link != nil && link.Followed && (laneID{link.Operator, link.Batch}) == id {
			named = append(named, link)
		}
	}
	if len(named) < inForce.Quorum || !lane.TenureIn(w.newest, cut).Counts(named[0]) {
		return
	}
	slices.SortFunc(named, func(a, b *lane.Link) int { return b.Seq - a.Seq })
	last := named[inForce.Quorum-1]
	for link := last; link != nil && link.Seq >= sure.length; link = link.Up {
		if link.Checked < w.horizonOf(cut) {
			continue
		}
		for _, slot := range link.Yes {
			sure.yes = append(sure.yes, make(lane.SlotSet, max(0, int(slot)/64+1-len(sure.yes)))...)
			sure.yes.Add(slot)
		}
	}
	sure.length = max(sure.length, last.Seq+1)
}

// horizonOf returns the date of the oldest yes that a receipt may rest on. It must count in a cut that
// is on time. Nor may it be far older than any request of that cut, or a liar could date its yes to end in a short outage.
func (w *witnesses) horizonOf(cut uint64) int64 {
	var longest uint64
	end := cut
	for p := range w.newest.At(cut).History() { // A request keeps the lifetime of its batch t.
		if end+p.Lifetime > cut {
			longest = max(longest, p.Lifetime)
		}
		end = p.First()
	}
	lifetimes := time.Duration(longest+1) * w.Policy.Period
	return w.Policy.Close(cut).Add(-min(tally.MaxAge-ageMargin, lifetimes+2*dateSpread)).Unix()
}

// sure returns the operators whose yes to a request is in the lanes of every cut of a batch.
func (w *witnesses) sure(slot lane.Slot, cut uint64) (yes policy.Set) {
	for operator := range w.lanes.At(slot).Yes.All() {
		for age := range min(cut+1, 2) {
			if t := w.byLane[laneID{operator, cut - age}]; t != nil && int(slot) < t.cuts[age].yes.Cap() && t.cuts[age].yes.Has(slot) {
				yes = yes.With(operator)
			}
		}
	}
	return yes
}
