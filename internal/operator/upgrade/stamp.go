package upgrade

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/archive"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// After a pause or an outage the overdue batches close empty. So a held request counts until a batch of format 3
// has both opened and closed on time, and is rejected then. Every operator reads that from the windows.
//
// The core's index answers only for the batches from a request's stamp on, and an item counts only in that
// batch and the next. So the stamp follows the open batch, for as long as no batch before it has the request.

// chances remembers how far the windows have been read.
type chances struct {
	mu       sync.Mutex
	next     uint64 // the first that has not
	punctual int    // how many in a row before it closed on time
	taken    roll
}

func closedOnTime(p *policy.Policy, w *window.Window) bool {
	return time.UnixMilli(w.Closing.Time).Sub(p.Close(w.Number)) < min(time.Minute, p.Period/4)
}

// lastBefore returns the held requests' last batch if that is before the open one, and else the open
// one. It returns false if the log lacks a window that would tell.
func (u *Upgrade) lastBefore(open uint64) (_ uint64, known bool) {
	c, first := &u.chances, u.begun.Load().Batch
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.next = max(c.next, first); c.punctual < 2 && c.next+uint64(2-c.punctual) <= open; c.next++ {
		w, err := u.Log.Window(c.next)
		if err != nil {
			return open, false
		}
		if c.punctual++; !closedOnTime(u.Log.Policy(), w.Window) {
			c.punctual = 0
		}
	}
	if c.punctual < 2 || open < c.next {
		return open, true
	}
	c.taken = roll{}
	return c.next - 1, true
}

// Held returns the stamp that a held request has in a batch. While that cannot be told it is
// one that has yet to come, with which a request is neither endorsed nor rejected.
func (u *Upgrade) Held(id request.ID, batch uint64) (stamp uint64, held bool) {
	h, err := u.owed(id)
	if h == nil && err == nil {
		return 0, false
	}
	last, known := u.lastBefore(batch)
	if !known || err != nil {
		return batch + 1, true
	}
	first := max(u.begun.Load().Batch, id.Batch())
	if last < batch || batch <= first+1 {
		return first, true
	}
	c := &u.chances
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.taken.readUpTo(u, batch-1) != nil:
		return batch + 1, true
	case c.taken.has(h):
		return first, true
	}
	return batch - 1, true
}

// A roll has what the first batches of format 3 took. It goes by the entries' requests, which are kept
// for as long as the entries, so an operator that was away says the same as the others.
type roll struct {
	batch, index uint64 // the first that have not been read
	entered      map[request.ID]bool
	revoked      *revocation.List
}

// readUpTo reads the batches before one. After a failure it goes on where it was.
func (r *roll) readUpTo(u *Upgrade, end uint64) error {
	for r.batch = max(r.batch, u.begun.Load().Batch); r.batch < end; r.batch++ {
		w, err := u.Log.Window(r.batch)
		if err != nil {
			return err
		}
		if err := r.readEntries(u, w.Window); err != nil {
			return err
		}
		if w.RevocationsOf(r.batch) != (mtc.Hash{}) {
			list, err := u.Log.Revocations(r.batch)
			if err != nil {
				return err
			}
			r.revoked = revocation.Merge(r.revoked, list)
		}
	}
	return nil
}

func (r *roll) readEntries(u *Upgrade, w *window.Window) error {
	index := u.index.Load()
	if index == nil {
		return errors.New("the index is not open")
	}
	if r.entered == nil {
		r.entered = map[request.ID]bool{}
	}
	for r.index = max(r.index, w.Head().Start); r.index < w.Size; r.index++ {
		id, ok, err := index.Origins.RequestOf(r.index)
		if !ok {
			return errors.Join(err, fmt.Errorf("the request of entry %d is not here", r.index))
		}
		r.entered[id] = true
	}
	return nil
}

func (r *roll) has(h *hold) bool {
	if h.Revocation != nil {
		return r.revoked.Includes(h.Revocation.List)
	}
	return r.entered[h.id]
}

// lastLane returns the last batch in which an earlier release can have held a request.
func (u *Upgrade) lastLane() uint64 { return u.begun.Load().Batch + 1 }

// published returns how many windows the log serves.
func (u *Upgrade) published() uint64 {
	if latest := u.Log.Latest(); latest != nil {
		return latest.Number + 1
	}
	return 0
}

// lastChance reports whether the last batch of a held request that was made in some batch is published, and if so which that is.
func (u *Upgrade) lastChance(made uint64) (batch uint64, passed bool) {
	open := u.published()
	last, _ := u.lastBefore(open)
	batch = max(last, made+1)
	return batch, batch < open
}

// isForgotten reports whether the outcomes of a batch have had their time.
func (u *Upgrade) isForgotten(batch uint64) bool {
	p := u.Log.Policy()
	return u.published() > batch+1+max(uint64(p.WindowLength), uint64(archive.Retention/p.Period))
}
