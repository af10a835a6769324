package acme

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/issuance"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// finalize turns a ready order into a request, and answers when that has its certificate (section 7.4).
// Sending the same key again is harmless.
func (s *Server) finalize(c *call, o *order.Order) (response, error) {
	status := s.statusBeforeOutcome(o)
	if status != statusReady && status != statusProcessing {
		return response{}, notReady(status)
	}
	r, err := s.readFinalize(c, o)
	if err != nil {
		return response{}, err
	}
	finalized := *o // The disk may not have that yet.
	finalized.KeyHash = sha256.Sum256(r.Key)
	if o.IsFinalized() && o.KeyHash != finalized.KeyHash {
		return response{}, order.ErrOtherKey
	}
	var (
		record *issuance.Record
		paid   bill
	)
	if !o.IsFinalized() || o.MayPack(s.Self) && !s.outcome(c.Context(), o).isFinal() {
		leave, _ := s.gates.enter(c.Context(), c.deadline, c.account.ID, together) // see changeKey
		defer leave()
		if record, err = s.pack(c, o, r, &paid); err != nil {
			paid.refund()
			return response{}, err
		}
	}
	out, err := s.awaitEntry(c, &finalized, record)
	if finalized.CameTooLate(s.newest()) {
		paid.refund()
	}
	return out, err
}

// pack gives the slicer an order's request, if its account may have that.
func (s *Server) pack(c *call, o *order.Order, r *request.Request, paid *bill) (*issuance.Record, error) {
	if s.hasLeft() {
		return nil, errLeft()
	}
	if err := s.recheck(c); err != nil {
		return nil, err
	}
	if !o.IsFinalized() && o.Reserved == (mtc.Hash{}) {
		if err := s.checkNotHalted(); err != nil { // The order stays ready.
			return nil, err
		}
		if err := s.checkNotListed(order.AccountKeys(s.Policy, r)...); err != nil { // The door may have been catching up when it took the order.
			return nil, err
		}
		if err := paid.add(s.payForKey(c, r.Key)); err != nil {
			return nil, err
		}
		if err := paid.add(s.limits.finalize(c.account.ID, o.Names)); err != nil {
			return nil, err
		}
	}
	if err := s.Orders.Finalize(o, r); err != nil {
		return nil, err
	}
	return s.submit(o, r, c.account.Key), nil
}

// awaitEntry holds a finalize until the order has ended, or is in the log and must wait for the close.
// If its client can wait no longer, it is promised nothing before a signed slice has the order: no disk has a seal. record may be nil.
func (s *Server) awaitEntry(c *call, o *order.Order, record *issuance.Record) (response, error) {
	for inTime := true; ; {
		var changed <-chan struct{}
		latest, news := record.Progress()
		stage, leaving := latest.Stage, !s.newest().Members().Has(s.Self)
		if record == nil || stage.Final() || leaving {
			changed = s.Issuer.Changed()
		}
		var known outcome
		switch instant := !o.Wishes().Compact && s.newest().At(s.published()).Instant; {
		case instant && stage == slicer.Complete && s.makesStandalone(latest): // The log would build the certificate, which only its download needs.
			known = outcome{issued: new(api.Status), acknowledged: true}
		case record == nil, stage.Final(), stage == slicer.Included && !instant, !inTime, leaving:
			known = s.outcome(c.Context(), o)
		}
		switch refusal := s.opposition(o, latest); {
		case refusal != nil:
			return response{}, refusal
		case stage == slicer.Rejected && !known.acknowledged:
			if o.Refusals, o.Stamp, o.Stamped = latest.Reasons, latest.Stamp, true; o.CameTooLate(s.newest()) {
				return response{}, newProblem(http.StatusForbidden, typeOrderNotReady, "%s; make a new one", tooLate)
			}
			return response{}, whyUnendorsed(s.newest(), o)
		case known.isOpen() && s.hasLeft(): // Its seal may be too late, and it cannot pack the order again.
			return response{}, errLeft()
		case known.isFinal(), known.untilClose, !inTime && (known.acknowledged || stage == slicer.Included || stage == slicer.Complete):
			return s.showOutcome(c.base, o, known), nil
		case !inTime && record == nil:
			return response{}, tryLater(time.Second, "only the operator that made the order can get it its certificate; repeat the call there, or poll the order")
		case !inTime && stage == slicer.Sealed:
			return response{}, tryLater(time.Second, "five operators have endorsed the order, but have yet to sign it into the log; repeat the call, or poll the order")
		case !inTime:
			return response{}, s.errUnendorsed()
		}
		inTime = c.await(news, changed)
	}
}

