package node

import "github.com/lantern-trust/lantern/internal/protocol/lane"

// An operator learns its own past yeses from its lane, as it does everyone's, and builds
// on them: it says one again, or renews it with a check of CAA alone. But a key is mostly
// replaced because it may be stolen, so that lane may be a thief's. Nothing that rests
// on it may be signed with the new keys.

// ownsWord reports whether this operator's lane of a batch is under the keys that it
// writes with now.
func (l *lanes) ownsWord(batch uint64) bool {
	return batch >= l.newest.First() || !lane.TenureIn(l.newest, l.own()).Void(batch).Has(l.Self)
}

// disown forgets the yeses that wait to be written or renewed, once this operator writes
// with new keys, and has their requests validated in full. It must be called whenever
// the operator moves on to another lane.
func (cs *checks) disown() {
	if cs.lanes.ownsWord(cs.yes.since) {
		return
	}
	for _, id := range cs.yes.ids {
		if slot, ok := cs.lanes.Find(id); ok {
			cs.drop(slot)
		}
	}
	for slot, c := range cs.bySlot {
		if c != nil && c.CAAOnly {
			cs.drop(lane.Slot(slot))
		}
	}
	cs.yes = yeses{since: cs.lanes.own()}
	cs.wantAll()
}
