package slicesim

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A liar runs an honest core, changes what that sends, and adds messages of its own.
// Liars collude, and know the true log.
type liar struct {
	*process
	lies
	rogue
	usurper
}

// lies are what one liar does, in each of its roles.
type lies struct {
	targets policy.Set

	// claimsPasses tells every door that it has passed every request.
	claimsPasses bool
	endorsement  endorsementLie
	signature    signatureLie
	pulse        pulseLie
	// withholds parcels, bodies and the past from those who ask. forgesPast answers them falsely.
	withholds, forgesPast bool
	// packs parcels of its own, floods a peer with them, and hijacks others' requests: see rogue.go.
	packs, floods, hijacks bool
	// leads with proposals of its own, and votes for whatever each peer does: see usurper.go.
	leads bool
}

type endorsementLie int

const (
	trueEndorsements endorsementLie = iota
	yesToAll
	noToAll
	noEndorsements
	// yesThatLapses is from a slice or a time that a door may accept, and a slice does not.
	yesThatLapses
	endorsementLies
)

type signatureLie int

const (
	trueSignatures signatureLie = iota
	noSignatures
	signsForTargets
	signsFalseHeads // beside the true ones
	signatureLies
)

type pulseLie int

const (
	truePulses  pulseLie = iota
	playsDumb            // tells its targets that nothing has happened, to end their recovery early
	boasts               // of slices that there are not
	claimsSyncs          // of every signature
	criesWolf            // that it waits for a slice
	pulseLies
)

func drawLiar(p *process) *liar {
	r := p.run
	a := &liar{process: p, lies: lies{
		targets: r.subset(), claimsPasses: r.oneIn(2),
		endorsement: pick(r, yesToAll, endorsementLie(r.rand.IntN(int(endorsementLies)))),
		signature:   signatureLie(r.rand.IntN(int(signatureLies))),
		pulse:       pulseLie(r.rand.IntN(int(pulseLies))),
		withholds:   r.oneIn(3), forgesPast: r.oneIn(3), packs: !r.oneIn(3), floods: r.oneIn(40), hijacks: r.oneIn(4), leads: r.oneIn(2),
	}}
	a.leads = a.leads || a.floods
	if r.steadyDisks { // a [Setting]
		a.lies = lies{targets: a.targets, claimsPasses: true, endorsement: yesToAll, signature: noSignatures, leads: true}
	}
	r.tracef("%d lies: %+v", p.number, a.lies)
	a.planSchemes()
	return a
}

func frame(kind message.Kind, body interface{ Marshal() []byte }) []byte {
	return message.Join(kind, body.Marshal())
}

func (a *liar) tell(to policy.Set, raw []byte) {
	if !a.run.stopped.Has(a.number) {
		for peer := range to.All() {
			a.run.transmit(a.process, peer, raw)
		}
	}
}

func (a *liar) signer(batch uint64) seal.Signer { return signerOf(a.run.newest.At(batch), a.number) }

// send takes what the liar's core sends.
func (a *liar) send(to int, raw []byte) {
	m, err := message.ParseSliced(a.run.newest, raw)
	if err != nil {
		return
	}
	a.run.overhear(raw)
	if raw = a.rewrite(to, m); raw != nil {
		a.tell(only(to), raw)
	}
}

// rewrite returns what a peer gets in place of a message, or nil.
func (a *liar) rewrite(to int, m *message.Message) []byte {
	keep := true
	switch b := m.Body.(type) {
	case *seal.Parcel:
		keep = !a.withholds || b.Door == a.number && a.targets.Has(to)
	case *message.Reply:
		keep = a.endorsement == trueEndorsements
	case *apply.Proposal:
		keep = !a.withholds || a.targets.Has(to)
	case *agree.Proposal:
		if keep = !a.leads || b.Operator != a.number; !keep {
			a.usurp(b.Batch, b.Slice, b.Round)
		}
	case agree.Votes:
		keep = !a.leads || len(b) > 1 || b[0].Operator != a.number
	case *window.SignedSlice:
		return a.rewriteSignatures(to, b)
	case *message.Pulse:
		return a.rewritePulse(to, b)
	case message.Heads, message.Changes, *message.Opening, *message.Records:
		if keep = !a.withholds; a.forgesPast {
			return a.forgePast(m)
		}
	}
	if !keep {
		return nil
	}
	return m.Raw
}

func (a *liar) receive(from int, m *message.Message) {
	switch b := m.Body.(type) {
	case *seal.Parcel:
		if from == b.Door {
			a.endorse(b)
			a.race(b)
		}
	case *message.Reply:
		a.collect(b)
	case *seal.Seal:
		a.hoard(b)
	case agree.Votes:
		a.echo(from, b)
	case *message.Pulse:
		a.leadUnasked(b)
	}
}

