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
// from the log and a quorum's word, so every operator says the same. The zero value is "too early to say".
type outcome struct {
	// issued has the certificate in a form that the order can take.
	issued  *api.Status
	failure *problem

	// acknowledged says that the log has an entry for it, or is bound to settle it.
	acknowledged bool
	// untilClose says that it can have no certificate before the open batch closes.
	untilClose bool
	// unsure says that it may have been called valid, and too few operators answer to tell.
	unsure bool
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
		if !s.hasOneStamp(p, o, next) {
			return outcome{}
		}
		return outcome{failure: whyUnendorsed(p, o)}
	case status == nil:
		return outcome{}
	case status.Barred(s.Policy.Quorum):
		return outcome{failure: badRequest(typeBadPublicKey, "%s", status.Detail)}
	case status.State == api.Rejected && len(status.Verdicts) <= p.Faults() && status.Detail != "": // Its passes lapsed in an upgrade.
		return outcome{failure: newProblem(http.StatusInternalServerError, typeServerInternal, "%s", status.Detail)}
	case status.State == api.Rejected:
		return outcome{failure: explainVerdicts(p, strings.Join(o.Names, ", "), status.Verdicts)}
	case status.Bar != 0:
		return s.outcomeIfRevoked(ctx, o, status, next)
	default:
		return s.outcomeOfEntry(o, status, next)
	}
}

// hasOneStamp reports whether an order that is over by this operator's stamp can get no entry by another.
func (s *Server) hasOneStamp(p *policy.Policy, o *order.Order, next uint64) bool {
	expired := o.Expired(p, next) || cameTooLate(p, o) // Until then a door that loses its disk can give it a new one.
	if o.IsPastEntry(p, next) || expired && o.MayPack(s.Self) {
		return true
	}
	found, _ := s.survey(o, doubtStamp) // With an error it finds nothing.
	return found.PeersShareStamp
}

// outcomeIfRevoked goes by a quorum's word on whether the revocation came before the certificate.
func (s *Server) outcomeIfRevoked(ctx context.Context, o *order.Order, status *api.Status, next uint64) outcome {
	if o.Served {
		return s.outcomeOfEntry(o, status, next)
	}
	d := doubtShort
	if status.Certificate != nil {
		d = doubtBar
	}
	switch found, _ := s.survey(o, d); { // as in hasOneStamp
	case found.End == order.VoteInvalid:
		return s.abandon(ctx, o, status.Bar)
	case found.End == order.VoteValid, status.Certificate == nil:
		return s.outcomeOfEntry(o, status, next)
	default:
		return outcome{acknowledged: true, unsure: found.Barred.Len() <= s.Policy.Faults()}
	}
}

func (s *Server) outcomeOfEntry(o *order.Order, status *api.Status, next uint64) outcome {
	switch p := s.newest(); {
	case status.Certificate != nil && (!o.Wishes().Compact || isCompact(status.Certificate)):
		return outcome{issued: status, acknowledged: true}
	case status.MissingSigners != 0 && !s.isHeld(o) && o.Batch < s.Orders.OldestLive(): // A signature can come at any time, so only expiry ends the wait for it.
		return outcome{failure: abandoned(fmt.Sprintf("the order has expired: its certificate is in the log, but does not verify until %s signs it",
			nameOperators(p, status.MissingSigners)))}
	default:
		closed := slices.ContainsFunc(status.Entries, func(e api.Entry) bool { return e.Batch < next })
		return outcome{acknowledged: true, untilClose: len(status.Entries) > 0 && !closed && (o.Wishes().Compact || !p.At(next).Instant)}
	}
}

// The reasons for which a revocation ends an order. They are stored.
const (
	keyListed    = "its key was revoked as compromised before its certificate was complete"
	entryRevoked = "its entry was revoked before its certificate was complete"
)

// abandon fails an order that a revocation has overtaken. It says so only once that is on disk, or a late signature would take it back.
func (s *Server) abandon(ctx context.Context, o *order.Order, bar request.Problem) outcome {
	reason := entryRevoked
	if bar == request.BadPublicKey {
		reason = keyListed
	}
	ctx, cancel := context.WithTimeout(ctx, overtime)
	defer cancel()
	if s.Orders.Do(ctx, o.ID, func(m *order.Machine) error { return m.Abandon(o, reason) }) != nil {
		return outcome{acknowledged: true}
	}
	return outcome{failure: abandoned(reason), acknowledged: true}
}

func isCompact(der []byte) bool {
	cert, err := mtc.ParseCertificate(der)
	return err == nil && len(cert.Signatures) == 0
}

// whyUnendorsed returns the problem of an order that has ended with no entry. Only its front door knows the reasons.
func whyUnendorsed(p *policy.Policy, o *order.Order) *problem {
	if cameTooLate(p, o) {
		return abandoned(tooLate) // An outage may have held its finalize up.
	}
	return explainNoes(p, "the order expired before five operators took its request", verdictsOf(o.Refusals, o.Names))
}

const tooLate = "the order expired as it was being finalized"

// cameTooLate reports whether an order's last batch closed before its front door could pack it.
func cameTooLate(p *policy.Policy, o *order.Order) bool { return o.Stamped && o.Expired(p, o.Stamp) }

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

// opposition returns the problem of an order that is still open, but has too many final noes for an entry, or else nil. u may be nil.
func (s *Server) opposition(u *submission) *problem {
	if noes := u.objections(); noes != nil {
		return explainNoes(s.newest(), "too many operators refuse the order for it to get a certificate", noes)
	}
	return nil
}

func abandoned(reason string) *problem {
	switch reason {
	case keyListed:
		return badRequest(typeBadPublicKey, "%s; make a new key", reason)
	case entryRevoked:
		return unauthorized("%s; make a new order", reason)
	}
	return newProblem(http.StatusInternalServerError, typeServerInternal, "%s; make a new order", reason)
}

// isHeld reports whether an upgrade still owes an order its outcome, and so keeps it from expiring.
func (s *Server) isHeld(o *order.Order) bool {
	return o.Batch < s.Orders.HeldBefore() && s.Orders.Held.Owes(o.RequestID(s.Policy))
}
