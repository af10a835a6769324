package sim

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/liar"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// An attacker is a scripted liar: some lies of package liar, and then some tricks.
type attacker struct {
	*liar.Liar
	*process
	tricks

	reports   map[uint64][]*lane.Report
	proposals map[proposalKey][]*message.Message
	opened    uint64   // how many lanes
	staller   *staller // or nil
	flooder   *flooder // or nil
}

// tricks are lies that aim at this implementation.
type tricks struct {
	targets policy.Set
	// pickCuts proposes any cut that it can put together, whatever is locked, one
	// to its targets and another to the rest. It may cite a round that had no quorum.
	// It also gives each peer a precommit for whatever that peer prevotes.
	pickCuts bool
	// signInLane says yes at once, and shows its signature only to the tally.
	signInLane bool
	// spoil holds a copy of each request with a broken proof, in a parcel that
	// sorts first.
	spoil bool
	// stuffLane fills its lane's cap at its targets with a fork that no report names.
	stuffLane bool
	// padLane holds parcels of junk that name its targets as their sender, and
	// asks nobody else to hold them.
	padLane bool
	// playDumb tells its targets that nothing has happened, to end their recovery
	// early and to make requests unknown.
	playDumb bool
	// sayLate puts a yes for every request in its next lane, which no report can
	// name yet, and none in its present one.
	sayLate bool
}

type proposalKey struct {
	batch  uint64
	round  int
	target bool
}

func attackerOf(p *process, lies []scenario.Lie) *attacker {
	return &attacker{
		Liar:    liar.New(p.run.policy, p.number, keyring{process: p}, []scenario.Liar{{Operator: p.number, Lies: lies}}),
		process: p, reports: map[uint64][]*lane.Report{}, proposals: map[proposalKey][]*message.Message{},
	}
}

func drawAttacker(p *process) *attacker {
	r := p.run
	// A flood, and a claim of room, are about cost, which this run does not see. flood.go and load.go have them.
	lies := slices.DeleteFunc(scenario.Lies(), func(lie scenario.Lie) bool {
		return lie == scenario.Flood || lie == scenario.ClaimRoom || !r.oneIn(5) && (lie != scenario.Equivocate || !r.oneIn(3))
	})
	a := attackerOf(p, lies)
	a.tricks = tricks{
		targets: r.subset(), pickCuts: r.oneIn(2), signInLane: r.oneIn(4), spoil: r.oneIn(4),
		stuffLane: r.oneIn(4), padLane: r.oneIn(6), playDumb: r.oneIn(4), sayLate: r.oneIn(6),
	}
	if r.oneIn(5) {
		a.staller = newStaller(a)
	}
	r.tracef("%d lies: %v %+v stalls:%t", p.number, lies, a.tricks, a.staller != nil)
	return a
}

func (a *attacker) verdict(r *request.Request) (v request.Verdict, lying, silent bool) {
	if a.signInLane || a.sayLate {
		return request.Verdict{}, true, a.sayLate
	}
	return a.Verdict(r)
}

func (a *attacker) send(to int, raw []byte) { a.emit(a.Outgoing(a.clock(), to, raw)) }

func (a *attacker) receive(from int, m *message.Message) {
	a.emit(a.Incoming(a.clock(), from, m.Raw))
	if a.staller != nil {
		a.staller.hear(from, m)
	}
	switch b := m.Body.(type) {
	case *lane.Report:
		a.noteReport(b)
	case agree.Votes:
		if v := *b[0]; a.pickCuts && v.Step == agree.Prevote && !v.Value.IsNil() {
			v.Operator, v.Step = a.number, agree.Precommit
			v.Signature = a.sign(v.Message(a.run.policy))
			a.transmit(from, message.Join(message.Votes, agree.Votes{&v}.Marshal()))
		}
	case *message.Unpacked:
		if a.spoil && a.run.honest().Has(b.Sender) {
			a.offerSpoiled(b.Requests)
		}
	case *lane.Record:
		if a.sayLate && len(b.Yes) > 0 && a.run.honest().Has(b.Operator) {
			a.broadcast(&lane.Record{Batch: b.Batch + 1, Yes: b.Yes}, a.run.everyone)
		}
	}
}

func (a *attacker) emit(packets []liar.Packet) {
	for _, packet := range packets {
		m, err := message.Parse(a.run.newest, packet.Raw)
		if err != nil {
			continue
		}
		for _, m := range a.rewrite(packet.To, m) {
			a.run.after(packet.After, func() { a.transmit(packet.To, m.Raw) })
		}
	}
}

func (a *attacker) transmit(to int, raw []byte) {
	if !a.run.stopped.Has(a.number) && to != a.number {
		a.run.transmit(a.process, to, peer.Control, raw)
	}
}

func frame(kind message.Kind, body []byte) *message.Message {
	return &message.Message{Kind: kind, Raw: message.Join(kind, body)}
}

