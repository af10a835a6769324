// Package node is one operator's part in issuance, as a state machine with no
// I/O, no goroutines and no clock of its own. It takes events and returns a
// [Ready]: plain data that says what to write, send, validate, tally and sign.
// The operator and the simulator run the same code, and the transcripts in
// testdata show it step by step.
//
// A [Node] only routes events to its parts. Each part owns its state, and uses
// only parts that come before it here:
//
//	env.go       the time, and the Ready that is being filled
//	peers.go     who is up, and whether this operator has recovered
//	fetch.go     asking peers for what is missing, by hash
//	accuse.go    keeping proofs that an operator lied
//	signing.go   the last decided window: recorded, signed once, published
//	lanes.go     everyone's lanes, and the parcels that they hold; pay.go charges for those
//	shelf.go     which parcels are whole in memory
//	carry.go     what one batch leaves for the next
//	turns.go     which operators validate a parcel first
//	backlog.go   the work that has been promised, and the rule for promising more
//	checks.go    which requests to validate, and how urgently
//	vetting.go   whose offers have their proofs checked next
//	admission.go which parcels to hold, and how much a front door may let in
//	intake.go    a parcel is offered, held by a quorum, and receipted
//	follow.go    taking in records and parcels
//	amend.go     the policy as it changes, and the amendment that this operator offers
//	write.go     writing this operator's lane; echo.go, if that has forked
//	aging.go     yeses whose CAA checks have grown too old; adopt.go, those to revocations
//	patience.go  how long a report waits; leaving.go, in the last batch of an operator that leaves
//	close.go     reports, a cut, and agreement on it; cuts.go tallies it
//	catchup.go   skipping to a window that was published without this operator
//	repair.go    working out what is missing
//	witness.go   which yeses are sure to be in a cut; backing.go gives receipts by them
//	gossip.go    heartbeats, and recovery by them
//
// The caller loops: [Node.Tick], any events, [Node.Advance], and then the Ready.
package node

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// Config is what a Node is made from.
type Config struct {
	// Policy is the newest that the operator's policy file or its public log has. The
	// node learns of later ones. If this one is not yet in force, see gossip.handoverIsOpen.
	Policy *policy.Policy
	Self   int
	Keys   Keys
	// Boot must differ at each start: see [message.NewBoot].
	Boot uint64
	Log  *slog.Logger
	// FirstRelease writes lanes and reports in format 1. It lets the simulator make
	// the disks and locks that an upgrade starts from, and no operator sets it.
	FirstRelease bool
}

// Keys checks operators' signatures, and signs with this one's peer key. The
// key that signs windows is out of a node's reach: see [Sign].
type Keys interface {
	message.Verifier
	Serves(*policy.Policy) bool
	Sign(p *policy.Policy, message []byte) ([]byte, error)
}

// A Node is the state machine. It is for one goroutine at a time.
type Node struct {
	*env
	peers     *peers
	fetcher   *fetcher
	accuser   *accuser
	signer    *signer
	lanes     *lanes
	carry     *carry
	checks    *checks
	admission *admission
	intake    *intake
	follower  *follower
	amender   *amender
	writer    *writer
	aging     *aging
	closer    *closer
	catchup   *catchup
	repairer  *repairer
	witnesses *witnesses
	gossip    *gossip
}

