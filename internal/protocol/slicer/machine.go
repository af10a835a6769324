// Package slicer is one operator's part in issuance, as a state machine with no I/O, no
// goroutines and no clock of its own. It takes events and returns a [Ready]: plain data that
// says what to write, send, look up, store and sign. The transcripts in testdata show it step by step.
//
// A request comes to its door with a quorum's passes. The door packs it in a parcel, each operator
// endorses that, and the door seals the endorsements. At each tick the operators agree on a list of
// seals, which is a slice, and sign its head. The door answers once an entry's validators have signed.
//
// A [Machine] only routes events to its parts. Each part owns its state, and uses only parts that
// come before it here:
//
//	env.go      the last slice, the time, and the Ready that is being filled
//	linger.go   the first batch after an upgrade, which waits for held requests
//	peers.go    who is up, and whether this operator has recovered
//	fetch.go    asking peers for what is missing
//	store.go    decided slices on their way to the log
//	sign.go     heads: signed once, and published; heads.go says which entries they complete
//	compare.go  past heads that peers send, against the stored ones
//	amend.go    the policy as it changes, and the amendment that waits for a close
//	pool.go     parcels and seals that are not yet settled
//	endorse.go  answering each door's parcels; waste.go bounds those that get no entry
//	vote.go     agreement on the next slice; propose.go says when one is due, and what it lists
//	catchup.go  reaching a head that was signed without this operator; pages.go asks, and recall.go serves
//	backfill.go the requests of the entries that a leap passed over
//	copier.go   the key changes and deactivations that the table lacks
//	gossip.go   pulses, and what peers ask for
//	door.go     this door's requests, from packing to answer; ticket.go has the rules for one
//	sealer.go   this door's parcels, until they are sealed and settled
//	mender.go   other doors' orders, until their entries are complete; keptlog.go keeps them on disk
//
// The caller loops: [Machine.Tick], any events, [Machine.Advance], and then the Ready.
package slicer

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// Config is what a Machine is made from.
type Config struct {
	// Policy is the newest that the operator's policy file or its public log has. The
	// slicer learns of later ones. If this one is not yet in force, see peers.handoverIsOpen.
	Policy *policy.Policy
	// Start is slice 0, which the log must have reached. It is nil if the log began in format 3.
	Start *apply.State
	// Owing is nil if an earlier release held no requests.
	Owing Debt
	Self  int
	Keys  Keys
	// Boot must not be zero, and must differ at each start.
	Boot uint64
	Log  *slog.Logger
	// StandsFor makes the slicer a stand-in, which takes no part and only fetches the past. It is the slicer
	// that has read the operator's write-ahead log, and that gets no more events.
	StandsFor *Machine
}

// Keys signs with the operator's peer key. The key that signs heads is out of the slicer's reach: see [Sign].
type Keys interface {
	apply.Verifier
	Serves(*policy.Policy) bool
	Sign(p *policy.Policy, message []byte) ([]byte, error)
}

// A Machine is the state machine. It is for one goroutine at a time.
type Machine struct {
	*env
	peers      *peers
	fetcher    *fetcher
	storer     *storer
	headSigner *headSigner
	comparer   *comparer
	amender    *amender
	pool       *pool
	endorser   *endorser
	voter      *voter
	catchup    *catchup
	backfill   *backfill
	copier     *copier
	gossip     *gossip
	door       *door
	sealer     *sealer
	mender     *mender

	snapshot uint64 // the slice of the last one written
	// pruned is the Below of the last [Prune], and prunable what the snapshot allows.
	pruned, prunable uint64
}

