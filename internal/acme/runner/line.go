package runner

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// An order stands in the front door's line from its first challenge, for as long as its client
// keeps calling. On disk it is only "processing", so one that lost its place, to a restart or
// because its client went away, takes another at the next call.

// clientGone outlasts the longest pause between two polls, which is lego's 45 s.
const clientGone = 50 * time.Second

type place struct {
	owner          line.Owner
	visited        bool // its first challenge is not in DNS
	joined, called time.Time
	leave          func() bool // nil after a full line has dropped it
	timer          *time.Timer
}

// LongestWait is how long an order may stand in line. Then its turn comes, room or not: with
// a challenge's own time, that is as long as Caddy waits.
func (s *Orders) LongestWait() time.Duration { return min(200*time.Second, s.Policy.Period/3) }

// attend takes a client's call about an order's challenge, from the given source. The caller has the machine.
func (s *Orders) attend(m *order.Machine, o *order.Order, method request.Method, source string) {
	p := s.places[o.ID]
	if p == nil {
		switch waits, hadTurn := m.Waits(o.ID); {
		case !waits:
			return
		case hadTurn:
			m.Turn(o.ID, source)
			return
		}
		p = &place{owner: line.Owner{Source: source, Account: o.Owner}, visited: method != request.DNS01, joined: time.Now()}
		s.places[o.ID] = p
		p.timer = time.AfterFunc(min(clientGone, s.LongestWait()), s.atPlace(o.ID, p, s.reviewPlace))
	}
	if p.called = time.Now(); p.leave == nil {
		granted := s.atPlace(o.ID, p, s.takeTurn)
		dropped := s.atPlace(o.ID, p, func(*order.Machine, mtc.Hash, *place) { p.leave = nil })
		p.leave = s.Line.Join(p.owner, o.Names, p.visited, func(ok bool) {
			if ok {
				granted()
			} else {
				dropped()
			}
		})
	}
}

// atPlace returns a function that never blocks, and has f called if the order still has that place.
func (s *Orders) atPlace(id mtc.Hash, p *place, f func(*order.Machine, mtc.Hash, *place)) func() {
	return func() {
		s.post(id, func(m *order.Machine) {
			if s.places[id] == p {
				f(m, id, p)
			}
		})
	}
}

func (s *Orders) reviewPlace(m *order.Machine, id mtc.Hash, p *place) {
	switch untilGone, untilTurn := clientGone-time.Since(p.called), s.LongestWait()-time.Since(p.joined); {
	case untilGone <= 0:
		s.vacate(id, p)
		s.endWatch(id)
	case untilTurn <= 0:
		s.takeTurn(m, id, p)
	default:
		p.timer.Reset(min(untilGone, untilTurn))
	}
}

func (s *Orders) takeTurn(m *order.Machine, id mtc.Hash, p *place) {
	s.vacate(id, p)
	m.Turn(id, p.owner.Source)
}

func (s *Orders) vacate(id mtc.Hash, p *place) {
	delete(s.places, id)
	if p.timer.Stop(); p.leave != nil {
		p.leave()
	}
}
