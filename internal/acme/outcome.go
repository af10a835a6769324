package acme

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// An outcome is what has become of a finalized order. All of it but the wording of a failure follows
// from the log and the order's stamp, so every operator says the same. The zero value is "too early to say".
type outcome struct {
	// issued has the certificate in a form that the order can take.
	issued  *api.Status
	failure *problem

	// acknowledged says that the log has an entry for it, or is bound to settle it.
	acknowledged bool
	// untilClose says that it can have no certificate before the open batch closes.
	untilClose bool
}

func (o outcome) isFinal() bool { return o.issued != nil || o.failure != nil }

func (s *Server) outcome(ctx context.Context, o *order.Order) outcome {
	if o.Abandoned != "" {
		return outcome{failure: abandoned(o.Abandoned)}
	}
	if !o.IsFinalized() {
		return outcome{}
	}
	p, next := s.newest(), s.published() // first, so that the log's silence covers those batches
	switch status, err := s.Issuer.Logged(ctx, o.RequestID(s.Policy)); {
	case errors.Is(err, api.ErrUnknown) && o.IsOver(p, next):
		return outcome{failure: whyUnendorsed(p, o)}
	case status == nil:
		return outcome{}
	case status.Barred(s.Policy.Quorum):
		return outcome{failure: badRequest(typeBadPublicKey, "%s", status.Detail)}
	case status.State == api.Rejected:
		return outcome{failure: explainVerdicts(p, strings.Join(o.Names, ", "), status.Verdicts)}
	case status.Certificate != nil && (!o.Wishes().Compact || isCompact(status.Certificate)):
		return outcome{issued: status, acknowledged: true}
	case status.MissingSigners != 0 && o.Batch < s.Orders.OldestLive(): // A signature can come at any time, so only expiry ends the wait for it.
		return outcome{failure: abandoned(fmt.Sprintf("the order has expired: its certificate is in the log, but does not verify until %s signs it",
			nameOperators(p, status.MissingSigners)))}
	default:
		closed := slices.ContainsFunc(status.Entries, func(e api.Entry) bool { return e.Batch < next })
		return outcome{acknowledged: true, untilClose: len(status.Entries) > 0 && !closed && (o.Wishes().Compact || !p.At(next).Instant)}
	}
}

func isCompact(der []byte) bool {
	cert, err := mtc.ParseCertificate(der)
	return err == nil && len(cert.Signatures) == 0
}

// whyUnendorsed returns the problem of an order that has ended with no entry. Only its front door knows the reasons.
func whyUnendorsed(p *policy.Policy, o *order.Order) *problem {
	parts := []string{"the order expired before five operators took its request"}
	findings, _, _ := findingsOf(verdictsOf(o.Refusals, o.Names))
	for _, f := range findings {
		if f.verdict.Problem == request.BadPublicKey.String() && f.operators.Len() > p.Faults() {
			return badRequest(typeBadPublicKey, "%s", f.verdict.Detail)
		}
		parts = append(parts, f.describe(p))
	}
	return abandoned(strings.Join(parts, ". "))
}

func abandoned(reason string) *problem {
	return newProblem(http.StatusInternalServerError, typeServerInternal, "%s; make a new order", reason)
}
