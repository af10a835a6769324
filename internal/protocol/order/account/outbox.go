package account

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// A peer answers offers in the order in which they came, and a link keeps that order. So an answer
// shows that each earlier offer has had its own, or never will. Only then is one made again, and
// only so many may be unanswered. An operator that is behind with its reading so asks less.

const (
	// maxUnanswered, with some probes, is under maxOffers. That many of the largest records fit a link's queue.
	maxUnanswered      = 768
	maxUnansweredBytes = 2 << 20
	// probeAfter is how long a peer that a round waits for may be quiet. It is then asked about
	// nobody, which costs little, and shows whether the offers before were lost.
	probeAfter = 2 * repeatEvery
)

// An outbox has the offers that one peer may yet answer.
type outbox struct {
	offers []sentOffer // oldest first
	bytes  int
	quiet  time.Duration // since when
	delay  time.Duration // of the last answer
}

type sentOffer struct {
	ticket Ticket
	round  *round // nil for a probe
	sent   time.Duration
}

func (b *outbox) isFull() bool {
	return len(b.offers) >= maxUnanswered || b.bytes >= maxUnansweredBytes
}

// sendOffers gives what room there is to the oldest rounds that a quorum can still answer in time,
// and then to the rest. Otherwise, once a backlog has grown, every answer would come too late.
// Questions go first: they are for owners that have an account, who must not wait behind a burst of new ones.
func (m *Machine) sendOffers() {
	var (
		awaited      policy.Set
		timely, late []*round
	)
	for _, r := range m.rounds {
		if m.now-r.offered >= 4*repeatEvery && r.spared&^r.unanswered != 0 {
			r.spared, r.offered = 0, m.now
		}
		if awaited |= m.peers() &^ r.kept; !m.isInTime(r) {
			late = append(late, r)
		} else if r.Record.Key == nil {
			m.offerToAll(r)
		} else {
			timely = append(timely, r)
		}
	}
	for _, r := range append(timely, late...) {
		m.offerToAll(r)
	}
	for peer := range awaited.All() {
		m.probeIfQuiet(peer)
	}
}

// isInTime reports whether a quorum could answer before a round fails, at the pace of their last answers.
func (m *Machine) isInTime(r *round) bool {
	can := r.kept | r.unanswered
	for peer := range m.peers().All() {
		b := &m.outboxes[peer]
		delay := b.delay
		if len(b.offers) > 0 {
			delay = max(delay, m.now-b.offers[0].sent)
		}
		if m.now+delay*3/2 < r.began+confirmWithin {
			can = can.With(peer)
		}
	}
	return m.isQuorum(can)
}

func (m *Machine) offerToAll(r *round) {
	for peer := range (m.peers() &^ r.kept &^ r.spared &^ r.unanswered).All() {
		m.offer(peer, r)
	}
}

func (m *Machine) offer(peer int, r *round) {
	b := &m.outboxes[peer]
	if b.isFull() {
		return
	}
	if len(b.offers) == 0 {
		b.quiet = m.now
	}
	b.offers, b.bytes = append(b.offers, sentOffer{r.Ticket, r, m.now}), b.bytes+r.size
	r.spared, r.unanswered = r.spared.With(peer), r.unanswered.With(peer)
	m.send(peer, r.Offer)
}

func (m *Machine) probeIfQuiet(peer int) {
	b := &m.outboxes[peer]
	if len(b.offers) == 0 || m.now-b.quiet < probeAfter {
		return
	}
	if b.offers[len(b.offers)-1].round != nil {
		m.tickets++
		b.offers = append(b.offers, sentOffer{ticket: m.tickets, sent: m.now})
	}
	b.quiet = m.now
	m.send(peer, Offer{b.offers[len(b.offers)-1].ticket, Record{ID: nobody}})
}

// answered takes an offer, and all before it, out of a peer's outbox.
func (m *Machine) answered(peer int, ticket Ticket) {
	b := &m.outboxes[peer]
	over := b.offers[:slices.IndexFunc(b.offers, func(o sentOffer) bool { return o.ticket == ticket })+1]
	for _, o := range over {
		if b.quiet, b.delay = m.now, m.now-o.sent; o.round != nil {
			b.bytes -= o.round.size
			o.round.unanswered &^= policy.Set(0).With(peer)
		}
	}
	clear(over)
	b.offers = b.offers[len(over):]
}
