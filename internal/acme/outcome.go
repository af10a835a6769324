package acme

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/request"
)

// lastSignatures is how long after a batch's publication a signature may still come in all
// honesty: from a slow disk, or after a restart.
const lastSignatures = 30 * time.Second

// outcome returns the status that has a finalized order's certificate, or why it
// will have none, or neither if it is too early to say.
func (s *Server) outcome(ctx context.Context, o *order.Order) (issued *api.Status, failure *problem) {
	published := s.published()
	if o.Abandoned != "" {
		return nil, abandoned(o.Abandoned)
	}
	if !o.IsFinalized() || published <= o.Due {
		return nil, nil
	}
	status, err := s.status(ctx, o.RequestID(s.Policy))
	switch over := published > o.Batch+s.newest().At(o.Batch).Lifetime; {
	case errors.Is(err, api.ErrExpired) || errors.Is(err, api.ErrUnknown) && over:
		return nil, notFound("the order is too old for this operator to know its outcome; make a new one")
	case status == nil:
		return nil, nil
	case status.Barred(s.Policy.Quorum):
		return nil, badRequest(typeBadPublicKey, "%s", status.Detail)
	case status.State == api.Rejected:
		return nil, explainVerdicts(s.newest(), strings.Join(o.Names, ", "), status.Verdicts)
	case status.Certificate == nil && status.Batch != nil && s.isOverdue(secondBatch(o, status)):
		return nil, s.abandon(ctx, o, fmt.Sprintf("the certificate is in the log, but does not verify until %s signs its batch",
			nameOperators(s.newest(), status.MissingSigners)))
	case status.Certificate == nil:
		return nil, nil
	}
	return status, nil
}

// secondBatch returns the batch by which a request that has an entry was to be usable.
func secondBatch(o *order.Order, status *api.Status) uint64 {
	if o.Receipt != nil {
		return max(o.Receipt.Batch+1, *status.Batch)
	}
	return max(o.Due+1, *status.Batch)
}

func (s *Server) isOverdue(batch uint64) bool {
	return batch < s.published() && s.room.age(batch) >= lastSignatures
}

// abandon returns the problem of an order that it has made invalid, or nil if that is not on disk.
func (s *Server) abandon(ctx context.Context, o *order.Order, reason string) *problem {
	if s.Orders.Do(ctx, o.ID, func(m *order.Machine) error { return m.Abandon(o.ID, reason) }) == nil {
		return abandoned(reason)
	}
	return nil
}

func abandoned(reason string) *problem {
	return newProblem(http.StatusInternalServerError, typeServerInternal, "%s; make a new order", reason)
}

func (s *Server) status(ctx context.Context, id request.ID) (*api.Status, error) {
	statuses, errs := s.Issuer.Status(ctx, id)
	return statuses[0], errs[0]
}

// firstLook is how long after a receipt the verdicts are first looked at.
const firstLook = 50 * time.Millisecond

// isApproved reports whether a request that has a receipt also has a quorum's yeses, in time
// to count. Any five operators can hold a request, also those that are about to say no.
func (s *Server) isApproved(status *api.Status, receipt *request.Receipt) bool {
	if status.State != api.Pending {
		return status.State != api.Rejected
	}
	yeses := 0
	for _, v := range status.Verdicts {
		if v.Yes {
			yeses++
		}
	}
	// Once its last batch has closed, a yes may have missed the reports.
	return yeses >= s.Policy.Quorum && s.Policy.OpenBatch(s.Now()) <= receipt.Batch+1
}