// makesStandalone reports whether a Complete answer has all that makes a certificate in that form.
func (s *Server) makesStandalone(a slicer.Answer) bool {
	return a.Signed != nil && a.Entry != nil && s.newest().At(a.Entry.Batch).Instant
}

// await reports whether one of two channels was closed while the client could still wait. It
// takes the overtime, since the call may have spent all the rest waiting for the CPU.
func (c *call) await(one, other <-chan struct{}) bool {
	deadline := c.deadline.Add(overtime)
	select {
	case <-one:
	case <-other:
	case <-time.After(time.Until(deadline)):
	case <-c.Context().Done():
	}
	return c.Context().Err() == nil && time.Now().Before(deadline)
}

func notReady(status string) *problem {
	return newProblem(http.StatusForbidden, typeOrderNotReady, "the order is %s, not ready", status)
}

// readFinalize returns the request that the call makes of the order. It passes
// [order.VerifyProof], whose checks are all made here or on the way here.
func (s *Server) readFinalize(c *call, o *order.Order) (*request.Request, error) {
	if c.URL.RequestURI() != pathFinalize+o.ID.String() {
		return nil, notFound("that is not the order's finalize URL")
	}
	if c.subject == nil {
		var err error
		if c.subject, err = subjectOf(c.payload, o.Names); err != nil {
			return nil, badRequest(typeBadCSR, "%.400v", err.Error())
		}
	}
	first, _ := request.Thumbprint(o.Account) // it is a key of the account
	proof := order.Proof{Finalize: order.CompactFinalize(c.signed, c.subject), Passes: o.Passes, KeyChanges: c.account.SignedSince(first)}
	if o.MayPack(s.Self) && !o.IsOwn() && len(o.Unsent) == 0 && !s.outcome(c.Context(), o).isFinal() {
		var err error
		if proof.Passes, err = s.Orders.SeekPasses(c.Context(), o); err != nil { // This door has lost its disk, and needs its own pass too.
			return nil, err
		}
	}
	r := o.Request(c.subject, proof.Marshal(s.Policy))
	if verdict := cmp.Or(s.Rules.Refusal(nil, c.account.ID, c.account.Thumbprint), s.Rules.Screen(r)); verdict.Problem == request.RejectedIdentifier {
		return nil, badRequest(typeRejectedIdentifier, "%s", verdict.Detail)
	} else if !verdict.Yes() {
		return nil, badRequest(typeBadCSR, "%s", verdict.Detail)
	}
	if err := r.Check(); err != nil {
		return nil, badRequest(typeBadCSR, "%v", err)
	}
	if s.Proven != nil && bytes.Equal(c.account.Key, r.Account) {
		s.Proven(r)
	}
	return r, s.checkNoAccount(c, r.Key)
}

// checkNoAccount refuses to certify a key that is known to be an account's (section 11.1).
func (s *Server) checkNoAccount(c *call, key []byte) error {
	thumbprint, err := request.Thumbprint(key)
	if err != nil {
		return nil //nolint:nilerr // no account has a key of this type
	}
	r, _ := s.record(c, thumbprint) // The next line meets any error again.
	a, err := s.lookUp(c, account.ByKey, thumbprint)
	if r.Local || a.Closed || len(a.Changes) > 0 || c.account.Had(thumbprint) {
		return badRequest(typeBadCSR, "the certificate's key is an account key; make a separate one")
	}
	return err
}
