package sim

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

const maxOperators = 7 + maxAmendments

// A network keeps each stream in order and loses nothing, but for its troubles.
type network struct {
	paths    [maxOperators + 1][maxOperators + 1]path
	troubles []*trouble
}

type path struct {
	latency time.Duration
	last    [peer.Bulk + 1]time.Duration // when each stream's last message arrives
}

// A trouble afflicts some kinds of message on some paths.
type trouble struct {
	to    [maxOperators + 1]policy.Set // by sender
	kinds uint32                       // a bit for each message.Kind
	loss  float64
	delay time.Duration // at most; such a message leaves its stream, and may come twice
}

const allKinds = ^uint32(0)

func kinds(list ...message.Kind) (bits uint32) {
	for _, kind := range list {
		bits |= 1 << kind
	}
	return bits
}

func (r *run) layNetwork() {
	far := pick(r, 2*time.Millisecond, 30*time.Millisecond, 120*time.Millisecond)
	for from := range r.everyone.All() {
		for to := range r.everyone.All() {
			r.paths[from][to].latency = r.between(far/10, far)
		}
	}
}

// afflict adds a trouble for a while.
func (r *run) afflict(t *trouble, d time.Duration) {
	if r.ended {
		return
	}
	r.tracef("trouble for %v: %v", d, *t)
	r.troubles = append(r.troubles, t)
	r.noteTrouble(t, d)
	r.after(d, func() { r.troubles = slices.DeleteFunc(r.troubles, func(u *trouble) bool { return u == t }) })
}

// splitTwins gives each peer to one twin of each pair, or to both.
func (r *run) splitTwins() {
	for i, p := range r.processes[1:] {
		if twin := r.processes[i]; twin.number == p.number {
			p.peers = r.subset()
			twin.peers = r.everyone&^p.peers | r.few()
			r.tracef("the twins of %d talk to %v and to %v", p.number, p.peers, twin.peers)
		}
	}
}

func (r *run) transmit(from *process, to int, class peer.Class, raw []byte) {
	r.Digest = crc32.Update(r.Digest, crc32.IEEETable, binary.BigEndian.AppendUint64(nil, uint64(r.now)))
	r.Digest = crc32.Update(r.Digest, crc32.IEEETable, raw)
	if !from.peers.Has(to) {
		return
	}
	kind, _, _ := message.Split(raw)
	path := &r.paths[from.number][to]
	firstRelease := from.firstRelease
	deliver := func() { r.deliver(from.number, to, firstRelease, raw) }
	for _, t := range r.troubles {
		if !t.to[from.number].Has(to) || t.kinds&(1<<kind) == 0 {
			continue
		}
		if r.rand.Float64() < t.loss {
			return
		}
		if t.delay > 0 {
			for range pick(r, 1, 1, 1, 2) {
				r.after(path.latency+r.mostlyShort(t.delay), deliver)
			}
			return
		}
	}
	path.last[class] = max(path.last[class], r.now+path.latency+r.upTo(path.latency/4))
	r.after(path.last[class]-r.now, deliver)
}

func (r *run) deliver(from, to int, firstRelease bool, raw []byte) {
	r.atPeer(from, to, func(l *life) {
		if l.firstRelease != firstRelease {
			return
		}
		m, err := message.Decode(l.node.Summary().Policy, verifier{}, raw)
		if err != nil {
			if _, err := message.Decode(r.newest, verifier{}, raw); err != nil && r.honest().Has(from) {
				r.violate("bad message", "from operator %d: %v", from, err)
			}
			return
		}
		if r.trace != nil {
			r.tracef("%d→%d %s", from, to, describe(m))
		}
		if c, ok := m.Body.(*lane.Record); ok {
			r.noteYeses(c)
		}
		if m.Kind == message.Status {
			l.heard = l.heard.With(from)
		}
		if l.liar != nil {
			l.liar.receive(from, m)
		}
		l.post(func() { l.node.Receive(from, m) })
	})
}

// atPeer calls do for each running process of an operator that talks to from.
func (r *run) atPeer(from, to int, do func(*life)) {
	for _, p := range r.processes {
		if p.number == to && p.life != nil && p.peers.Has(from) {
			do(p.life)
		}
	}
}

// hangUp tells some of a stopped process's peers that its connection has ended.
func (r *run) hangUp(from *process) {
	for to := range (r.subset() & from.peers).All() {
		if path := r.paths[from.number][to]; to != from.number {
			r.after(max(path.latency, path.last[peer.Control]-r.now), func() {
				r.atPeer(from.number, to, func(l *life) { l.post(func() { l.node.Disconnected(from.number) }) })
			})
		}
	}
}

// describe puts a message in a line of the trace.
func describe(m *message.Message) string {
	switch b := m.Body.(type) {
	case *message.Unpacked:
		return fmt.Sprintf("parcel %.4x of %d, batch %d: %.16v", b.Name[:], b.Sender, b.Batch, b.IDs)
	case *lane.Record:
		return fmt.Sprintf("record %.4x of %d, batch %d, seq %d: holds %.8v yes %.16v, %d no", b.Name[:], b.Operator, b.Batch, b.Seq, b.Head.Parcels, b.Yes, len(b.No))
	case *lane.Report:
		return fmt.Sprintf("report of %d, batch %d: %.8v", b.Operator, b.Batch, b.Tips)
	case lane.Cut:
		return fmt.Sprintf("cut of %v, batch %d", b.Reporters(), b.Batch())
	case *agree.Proposal:
		return fmt.Sprintf("proposal of %d, batch %d, round %d citing %d: %.8v", b.Operator, b.Batch, b.Round, b.ValidRound, b.Cut)
	case agree.Votes:
		line := fmt.Sprintf("%s, batch %d, round %d:", []string{"prevotes", "precommits"}[b[0].Step], b[0].Batch, b[0].Round)
		for _, v := range b {
			line += fmt.Sprintf(" %d=%.8v", v.Operator, v.Value.Cut)
		}
		return line
	case *message.Cosignature:
		return fmt.Sprintf("signature of %d on %d", b.Operator, b.Number)
	case message.Fetching:
		return fmt.Sprintf("fetch %.8v", b)
	case *message.Heartbeat:
		line := fmt.Sprintf("heartbeat: height %d, published %d, recovering %t", b.Height, b.Published, b.Recovering)
		for _, enclosed := range b.Enclosed {
			line += "\n\t\t" + describe(enclosed)
		}
		return line
	}
	return fmt.Sprintf("%T", m.Body)
}
