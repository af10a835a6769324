package slicer

import (
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// snapshotEvery is how many slices a start replays, give or take those on their way to the disk.
const snapshotEvery = 32

// saveIfDue waits for a quorum's signatures. If the index is lost, peers must be able to give it up to the snapshot.
func (c *Machine) saveIfDue() {
	if c.headSigner.published < c.storer.stored.Number() {
		return
	}
	if s := c.storer; s.stored.Number() >= c.snapshot+snapshotEvery && s.closed == s.stored.Batch() && c.amender.proves(s.stored) {
		c.save()
	}
}

// save writes the state that the stores have, and anew all else that outlives a slice.
func (c *Machine) save() {
	state := c.storer.stored
	c.snapshot = state.Number()
	c.amender.saveChain(0)
	c.amender.saveOffer()
	c.write(c.next(), mtc.Hash{}, frame(message.SliceSnapshot, state))
	for _, h := range c.headSigner.heads {
		if c.headSigner.isSigned(h) {
			c.headSigner.save(h)
		}
	}
	c.mender.list(c.mender.parcels...)
	c.prunable, c.needsSync = c.snapshot, true
}

// prune spares the parcels that kept orders need.
func (c *Machine) prune() {
	if c.pruned >= c.prunable {
		return
	}
	if below := min(c.prunable, c.mender.oldestParcel()); below > c.pruned {
		c.pruned = below
		c.start(&Prune{Below: below})
	}
}

// Restore starts a slicer from all that it has written and not pruned, in the order of writing.
// The log and the index of requests must be no older than those writes.
func Restore(config Config, clock time.Time, writes []Write) (*Machine, error) {
	c := newMachine(config, clock)
	c.restoring = true
	c.amender.learn(c.newest)
	byKind := map[message.Kind][]Write{}
	for _, w := range writes {
		kind, _, err := message.Split(w.Raw)
		if err != nil {
			return nil, err
		}
		byKind[kind] = append(byKind[kind], w)
	}
	// Each kind can be read only with the policy, and the slice, that those before it give.
	err := c.restore(byKind[message.Amended])
	if err == nil {
		err = c.restoreSnapshot(byKind[message.SliceSnapshot])
	}
	for _, kind := range []message.Kind{
		message.SliceDecided, message.SliceSigned, message.SliceOffer, message.SliceParcel, message.SliceBody, message.SliceProposal, message.SliceVotes,
	} {
		if err == nil {
			err = c.restore(byKind[kind])
		}
	}
	if err == nil {
		err = c.mender.restore(writes)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the write-ahead log: %w", err)
	}
	c.restoring = false
	c.Log.Info("restored", "batch", c.state.Batch(), "slice", c.next(), "parcels", len(c.pool.all))
	return c, nil
}

// FirstMissing returns a slice that [Restore] needs and the writes lack, or zero. A copy that was
// made while they were being pruned can have neither the old snapshot nor the new one.
func FirstMissing(p *policy.Policy, writes []Write) uint64 {
	var snapshot []byte
	var decided []uint64
	for _, w := range writes {
		if kind, body, _ := message.Split(w.Raw); kind == message.SliceSnapshot {
			snapshot = body
		} else if slice, _ := message.SkimOutcome(w.Raw); slice > 0 {
			decided = append(decided, slice)
		}
	}
	next := uint64(1)
	if snapshot != nil {
		state, err := apply.ParseState(p, snapshot)
		if err != nil {
			return 0 // It may need an amendment that p lacks.
		}
		next = state.Number() + 1
	}
	for _, slice := range decided {
		if slice > next {
			return next
		}
		next = max(next, slice+1)
	}
	return 0
}

func (c *Machine) restoreSnapshot(writes []Write) (err error) {
	state := c.state
	if len(writes) > 0 {
		_, body, _ := message.Split(writes[len(writes)-1].Raw)
		if state, err = apply.ParseState(c.newest, body); err != nil {
			return err
		}
	}
	c.land(state)
	return nil
}

func (c *Machine) restore(writes []Write) error {
	for _, w := range writes {
		// The signatures that were still of use were written again with the snapshot.
		if kind, _, _ := message.Split(w.Raw); w.Until < c.next() && isOfOneSlice(kind) || w.Until <= c.snapshot && kind == message.SliceSigned {
			continue
		}
		if _, settled := c.pool.settled[w.Name]; settled && w.Until != c.next() {
			continue // as restoreParcel would, but unread
		}
		if slice, settled := message.SkimOutcome(w.Raw); 0 < slice && slice < c.next() {
			for _, name := range settled {
				c.pool.settled[name] = slice
			}
			if slice < c.state.Number() {
				continue // The snapshot has the rest.
			}
		}
		m, err := message.ParseSliced(c.newest, w.Raw)
		if err != nil {
			return err
		}
		switch b := m.Body.(type) {
		case message.ChainRecord:
			c.amender.receiveRecord(b)
		case *message.Outcome:
			err = c.restoreOutcome(b)
		case *window.SignedSlice:
			c.restoreSigned(b)
		case *policy.Amendment:
			_ = c.amender.offer(b) // It may have been recorded, or have expired.
		case *seal.Parcel:
			c.restoreParcel(b, w.Until)
		case *apply.Proposal:
			c.voter.candidates[w.Name] = &candidate{body: b, written: true}
		case *agree.Proposal, agree.Votes:
			c.receiveAgreement(m)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func isOfOneSlice(kind message.Kind) bool {
	return kind == message.SliceParcel || kind == message.SliceBody || kind == message.SliceProposal || kind == message.SliceVotes
}

func (c *Machine) restoreOutcome(o *message.Outcome) error {
	if o.Change.Number == c.state.Number() {
		c.voter.last = o.Proof
		return nil
	}
	state, err := c.state.Next(o.Change)
	if err != nil {
		return err
	}
	if state.Head().Hash() != o.Head {
		return fmt.Errorf("%w: slice %d was %v, and is now %v", ErrDiverged, state.Number(), o.Head, state.Head().Hash())
	}
	c.decide(state, o)
	return nil
}

// restoreSigned takes signatures. Those on a close that is being replayed go to the log again, with its window.
func (c *Machine) restoreSigned(s *window.SignedSlice) {
	for _, step := range c.storer.queue {
		if step.Closes() && step.After.Number() == s.Number && c.headSigner.find(s.Number) == nil {
			c.headSigner.insert(s).Window = step.After.Window()
		}
	}
	c.headSigner.take(s)
}

// restoreParcel takes even one that is settled, since a locked proposal may list it again.
func (c *Machine) restoreParcel(parcel *seal.Parcel, until uint64) {
	if !c.pool.isCurrent(parcel.Ref) && until != c.next() {
		return
	}
	h := c.pool.pin(parcel.Ref)
	c.pool.fill(h, parcel)
	h.until, h.written = max(h.until, until), max(h.written, until)
}
