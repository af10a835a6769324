package slicer

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// wardBytes is how much of one door's settled parcels an heir keeps. The oldest go first.
	wardBytes = Budget / 4
	// neglect is how many times [env.shortWait] a door that is up has to mend an entry. It may have lost its disk.
	neglect = 10
	// heirTries is how often an heir packs an order. It cannot know whether any other operator has passed it.
	heirTries = 12
)

// An heir keeps the ACME orders whose entries are not yet complete, and gives this operator's door those
// that their own does not mend. An ACME client, unlike a native one, cannot send its request to another door.
type heir struct {
	*env
	peers  *peers
	notary *notary
	door   *door

	estates []*estate // oldest first
	lookAt  time.Time
}

// An estate is what is left of a settled parcel.
type estate struct {
	seal.Ref
	wards     []ward
	settledAt time.Time
	doorSeen  time.Time // when its door was last reachable
}

// A ward is an order with its proof, which the log does not keep, and the entry that it got.
type ward struct {
	seal.Item
	entry Entry
}

// inherit takes the orders of a slice that has just been decided. Any quorum completes an entry that all have validated.
func (h *heir) inherit(parcels []*seal.Parcel, result *apply.Result) {
	p, records := h.newest.At(result.Change.Batch), result.Change.Records
	for i, parcel := range parcels {
		var wards []ward
		for j, it := range parcel.Items {
			if result.Fates[i][j] != apply.Entered {
				continue
			}
			if r := records[0]; it.IsOrder() && !it.Held && (r.Validators != p.Members() || it.Related.Count() > 0) {
				wards = append(wards, ward{it, Entry{Batch: parcel.Batch, Index: r.Index, Validators: r.Validators}})
			}
			records = records[1:]
		}
		// Otherwise a door seals only once every passer has answered, and none is spare.
		if len(wards) > 0 && p.Instant {
			h.estates = append(h.estates, &estate{parcel.Ref, wards, h.now, h.now})
		}
	}
}

// review runs twice in a tick.
func (h *heir) review() {
	if len(h.estates) == 0 || !h.due(h.lookAt) {
		return
	}
	h.lookAt = h.now.Add(h.tick / 2)
	h.due(h.lookAt)
	var kept [policy.MaxOperator + 1]int
	mended, reachable := map[request.ID]bool{}, h.peers.reachable()
	for _, e := range slices.Backward(h.estates) {
		e.wards = slices.DeleteFunc(e.wards, func(w ward) bool {
			_, missing := h.notary.synced.best(h.newest, w.entry)
			complete := isComplete(h.newest, w.entry, missing)
			if complete && w.Related.Count() > 0 {
				mended[w.ID] = true
			}
			return complete || mended[w.ID] || !w.CountsIn(h.newest, h.state.Batch())
		})
		if len(e.wards) == 0 {
			continue
		}
		if reachable.Has(e.Door) {
			e.doorSeen = h.now
		}
		if kept[e.Door] += cost(e.Ref); kept[e.Door] > wardBytes || h.isNext(e, reachable) && h.door.adopt(e) {
			e.wards = nil
		}
	}
	h.estates = slices.DeleteFunc(h.estates, func(e *estate) bool { return len(e.wards) == 0 })
}

// isNext reports whether it is this operator's turn. The turns go round from the parcel's door.
func (h *heir) isNext(e *estate, reachable policy.Set) bool {
	distance := func(operator int) int { return (operator - e.Door + policy.MaxOperator) % (policy.MaxOperator + 1) }
	wait := h.tick
	for operator := range reachable.All() {
		if distance(operator) < distance(h.Self) {
			wait += h.shortWait()
		}
	}
	return h.now.Sub(e.doorSeen) >= wait || h.now.Sub(e.settledAt) >= wait+neglect*h.shortWait()
}

// adopt takes another door's orders, unless it has too many of those already. Nobody is told how they end.
func (d *door) adopt(e *estate) bool {
	if d.adopted > wardBytes {
		return false
	}
	for _, w := range e.wards {
		if d.tickets[w.ID] == nil {
			w.Request, _ = request.Parse(w.Request.Append(nil)) // The copy lets the parcel go.
			t := &ticket{Item: w.Item, passers: d.newest.Everyone(), epoch: -1, adopted: true}
			d.tickets[w.ID], d.adopted = t, d.adopted+w.Request.Size()
			d.release(t)
		}
	}
	return true
}

// disown makes a ticket an ordinary one, or one that has ended.
func (d *door) disown(t *ticket) {
	if t.adopted {
		t.adopted, t.told, d.adopted = false, 0, d.adopted-t.Request.Size()
		d.stir()
	}
}
