package order

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// An operator answers an Ask only when it has tried the challenge, so silence may mean a slow site, a
// lost message, or an answer that this front door has yet to read. A [Mark] tells them apart.
// It is answered at once, behind all earlier answers.
//
// A question is repeated only once a mark that left after it fell due is back, and only so many
// may be ahead of the last mark that is. A door that is behind with its reading so asks less.

const (
	// What one peer may have been asked beyond that mark. A link's queue holds it, and the answers.
	maxUnreadAsks  = 1 << 14
	maxUnreadBytes = 4 << 20
	// markAgain is the time after which a mark may have been lost.
	markAgain = 2 * reviewEvery
)

// An outbox has this front door's questions for one peer.
type outbox struct {
	queued []*inquiry // until there is room
	// The mark is behind the questions of marked, and ahead of those of fresh.
	marked, fresh stretch
	marks         uint64
	awaited       bool // the last of those
	markedAt      time.Duration
}

// A stretch is what lies between two marks.
type stretch struct {
	asks, bytes int
	due         []*inquiry // to be asked again
}

func (b *outbox) isFull() bool {
	return b.marked.asks+b.fresh.asks >= maxUnreadAsks || b.marked.bytes+b.fresh.bytes >= maxUnreadBytes
}

// question asks those of some operators that have not answered, now or when they have room.
func (m *Machine) question(in *inquiry, whom policy.Set) {
	for operator := range (whom & m.unanswered(in) &^ in.queued).All() {
		switch b := &m.door.outboxes[operator]; {
		case operator == m.Self:
			m.sendAsk(in, operator)
		case b.isFull() || len(b.queued) > 0:
			b.queued, in.queued = append(b.queued, in), in.queued.With(operator)
		default:
			b.fresh.add(m.sendAsk(in, operator))
		}
	}
}

func (s *stretch) add(bytes int) { s.asks, s.bytes = s.asks+1, s.bytes+bytes }

// sendAsk returns about how many bytes it has sent. An operator gets the order's terms with only one of
// its names, unless it cannot tell without them.
func (m *Machine) sendAsk(in *inquiry, operator int) (bytes int) {
	if !in.told.Has(operator) {
		in.inFull, in.told = in.inFull.With(operator), in.told.With(operator)
	}
	ask := Ask{Order: in.id.Order, Name: in.id.Name, Method: in.method}
	if in.inFull.Has(operator) {
		if in.concluded { // Its own answer may have ended it.
			return 0
		}
		ask.Terms = in.order.Terms
	}
	m.send(operator, ask)
	return len(ask.Order) + ask.Terms.size()
}

// repeat is question for operators that have been asked before.
func (m *Machine) repeat(in *inquiry, whom policy.Set) {
	self := policy.Set(0).With(m.Self)
	for operator := range (whom &^ self & m.unanswered(in) &^ (in.queued | in.due)).All() {
		b := &m.door.outboxes[operator]
		b.fresh.due, in.due = append(b.fresh.due, in), in.due.With(operator)
	}
	m.question(in, whom&self)
}

// hearMark repeats the questions that waited for a mark.
func (m *Machine) hearMark(from int, mark Marked) {
	b := &m.door.outboxes[from]
	if !b.awaited || mark.Number != b.marks {
		return
	}
	due := b.marked.due
	b.marked, b.awaited = stretch{}, false
	for _, in := range due {
		if in.due &^= policy.Set(0).With(from); !in.concluded {
			m.question(in, policy.Set(0).With(from))
		}
	}
}

// sendQueued uses the room that there is, and sends the marks that would make more.
func (m *Machine) sendQueued() {
	for peer := range m.members.All() {
		b := &m.door.outboxes[peer]
		for len(b.queued) > 0 && !b.isFull() {
			in := b.queued[0]
			b.queued[0], b.queued = nil, b.queued[1:]
			if in.queued &^= policy.Set(0).With(peer); !in.concluded && m.unanswered(in).Has(peer) {
				b.fresh.add(m.sendAsk(in, peer))
			}
		}
		needed := len(b.queued)+len(b.marked.due)+len(b.fresh.due) > 0 || b.fresh.asks >= maxUnreadAsks/8 || b.fresh.bytes >= maxUnreadBytes/8
		if !needed || b.awaited && m.now-b.markedAt < markAgain {
			continue
		}
		if b.markedAt = m.now; !b.awaited {
			b.marked, b.fresh, b.marks, b.awaited = b.fresh, stretch{}, b.marks+1, true
		}
		m.send(peer, Mark{b.marks})
	}
}

// reviewOutboxes forgets the inquiries that have ended, which a peer that is down would keep for ever.
func (m *Machine) reviewOutboxes() {
	ended := func(in *inquiry) bool { return in.concluded }
	for i := range m.door.outboxes {
		b := &m.door.outboxes[i]
		b.queued, b.marked.due, b.fresh.due = slices.DeleteFunc(b.queued, ended), slices.DeleteFunc(b.marked.due, ended), slices.DeleteFunc(b.fresh.due, ended)
	}
}