func newNode(c Config, clock time.Time) *Node {
	e := newEnv(c, clock)
	n := &Node{env: e, peers: &peers{env: e}, accuser: &accuser{env: e}}
	n.fetcher = newFetcher(e, n.peers)
	n.signer = &signer{env: e, peers: n.peers}
	n.lanes = newLanes(e, n.signer)
	n.carry = &carry{env: e, signer: n.signer, lanes: n.lanes}
	n.checks = &checks{env: e, peers: n.peers, signer: n.signer, lanes: n.lanes, carry: n.carry}
	n.checks.turns = &turns{env: e, peers: n.peers, signer: n.signer}
	n.checks.backlog = newBacklog(e, n.lanes, n.carry)
	n.admission = &admission{env: e, peers: n.peers, signer: n.signer, lanes: n.lanes, carry: n.carry, checks: n.checks}
	n.intake = &intake{
		env: e, peers: n.peers, signer: n.signer, lanes: n.lanes, checks: n.checks, admission: n.admission,
		taken: shares{}, held: shares{},
	}
	n.follower = &follower{
		env: e, fetcher: n.fetcher, accuser: n.accuser, signer: n.signer, lanes: n.lanes, carry: n.carry, checks: n.checks, intake: n.intake,
	}
	n.amender = &amender{env: e, peers: n.peers, signer: n.signer, lanes: n.lanes, chain: window.NewChain(c.Policy)}
	n.writer = &writer{env: e, amender: n.amender, peers: n.peers, signer: n.signer, lanes: n.lanes, checks: n.checks, intake: n.intake, follower: n.follower}
	n.aging = &aging{env: e, peers: n.peers, signer: n.signer, lanes: n.lanes, carry: n.carry, checks: n.checks, writer: n.writer}
	n.closer = &closer{
		env: e, peers: n.peers, fetcher: n.fetcher, accuser: n.accuser, signer: n.signer, lanes: n.lanes, carry: n.carry, writer: n.writer,
		checks: n.checks, patience: &patience{
			env: e, peers: n.peers, signer: n.signer, lanes: n.lanes, carry: n.carry, backlog: n.checks.backlog, aging: n.aging,
		},
	}
	n.catchup = &catchup{env: e, lanes: n.lanes, fetcher: n.fetcher, accuser: n.accuser, signer: n.signer}
	n.repairer = &repairer{
		env: e, peers: n.peers, fetcher: n.fetcher, signer: n.signer, lanes: n.lanes, carry: n.carry, closer: n.closer, catchup: n.catchup,
	}
	n.witnesses = &witnesses{env: e, signer: n.signer, lanes: n.lanes, byLane: map[laneID]*testimony{}}
	n.gossip = &gossip{
		env: e, amender: n.amender, peers: n.peers, signer: n.signer, lanes: n.lanes, admission: n.admission, closer: n.closer, witnesses: n.witnesses,
	}
	n.amender.enter()
	n.closer.open()
	return n
}

// Tick sets the time for the events that follow.
func (n *Node) Tick(clock time.Time) {
	gap := max(0, clock.Sub(n.clock))
	n.now, n.clock = n.now.Add(gap), clock
	if gap > silence {
		n.peers.resume() // The process was paused, and its validator with it.
	}
}

// Advance does all that the events so far allow, and returns the effects.
func (n *Node) Advance() Ready {
	n.wake = n.now.Add(time.Hour)
	for moved := true; moved && n.ready.Err == nil; moved = n.conclude() || n.skipAhead() {
		n.gossip.confirm()
		n.signer.sign()
		if t := n.signer.publish(); t != nil {
			n.amender.publish(t)
		}
		n.carryOver()
		n.aging.review()
		n.closer.report()
		n.closer.agree()
	}
	n.checks.examine()
	n.intake.noteFullness()
	n.writer.write()
	n.writer.echo()
	n.intake.chaseOffers()
	n.closer.rehearse()
	n.repairer.repair()
	n.gossip.beat()
	return n.takeReady()
}

// carryOver makes the next batch active, once what the last one left is here.
func (n *Node) carryOver() {
	if reopened, done := n.carry.finish(n.checks.forget); done {
		n.peers.resume()
		n.checks.resume(reopened)
		if n.Policy.First() == n.signer.next() {
			n.checks.wantAll() // What it said with old keys is void.
		}
	}
}

// conclude ends the close once its value is known, from a quorum's precommits
// or signatures, and this operator has the same batch on disk.
func (n *Node) conclude() bool {
	c, proof, agreed := n.closer.conclusion(n.catchup.ahead)
	if c == nil || !n.amender.admits(c.result.Policy, c.result.Window) {
		return false
	}
	if c.window != agreed {
		// Memory or code is at fault. With the signed window at hand, catching up
		// takes over. Without it, a fresh start computes the batch again.
		if n.catchup.ahead == nil {
			n.fail(fmt.Errorf("%w: batch %d is %v, and here %v", ErrDiverged, n.signer.next(), agreed, c.window))
		}
		return false
	}
	n.closer.announce(c, proof)
	n.lanes.MarkTallied(c.result.Tallied)
	n.decide(&message.Decision{Window: c.result.Window, Proof: proof, Policy: c.result.Policy}, n.signer.history.With(n.Policy, c.result.Outcomes))
	return true
}

