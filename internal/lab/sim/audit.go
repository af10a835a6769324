package sim

import (
	"bytes"
	"time"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// An auditor sees all that honest operators sign, send and publish.
type auditor struct {
	batches  map[uint64]*batch
	proposed uint64 // how many batches have had a proposal
	audited  uint64 // how many outcome lists have been checked

	said    map[statement][]byte
	holders map[hold]policy.Set
	last    []byte // the last message audited, since a broadcast repeats it
	lastAt  moment
	alibi
}

// A batch is what has been signed and published under one number.
type batch struct {
	window    *window.Window // the first that an honest operator signed
	signers   policy.Set     // whether or not the signature got anywhere
	served    policy.Set     // the signatures that honest operators have published
	bundles   map[mtc.Hash][]bundle.Bundle
	outcomes  *tally.List
	published time.Time // first, by an honest operator
}

// A statement is a place at which an operator may say only one thing.
type statement struct {
	kind        message.Kind
	operator    int
	batch       uint64
	place, step int
}

type hold struct {
	parcel mtc.Hash
	batch  uint64
}

func newAuditor() auditor {
	return auditor{batches: map[uint64]*batch{}, said: map[statement][]byte{}, holders: map[hold]policy.Set{}}
}

func (a *auditor) batch(number uint64) *batch {
	if a.batches[number] == nil {
		a.batches[number] = &batch{bundles: map[mtc.Hash][]bundle.Bundle{}}
	}
	return a.batches[number]
}

// sound reports whether a process is honest, and has all that it wrote for a batch.
func (p *process) sound(batch uint64) bool {
	return p.honest() && (p.trustedAt == 0 || batch > p.trustedAt)
}

// auditSend checks a message that an operator sends of its own accord, and
// returns the moment that it marks.
func (r *run) auditSend(p *process, raw []byte) moment {
	if kind, _, _ := message.Split(raw); kind == message.Status || kind == message.Parcel {
		return noMoment
	}
	if !bytes.Equal(raw, r.last) {
		m, err := message.Parse(r.newest, raw)
		if err != nil {
			r.violate("bad message", "from operator %d: %v", p.number, err)
			return noMoment
		}
		r.last, r.lastAt = raw, r.auditMessage(p, m)
	}
	return r.lastAt
}

func (r *run) auditMessage(p *process, m *message.Message) moment {
	switch b := m.Body.(type) {
	case *lane.Record:
		r.auditStatement(p, m, b.Batch, b.Seq, 0)
		r.haunt(b)
		if len(b.Holds) > 0 {
			r.auditHolds(b)
			return holding
		}
	case *lane.Report:
		r.auditStatement(p, m, b.Batch, 0, 0)
		return reporting
	case *agree.Proposal:
		r.auditStatement(p, m, b.Batch, b.Round, 0)
		r.proposed = max(r.proposed, b.Batch+1)
		return proposing
	case agree.Votes:
		v := b[0]
		if len(b) > 1 {
			break // a quorum, passed on
		}
		r.auditStatement(p, m, v.Batch, v.Round, int(v.Step))
		if v.Round > 0 && v.Step == agree.Precommit && !v.Value.IsNil() {
			r.Counts["locks after round 0"]++
		}
		if !v.Value.IsNil() {
			r.proposed = max(r.proposed, v.Batch+1) // by a liar, perhaps
			return prevoting + moment(v.Step)
		}
	case *message.Cosignature:
		return signing
	}
	return noMoment
}

// auditStatement finds every contradiction, also one that no peer saw both sides of.
func (r *run) auditStatement(p *process, m *message.Message, batch uint64, place, step int) {
	r.auditSince(p, batch)
	key := statement{m.Kind, p.number, batch, place, step}
	if first := r.said[key]; first != nil && !bytes.Equal(first, m.Raw) && p.sound(batch) {
		r.violate("contradiction", "operator %d has a sound disk, and signed a second %s", p.number, describe(m))
	}
	r.said[key] = m.Raw
}

// auditHolds counts as a receipt whatever the liars could make into one.
func (r *run) auditHolds(c *lane.Record) {
	for _, parcel := range c.Holds {
		key := hold{parcel.Name, c.Batch}
		if r.holders[key] = r.holders[key].With(c.Operator); (r.holders[key] | r.liarsIn(c.Batch)).Len() >= r.policy.Quorum {
			for _, s := range r.parcels[parcel.Name] {
				r.promise(s, c.Batch)
			}
		}
	}
}

func (r *run) auditEvidence(keeper *process, proof []byte) {
	if !keeper.honest() {
		return
	}
	finding, err := evidence.Check(r.newest, verifier{}, proof)
	if err != nil {
		r.violate("evidence", "operator %d keeps a proof that shows nothing: %v", keeper.number, err)
	}
	for _, p := range r.processes {
		if finding.Operators.Has(p.number) && p.sound(finding.Batch) {
			r.violate("evidence", "%v, but has a sound disk", finding)
		}
	}
	r.Counts["evidence: "+finding.Kind]++
}

func (r *run) auditCosign(p *process, w *window.Window, clock time.Time) {
	b := r.batch(w.Number)
	if !p.honest() {
		return
	}
	r.auditSince(p, w.Number)
	r.tracef("%d signs window %d, %.8v", p.number, w.Number, w.Hash())
	if b.window == nil {
		b.window = w
		r.auditChain(w)
		r.auditFormat(p, w)
	}
	switch {
	case w.Hash() != b.window.Hash():
		r.violate("P2 one head", "operator %d signed another window %d than %v did", p.number, w.Number, b.signers)
	case p.decided <= w.Number:
		r.violate("P2 recorded", "operator %d signed window %d before writing the decision", p.number, w.Number)
	case clock.Before(r.policy.Close(w.Number)):
		r.violate("P3 not early", "operator %d signed window %d before its close", p.number, w.Number)
	case !p.staged[w.Hash()] && (b.signers|r.liarsIn(w.Number)).Len() < r.policy.Quorum:
		r.violate("P3 whole", "operator %d helps to publish window %d, and lacks its entries", p.number, w.Number)
	}
	if b.signers = b.signers.With(p.number); p.forgetful && w.Number >= p.trustedAt {
		r.Counts["forgetful operators trusted again"]++
		p.forgetful = false
		r.impair(p, 0)
	}
}

func (r *run) auditChain(w *window.Window) {
	if w.Number == 0 {
		return
	}
	last := r.batch(w.Number - 1)
	if (last.signers|r.liarsIn(w.Number-1)).Len() < r.policy.Quorum || w.Previous != last.window.Hash() || w.Extends(last.window) != nil {
		r.violate("P3 no gaps", "window %d does not follow a published window", w.Number)
	}
}

func (r *run) auditStage(p *process, w *window.Window, bundles []bundle.Bundle) {
	if p.honest() {
		r.batch(w.Number).bundles[w.Hash()] = bundles
	}
}

func (r *run) auditPublish(p *process, w *window.Signed) {
	if !p.honest() {
		return
	}
	r.tracef("%d publishes window %d, signed by %v", p.number, w.Number, w.Signers())
	b := r.batch(w.Number)
	for _, s := range w.Signatures {
		if b.window == nil || !(verifier{}).Cosigned(r.newest, b.window, s) {
			r.violate("P5 checkable", "operator %d publishes window %d with a bad signature by %d", p.number, w.Number, s.Operator)
		}
	}
	if w.Signers().Len() < r.policy.Quorum {
		r.violate("P5 checkable", "operator %d publishes window %d, signed by %v only", p.number, w.Number, w.Signers())
	}
	if b.served == 0 {
		b.published = r.time()
		r.auditDelay(w.Number)
	}
	b.served |= w.Signers()
	r.notePublished(p, w)
}
