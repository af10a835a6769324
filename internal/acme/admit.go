package acme

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/order"
)

// Full reports whether a small account's new order would have to wait at this door. It never blocks.
func (s *Server) Full() bool { return s.forecast.full.Load() }

// Sheds reports whether new clients are better kept out by the kernel. It never blocks.
func (s *Server) Sheds() bool { return s.forecast.sheds.Load() }

const overloaded = "this operator has more orders than it can finish in time"

// admitClient refuses the consortium's directory to a client whose order would be refused, unless other doors have room.
// That is a client's first call, so a true reason then costs one handshake, and nobody with an order under way makes it.
func (s *Server) admitClient() error {
	if s.Issuer.Service().Instead != 0 || !s.forecast.turnsAway() {
		return nil
	}
	return tryLater(s.pause(), overloaded+"; to revoke a certificate now, use the directory at "+s.base()+PathDirectory)
}

// keepsUp is for the forecast. A door that is catching up takes its orders, and they wait in its line.
func (s *Server) keepsUp() bool {
	s.trip()
	return s.Issuer.CatchingUp() || s.backlog.room()[order.Spare] > leastBacklog/4 && s.Orders.Line.Expect(line.Owner{}) < burstTime/2
}

// admitOrder returns the key under which a new order counts in the forecast. A new account has waited for its first order already.
func (s *Server) admitOrder(c *call) (key string, _ error) {
	if err := s.awaitOpen(c); err != nil {
		return "", err
	}
	if key = rand.Text(); s.forecast.inherit(c.account.ID, key) {
		return key, nil
	}
	return key, s.awaitRoom(c, c.account.ID, key)
}

// awaitRoom holds a call of an account until the forecast counts it under a key, or refuses it.
func (s *Server) awaitRoom(c *call, account, key string) error {
	a := &applicant{
		Owner: line.Owner{Source: sourceOf(c.Request), Account: account}, rank: newcomers, key: key,
		repeated: !s.retries.of(s.idOf(c)).began.IsZero(), room: serve.RoomFor(c.Context()), outlasted: c.outlasted,
	}
	follows, stays := c.goesRound()
	a.once = !follows && !stays
	own, special := s.limits.overrideOf(account)
	switch standing := s.Orders.Line.Standing(a.Owner); {
	case special || c.customer != nil:
		a.rank, a.Source = providers, cmp.Or(c.customer, &own).holder()
	case standing == line.Passed:
		a.rank = returning
	case standing == line.Failed:
		a.rank = failing
	}
	ctx, cancel := context.WithDeadline(c.Context(), c.deadline)
	defer cancel()
	refused := s.forecast.admit(ctx, a)
	if refused == nil {
		return nil
	}
	p := tryLater(min(refused.after, s.pause()), overloaded)
	p.final = !refused.repeat
	return p
}

// awaitOpen holds a new order that could not be finalized, or would wait too long for its turn.
// It refuses it only when the client can wait no longer, or there is no room to hold it.
func (s *Server) awaitOpen(c *call) error {
	for owner := (line.Owner{Source: sourceOf(c.Request), Account: c.account.ID}); ; {
		if err := s.checkNotHalted(); err != nil {
			return err
		}
		var (
			now, terms = s.Now(), order.Terms{Batch: s.published()}
			closed, _  = s.closed()
			pause      = min(jitter(time.Second/2), time.Until(c.deadline))
			reason     string
			room       = serve.Tight
		)
		switch closed = cmp.Or(closed, s.halted()); {
		case s.Policy.OpenBatch(now) > terms.Batch+1 || terms.Expiry(s.newest()).Sub(now) < min(s.Policy.Period/2, 3*line.Patience):
			reason = "this operator has no recent batch"
		case closed != nil:
			reason = closed.Reason
		default:
			wait := s.Orders.Line.Expect(owner)
			if wait <= min(line.Patience, s.Policy.Period/3) {
				return nil
			}
			// An order joins the line only some calls later, so all that are held would pass at the
			// first dip if they looked often. Nor may they take the room of the polls of those in line.
			reason = "more orders are waiting than the operators can try in time"
			pause, room = min(jitter(wait/2), time.Until(c.deadline)), serve.Ample
		}
		if pause <= 0 || serve.RoomFor(c.Context()) < room || !pace.For(c.Context(), pause) {
			return tryLater(s.pause(), reason)
		}
	}
}
