package slicesim

import (
	"bytes"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// An auditor sees all that anyone sends, and all that honest operators write, sign and publish.
type auditor struct {
	parcels   map[mtc.Hash]*seal.Parcel
	sealed    map[mtc.Hash]bool // parcels
	forged    map[mtc.Hash]bool // parcels whose seals have a false or a retired signature
	sealedBy  [maxOperators + 1]int
	proposals map[mtc.Hash]*proposal
	proposed  uint64 // the last slice that has had a proposal
	published uint64 // the last that an honest operator has
	said      map[statement][]byte
	cast      map[string]bool       // the signatures of the votes that have been written
	prevoters map[ballot]policy.Set // whether or not the vote got anywhere

	// A broadcast repeats its message, so the last is looked at once.
	lastHeard, lastSent []byte
	lastAt              moment
}

// A proposal is a body that a leader has sent.
type proposal struct {
	*apply.Proposal
	sent       time.Time
	prevoted   bool // by an honest operator
	firstRound int  // in which it was
}

// A ballot is a value in a round.
type ballot struct {
	value agree.Value
	round int
}

// A statement is a place at which an operator may say only one thing.
type statement struct {
	kind                  message.Kind
	slice                 uint64
	operator, round, step int
}

func newAuditor() auditor {
	return auditor{
		parcels: map[mtc.Hash]*seal.Parcel{}, sealed: map[mtc.Hash]bool{}, forged: map[mtc.Hash]bool{},
		proposals: map[mtc.Hash]*proposal{}, said: map[statement][]byte{}, cast: map[string]bool{}, prevoters: map[ballot]policy.Set{},
	}
}

// overhear notes the parcels, seals and bodies that anyone sends.
func (r *run) overhear(raw []byte) {
	kind, _, _ := message.Split(raw)
	if kind != message.SliceParcel && kind != message.SliceSeal && kind != message.SliceBody || bytes.Equal(raw, r.lastHeard) {
		return
	}
	r.lastHeard = raw
	m, err := message.ParseSliced(r.newest, raw)
	if err != nil {
		return
	}
	switch b := m.Body.(type) {
	case *seal.Parcel:
		r.parcels[b.Name] = b
	case *seal.Seal:
		r.noteSeal(b)
	case *apply.Proposal:
		if name := b.Name(r.newest); r.proposals[name] == nil {
			r.proposals[name] = &proposal{Proposal: b, sent: r.time()}
		}
		if b.Number == r.last()+1 {
			r.proposed = b.Number
		}
		for _, s := range b.Seals {
			r.noteSeal(s)
		}
	}
}

func (r *run) noteSeal(s *seal.Seal) {
	parcel := r.parcels[s.Parcel.Name]
	if !r.sealed[s.Parcel.Name] {
		r.sealed[s.Parcel.Name] = true
		r.sealedBy[s.Parcel.Door]++
	}
	if parcel == nil || r.forged[parcel.Name] {
		return
	}
	for i, it := range parcel.Items {
		if at := r.byID[it.ID]; at != nil && seal.Yeses(s.Endorsements, i).Len() >= r.policy.Quorum {
			if at.fiveYeses = true; at.order.sealed == nil {
				at.order.sealed = &sealedOrder{at, it.Stamp, r.now}
			}
		}
	}
}

// auditDropped takes a message that its receiver could not read. That may only lack an amendment.
func (r *run) auditDropped(from int, raw []byte) {
	if _, err := message.DecodeSliced(r.newest, r.verifier, raw); err != nil && r.honest().Has(from) {
		r.violate("bad message", "from operator %d: %v", from, err)
	}
}

// auditCommit notes what a life has written. A commit that failed may have taken effect.
// But if it has both a decision and a vote of its quorum, that counts only once a store is given it, or a start finds it.
func (r *run) auditCommit(l *life, entries []wal.Entry, synced bool) {
	noted, voted := l.noted, map[string]bool{}
	isNew := func(v *agree.Vote) bool { return voted[string(v.Signature)] }
	for _, e := range entries {
		switch _, body, _ := message.Split(e.Data); message.Kind(e.Tag) {
		case message.SliceDecided:
			slice, _ := message.SkimOutcome(e.Data)
			noted = max(noted, slice)
			if m, err := message.ParseSliced(r.newest, e.Data); err == nil {
				outcome := m.Body.(*message.Outcome)
				if l.changes[outcome.Change.Number] = outcome.Change; synced || !slices.ContainsFunc(outcome.Proof, isNew) {
					r.noteChange(l.process, outcome.Change)
				}
			}
		case message.SliceParcel:
			if c, err := seal.ParseParcel(r.newest, body); err == nil {
				l.noteParcel(c, e.Batch)
			}
		case message.SliceSnapshot:
			if state, err := apply.ParseState(r.newest, body); err == nil {
				noted = max(noted, state.Number())
			}
		case message.SliceSigned:
			if signed, err := window.ParseSignedSlice(r.newest, body); err == nil {
				r.extendSizes(&l.writtenSize, signed)
			}
		case message.SliceProposal, message.SliceVotes:
			l.written[string(e.Data)] = true
			if votes, err := agree.ParseSliceVotes(r.newest, body); err == nil && votes[0].Operator == l.number {
				voted[string(votes[0].Signature)] = isNew(votes[0]) || !r.cast[string(votes[0].Signature)]
				r.noteVote(votes[0])
			}
		}
	}
	if synced {
		l.noted = noted
	}
}

// noteChange takes a decision that is being written. Its head may be signed before anyone appends it.
func (r *run) noteChange(p *process, c *apply.Change) {
	if c.Number != r.last()+1 {
		return
	}
	if after, err := r.state().Next(c); err == nil {
		r.auditDecided(p, slicer.Step{Before: r.state(), After: after, Change: c})
	}
}

func (r *run) noteVote(v *agree.Vote) {
	if r.cast[string(v.Signature)] = true; v.Step == agree.Prevote {
		at := ballot{v.Value, v.Round}
		r.prevoters[at] = r.prevoters[at].With(v.Operator)
	}
}

// auditStart checks that a start has forgotten no decision.
func (r *run) auditStart(l *life) {
	if l.honest() && l.summary.Applied < l.noted {
		r.violate("one head", "operator %d had synced the decision of slice %d, and starts at %d", l.number, l.noted, l.summary.Applied)
	}
	if l.noted = l.summary.Applied; l.changes[l.noted] != nil {
		r.noteChange(l.process, l.changes[l.noted])
	}
}

// auditSend checks a message that an operator sends, and returns the moment that it marks.
func (r *run) auditSend(l *life, raw []byte) moment {
	if kind, _, _ := message.Split(raw); kind == message.SlicePulse && len(raw) < shortPulse {
		return noMoment
	}
	if !bytes.Equal(raw, r.lastSent) {
		m, err := message.ParseSliced(r.newest, raw)
		if err != nil {
			r.violate("bad message", "from operator %d: %v", l.number, err)
			return noMoment
		}
		if l.honest() {
			r.auditRelayed(l, m)
		}
		if r.lastSent, r.lastAt = raw, r.momentOf(l, m); r.lastAt != noMoment && l.honest() {
			r.auditStatement(l, m)
		}
	}
	return r.lastAt
}

// shortPulse is a size that a pulse with a vote in it exceeds.
const shortPulse = 240

// auditRelayed checks an operator's own votes where they travel among others'. It may have them from a peer.
func (r *run) auditRelayed(l *life, m *message.Message) {
	switch b := m.Body.(type) {
	case *message.Pulse:
		for _, enclosed := range b.Enclosed {
			r.auditRelayed(l, enclosed)
		}
	case agree.Votes:
		for _, v := range b {
			if v.Operator == l.number && !r.cast[string(v.Signature)] {
				r.violate("synced first", "operator %d passes on a vote of its own before writing it: %s", l.number, r.describe(m))
			}
		}
	}
}

// momentOf returns noMoment for what an operator only passes on.
func (r *run) momentOf(l *life, m *message.Message) moment {
	switch b := m.Body.(type) {
	case *seal.Parcel:
		if r.parcels[b.Name] == nil {
			return packing
		}
	case *message.Reply:
		if b.Endorsement != nil {
			return endorsing
		}
	case *seal.Seal:
		if !r.sealed[b.Parcel.Name] {
			return sealing
		}
	case *agree.Proposal:
		return proposing
	case agree.Votes:
		if len(b) == 1 {
			return prevoting + moment(b[0].Step)
		}
	case *window.SignedSlice:
		if b.Signers() == only(l.number) {
			return signing
		}
	}
	return noMoment
}

// auditStatement checks what an honest operator says of its own.
func (r *run) auditStatement(l *life, m *message.Message) {
	r.auditRecovered(l)
	switch b := m.Body.(type) {
	case *seal.Parcel:
		r.auditParcel(l, b)
	case *message.Reply:
		r.auditEndorsement(l, b.Endorsement)
	case *seal.Seal:
		r.auditSeal(l, b)
	case *agree.Proposal:
		r.auditOnce(l, m, statement{m.Kind, b.Slice, l.number, b.Round, 0})
		if r.leader(b.Batch, b.Slice, b.Round) != l.number {
			r.violate("leader", "operator %d proposes in round %d of slice %d", l.number, b.Round, b.Slice)
		}
		if b.ValidRound >= 0 {
			r.count("proposals made again")
		}
	case agree.Votes:
		r.auditOnce(l, m, statement{m.Kind, b[0].Slice, l.number, b[0].Round, int(b[0].Step)})
		if !b[0].Value.IsNil() {
			r.auditVote(l, b[0])
			r.haunt(l.number, b[0])
		}
	}
}

func (r *run) auditRecovered(l *life) {
	if l.heard.Len() < r.policy.Quorum-1 {
		r.violate("recovery", "operator %d packs, endorses, votes or signs, having heard only from %v since its start", l.number, l.heard)
	}
}

// sound reports whether a process is honest, and has all that it wrote for a slice.
func (p *process) sound(slice uint64) bool { return p.honest() && slice > p.doubted }

// auditOnce finds every contradiction, also one that no peer saw both sides of.
func (r *run) auditOnce(l *life, m *message.Message, at statement) {
	if first := r.said[at]; first != nil && !bytes.Equal(first, m.Raw) && l.sound(at.slice) {
		r.violate("contradiction", "operator %d has a sound disk, and signed a second %s", l.number, r.describe(m))
	}
	if r.said[at] = m.Raw; !l.written[string(m.Raw)] {
		r.violate("synced first", "operator %d sends its %s before writing it", l.number, r.describe(m))
	}
}

func (l *life) hasSynced(name mtc.Hash) bool {
	_, err := l.wal.Read(name)
	return err == nil
}

func (r *run) auditCosign(l *life, head *window.Slice) {
	s := r.slice(head.Number)
	if !l.honest() {
		return
	}
	r.tracef("%d signs slice %d", l.number, head.Number)
	r.auditRecovered(l)
	switch {
	case s == nil || *s.head != *head:
		r.violate("one head", "operator %d signs a slice %d that is not the log's", l.number, head.Number)
		return
	case l.noted < head.Number:
		r.violate("synced first", "operator %d signs slice %d before writing the decision", l.number, head.Number)
	case !l.hasEntries(head.Number):
		r.violate("whole", "operator %d signs slice %d, and lacks its entries", l.number, head.Number)
	case !(keyring{process: l.process}).Serves(r.newest.At(head.Batch)):
		r.violate("in force", "operator %d signs for batch %d", l.number, head.Batch)
	}
	if !s.signers.Has(l.number) && l.forgetful && head.Number >= l.doubted {
		l.redeemed++
		l.redeem()
	}
	s.signers = s.signers.With(l.number)
}

// hasEntries reports whether each slice up to one is in the public log, or whole in the write-ahead log.
func (l *life) hasEntries(upTo uint64) bool {
	for slice := l.logged + 1; slice <= upTo; slice++ {
		if c := l.changes[slice]; c == nil || slice < l.pruned || !bytes.Equal(c.Marshal(), l.run.slice(slice).Change.Marshal()) {
			return false
		}
	}
	return true
}

// redeem ends a process's forgetfulness, if that is due.
func (p *process) redeem() {
	if p.forgetful && p.redeemed >= 2 && p.gap.IsEmpty() {
		p.run.count("forgetful operators trusted again")
		p.forgetful = false
	}
}

func (r *run) auditPublish(p *process, signed *window.SignedSlice) {
	switch {
	case !p.honest():
	case !r.isPublished(signed):
		r.violate("checkable", "operator %d publishes a slice %d that is not the log's, or lacks a quorum: %v", p.number, signed.Number, signed.Signers())
	case p.logged < signed.Number:
		r.violate("whole", "operator %d publishes slice %d, and lacks its entries", p.number, signed.Number)
	default:
		for ; r.published < signed.Number; r.published++ {
			r.slice(r.published + 1).publishedAt = r.now
		}
	}
}

func (r *run) auditEvidence(keeper *process, proof []byte) {
	if !keeper.honest() {
		return
	}
	finding, err := evidence.Check(r.newest, r.verifier, proof)
	if err != nil {
		r.violate("evidence", "operator %d keeps a proof that shows nothing: %v", keeper.number, err)
	}
	for _, p := range r.processes {
		if finding.Operators.Has(p.number) && p.honest() && p.forgotAt == 0 {
			r.violate("evidence", "%v, but has a sound disk", finding)
		}
	}
	r.count("evidence: " + finding.Kind)
}
