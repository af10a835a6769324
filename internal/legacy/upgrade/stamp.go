package upgrade

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/legacy/archive"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// Held returns the stamp that a held request has in a batch. While that cannot be told it is
// one that has yet to come, with which a request is neither endorsed nor rejected.
//
// The slicer's index answers only for the batches from a request's stamp on, and an item counts only in that
// batch and the next. So the stamp follows the open batch, until the request is spent.
func (u *Upgrade) Held(id request.ID, batch uint64) (stamp uint64, held bool) {
	h, err := u.owed(id)
	if err != nil {
		return batch + 1, true
	} else if h == nil {
		return 0, false
	}
	first := max(u.begun.Load().Batch, id.Batch())
	if h.isSettled() || batch <= first+1 {
		return first, true
	}
	switch spent, err := u.isSpent(h, batch); {
	case err != nil:
		return batch + 1, true
	case spent:
		return first, true
	}
	return batch - 1, true
}

// isSpent reports whether a request has been taken, and has had a later batch before this one for its mending.
// After a pause the overdue batches close at once, so that must have opened and closed on time.
func (u *Upgrade) isSpent(h *hold, batch uint64) (bool, error) {
	if taken, err := u.isTaken(h, batch-1); !taken || err != nil || h.Revocation != nil {
		return taken, err
	}
	punctual, err := u.lastPunctual(batch)
	if err != nil {
		return false, err
	}
	return u.isTaken(h, punctual)
}

// lastPunctual returns the last batch before another that opened and closed on time, or else the first of format 3.
func (u *Upgrade) lastPunctual(before uint64) (uint64, error) {
	c, p, first := &u.history, u.Log.Policy(), u.begun.Load().Batch
	c.mu.Lock()
	defer c.mu.Unlock()
	if n, known := c.lastPunctual[before]; known {
		return n, nil
	}
	n := before - 1
	for ; n > first; n-- {
		opened, unopened := u.Log.Window(n - 1)
		closed, unclosed := u.Log.Window(n)
		if err := cmp.Or(unopened, unclosed); errors.Is(err, logstore.ErrNoEntries) { // Any entry from before it has expired.
			break
		} else if err != nil {
			return 0, err
		} else if closedOnTime(p, opened.Window) && closedOnTime(p, closed.Window) {
			break
		}
	}
	c.lastPunctual[before] = n
	return n, nil
}

// isTaken reports whether a slice has taken a request before a batch. It fails while that cannot be told.
func (u *Upgrade) isTaken(h *hold, before uint64) (bool, error) {
	if h.Revocation == nil {
		return u.Entered(h.id, before)
	}
	batch, err := u.revokedBy(h.Revocation.List, before)
	return batch < before, err
}

// A history is what has been read of the windows of format 3.
type history struct {
	mu       sync.Mutex
	next     uint64             // the first window whose time has not
	punctual int                // how many in a row before it closed on time
	revoked  []*revocation.List // by each batch, together with those before it

	lastPunctual map[uint64]uint64 // the answers so far
}

// revokedBy returns the batch by which slices had revoked all of a list, or else end.
func (u *Upgrade) revokedBy(list *revocation.List, end uint64) (uint64, error) {
	c, first := &u.history, u.begun.Load().Batch
	c.mu.Lock()
	defer c.mu.Unlock()
	for n := first; n < end; n++ {
		if n-first == uint64(len(c.revoked)) {
			all, err := u.addRevocations(c.revoked[max(len(c.revoked), 1)-1:], n)
			if err != nil {
				return end, err
			}
			c.revoked = append(c.revoked, all)
		}
		if c.revoked[n-first].Includes(list) {
			return n, nil
		}
	}
	return end, nil
}

func (u *Upgrade) addRevocations(earlier []*revocation.List, batch uint64) (list *revocation.List, _ error) {
	w, err := u.Log.Window(batch)
	if err == nil && w.RevocationsOf(batch) != (mtc.Hash{}) {
		list, err = u.Log.Revocations(batch)
	}
	return revocation.Merge(append(slices.Clip(earlier), list)...), err
}

// lastLane returns the last batch in which an earlier release can have held a request.
func (u *Upgrade) lastLane() uint64 { return u.begun.Load().Batch + 1 }

// published returns how many windows the log serves.
func (u *Upgrade) published() uint64 { return order.NextBatch(u.Log) }

func closedOnTime(p *policy.Policy, w *window.Window) bool {
	return time.UnixMilli(w.Closing.Time).Sub(p.Close(w.Number)) < min(time.Minute, p.Period/4)
}

// grace returns the batch until which the site of a held request, made in some batch, has time to pass, and whether
// that is published. After a pause the overdue batches close at once, so it is the first to open and close on time.
func (u *Upgrade) grace(made uint64) (last uint64, over bool) {
	c, open := &u.history, u.published()
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.next = max(c.next, u.begun.Load().Batch); c.punctual < 2; c.next++ {
		w, err := u.Log.Window(c.next)
		if err != nil || c.next >= open {
			return max(open, made+1), false
		}
		if c.punctual++; !closedOnTime(u.Log.Policy(), w.Window) {
			c.punctual = 0
		}
	}
	last = max(c.next-1, made+1)
	return last, last < open
}

// isForgotten reports whether the outcomes of a batch have had their time.
func (u *Upgrade) isForgotten(batch uint64) bool {
	p := u.Log.Policy()
	return u.published() > batch+1+max(uint64(p.WindowLength), uint64(archive.Retention/p.Period))
}
