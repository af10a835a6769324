// Package node is one operator's part in issuance, as a state machine with no
// I/O, no goroutines and no clock of its own. The operator and the simulator
// run the same code.
//
// A request's path leads through these files:
//
//	intake.go    a parcel is offered, held by a quorum, and receipted
//	admission.go which needs the time to validate it
//	checks.go    its requests are handed to the validator
//	writer.go    holds and verdicts are written to this operator's lane
//	close.go     at the close: a report, a cut, and agreement on it
//	evaluate.go  the tally of a cut, and its results staged on disk
//	sign.go      the decision is recorded, signed and published
//	settle.go    what is left over is carried into the next batch
//
// The rest lets an operator catch up, after a lost message or a lost disk
// alike: gossip.go hears what the peers have, repair.go works out what is
// missing, fetch.go asks for it, adopt.go skips to a window that was published
// without this operator, and restore.go reads its own disk at a start.
//
// The caller loops: [Node.Tick], any inputs, [Node.Advance], [Output.Apply].
package node

import (
	"log/slog"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// Config is what a Node is made from.
type Config struct {
	Policy *policy.Policy
	Self   int
	Keys   message.Keyring
	// Proofs returns a function that checks that a request's owner asked for it.
	// Each one is used by one job.
	Proofs func() func(*request.Request, request.ID) error
	// Rate is how many requests a second the operator expects to validate.
	Rate int
	// Boot must differ at each start.
	Boot uint64
	Log  *slog.Logger
}

// A Node is the state machine. It is for one goroutine at a time.
type Node struct {
	Config
	pace pace

	clock time.Time // the wall clock, which closes batches
	now   time.Time // follows it, but never backwards: for timers
	wake  time.Time
	out   Output

	pool    *lane.Pool
	history tally.History // ends with head's list

	head      *head          // the last window decided; nil before the first
	published *window.Signed // head or the window before, with a quorum's signatures
	served    uint64         // how many windows the log has been given
	settled   uint64         // how many have been carried over
	height    *height        // the batch after head

	recovering bool
	restoring  bool
	// resumedAt is when the last thing ended that kept verdicts from being given
	// or heard: a recovery, a pause, a lack of peers, a failing resolver, or the
	// wait for the batch before.
	resumedAt time.Time

	intake
	checker
	writer
	settler
	adopter
	gossiper
	repairer
}

// pace holds the intervals that scale with the period.
type pace struct {
	write  time.Duration // between records of a lane
	gossip time.Duration
	ripen  time.Duration // before what a peer has named counts as lost on the way
}

func newNode(c Config, clock time.Time) *Node {
	period := c.Policy.Period
	n := &Node{Config: c, clock: clock, now: clock, recovering: true, pace: pace{
		write:  min(max(period/600, 10*time.Millisecond), 100*time.Millisecond),
		gossip: min(max(period/10, 100*time.Millisecond), 500*time.Millisecond),
		ripen:  min(max(period/20, 100*time.Millisecond), 2*time.Second),
	}}
	n.pool = lane.NewPool(c.Policy, func(id request.ID) bool { return n.history.Has(id) })
	n.intake, n.gossiper, n.repairer = newIntake(), newGossiper(c), newRepairer()
	n.height = n.newHeight(0)
	return n
}

// Tick sets the time for the inputs that follow.
func (n *Node) Tick(clock time.Time) {
	gap := max(0, clock.Sub(n.clock))
	if n.now, n.clock = n.now.Add(gap), clock; gap > silence {
		n.resumedAt = n.now // The process was paused, and its validator with it.
	}
}

// Advance does all that the inputs so far allow, and returns its effects.
func (n *Node) Advance() Output {
	n.wake = n.now.Add(time.Hour)
	for moved := true; moved && n.out.err == nil; moved = n.conclude() || n.adopt() {
		n.confirm()
		n.sign()
		n.publish()
		n.carryOver()
		n.report()
		n.agree()
	}
	n.examine()
	n.writeLane()
	n.chaseOffers()
	n.rehearse()
	n.repair()
	n.gossip()
	return n.output()
}

// due reports whether a timer has run out. If not, the node wakes when it does.
func (n *Node) due(t time.Time) bool {
	if n.now.Before(t) && t.Before(n.wake) {
		n.wake = t
	}
	return !n.now.Before(t)
}

// passed is due for a time on the wall clock.
func (n *Node) passed(t time.Time) bool { return n.due(n.now.Add(t.Sub(n.clock))) }

// floor returns the oldest lane that still matters.
func (n *Node) floor() uint64 {
	if n.published == nil {
		return 0
	}
	return n.published.Number
}

// publishedCount returns how many windows a quorum is known to have signed.
func (n *Node) publishedCount() uint64 {
	if n.published == nil {
		return 0
	}
	return n.published.Number + 1
}

// active reports whether the next batch can be worked on: the one before it has
// been published and carried over.
func (n *Node) active() bool { return n.settled == n.height.number }

// fail stops the node. Nothing that it has done since the last output leaves.
func (n *Node) fail(err error) {
	if n.out.err == nil {
		n.out.err = err
	}
}

// signMessage signs with the peer key.
func (n *Node) signMessage(message []byte) []byte {
	signature, err := n.Keys.Sign(message)
	if err != nil {
		n.fail(err)
	}
	return signature
}