// skipAhead takes as decided a window that a quorum has signed, once the outcome
// lists behind it are here. They are all that the next tally needs; the log
// follows by itself.
func (n *Node) skipAhead() bool {
	w, history := n.catchup.complete()
	if w == nil {
		return false
	}
	n.Log.Info("caught up", "from_batch", n.signer.next(), "to_batch", w.Number+1)
	n.decide(&message.Decision{Window: w, Policy: n.newest.At(w.Number + policy.Delay)}, history)
	n.lanes.Recheck()
	return true
}

// decide moves every part on to the next batch.
func (n *Node) decide(d *message.Decision, history tally.History) {
	if err := n.signer.decide(d, history); err != nil {
		n.fail(err)
		return
	}
	n.amender.learn(d.Policy)
	n.accuser.forget()
	n.closer.open()
	n.catchup.reached(d.Window.Number)
	for from, m := range n.peers.takeEarly() {
		n.Receive(from, m)
	}
}

// Offer sends a parcel that this front door has packed, of requests whose proofs
// are good. Unless it is refused at once, a later Ready has one Answer for it.
func (n *Node) Offer(m *message.Message) *Refusal {
	u := m.Body.(*message.Unpacked)
	if refusal := n.intake.refusal(u.Parcel); refusal != nil {
		return refusal
	}
	n.intake.offer(n.follower.addParcel(u, m.Raw, true), m.Raw)
	return nil
}

// Verdict takes what the validator found: at most one passing no, and then at
// most one yes or final no.
func (n *Node) Verdict(c *Check, v request.Verdict) { n.checks.verdict(c, v) }

// Started says that the validator has begun one of a check's names: its visit, or its
// lookup of TXT records. A first attempt that ends before that counts too.
func (n *Node) Started(c *Check) { n.checks.started(c) }

// SetLoad says how the validator and the front door stand.
func (n *Node) SetLoad(l Load) { n.admission.setLoad(l) }

// Disconnected says that a peer's connection has ended.
func (n *Node) Disconnected(peer int) {
	if p := n.peers.find(peer); p != nil {
		p.heard = time.Time{}
	}
}

// Amend puts an amendment in this operator's lanes until a window records it, or none
// can. It takes the place of any other that waits here. An error says why it is refused.
func (n *Node) Amend(a *policy.Amendment) error { return n.amender.offer(a) }

// Follow takes the chain of amendments that the operator's public log has.
func (n *Node) Follow(chain *window.Chain) {
	if n.amender.follow(chain) {
		n.catchup.stale = true
	}
}

// Done takes a task of an earlier Ready, with its results filled in. A task that
// has failed stops the node.
func (n *Node) Done(task Task, err error) {
	if _, signing := task.(*Sign); signing && err != nil {
		err = fmt.Errorf("%w: %w", ErrKey, err)
	}
	if err != nil {
		n.fail(err)
		return
	}
	switch t := task.(type) {
	case *Prove:
		n.checks.proven(t)
	case *Rehearse:
		n.closer.release(t.Cache)
	case *Tally:
		n.closer.tallied(t)
	case *StageBatch:
		n.closer.staged(t.Window.Cut)
	case *StageOutcomes:
		n.closer.staged(t.Cut)
	case *Sign:
		if n.signer.signed(t) {
			n.writer.flush() // The lane is how the next tally learns who signed.
		}
	case *Publish:
		if n.signer.logged(t) {
			n.carry.start()
		} else {
			n.checks.reviewAll() // More signers make more verdicts enough.
		}
	case *Settle:
		if n.carry.settle(t) {
			n.prune()
		}
	}
}

// prune runs only between a publication and the next tally, since it frees the
// slots that a tally's result is written in.
func (n *Node) prune() {
	n.lanes.prune(n.carry.needs)
	n.intake.prune()
	n.fetcher.suspect = true
}

// Abandon tells the validator to drop every check. The node is of no use afterwards.
func (n *Node) Abandon() { n.checks.dropAll() }
