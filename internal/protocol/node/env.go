package node

import (
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// maxUnsynced is how many bytes may wait for an effect that needs them synced.
const maxUnsynced = 1 << 20

// An env is what every part has: the configuration, the time, and the next Ready.
type env struct {
	// Config.Policy is kept at the one in force for the first batch that is not
	// decided. For a later batch, ask newest.
	Config
	given  *policy.Policy // Config.Policy as it was at the start
	newest *policy.Policy
	roster policy.Set
	pace   pace

	clock time.Time // the wall clock, which closes batches
	now   time.Time // follows it, but never backwards: for timers
	wake  time.Time

	ready     Ready
	unsynced  int  // the bytes of ready.Writes
	needsSync bool // an effect depends on them
	restoring bool // messages come from the disk, and are not written again
}

// pace holds the intervals that scale with the period.
type pace struct {
	write  time.Duration // between records of a lane
	gossip time.Duration
	ripen  time.Duration // before what a peer has named counts as lost on the way
}

func newEnv(c Config, clock time.Time) *env {
	period := c.Policy.Period
	return &env{Config: c, given: c.Policy, newest: c.Policy, clock: clock, now: clock, pace: pace{
		write:  min(max(period/600, 10*time.Millisecond), 100*time.Millisecond),
		gossip: min(max(period/10, 100*time.Millisecond), 500*time.Millisecond),
		ripen:  min(max(period/20, 100*time.Millisecond), 2*time.Second),
	}}
}

// due reports whether a timer has run out. If not, the node wakes when it does.
func (e *env) due(t time.Time) bool {
	if e.now.Before(t) && t.Before(e.wake) {
		e.wake = t
	}
	return !e.now.Before(t)
}

// passed is due for a time on the wall clock.
func (e *env) passed(t time.Time) bool { return e.due(e.now.Add(t.Sub(e.clock))) }

// takeReady hands over the effects. What peers sent is kept back until something
// depends on it, so that following six lanes costs no more syncs than writing one.
func (e *env) takeReady() Ready {
	if e.ready.Err != nil {
		return Ready{Err: e.ready.Err}
	}
	ready := e.ready
	e.ready = Ready{}
	if e.needsSync || e.unsynced >= maxUnsynced {
		e.needsSync, e.unsynced = false, 0
	} else {
		e.ready.Writes, ready.Writes = ready.Writes, nil
	}
	ready.Wait = e.wake.Sub(e.now)
	return ready
}

// fail stops the node. Nothing that it has done since the last Ready leaves.
func (e *env) fail(err error) {
	if e.ready.Err == nil {
		e.ready.Err = err
	}
}

// store writes a message that belongs to a batch. With a name, it can be fetched.
func (e *env) store(batch uint64, name mtc.Hash, raw []byte) {
	if !e.restoring {
		e.ready.Writes = append(e.ready.Writes, Write{batch, name, raw})
		e.unsynced += len(raw)
	}
}

// others returns every peer, those about to join and those just gone among them.
func (e *env) others() policy.Set { return e.roster &^ only(e.Self) }

// serves reports whether this operator may hold, vote and sign in a batch. One that
// starts with an amendment knows that all before the window that recorded it is published.
func (e *env) serves(batch uint64) bool {
	return batch+policy.Delay >= e.given.First() && e.Keys.Serves(e.newest.At(batch))
}

func only(operator int) policy.Set { return policy.Set(0).With(operator) }

// send sends what must follow all that has been stored.
func (e *env) send(to policy.Set, raw []byte) {
	e.needsSync = true
	e.ready.Sends = append(e.ready.Sends, Send{To: to, Raw: raw})
}

// mention sends what promises nothing new, and so needs no sync.
func (e *env) mention(to policy.Set, raw []byte) {
	e.ready.Sends = append(e.ready.Sends, Send{To: to, Raw: raw, Early: true})
}

// sendStored sends the write of that name, if there is one.
func (e *env) sendStored(to int, name mtc.Hash) {
	e.needsSync = true
	e.ready.Sends = append(e.ready.Sends, Send{To: only(to), Stored: name})
}

// state stores one of this operator's statements on a batch, and sends it to all.
func (e *env) state(batch uint64, kind message.Kind, body []byte) {
	raw := message.Join(kind, body)
	e.store(batch, mtc.Hash{}, raw)
	e.send(e.others(), raw)
}

// start has all that has been stored synced, and starts a task: after that, unless it [IsEarly].
func (e *env) start(t Task) {
	e.needsSync = true
	e.compute(t)
}

// compute starts a task that needs only the processor.
func (e *env) compute(t Task) { e.ready.Tasks = append(e.ready.Tasks, t) }

// signMessage signs with the peer key of a batch.
func (e *env) signMessage(batch uint64, message []byte) []byte {
	signature, err := e.Keys.Sign(e.newest.At(batch), message)
	if err != nil {
		e.fail(fmt.Errorf("%w: %w", ErrKey, err))
	}
	return signature
}