// endorse answers a door before any honest operator can.
func (a *liar) endorse(c *seal.Parcel) {
	r, reply := a.run, &message.Reply{Parcel: c.Name}
	switch a.endorsement {
	case yesToAll:
		reply.Endorsement = r.yesToAll(a.number, c.Ref, r.last(), r.time())
	case yesThatLapses:
		half := r.policy.Lapse() / 2
		slice := pick(r, r.last()+half-1, r.last()+3, r.last()-min(r.last(), half-1), r.last()-min(r.last(), 3*half), r.last()+3*half, r.last())
		skew := pick(r, 0, 0, 59*time.Second, -59*time.Second, 6*time.Minute, -6*time.Minute)
		reply.Endorsement = r.yesToAll(a.number, c.Ref, slice, r.time().Add(skew))
	case noToAll:
		for item := range c.Count {
			reply.Noes = append(reply.Noes, message.No{Item: item, Verdict: request.Refusal(request.CAA, 0, "a lie")})
		}
	default:
		return
	}
	a.tell(only(c.Door), frame(message.SliceReply, reply))
}

func (r *run) yesToAll(operator int, parcel seal.Ref, slice uint64, clock time.Time) *seal.Endorsement {
	return r.yesToAllBy(r.newest.At(parcel.Batch), operator, parcel, slice, clock)
}

// yesToAllBy signs with the keys that an operator has in a given policy.
func (r *run) yesToAllBy(keys *policy.Policy, operator int, parcel seal.Ref, slice uint64, clock time.Time) *seal.Endorsement {
	var yes seal.Bitmap
	for item := range parcel.Count {
		yes = yes.With(item)
	}
	return seal.Endorse(r.newest, parcel, operator, yes, slice, clock, signerOf(keys, operator))
}

func (a *liar) rewriteSignatures(to int, s *window.SignedSlice) []byte {
	r := a.run
	switch {
	case a.signature == noSignatures, a.signature == signsForTargets && !a.targets.Has(to):
		if s.Signatures = slices.DeleteFunc(s.Signatures, func(by window.Signature) bool { return r.liars.Has(by.Operator) }); len(s.Signatures) == 0 {
			return nil
		}
	case a.signature == signsFalseHeads && s.Signers() == only(a.number) && !r.trulySigns(s.Slice):
		head := *s.Slice
		head.Root[0]++
		if signature, err := r.cosign(r.newest, &head, a.number, r.time()); err == nil {
			lie := frame(message.SliceSigned, &window.SignedSlice{Slice: &head, Signatures: []window.Signature{signature}})
			r.after(pick(r, 0, r.policy.Tick()/2), func() { a.tell(only(to), lie) })
		}
	}
	return frame(message.SliceSigned, s)
}

func (a *liar) rewritePulse(to int, s *message.Pulse) []byte {
	r := a.run
	if a.leads {
		s.Enclosed = nil
	}
	switch a.pulse {
	case playsDumb:
		if a.targets.Has(to) {
			s.Next, s.Published, s.Signers, s.Synced, s.Enclosed = 1, 0, 0, nil, nil
		}
	case boasts:
		s.Next, s.Published = s.Next+pick[uint64](r, 1, 1000), s.Published+pick[uint64](r, 1, 1000)
	case claimsSyncs:
		s.Signers, s.Synced = r.everyone, []message.Synced{{Batch: r.open, Number: r.last() + 1, Closes: true, Signers: r.everyone}}
	case criesWolf:
		s.Waiting = true
	}
	return frame(message.SlicePulse, s)
}

// forgePast changes one thing in an answer to a peer that is catching up.
func (a *liar) forgePast(m *message.Message) []byte {
	r := a.run
	r.count("false answers about the past")
	switch b := m.Body.(type) {
	case message.Heads:
		pick(r, b...).Previous[0]++
		return frame(m.Kind, b)
	case message.Changes:
		change := pick(r, b...).Change
		if change.Records = change.Records[:r.rand.IntN(len(change.Records)+1)]; len(change.Records) == 0 || r.oneIn(2) {
			change.Proposal[0]++
		}
		return frame(m.Kind, b)
	case *message.Records:
		switch records := b.Page.Records; {
		case len(records) == 0:
			b.Page.Before[0]++
		case r.oneIn(2):
			b.Page.Records = records[1:]
		default:
			records[r.rand.IntN(len(records))].Door ^= 1
		}
		return frame(m.Kind, b)
	case *message.Opening:
		b.Body = slices.Clone(b.Body)
		b.Body[len(b.Body)-1-r.rand.IntN(40)] ^= 2
		return frame(m.Kind, b)
	}
	return nil
}
