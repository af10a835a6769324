// Package liar turns an honest operator into a lying one, from the outside. It
// stands between the real code and its peers, its validator and its signing
// key, and holds the operator's keys, so its lies are properly signed.
//
// It does no I/O, reads no clock and draws nothing at random: the same calls
// give the same lies, in a real process and in the simulator. Two liars need no
// channel to collude, since they derive the same forgeries.
package liar

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// memory is for how many batches the liar remembers what it has said.
const memory = 4

// boundlessRoom is more names than any front door has.
const boundlessRoom = 1 << 28

// A Packet is a message to send in place of, or beside, an honest one.
type Packet struct {
	To    int
	Raw   []byte
	After time.Duration // how long to hold it back
}

// A Liar is one operator's lies. It is safe for concurrent use.
type Liar struct {
	policy *policy.Policy
	self   int
	keys   message.Keyring
	script []scenario.Liar

	mu       sync.Mutex
	height   uint64 // the first batch that the operator has not decided
	batches  map[uint64]*batch
	told     map[scenario.Lie]int
	out      []Packet // of the call in progress
	floodDue time.Time
	floods   int
}

// batch is what the liar remembers of one batch.
type batch struct {
	made map[mtc.Hash][]byte // its own inventions, for peers that fetch them

	tip      *lane.Record          // of the true lane
	twins    map[mtc.Hash]mtc.Hash // for each true record, the one on the fork
	forged   []*lane.Parcel
	copied   map[mtc.Hash]bool // parcels that forgeries have been made from
	epilogue *lane.Record

	cuts    map[mtc.Hash]lane.Cut
	echoed  map[echo]bool
	opened  bool
	archive []*message.Message // to replay
}

// New returns the liar for operator self. The script's batch numbers are the
// policy's, and its tables for other operators are ignored.
func New(p *policy.Policy, self int, keys message.Keyring, script []scenario.Liar) *Liar {
	script = slices.DeleteFunc(slices.Clone(script), func(s scenario.Liar) bool { return s.Operator != self })
	return &Liar{policy: p, self: self, keys: keys, script: script, batches: map[uint64]*batch{}, told: map[scenario.Lie]int{}}
}

// Follow has the liar go on under an amended policy. It must not overlap another call.
func (l *Liar) Follow(p *policy.Policy) { l.policy = p }

// tells reports whether the script has any of the lies for batch n.
func (l *Liar) tells(n uint64, lies ...scenario.Lie) bool {
	return slices.ContainsFunc(l.script, func(s scenario.Liar) bool {
		return (len(s.Batches) == 0 || slices.Contains(s.Batches, n)) &&
			slices.ContainsFunc(lies, func(lie scenario.Lie) bool { return slices.Contains(s.Lies, lie) })
	})
}

// tell is tells for a lie that is told if it is due.
func (l *Liar) tell(n uint64, lie scenario.Lie) bool {
	due := l.tells(n, lie)
	if due {
		l.told[lie]++
	}
	return due
}

// Tell reports whether a lie is due for batch n, and if so counts it as told. It
// is for the lies to clients and readers, which are the caller's to carry out.
func (l *Liar) Tell(n uint64, lie scenario.Lie) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.tell(n, lie)
}

// Told returns how often each lie has been told since the last call.
func (l *Liar) Told() map[scenario.Lie]int {
	l.mu.Lock()
	defer l.mu.Unlock()
	told := l.told
	l.told = map[scenario.Lie]int{}
	return told
}

// Outgoing returns what to send when the operator means to send raw to a peer.
func (l *Liar) Outgoing(now time.Time, to int, raw []byte) []Packet {
	m, err := message.Parse(l.policy, raw)
	if err != nil {
		return []Packet{{To: to, Raw: raw}}
	}
	return l.collect(func() {
		l.remember(m)
		l.filter(now, to, m)
	})
}

// Incoming returns what to send, beside the operator's own answer, when raw has
// come from a peer. The operator gets raw unchanged.
func (l *Liar) Incoming(now time.Time, from int, raw []byte) []Packet {
	kind, _, _ := message.Split(raw)
	if kind == message.Record || kind == message.Page {
		return nil // They are large, and of no use to any lie.
	}
	m, err := message.Parse(l.policy, raw)
	if err != nil {
		return nil
	}
	return l.collect(func() {
		l.remember(m)
		switch body := m.Body.(type) {
		case message.Fetching:
			l.serveInventions(from, body)
		case agree.Votes:
			l.agreeWith(from, body)
		case *message.Unpacked:
			l.forgeCopies(now, body)
		}
	})
}

