package slicesim

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

const maxOperators = 7 + maxAmendments

// The packets of the machines around the slicer are framed as if they were its messages, so that the same troubles befall them.
const (
	nativeKind message.Kind = 59 + iota
	orderKind
	accountKind
	pledgeKind
)

// A network keeps each stream in order and loses nothing, but for its troubles.
type network struct {
	paths    [maxOperators + 1][maxOperators + 1]path
	troubles []*trouble
}

type path struct {
	latency, jitter time.Duration
	last            [peer.Bulk + 1]time.Duration // when each stream's last message arrives
}

// A trouble afflicts some kinds of message on some paths.
type trouble struct {
	to    [maxOperators + 1]policy.Set // by sender
	kinds kinds
	loss  float64
	delay time.Duration // at most; such a message leaves its stream, and may come twice
}

// kinds has a bit for each message.Kind.
type kinds uint64

const allKinds = ^kinds(0)

func kindsOf(list ...message.Kind) (bits kinds) {
	for _, kind := range list {
		bits |= 1 << kind
	}
	return bits
}

func (r *run) layNetwork(far time.Duration) {
	for from := range r.everyone.All() {
		for to := range r.everyone.All() {
			latency := r.Between(far/10, far*4/5)
			r.paths[from][to] = path{latency: latency, jitter: latency / 4}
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
	r.after(d, func() { r.troubles = slices.DeleteFunc(r.troubles, func(u *trouble) bool { return u == t }) })
}

// block loses all messages of some kinds from one set of operators to another.
func (r *run) block(from, to policy.Set, of kinds, d time.Duration) {
	t := &trouble{kinds: of, loss: 1}
	for sender := range from.All() {
		t.to[sender] = to
	}
	r.afflict(t, d)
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

func (r *run) transmit(from *process, to int, raw []byte) {
	r.overhear(raw)
	r.Digest = crc32.Update(r.Digest, crc32.IEEETable, binary.BigEndian.AppendUint64(nil, uint64(r.now)))
	r.Digest = crc32.Update(r.Digest, crc32.IEEETable, raw)
	if !from.peers.Has(to) || to == from.number {
		return
	}
	kind, _, _ := message.Split(raw)
	path, class := &r.paths[from.number][to], slicedriver.ClassOf(raw)
	deliver := func() { r.deliver(from.number, to, raw) }
	for _, t := range r.troubles {
		if !t.to[from.number].Has(to) || t.kinds&kindsOf(kind) == 0 {
			continue
		}
		if r.Float64() < t.loss {
			return
		}
		if t.delay > 0 {
			for range pick(r, 1, 1, 1, 2) {
				r.after(path.latency+r.MostlyShort(t.delay), deliver)
			}
			return
		}
	}
	path.last[class] = max(path.last[class], r.now+path.latency+r.UpTo(path.jitter))
	r.after(path.last[class]-r.now, deliver)
}

func (r *run) deliver(from, to int, raw []byte) {
	switch kind, body, _ := message.Split(raw); kind {
	case nativeKind:
		r.atPeer(from, to, func(l *life) { l.after(0, func() { l.receiveNative(from, body) }) })
	case orderKind:
		r.traceOrders(from, to, body)
		r.atPeer(from, to, func(l *life) { l.after(0, func() { l.receiveOrders(from, body) }) })
	case accountKind:
		r.atPeer(from, to, func(l *life) { l.after(0, func() { l.receiveAccounts(from, body) }) })
	case pledgeKind:
		for _, p := range r.processes {
			if p.number == to && p.peers.Has(from) {
				p.receivePledge(from, body)
			}
		}
	default:
		r.deliverToSlicer(from, to, raw)
	}
}

func (r *run) deliverToSlicer(from, to int, raw []byte) {
	r.atPeer(from, to, func(l *life) {
		m, err := message.DecodeSliced(l.summary.Policy, r.verifier, raw)
		if err != nil {
			r.auditDropped(from, raw)
			return
		}
		if r.trace != nil {
			r.tracef("%d→%d %s", from, to, r.describe(m))
		}
		if l.liar != nil {
			l.liar.receive(from, m)
		}
		l.post(func() {
			if m.Kind == message.SlicePulse {
				l.heard = l.heard.With(from)
			}
			l.machine.Receive(from, m)
		})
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
	for to := range (r.subset() & from.peers &^ only(from.number)).All() {
		path := r.paths[from.number][to]
		r.after(max(path.latency, path.last[peer.Control]-r.now), func() {
			r.atPeer(from.number, to, func(l *life) { l.post(func() { l.machine.Disconnected(from.number) }) })
		})
	}
}
