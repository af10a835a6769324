package acme

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// An outcome is what has become of a finalized order: its [order.Order.Status], with what the answer needs.
// The zero value is "too early to say".
type outcome struct {
	// issued has the certificate in a form that the order can take.
	issued  *api.Status
	failure *problem

	// acknowledged says that the log has an entry for it, or is bound to settle it.
	acknowledged bool
	// untilClose says that it can have no certificate before the open batch closes.
	untilClose bool
	// revoked says why its entry is no longer mended. It stays processing, since a late signature would complete it.
	revoked *problem
	// unsure is [order.Order.MayHaveEnded].
	unsure bool
}

func (o outcome) isFinal() bool { return o.issued != nil || o.failure != nil }

func (o outcome) isOpen() bool { return !o.isFinal() && !o.acknowledged }

func (s *Server) outcome(ctx context.Context, o *order.Order) outcome {
	if o.Abandoned != "" {
		return outcome{failure: abandoned(o.Abandoned)}
	}
	if !o.IsFinalized() {
		return outcome{}
	}
	v := s.view() // first, so that the log's silence covers those batches
	status, err := s.Issuer.Logged(ctx, o.RequestID(s.Policy))
	v.Logged = loggedAs(status, err)
	v.Ended = v.Logged == order.LoggedShort && !s.isHeld(o) && o.Batch < s.Orders.OldestLive()
	if o.NeedsSurvey(v) {
		v.PeersShareStamp = s.survey(o)
	}
	switch o.Status(v) {
	case order.StatusValid:
		return outcome{issued: status, acknowledged: true}
	case order.StatusInvalid:
		return outcome{failure: whyInvalid(v.Policy, o, status)}
	}
	if status == nil {
		return outcome{unsure: o.MayHaveEnded(v) && !errors.Is(err, api.ErrExpired) && !s.isHeld(o)}
	}
	closed := slices.ContainsFunc(status.Entries, func(e api.Entry) bool { return e.Batch < v.Next })
	untilClose := len(status.Entries) > 0 && !closed && (o.Wishes().Compact || !v.Policy.At(v.Next).Instant)
	return outcome{
		acknowledged: true, revoked: revocationOf(status), untilClose: untilClose,
		unsure: len(status.Entries) > 0 && !untilClose && o.MayHaveEnded(v),
	}
}

// view returns what this operator knows of any order, without a look at its entries.
func (s *Server) view() order.View {
	return order.View{Policy: s.newest(), Self: s.Self, Knows: s.Orders.Knows(), Next: s.published(), WholeSince: s.Orders.WholeSince()}
}

func loggedAs(status *api.Status, err error) order.Logged {
	switch {
	case errors.Is(err, api.ErrUnknown):
		return order.LoggedAbsent
	case status == nil:
		return order.LoggedUnsure
	case status.State == api.Rejected:
		return order.LoggedRejected
	case status.Certificate != nil && isCompact(status.Certificate):
		return order.LoggedCompact
	case status.Certificate != nil:
		return order.LoggedStandalone
	case status.MissingSigners != 0:
		return order.LoggedShort
	}
	return order.LoggedEntered
}

// whyInvalid takes what the log has of the order, or nil.
func whyInvalid(p *policy.Policy, o *order.Order, status *api.Status) *problem {
	switch {
	case status == nil:
		return whyUnendorsed(p, o)
	case status.State != api.Rejected:
		return cmp.Or(revocationOf(status), abandoned(fmt.Sprintf(
			"the order has expired: its certificate is in the log, but does not verify until %s signs it", nameOperators(p, status.MissingSigners))))
	case status.Barred(p.Quorum):
		return badRequest(typeBadPublicKey, "%s", status.Detail)
	case len(status.Verdicts) <= p.Faults() && status.Detail != "": // Its passes lapsed in an upgrade.
		return newProblem(http.StatusInternalServerError, typeServerInternal, "%s", status.Detail)
	}
	return explainVerdicts(p, strings.Join(o.Names, ", "), status.Verdicts)
}

// revocationOf returns the problem of an order whose entry or key is revoked, or else nil.
func revocationOf(status *api.Status) *problem {
	switch status.Bar {
	case 0:
		return nil
	case request.BadPublicKey:
		return badRequest(typeBadPublicKey, "the order's key has been revoked as compromised; make a new key")
	}
	return unauthorized("the order's entry has been revoked; make a new order")
}

func isCompact(der []byte) bool {
	cert, err := mtc.ParseCertificate(der)
	return err == nil && len(cert.Signatures) == 0
}

// whyUnendorsed returns the problem of an order that has ended with no entry. Only its front door knows the reasons.
func whyUnendorsed(p *policy.Policy, o *order.Order) *problem {
	if o.CameTooLate(p) {
		return abandoned(tooLate) // An outage may have held its finalize up.
	}
	return explainNoes(p, "the order expired before five operators took its request", verdictsOf(o.Refusals, o.Names))
}

const tooLate = "the order expired as it was being finalized"

// explainNoes returns a problem with the endorsers' noes. It has their type if an honest one has given that.
func explainNoes(p *policy.Policy, summary string, noes []api.Verdict) *problem {
	parts, kind, giving := []string{summary}, "", map[string]int{}
	findings, _, _ := findingsOf(noes)
	for _, f := range findings {
		parts = append(parts, f.describe(p))
		if giving[f.verdict.Problem] += f.operators.Len(); giving[f.verdict.Problem] > p.Faults() && f.verdict.Problem != typeServerInternal {
			kind, _ = diagnose(p, findings, 0)
		}
	}
	if kind == "" {
		return abandoned(strings.Join(parts, ". "))
	}
	return badRequest(kind, "%s", strings.Join(parts, ". "))
}

// opposition returns the problem of an order that is still open, but has too many final noes for an entry, or else nil.
func (s *Server) opposition(o *order.Order, latest slicer.Answer) *problem {
	if latest.Stage == slicer.Opposed && len(latest.Reasons) > 0 {
		return explainNoes(s.newest(), "too many operators refuse the order for it to get a certificate", verdictsOf(latest.Reasons, o.Names))
	}
	return nil
}

func abandoned(reason string) *problem {
	switch reason {
	case order.KeyListed:
		return badRequest(typeBadPublicKey, "%s; make a new key", reason)
	case order.EntryRevoked:
		return unauthorized("%s; make a new order", reason)
	}
	return newProblem(http.StatusInternalServerError, typeServerInternal, "%s; make a new order", reason)
}

// isHeld reports whether an upgrade still owes an order its outcome, and so keeps it from expiring.
func (s *Server) isHeld(o *order.Order) bool {
	return o.Batch < s.Orders.HeldBefore() && s.Orders.Held.Owes(o.RequestID(s.Policy))
}
