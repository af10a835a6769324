package acme

import (
	"container/list"
	"context"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/issuance"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A finalized order has one record, in [Options.Issuing], until the slicer's last word on it, whatever becomes of the call.
// Its request is also on disk, as [order.Order.Unsent], and only a start reads that.

// resumeOrders goes on with the finalized orders that the last run left.
func (s *Server) resumeOrders(ctx context.Context) {
	for o := range s.Orders.TakeUnsent(ctx) {
		if r, err := request.Parse(o.Unsent); err == nil {
			s.submit(o, r, nil)
		}
	}
}

// submit is [issuance.Table.Finalize], and counts a new record against the door's room.
func (s *Server) submit(o *order.Order, r *request.Request, signer []byte) (record *issuance.Record) {
	var (
		id      = r.ID(s.Policy)
		passers policy.Set
		place   *list.Element // in the backlog, if the record is new
	)
	s.Orders.Look(func(m *order.Machine) { // In one turn, or a late pass could fall between.
		passers = m.Passers(o.ID)
		record = s.Issuing.Finalize(id, r, signer, passers, func() issuance.Listener {
			place = s.backlog.join(m.PasserCount(passers))
			return s.follow(o.ID, place)
		})
	})
	if latest, _ := record.Progress(); latest.Stage.Final() { // A repeated call has just stored the request again.
		s.Orders.Settle(o.ID, nil)
	} else if place != nil && (passers&s.Orders.Line.Up()).Len() < s.Policy.Quorum { // It waits for an operator, and not for a seal.
		s.backlog.drop(place)
		s.forecast.forget(string(o.ID[:]))
	}
	return record
}

// follow returns all that the door does when an order's record moves on.
func (s *Server) follow(id mtc.Hash, place *list.Element) issuance.Listener {
	return func(last slicer.Stage, a slicer.Answer) {
		if last == 0 {
			s.backlog.leave(place)
		}
		if !isEntered(last) && (isEntered(a.Stage) || a.Stage.Final()) {
			s.forecast.finish(string(id[:]), isEntered(a.Stage))
		}
		switch a.Stage {
		case slicer.Included:
			s.Issuer.Acknowledged()
		case slicer.Complete:
			s.metrics.day.Issued(id[:])
		}
		if a.Stage.Final() {
			s.Orders.Settle(id, a.Reasons)
		}
	}
}

func isEntered(s slicer.Stage) bool { return s == slicer.Included || s == slicer.Complete }

// Status returns that of an order's request which is pending or was rejected at this front door, or else nil.
// The log has the last word.
func (s *Server) Status(id request.ID) *api.Status {
	record := s.Issuing.Order(id)
	if record == nil {
		return nil
	}
	latest, _ := record.Progress()
	status := &api.Status{ID: id, State: api.Pending, Verdicts: verdictsOf(latest.Reasons, record.Names), Detail: "The order is finalized, and waits for five operators to endorse it."}
	if latest.Stage == slicer.Rejected {
		status.State, status.Detail = api.Rejected, "The order ended before five operators had endorsed it."
	}
	return status
}

// hasLeft reports whether this operator's seat is gone. Its clock counts too, since nothing final follows.
func (s *Server) hasLeft() bool {
	p := s.newest()
	return !p.Members().Has(s.Self) && !p.At(max(s.published(), s.Policy.OpenBatch(s.Now()))).Members().Has(s.Self)
}

func errLeft() error {
	return tryLater(time.Second, "this operator has left the consortium; poll the order at another, or order again there")
}
