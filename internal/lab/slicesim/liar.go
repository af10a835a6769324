package slicesim

import (
	"time"

	"github.com/lantern-trust/lantern/internal/lab/liar"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A traitor runs an honest slicer behind a liar, and is that one's [liar.World].
// Traitors share their keys, and know the true log.
type traitor struct {
	*process
	*liar.Liar

	// claimsPasses tells every door that it has passed every request.
	claimsPasses bool
	// packs parcels of its own, floods a peer with them, and hijacks others' requests: see rogue.go.
	packs, floods, hijacks bool
	own                    []*site // which it controls
	meddles                bool    // with challenges, searches and accounts: see plots.go
}

func drawTraitor(p *process) *traitor {
	r := p.run
	a := &traitor{process: p, claimsPasses: r.OneIn(2), packs: !r.OneIn(3), floods: r.OneIn(40), hijacks: r.OneIn(4), meddles: !r.OneIn(4)}
	a.Liar = liar.New(p.number, a, r.Rand)
	a.Tricks, a.Targets, a.Everyone, a.Ring, a.Forged, a.Greedy = r.drawTricks(), r.subset(), r.everyone, r.liars, r.forged, a.floods
	if a.floods {
		a.Tricks |= liar.Usurps
	}
	if r.Bare && r.OneIn(2) {
		a.Tricks |= liar.DripsPast
	}
	if r.steadyDisks || r.Steady { // a [Setting], or see steady.go
		if a.Tricks, a.Greedy = liar.YesToAll|liar.NoSignatures|liar.Usurps, false; r.Steady {
			a.Tricks = liar.NoEndorsements
		}
		a.claimsPasses, a.packs, a.floods, a.hijacks = true, false, false, false
	}
	r.tracef("%d lies: tricks %b to %v, claims passes %t, packs %t, floods %t, hijacks %t", p.number, a.Tricks, a.Targets, a.claimsPasses, a.packs, a.floods, a.hijacks)
	a.planSchemes()
	return a
}

func (r *run) drawTricks() liar.Tricks {
	tricks := pick(r, liar.YesToAll, pick(r, 0, liar.YesToAll, liar.NoToAll, liar.NoEndorsements, liar.YesThatLapses, liar.OppositeVerdicts)) |
		pick(r, 0, liar.NoSignatures, liar.SignsForTargets, liar.SignsFalseHeads) |
		pick(r, 0, liar.PlaysDumb, liar.Boasts, liar.ClaimsSyncs, liar.CriesWolf) |
		pick(r, liar.Usurps, pick(r, 0, 0, liar.Censors, liar.VotesAmiss, liar.Stalls))
	return tricks | pick(r, 0, 0, liar.Withholds) | pick(r, 0, 0, liar.ForgesPast) | pick(r, 0, 0, 0, liar.DropsSeals, liar.TwoSeals, liar.Replays)
}

func frame(kind message.Kind, body interface{ Marshal() []byte }) []byte {
	return message.Join(kind, body.Marshal())
}

// send takes what the traitor's slicer sends.
func (a *traitor) send(to int, raw []byte) {
	if m, err := message.ParseSliced(a.run.newest, raw); err == nil {
		a.run.overhear(raw)
		a.Amendments = a.run.made
		a.Outgoing(to, m)
	}
}

func (a *traitor) receive(from int, m *message.Message) {
	a.Incoming(from, m)
	if c, ok := m.Body.(*seal.Parcel); ok && from == c.Door {
		a.race(c)
	}
}

func (a *traitor) Policy() *policy.Policy           { return a.run.newest }
func (a *traitor) Now() time.Time                   { return a.run.time() }
func (a *traitor) After(d time.Duration, do func()) { a.run.after(d, do) }
func (a *traitor) Made(raw []byte)                  { a.run.overhear(raw) }

func (a *traitor) Tip() liar.Tip {
	r := a.run
	return liar.Tip{Batch: r.open, Slice: r.last(), OpenedBy: r.openedBy, Earliest: r.state().Earliest()}
}

func (a *traitor) Send(to policy.Set, raw []byte) {
	if !a.run.stopped.Has(a.number) {
		for peer := range to.All() {
			a.run.transmit(a.process, peer, raw)
		}
	}
}

func (a *traitor) Signer(keys *policy.Policy, operator int) seal.Signer {
	return signerOf(keys, operator)
}

// Cosign spares the run the cost of a true signature.
func (a *traitor) Cosign(head *window.Slice) (window.Signature, bool) {
	if a.run.trulySigns(head) {
		return window.Signature{}, false
	}
	signature, err := a.run.cosign(a.run.newest, head, a.number, a.Now())
	return signature, err == nil
}

func (a *traitor) Played(trick liar.Tricks) {
	if trick == liar.ForgesPast {
		a.run.count("false answers about the past")
	}
}

// haunt has retired keys contradict an honest vote. The message was checked under the earlier
// policy, as if it had waited in an operator's queue while the slicer moved on.
func (r *run) haunt(through int, genuine *agree.Vote) {
	p := r.newest.At(genuine.Batch)
	for ghost := range (p.Left() | p.Rekeyed()).All() {
		v := *genuine
		v.Operator, v.Value.Window = ghost, v.Value.Cut
		v.Signature = signerOf(p.Previous(), ghost)(v.Message(p))
		m, err := message.DecodeSliced(p.Previous(), r.verifier, frame(message.SliceVotes, agree.Votes{&v}))
		if l := pick(r, r.processes...).life; err == nil && l != nil && l.number != through && l.summary.Policy.Extends(p) {
			r.count("votes by retired keys")
			l.post(func() { l.machine.Receive(through, m) })
		}
	}
}