func newMachine(config Config, clock time.Time) *Machine {
	e := &env{Config: config, state: config.Start, newest: config.Policy, tick: config.Policy.Tick(), clock: clock, now: clock}
	if e.state == nil {
		e.state = apply.Found(config.Policy)
	}
	c := &Machine{env: e, peers: &peers{env: e}, storer: &storer{env: e}}
	c.fetcher = &fetcher{env: e, peers: c.peers, wants: map[mtc.Hash]*want{}}
	c.headSigner = &headSigner{env: e, peers: c.peers, fetcher: c.fetcher, storer: c.storer}
	c.comparer = &comparer{env: e, peers: c.peers, storer: c.storer, headSigner: c.headSigner}
	c.amender = &amender{env: e, peers: c.peers, fetcher: c.fetcher, headSigner: c.headSigner, chain: window.NewChain(config.Policy)}
	c.pool = &pool{env: e, peers: c.peers, fetcher: c.fetcher, byName: map[mtc.Hash]*pooled{}, charged: map[int]int{}, settled: map[mtc.Hash]uint64{}}
	c.endorser = &endorser{env: e, peers: c.peers, storer: c.storer, headSigner: c.headSigner, pool: c.pool}
	c.voter = &voter{env: e, peers: c.peers, fetcher: c.fetcher, headSigner: c.headSigner, pool: c.pool, amender: c.amender}
	c.catchup = &catchup{env: e, peers: c.peers, fetcher: c.fetcher, storer: c.storer, headSigner: c.headSigner, amender: c.amender}
	c.backfill = &backfill{env: e, peers: c.peers, fetcher: c.fetcher}
	c.copier = &copier{env: e, peers: c.peers, fetcher: c.fetcher, storer: c.storer}
	c.gossip = &gossip{env: e, peers: c.peers, headSigner: c.headSigner, pool: c.pool, amender: c.amender, voter: c.voter}
	c.door = &door{env: e, peers: c.peers, storer: c.storer, headSigner: c.headSigner, tickets: map[request.ID]*ticket{}}
	c.sealer = &sealer{env: e, peers: c.peers, storer: c.storer, pool: c.pool, endorser: c.endorser, door: c.door}
	c.mender = &mender{env: e, peers: c.peers, storer: c.storer, headSigner: c.headSigner, pool: c.pool, door: c.door, keptOrders: map[request.ID]*keptOrder{}}
	c.endorser.own = func(r *message.Reply) { c.sealer.receiveReply(e.Self, r) }
	return c
}

// Tick sets the time for the events that follow.
func (c *Machine) Tick(clock time.Time) {
	c.now, c.clock = c.now.Add(max(0, clock.Sub(c.clock))), clock
}

// Advance does all that the events so far allow, and returns the effects.
func (c *Machine) Advance() Ready {
	c.wake = c.now.Add(time.Hour)
	c.timeLinger()
	c.sealer.review()
	for moved := true; moved && c.ready.Err == nil; moved = c.conclude() {
		c.catchup.review()
		c.amender.prove()
		c.peers.recover()
		if c.catchup.leap == nil {
			c.voter.vote()
		}
	}
	if c.catchup.startLeap(); c.catchup.leap == nil {
		c.storer.store()
		c.comparer.compare()
		c.headSigner.sign()
		c.headSigner.publish(c.amender.chain)
		c.saveIfDue()
	}
	c.mender.review()
	c.prune()
	c.door.answer()
	c.door.prepare(c.sealer.room())
	c.endorser.examine()

	c.pool.repair()
	c.headSigner.repair()
	c.amender.repair()
	c.catchup.repair()
	c.backfill.repair()
	c.copier.repair()
	c.fetcher.fetch()
	c.gossip.beat()
	c.confirm()
	return c.takeReady()
}

// conclude moves on to the next slice, if a quorum has precommitted this one.
func (c *Machine) conclude() bool {
	if c.catchup.leap != nil || c.catchup.awaitsWindow() || len(c.storer.queue) >= maxUnstored {
		return false
	}
	state, outcome := c.voter.conclusion()
	if state != nil {
		c.decide(state, outcome)
	}
	return state != nil
}

