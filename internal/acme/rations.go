package acme

import (
	"errors"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/request"
)

// usualKeySize is the subject key that an order pays for when it is made: RSA's of 4096 bits.
const usualKeySize = 600

// A bill has the refunds for what a call has been charged, in case it then fails.
type bill []func()

// add takes the results of a charge.
func (b *bill) add(refund func(), err error) error {
	if err == nil {
		*b = append(*b, refund)
	}
	return err
}

func (b *bill) refund() {
	for _, undo := range *b {
		undo()
	}
}

// payForOrder charges for all that an order will leave on the disk.
func (s *Server) payForOrder(c *call, names []string) (refund func(), _ error) {
	cost := ration.Of(&request.Request{Method: request.ACME, Account: c.account.Key, Names: names})
	for _, name := range names {
		cost = cost.Plus(ration.OfChallenge(name))
	}
	cost.Bytes += usualKeySize
	return s.pay(c, ration.Claim{Cost: cost})
}

// payForKey charges for what payForOrder did not expect.
func (s *Server) payForKey(c *call, key []byte) (refund func(), _ error) {
	if len(key) > usualKeySize {
		return s.pay(c, ration.Claim{Cost: ration.Cost{Bytes: len(key) - usualKeySize, Issues: true}, Owed: true})
	}
	return func() {}, nil
}

// pay charges the call's source, or its account if that has a limit of its own. A limit on names
// that is above the default raises the allowance in proportion.
func (s *Server) pay(c *call, claim ration.Claim) (refund func(), _ error) {
	perHour := s.limits.bySource(limit.NamesBySource, c.Request, 0).PerHour
	claim.Payer = sourceOf(c.Request)
	claim.Known = s.Orders.Line.Standing(line.Owner{Source: claim.Payer, Account: c.account.ID}) == line.Passed
	if own, special := s.limits.overrideOf(c.account.ID); special {
		claim.Payer, perHour = c.payer(own.holder()), own.PerHour
	}
	claim.Weight = float64(perHour) / float64(limit.NamesBySource.Most)
	refund, err := s.Issuer.Charge(claim)
	if retry, ok := errors.AsType[*api.RetryError](err); ok {
		p := newProblem(http.StatusTooManyRequests, typeRateLimited, "%s", retry.Reason)
		p.retryAfter = retry.After + time.Second // Retry-After has whole seconds
		p.unpaid = true
		return nil, p
	}
	return refund, err
}
