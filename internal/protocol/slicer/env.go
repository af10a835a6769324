package slicer

import (
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// maxUnsynced is how many bytes may wait for an effect that needs them synced.
const maxUnsynced = 1 << 20

// An env is what every part has: the configuration, the last decided slice, the time, and the next Ready.
type env struct {
	Config
	state     *apply.State   // only [Machine.enter] changes it
	enteredAt time.Time      // when it last did
	newest    *policy.Policy // it may have amendments that state has yet to reach
	roster    policy.Set
	tick      time.Duration
	// floor is the first batch that may lack its window, as far as proven amendments show.
	floor  uint64
	linger linger
	// oldestOrder is what the last [Inherit] found. It is never ahead of the truth.
	oldestOrder uint64

	clock time.Time // the wall clock, which dates slices
	now   time.Time // follows it, but never backwards: for timers
	wake  time.Time

	ready     Ready
	unsynced  int    // the bytes of ready.Writes
	needsSync bool   // an effect depends on them
	promised  bool   // they have the record of a vote or an endorsement
	durable   uint64 // the last slice whose decision an earlier Ready has written
	restoring bool   // messages come from the disk, and are not written again
}

// next returns the first slice that is not decided.
func (e *env) next() uint64 { return e.state.Number() + 1 }

// inForce returns the policy of the open batch.
func (e *env) inForce() *policy.Policy { return e.newest.At(e.state.Batch()) }

// serves reports whether this operator may pack, endorse, vote and sign in a batch.
func (e *env) serves(batch uint64) bool {
	return e.StandsFor == nil && batch >= e.floor && e.Keys.Serves(e.newest.At(batch))
}

// horizon returns the oldest batch that can have entries of a request which counts in the given one.
// No amendment moves it back, to where peers have pruned.
func (e *env) horizon(batch uint64) uint64 { return apply.FirstKept(e.newest, batch) }

// others returns every peer, those about to join and those just gone among them.
func (e *env) others() policy.Set { return e.roster &^ only(e.Self) }

func only(operator int) policy.Set { return policy.Set(0).With(operator) }

// back returns n less d, or zero.
func back(n, d uint64) uint64 { return n - min(n, d) }

// due reports whether a timer has run out. If not, the slicer wakes when it does.
func (e *env) due(t time.Time) bool {
	if e.now.Before(t) && t.Before(e.wake) {
		e.wake = t
	}
	return !e.now.Before(t)
}

// passed is due for a time on the wall clock.
func (e *env) passed(t time.Time) bool { return e.due(e.now.Add(t.Sub(e.clock))) }

// takeReady hands over the effects. Writes are kept back until something depends on them.
func (e *env) takeReady() Ready {
	if e.ready.Err != nil {
		return Ready{Err: e.ready.Err}
	}
	ready := e.ready
	e.ready = Ready{}
	if e.needsSync || e.unsynced >= maxUnsynced {
		e.needsSync, e.promised, e.unsynced, e.durable = false, false, 0, e.state.Number()
	} else {
		e.ready.Writes, ready.Writes = ready.Writes, nil
	}
	ready.Wait = e.wake.Sub(e.now)
	return ready
}

// fail stops the slicer. Nothing that it has done since the last Ready leaves.
func (e *env) fail(err error) {
	if e.ready.Err == nil {
		e.ready.Err = err
	}
}

func frame(kind message.Kind, body interface{ Marshal() []byte }) []byte {
	return message.Join(kind, body.Marshal())
}

// write stores a message that is needed up to a slice. With a name, it can be fetched.
func (e *env) write(until uint64, name mtc.Hash, raw []byte) {
	if !e.restoring {
		e.ready.Writes = append(e.ready.Writes, Write{until, name, raw})
		e.unsynced += len(raw)
	}
}

// send sends what must follow all that has been written.
func (e *env) send(to policy.Set, raw []byte) {
	e.needsSync = true
	e.ready.Sends = append(e.ready.Sends, Send{To: to, Raw: raw})
}

// mention sends what promises nothing new, and so needs no sync.
func (e *env) mention(to policy.Set, raw []byte) {
	e.ready.Sends = append(e.ready.Sends, Send{To: to, Raw: raw, Early: true})
}

// relay sends what may have a vote or an endorsement of this operator's in it. It waits only if one is new.
func (e *env) relay(to policy.Set, raw []byte) {
	if e.promised {
		e.send(to, raw)
	} else {
		e.mention(to, raw)
	}
}

// sendStored sends the write of that name, if there is one.
func (e *env) sendStored(to int, name mtc.Hash) {
	pending := slices.ContainsFunc(e.ready.Writes, func(w Write) bool { return w.Name == name })
	e.needsSync = e.needsSync || pending
	e.ready.Sends = append(e.ready.Sends, Send{To: only(to), Stored: name, Early: !pending})
}

// start starts a task: after all that has been written is synced, unless it [IsEarly].
func (e *env) start(t Task) {
	e.needsSync = e.needsSync || !IsEarly(t)
	e.ready.Tasks = append(e.ready.Tasks, t)
}

// signer signs with the peer key of the open batch.
func (e *env) signer() seal.Signer {
	return func(message []byte) []byte {
		signature, err := e.Keys.Sign(e.inForce(), message)
		if err != nil {
			e.fail(fmt.Errorf("%w: %w", ErrKey, err))
		}
		return signature
	}
}
