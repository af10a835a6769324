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
// because its client went away, takes another at the next call. No turn comes without room, however
// long the wait: it would take the time of those that have had theirs.

// clientGone outlasts the longest pause between two polls, which is a held one and lego's 60 s.
const clientGone = 90 * time.Second

type place struct {
	source string
	leave  func() bool
	gone   *time.Timer
}

// attend takes a client's call about an order's challenge, from the given source. The caller has the machine.
func (s *Orders) attend(m *order.Machine, o *order.Order, method request.Method, source string) {
	if p := s.places[o.ID]; p != nil {
		p.gone.Reset(clientGone)
		return
	}
	switch waits, hadTurn := m.Waits(o.ID); {
	case waits && hadTurn:
		m.Turn(o.ID, source)
	case waits:
		p := &place{source: source}
		s.places[o.ID] = p
		p.gone = time.AfterFunc(clientGone, func() { s.endPlace(o.ID, p, false) })
		p.leave = s.Line.Join(line.Owner{Source: source, Account: o.Owner}, o.Names, method,
			func(granted bool) { s.endPlace(o.ID, p, granted) })
	}
}

// endPlace takes an order out of the line, if it still has that place. It never blocks.
func (s *Orders) endPlace(id mtc.Hash, p *place, turn bool) {
	s.post(id, func(m *order.Machine) {
		if s.places[id] != p {
			return
		}
		if s.vacate(id); turn {
			m.Turn(id, p.source)
		}
	})
}

// HangUp takes an order out of the line, since its client has left in the middle of a call.
func (s *Orders) HangUp(id mtc.Hash) { s.Look(func(*order.Machine) { s.vacate(id) }) }

func (s *Orders) vacate(id mtc.Hash) {
	if p := s.places[id]; p != nil {
		delete(s.places, id)
		p.gone.Stop()
		p.leave()
	}
}

// LimitReady is [order.Machine.LimitReady]. room must not block.
func (s *Orders) LimitReady(room func() order.Room) {
	s.enter(func(m *order.Machine) { m.LimitReady(room) })
}