// rewrite returns what a peer gets in place of a message.
func (a *attacker) rewrite(to int, m *message.Message) []*message.Message {
	switch b := m.Body.(type) {
	case *lane.Report:
		a.noteReport(b)
	case *lane.Record:
		if (a.staller != nil || a.flooder != nil) && b.Operator == a.number {
			return nil
		}
	case *agree.Proposal:
		if a.pickCuts && b.Operator == a.number {
			return a.propose(to, *b)
		}
	case *message.Cosignature:
		if a.signInLane && b.Operator == a.number {
			return nil
		}
	case *window.Signed:
		if a.signInLane {
			b.Signatures = slices.DeleteFunc(b.Signatures, func(s window.Signature) bool { return s.Operator == a.number })
			if m = frame(message.Window, b.Marshal()); len(b.Signatures) < a.run.policy.Quorum {
				return nil
			}
		}
	case *message.Heartbeat:
		return a.rewriteHeartbeat(to, b)
	}
	return []*message.Message{m}
}

func (a *attacker) rewriteHeartbeat(to int, s *message.Heartbeat) (out []*message.Message) {
	if a.opened <= s.Height && !s.Recovering {
		a.opened = s.Height + 1
		a.openLane(s.Height)
	}
	if a.staller != nil {
		s.Tips = a.staller.tipsFor(to, s.Height)
	}
	enclosed := s.Enclosed
	if s.Enclosed = nil; a.playDumb && a.targets.Has(to) {
		s.Published, s.Height, s.Tips, enclosed = 0, 0, nil, nil
	}
	for _, m := range enclosed {
		for _, m := range a.rewrite(to, m) {
			if message.Enclosable(m.Kind) {
				s.Enclosed = append(s.Enclosed, m)
			} else {
				out = append(out, m)
			}
		}
	}
	return append(out, frame(message.Status, s.Marshal()))
}

// paddingSize is a front door's whole share, where a run's capacity is small.
const paddingSize = 15

func (a *attacker) openLane(batch uint64) {
	r := a.run
	if a.stuffLane {
		full := lane.ParcelRef{Name: sha256.Sum256(nil), Batch: batch, Cost: int(r.policy.Capacity)}
		a.broadcast(&lane.Record{Batch: batch, Seq: 1, Parent: mtc.Hash{1}, Holds: []lane.ParcelRef{full}}, a.targets)
	}
	if !a.padLane {
		return
	}
	for target := range a.targets.All() {
		junk := make([]*request.Request, min(paddingSize, int(r.policy.Capacity)/(r.policy.Faults()+1)))
		for i := range junk {
			junk[i] = r.newRequest(fmt.Sprintf("junk%dx%d.test", target, i))
		}
		if r.newest.Everyone().Has(target) {
			a.hold(target, junk)
		}
	}
}

func (a *attacker) sign(statement []byte) []byte {
	signature, _ := keyring{process: a.process}.Sign(a.run.newest, statement) // It cannot fail.
	return signature
}

func (a *attacker) broadcast(c *lane.Record, to policy.Set) {
	c.Operator = a.number
	raw := message.Join(message.Record, c.Sign(a.run.newest, a.sign))
	for peer := range to.All() {
		a.transmit(peer, raw)
	}
}

func (a *attacker) noteReport(c *lane.Report) {
	if !slices.ContainsFunc(a.reports[c.Batch], func(old *lane.Report) bool { return old.Operator == c.Operator }) {
		a.reports[c.Batch] = append(a.reports[c.Batch], c)
	}
}

// propose returns a cut of its own choice, and a proposal of it. Now and then
// the cut is a report short.
func (a *attacker) propose(to int, c agree.Proposal) []*message.Message {
	r, key := a.run, proposalKey{c.Batch, c.Round, a.targets.Has(to)}
	if a.proposals[key] != nil {
		return a.proposals[key]
	}
	own := &lane.Report{Operator: a.number, Batch: c.Batch}
	own.Signature = a.sign(own.Message(r.policy))
	cut, others := lane.Cut{own}, a.reports[c.Batch]
	size := r.policy.Quorum - pick(r, 0, 0, 0, 0, 1)
	for _, i := range r.rand.Perm(len(others)) {
		if others[i].Operator != a.number && len(cut) < size {
			cut = append(cut, others[i])
		}
	}
	slices.SortFunc(cut, func(x, y *lane.Report) int { return x.Operator - y.Operator })
	c.Cut, c.ValidRound = cut.Name(r.policy), pick(r, -1, -1, c.Round-1)
	c.Signature = a.sign(c.Message(r.policy))
	a.proposals[key] = []*message.Message{frame(message.Cut, cut.Marshal()), frame(message.Proposal, c.Marshal())}
	return a.proposals[key]
}

func (a *attacker) offerSpoiled(requests []*request.Request) {
	spoiled := make([]*request.Request, len(requests))
	for i, r := range requests {
		spoiled[i] = new(*r)
		spoiled[i].Proof = bytes.Repeat([]byte{0}, len(r.Proof))
	}
	a.hold(a.number, spoiled)
}

// hold uses the liar's own node, which holds whatever its front door offers. The
// parcel sorts before all honest ones.
func (a *attacker) hold(sender int, requests []*request.Request) {
	if l := a.life; l != nil {
		m := a.pack(sender, time.UnixMicro(0), requests)
		l.post(func() { l.node.Offer(m) })
	}
}