func (l *Liar) collect(speak func()) []Packet {
	l.mu.Lock()
	defer l.mu.Unlock()
	speak()
	out := l.out
	l.out = nil
	return out
}

func (l *Liar) filter(now time.Time, to int, m *message.Message) {
	switch body := m.Body.(type) {
	case *message.Unpacked:
		l.forgeCopies(now, body)
		l.sendData(to, body.Batch, m.Raw)
	case *lane.Record:
		l.sendRecord(to, body, m.Raw)
	case *lane.Report:
		l.sendReport(to, body)
	case lane.Cut:
		l.at(body.Batch()).cuts[body.Name(l.policy)] = body
		l.sendData(to, body.Batch(), m.Raw)
	case *agree.Proposal:
		l.sendProposal(to, body)
	case agree.Votes:
		l.sendVotes(to, body)
	case *message.Cosignature:
		l.sendLate(to, body.Number, body.Operator, m.Raw, signatureStall)
	case *window.Signed:
		l.sendWindow(to, body)
	case *message.Heartbeat:
		l.sendHeartbeat(now, to, body)
	default:
		l.send(to, m.Raw)
	}
}

func (l *Liar) send(to int, raw []byte) { l.out = append(l.out, Packet{To: to, Raw: raw}) }

func (l *Liar) broadcast(raw []byte) {
	for peer := range l.policy.Everyone().All() {
		if peer != l.self {
			l.send(peer, raw)
		}
	}
}

// sendHeartbeat keeps the heartbeat from giving the lies away. It also drives
// the lies that answer no message.
func (l *Liar) sendHeartbeat(now time.Time, to int, s *message.Heartbeat) {
	l.height = s.Height
	maps.DeleteFunc(l.batches, func(n uint64, _ *batch) bool { return n+memory < l.height })
	for _, m := range s.Enclosed {
		l.filter(now, to, m)
	}
	s.Enclosed = nil
	l.out = slices.DeleteFunc(l.out, func(p Packet) bool {
		kind, _, _ := message.Split(p.Raw)
		inside := p.To == to && p.After == 0 && message.Enclosable(kind) && len(s.Enclosed) < message.MaxEnclosed
		if inside {
			s.Enclosed = append(s.Enclosed, &message.Message{Raw: p.Raw})
		}
		return inside
	})
	for i, tip := range s.Tips {
		s.Tips[i].Name = l.asShown(to, tip.Batch, tip.Name)
	}
	if l.mute(l.height) || l.tell(l.height, scenario.ClaimRoom) {
		s.SetRoom(boundlessRoom)
		s.Challenges = boundlessRoom
	}
	l.send(to, message.Join(message.Status, s.Marshal()))

	if b := l.at(l.height); !b.opened && !s.Recovering {
		b.opened = true
		l.forgeEntry(now)
		l.replay(now)
	}
	l.flood(now)
}

func (l *Liar) at(n uint64) *batch {
	if l.batches[n] == nil {
		l.batches[n] = &batch{
			made: map[mtc.Hash][]byte{}, twins: map[mtc.Hash]mtc.Hash{}, copied: map[mtc.Hash]bool{},
			cuts: map[mtc.Hash]lane.Cut{}, echoed: map[echo]bool{},
		}
	}
	return l.batches[n]
}

// invent frames something that the real operator knows nothing of, and keeps it.
func (l *Liar) invent(n uint64, name mtc.Hash, kind message.Kind, body []byte) []byte {
	raw := message.Join(kind, body)
	l.at(n).made[name] = raw
	return raw
}

func (l *Liar) serveInventions(to int, wanted message.Fetching) {
	for _, w := range wanted {
		for n, b := range l.batches {
			if raw := b.made[w.Name]; raw != nil {
				l.sendData(to, n, raw)
			}
		}
	}
}

// rank returns a peer's place among the peers, in an order that turns with each batch.
func (l *Liar) rank(peer int, n uint64) int {
	peers := slices.DeleteFunc(slices.Collect(l.policy.Everyone().All()), func(o int) bool { return o == l.self })
	return (slices.Index(peers, peer) + int(n%uint64(len(peers)))) % len(peers)
}

// fooled reports whether a peer is in the half that hears the other story.
func (l *Liar) fooled(peer int, n uint64) bool { return l.rank(peer, n)%2 == 1 }

// sign signs with the peer key. A key in memory cannot fail.
func (l *Liar) sign(m []byte) []byte {
	signature, _ := l.keys.Sign(l.policy, m)
	return signature
}
