package slicesim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/simdisk"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/storage/wal"
)

const (
	// parcelCost is what each of the run's parcels, which are small, counts for.
	parcelCost = 24 << 10
	// maxHeads is the most heads that a slicer may keep, however many slices there have been.
	maxHeads = 128
	// maxUnpruned is for how many slices the write-ahead log may keep what nothing needs.
	maxUnpruned = 50
)

// auditMemory checks what a slicer holds after a step.
func (r *run) auditMemory(l *life) {
	for door := range r.everyone.All() {
		if bytes := l.summary.Unsettled[door]; bytes > slicer.Budget+r.sealedBy[door]*parcelCost {
			r.violate("bounded", "operator %d holds %d bytes of door %d, which has sealed %d parcels", l.number, bytes, door, r.sealedBy[door])
		} else if bytes >= slicer.Budget {
			r.count("steps at a door's budget")
		}
	}
	if l.summary.Footprint.Heads > maxHeads {
		r.violate("bounded", "operator %d holds %+v", l.number, l.summary.Footprint)
	}
	if l.forgetful && !l.summary.Forgetful {
		r.violate("recovery", "operator %d has lost its disk, and trusts itself after %d slices that were proposed since", l.number, l.redeemed)
	}
}

// leftovers says what a healed operator still holds when no owner waits and no liar is left, or returns "".
func (r *run) leftovers() string {
	if r.liarsStay || slices.ContainsFunc(r.pursuits, func(u *pursuit) bool { return !u.done && u.door.life != nil }) {
		return ""
	}
	for _, p := range r.serving() {
		held := p.life.summary.Footprint
		if r.policy.Period > time.Minute {
			held.Parcels = 0 // A few that nobody has sealed may wait for the close.
		}
		if held.Requests+held.Packs+held.Parcels+held.Unexamined+held.Unstored+held.Trail > 0 {
			return fmt.Sprintf("operator %d holds %+v", p.number, held)
		}
		if slices.ContainsFunc(p.life.KeptOrders(), func(w seal.KeptOrder) bool {
			s := r.byID[w.ID]
			return r.open > r.lastEntryBatch(s) || r.open > w.Stamp+1 && len(s.entries) == 0
		}) {
			return fmt.Sprintf("operator %d keeps the requests of orders that have ended", p.number)
		}
		if p.logged > p.pruned+maxUnpruned {
			return fmt.Sprintf("operator %d has slices %d to %d in its write-ahead log", p.number, p.pruned, p.logged)
		}
	}
	return ""
}

func (l *life) prune(below uint64) error {
	if l.lacking > 0 {
		return nil
	}
	l.pruned = max(l.pruned, below)
	return l.wal.Prune(below)
}

// shed drops from the write-ahead log all that pruning may. No run fills a segment, which is what the real one drops.
func (p *process) shed() {
	var kept []wal.Entry
	dropped := 0
	scratch := simdisk.New(rand.New(rand.NewPCG(0, 0)))
	scratch.Restore(p.disk.Snapshot())
	_, err := wal.Open(scratch, func(e wal.Entry, load func() ([]byte, error)) (err error) {
		if len(kept) == 0 && e.Batch < p.pruned {
			dropped++
			return nil
		}
		e.Data, err = load()
		kept = append(kept, e)
		return err
	})
	if err != nil || dropped == 0 {
		return
	}
	scratch.Restore(nil)
	if log, err := wal.Open(scratch, wal.Skip); err == nil && log.Commit(kept) == nil {
		p.run.count("starts from a pruned log")
		p.disk.Restore(scratch.Snapshot())
	}
}
