package slicer

import (
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// stuckAfter is how long a replay may stand still before it is given up for a leap.
const stuckAfter = 4 * time.Second

// catchup brings the slicer to a head that a quorum signed without it. It walks the heads back
// from that one, and then replays the changes forwards. Each has a hash that is known before it
// comes, so any one honest peer is enough. What is older than a request's lifetime it leaps over.
type catchup struct {
	*env
	peers      *peers
	fetcher    *fetcher
	storer     *storer
	headSigner *headSigner
	amender    *amender

	latest *window.SignedSlice // the newest that is ahead, or nil
	target *window.SignedSlice // the one that is being worked towards
	trail  []mtc.Hash          // the hashes of the target and the heads before it, newest first
	pages  pages

	leap    *Follow // that is wanted, or running
	leaping bool
}

// receiveSigned takes a head that is ahead, with a quorum's signatures. Retired keys could sign one for a past batch.
func (c *catchup) receiveSigned(s *window.SignedSlice) {
	if s.Batch >= c.state.Batch() && (c.latest == nil || s.Number > c.latest.Number) {
		c.latest = s
	}
}

// review takes the signatures of what has been reached, and chooses the next target.
func (c *catchup) review() {
	for _, s := range []**window.SignedSlice{&c.target, &c.latest} {
		switch {
		case *s == nil:
		case (*s).InForce != c.newest.At((*s).Batch).RevisionHash():
			*s = nil // Its signers had left, as an amendment has shown since.
		case (*s).Number < c.next():
			c.headSigner.receive(*s)
			*s = nil
		}
	}
	if c.target == nil && c.latest != nil {
		c.target, c.trail = c.latest, []mtc.Hash{c.latest.Hash(), c.latest.Previous}
	}
	if c.target == nil {
		c.trail, c.pages.waiting = nil, nil
	}
}

// lowest returns the oldest slice whose hash the trail has.
func (c *catchup) lowest() uint64 { return c.target.Number + 1 - uint64(len(c.trail)) }

// hashOf returns the zero hash for a slice that is not on the trail.
func (c *catchup) hashOf(slice uint64) mtc.Hash {
	if c.target == nil || slice < c.lowest() || slice > c.target.Number {
		return mtc.Hash{}
	}
	return c.trail[c.target.Number-slice]
}

// landing returns the batch to leap to, or zero if this operator is near enough to replay. A replay may fall
// a batch behind the horizon, but only while it moves: peers that have leapt themselves lack that batch.
func (c *catchup) landing() uint64 {
	if c.latest == nil {
		return 0
	}
	horizon, open := c.horizon(c.latest.Batch), c.state.Batch()
	if horizon <= open || horizon == open+1 && !c.due(c.enteredAt.Add(stuckAfter)) {
		return 0
	}
	return horizon
}

// awaitsWindow reports whether the last slice closes a batch and lacks a quorum. The log needs those signatures.
func (c *catchup) awaitsWindow() bool {
	tip := c.headSigner.tip()
	return tip != nil && tip.Closes() && !c.headSigner.isSigned(tip)
}

func (c *catchup) repair() {
	having := func(slice uint64) policy.Set {
		return c.peers.where(func(s *message.Pulse) bool { return s.Published >= slice })
	}
	unknown := c.next()
	if c.latest != nil { // It may be a liar's choice, so it puts off no question.
		unknown = c.latest.Number + 1
	}
	if ahead := having(unknown); ahead != 0 {
		c.fetcher.need(need{name: signedName(c.newest, 0), from: ahead, atOnce: 1, after: c.ripening()})
	}
	switch {
	case c.target == nil || c.leap != nil:
	case c.landing() > 0:
		c.fetcher.recall(message.Recall{Kind: message.SliceOpening, From: c.landing()}, having(c.next()))
	case c.lowest() >= c.next():
		c.fetcher.recall(message.Recall{Kind: message.SliceHeads, From: c.next(), To: c.lowest()}, having(c.lowest()))
	case c.state.Head() != nil && c.hashOf(c.state.Number()) != c.state.Head().Hash():
		c.fail(fmt.Errorf("%w: slice %d does not follow from its slice %d", ErrDiverged, c.target.Number, c.state.Number()))
	case c.awaitsWindow():
		c.fetcher.recall(message.Recall{Kind: message.SliceChanges, From: c.state.Number(), To: c.target.Number}, having(c.state.Number()))
	case len(c.storer.queue) < maxUnstored:
		for _, r := range c.pages.wanted(c.next(), c.target.Number) {
			c.fetcher.recall(r, having(r.From))
		}
	}
}

func (c *catchup) receiveHeads(heads message.Heads) {
	for _, head := range heads {
		if c.target != nil && c.lowest() >= c.next() && head.Hash() == c.trail[len(c.trail)-1] {
			c.trail = append(c.trail, head.Previous)
		}
	}
}

// replay returns the state after a change, or nil unless that is the next slice of the trail.
func (c *catchup) replay(link message.Link) *apply.State {
	want := c.hashOf(c.next())
	if want == (mtc.Hash{}) || link.Change.Number != c.next() || c.awaitsWindow() || c.leap != nil {
		return nil
	}
	state, err := c.state.Next(link.Change)
	if err != nil || state.Head().Hash() != want {
		return nil
	}
	return state
}

func (c *catchup) receiveOpening(o *message.Opening) {
	// The landing may have moved on by a batch since it was asked for.
	if batch := o.Signed.Number + 1; c.leap != nil || batch <= c.state.Batch() || batch > c.landing() || batch+1 < c.landing() {
		return
	}
	if state, err := apply.ParseOpening(c.newest, o.Signed.Window, o.Body); err == nil && c.amender.proves(state) {
		c.leap = &Follow{Signed: o.Signed, Opening: o.Body, state: state}
	}
}

// startLeap waits for the stores to have nothing else to do.
func (c *catchup) startLeap() {
	if c.leap != nil && !c.leaping && !c.storer.busy && !c.headSigner.publishing && !c.headSigner.signing {
		c.leaping, c.leap.Chain = true, c.amender.chain
		c.start(c.leap)
	}
}
