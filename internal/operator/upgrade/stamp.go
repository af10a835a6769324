package upgrade

import (
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/archive"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A held request counts in the batch of its stamp and the next, and is rejected when that has closed.
// After a pause the overdue batches close empty, so the stamp is the first batch of format 3 that ran.
// Every operator reads that from the windows, and no slice before it can have the request.

// stamps remembers how far the windows have been read.
type stamps struct {
	mu    sync.Mutex
	next  uint64 // no batch before it ran
	found bool   // it did
}

// ran reports whether a window's batch took any request, or closed in time to leave the next one half its period.
func ran(p *policy.Policy, w *window.Window) bool {
	late := time.UnixMilli(w.Closing.Time).Sub(p.Close(w.Number))
	return w.Head().Size() > 0 || w.RevocationsOf(w.Number) != mtc.Hash{} || late < p.Period/2
}

// stampIn returns the stamp while a batch is open, or false if the log lacks a window that would tell.
func (u *Upgrade) stampIn(open uint64) (_ uint64, known bool) {
	s := &u.stamps
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.next = max(s.next, u.begun.Load().Batch); !s.found && s.next < open; {
		w, err := u.Log.Window(s.next)
		if err != nil {
			return 0, false
		}
		if s.found = ran(u.Log.Policy(), w.Window); !s.found {
			s.next++
		}
	}
	return min(s.next, open), true
}

// Held returns the stamp that a held request has in a batch. While that cannot be told it is
// one that has yet to come, with which a request is neither endorsed nor rejected.
func (u *Upgrade) Held(id request.ID, batch uint64) (stamp uint64, held bool) {
	h, err := u.owed(id)
	if h == nil && err == nil {
		return 0, false
	}
	if stamp, known := u.stampIn(batch); known && err == nil {
		return max(stamp, id.Batch()), true
	}
	return batch + 1, true
}

// published returns how many windows the log serves.
func (u *Upgrade) published() uint64 {
	if latest := u.Log.Latest(); latest != nil {
		return latest.Number + 1
	}
	return 0
}

// lastChance returns the last batch in which a held request that was made in some batch counts, and whether its window is published.
func (u *Upgrade) lastChance(made uint64) (batch uint64, passed bool) {
	open := u.published()
	stamp, known := u.stampIn(open)
	batch = max(stamp, made) + 1
	return batch, known && batch < open
}

// isForgotten reports whether the outcomes of a batch have had their time.
func (u *Upgrade) isForgotten(batch uint64) bool {
	p := u.Log.Policy()
	return u.published() > batch+1+max(uint64(p.WindowLength), uint64(archive.Retention/p.Period))
}
