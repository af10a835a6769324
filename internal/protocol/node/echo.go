package node

import "github.com/lantern-trust/lantern/internal/protocol/lane"

// An operator that has lost its disk can fork its own lane by accident. A peer that has seen the
// dead end never leaves it, and so is no witness to any later yes in that lane. With a bare quorum,
// no receipt could rest on those. But all follow the next lane, and a request's last cut reads it.

// echo says the yeses of a forked lane again in the next, with their dates.
func (w *writer) echo() {
	batch := w.signer.next()
	if w.echoed != nil && w.echoed.Batch != batch {
		w.echoed = nil // It would keep its whole lane in memory.
	}
	tip := w.lanes.Tip(w.Self, batch)
	if tip == w.echoed || !w.mustEcho(tip) {
		return
	}
	yes := w.unechoed(tip)
	for w.echoed = tip; len(yes.ids) > 0; {
		c, load := w.blank(batch + 1)
		c.Yes, c.Checked = yes.front()
		if !load.Plus(c.Load()).Fits(w.newest.At(c.Batch)) || !w.commit(c) {
			return
		}
		yes.pop(len(c.Yes))
	}
}

// mustEcho reports whether a lane is forked and still open. New keys must not repeat the word of old ones.
func (w *writer) mustEcho(tip *lane.Link) bool {
	return tip != nil && w.lanes.Forkers(tip.Batch, tip.Batch).Has(w.Self) && !w.peers.recovering() &&
		w.lanes.own() == tip.Batch && w.serves(tip.Batch+1) && lane.TenureIn(w.newest, tip.Batch+1).Counts(tip)
}

// unechoed returns the yeses behind a tip that the next lane lacks, and that are of use there.
func (w *writer) unechoed(tip *lane.Link) (yes yeses) {
	said := map[lane.Slot]bool{}
	if w.echoed == nil { // It may have begun before a restart.
		for link := w.lanes.Tip(w.Self, tip.Batch+1); link != nil; link = link.Up {
			for _, slot := range link.Yes {
				said[slot] = true
			}
		}
	}
	for link := tip; link != nil && link != w.echoed; link = link.Up {
		for _, slot := range link.Yes {
			if !said[slot] && link.Checked >= w.horizon() { // An older one would end its own renewal.
				yes.add(w.lanes.At(slot).ID, link.Checked)
			}
		}
	}
	return yes
}