// decide records a slice, and moves every part on to the next. Slices are decided in order and
// each once, and no head is signed before this record of it is synced.
func (c *Machine) decide(state *apply.State, outcome *message.Outcome) {
	c.amender.prove() // The last slice may be a close that was signed within this step.
	if !c.restoring {
		// It says which parcels are settled, for as long as their endorsements may last.
		c.write(state.Number()+c.newest.Lapse(), mtc.Hash{}, frame(message.SliceDecided, outcome))
		c.needsSync = true // It is then on disk by the time that the entries are.
	}
	c.storer.queue = append(c.storer.queue, Step{Before: c.state, After: state, Change: outcome.Change})
	c.endorser.waste.entered(outcome.Change)
	c.noteRepaid(outcome.Change)
	c.enter(state, outcome.Proof, outcome.Settled)
}

func (c *Machine) enter(state *apply.State, proof agree.Votes, settled []mtc.Hash) {
	closed := state.Batch() > c.state.Batch()
	c.state, c.enteredAt = state, c.now
	c.amender.learn(state.Policy())
	c.headSigner.open()
	c.pool.settle(settled, proof == nil)
	c.voter.open(proof)
	if closed {
		c.door.reopen()
	}
	for _, p := range c.peers.all {
		early := p.early
		if p.early, p.body = nil, nil; closed {
			p.accused = nil
		}
		for _, m := range early {
			c.Receive(p.number, m)
		}
	}
}

// land goes on from a state that the stores have, with no slice before it in memory.
func (c *Machine) land(state *apply.State) {
	c.storer.stored, c.storer.queue, c.storer.closed = state, nil, state.Batch()
	c.headSigner.heads, c.headSigner.synced, c.headSigner.published = nil, nil, 0
	c.snapshot = state.Number()
	c.enter(state, nil, nil)
}

// Submit gives the door a request that has its key, and the passes of a quorum. An ending needs no check, and comes as passed by all. It ends with one
// final [Answer]. The slicer does not store it: after a start, the host submits it again.
func (c *Machine) Submit(r *request.Request, passers policy.Set) { c.door.submit(r, passers) }

// Passed says that more operators have passed a request.
func (c *Machine) Passed(id request.ID, passers policy.Set) { c.door.passed(id, passers) }

// Withdraw ends the answers to a request, and its packing. A parcel that has left may still get it an entry.
func (c *Machine) Withdraw(id request.ID) { c.door.withdraw(id) }

// Amend has the first close that can record an amendment do so. It takes the place of no
// other that can still be recorded. An error says why it is refused.
func (c *Machine) Amend(a *policy.Amendment) error { return c.amender.offer(a) }

// Learn takes the chain of amendments that the operator's public log has.
func (c *Machine) Learn(chain *window.Chain) { c.amender.follow(chain) }

// Disconnected says that a peer's connection has ended.
func (c *Machine) Disconnected(peer int) {
	if p := c.peers.find(peer); p != nil {
		p.heard = time.Time{}
	}
}

// Done takes a task of an earlier Ready, with its results filled in. A task that
// has failed stops the slicer.
func (c *Machine) Done(task Task, err error) {
	if _, signing := task.(*Sign); signing && err != nil {
		err = fmt.Errorf("%w: %w", ErrKey, err)
	}
	if err != nil {
		c.fail(err)
		return
	}
	switch t := task.(type) {
	case *Prepare:
		c.sealer.pack(c.door.prepared(t))
	case *Examine:
		c.endorser.examined(t)
		c.mender.examined(t)
	case *Inherit:
		c.mender.inherited(t)
	case *Append:
		c.storer.appended(t)
		c.door.appended(t)
		c.mender.appended(t)
		c.replayPages()
	case *Sign:
		c.headSigner.signed(t)
	case *Publish:
		c.headSigner.logged(t)
		c.door.stir()
	case *Follow:
		c.Log.Info("leapt ahead", "from_batch", c.state.Batch(), "to_batch", t.state.Batch())
		c.catchup.leap, c.catchup.leaping, c.catchup.target = nil, false, nil
		c.land(t.state)
		c.door.leapt()
		c.backfill.leapt()
		c.headSigner.receive(t.Signed.SignedSlice())
		c.save()
	case *Compare:
		c.comparer.compared(t)
	case *Backfill:
		c.backfill.filled(t)
	case *CopyEndings:
		c.copier.copied(t)
	case *Recall:
		c.gossip.recalled(t)
	}
}
