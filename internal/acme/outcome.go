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

// ErrForgotten is an Issuer's answer for a request that has either lapsed or was never made.
var ErrForgotten = fmt.Errorf("%w: it has no certificate, and after a flood this operator cannot tell whether it was ever made", api.ErrExpired)

// outcome returns the status that has a finalized order's certificate, or why it will have
// none, or neither if it is too early to say. All of it follows from the log, so every operator
// gives the same answer. The error says that this operator cannot read that just now.
func (s *Server) outcome(ctx context.Context, o *order.Order) (issued *api.Status, failure *problem, _ error) {
	if o.Abandoned != "" {
		return nil, abandoned(o.Abandoned), nil
	}
	if !o.IsFinalized() || s.published() <= o.Due {
		return nil, nil, nil
	}
	over, ended := s.isOver(o), o.Batch < s.Orders.OldestLive()
	switch status, err := s.status(ctx, o.RequestID(s.Policy)); {
	case isLost(err, over):
		return nil, abandoned(whyLost(err, nil)), nil
	case errors.Is(err, api.ErrUnknown):
		return nil, nil, nil
	case status == nil:
		return nil, nil, err
	case status.Barred(s.Policy.Quorum):
		return nil, badRequest(typeBadPublicKey, "%s", status.Detail), nil
	case status.State == api.Rejected:
		return nil, explainVerdicts(s.newest(), strings.Join(o.Names, ", "), status.Verdicts), nil
	case status.Certificate != nil:
		return status, nil, nil
	case ended && status.MissingSigners != 0: // A signature can come at any time, so only expiry ends the wait for it.
		return nil, abandoned(fmt.Sprintf("the order has expired: its certificate is in the log, but does not verify until %s signs its batch",
			nameOperators(s.newest(), status.MissingSigners))), nil
	}
	return nil, nil, nil
}

// isOver reports whether every batch that could take up an order's request is published.
func (s *Server) isOver(o *order.Order) bool {
	return s.published() > o.Batch+s.newest().At(o.Batch).Lifetime
}

// isLost reports whether an error in place of a request's status shows that it will have no certificate.
func isLost(err error, over bool) bool {
	return over && errors.Is(err, api.ErrUnknown) || errors.Is(err, ErrForgotten)
}

// whyLost takes that error, and the last refusal of the request, if that is known.
func whyLost(err, why error) string {
	if errors.Is(err, ErrForgotten) {
		return "the order expired before five operators passed its request"
	}
	const reason = "the order expired before five operators took its request"
	if why == nil {
		return reason
	}
	return reason + ": " + why.Error()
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
func (s *Server) isApproved(status *api.Status, receipt *request.HeldReceipt) bool {
	if status.State != api.Pending {
		return status.State != api.Rejected
	}
	// Once the request's last batch has closed, or its operator's, a yes may have missed the reports.
	open, yeses := s.Policy.OpenBatch(s.Now()), 0
	serving := s.newest().At(max(open, receipt.Batch)).Members()
	for _, v := range status.Verdicts {
		if v.Yes && serving.Has(v.Operator) {
			yeses++
		}
	}
	return yeses >= s.Policy.Quorum && open <= receipt.Batch+1 && s.Issuer.IsBacked(status.ID)
}
