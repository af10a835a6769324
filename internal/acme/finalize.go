package acme

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme/account"
	"github.com/lantern-trust/lantern/internal/acme/order"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/request"
)

// maxRetrying is the number of finalize calls being retried at which the front
// door stops making orders.
const maxRetrying = 200

// finalize turns a ready order into a request, and answers only when that has
// its receipt (section 7.4). Sending the same key again is harmless.
func (s *Service) finalize(c *call, o *order.Order) (response, error) {
	status := s.statusBeforeOutcome(o)
	if status != statusReady && status != statusProcessing {
		return response{}, notReady(status)
	}
	r, err := s.readFinalize(c, o)
	if err != nil {
		return response{}, err
	}
	keyHash := sha256.Sum256(r.Key)
	if o.IsFinalized() && o.KeyHash != keyHash {
		return response{}, notReady("finalized with another key")
	}
	if len(o.Receipt) > 0 {
		return s.showOrder(c.Context(), o)
	}
	if !o.IsFinalized() {
		if err := s.limits.finalize(c.thumbprint, o.Names); err != nil {
			return response{}, err
		}
	}

	due := s.published()
	receipt, err := s.submit(c.Context(), o, r)
	if err != nil {
		return response{}, err
	}
	o, err = s.orders.Update(o.ID, func(o *order.Order) bool {
		o.Finalize(keyHash, due)
		o.Receipt, _ = json.Marshal(receipt) // it has only numbers and bytes
		return o.KeyHash == keyHash
	})
	if err != nil {
		return response{}, err
	}
	if o.KeyHash != keyHash {
		return response{}, notReady("finalized with another key")
	}
	out, err := s.showOrder(c.Context(), o)
	if out.retryAfter > 0 {
		out.retryAfter = s.appointment()
	}
	return out, err
}

func notReady(status string) *problem {
	return newProblem(http.StatusForbidden, typeOrderNotReady, "the order is %s, not ready", status)
}

// readFinalize returns the request that the call makes of the order. It passes
// [VerifyProof], whose checks are all made here or on the way here.
func (s *Service) readFinalize(c *call, o *order.Order) (*request.Request, error) {
	if c.URL.RequestURI() != finalizePath(o.ID) {
		return nil, notFound("that is not the order's finalize URL")
	}
	key, err := keyOfCSR(c.payload, o.Names)
	if err != nil {
		return nil, badRequest(typeBadCSR, "%.300v", err.Error())
	}
	r := o.Request(key, joinProof(c.signed, o.Seals))
	if verdict := s.Validator.Screen(r); !verdict.Yes() {
		return nil, badRequest(typeBadCSR, "%s", verdict.Detail)
	}
	if err := r.Check(); err != nil {
		return nil, badRequest(typeBadCSR, "%v", err)
	}
	return r, s.checkNoAccount(key)
}

// checkNoAccount refuses to certify the key of any account here (section 11.1).
func (s *Service) checkNoAccount(key []byte) error {
	thumbprint, err := request.Thumbprint(key)
	if err != nil {
		return nil //nolint:nilerr // no account has a key of this type
	}
	switch _, err := s.accounts.Get(thumbprint); {
	case err == nil:
		return badRequest(typeBadCSR, "the certificate's key is an account key; make a separate one")
	case !errors.Is(err, account.ErrUnknown):
		return err
	}
	return nil
}

// submit gets a receipt. Most clients abandon an order whose finalize fails, so
// it keeps trying for as long as they will wait.
func (s *Service) submit(ctx context.Context, o *order.Order, r *request.Request) (*request.Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, holdPoll)
	defer cancel()
	for first := true; ; first = false {
		if s.expired(o) {
			return nil, notReady(statusExpired)
		}
		if err := s.checkClock(o); err != nil {
			return nil, err
		}
		receipts, err := s.Issuer.Submit(ctx, []*request.Request{r})
		if err == nil && receipts[0] != nil {
			return receipts[0], nil
		}
		if p, ok := errors.AsType[*api.Problem](err); ok && p.Type == api.TypeLapsed {
			return nil, notReady("invalid (an earlier finalize reached a batch, and too few operators gave a verdict)")
		}
		if first {
			s.retrying.Add(1)
			defer s.retrying.Add(-1)
		}
		retry, ok := errors.AsType[*api.RetryError](err)
		if !ok {
			retry = &api.RetryError{Reason: "too few operators took the request"}
		}
		if retry.After >= holdPoll || !pace.For(ctx, max(retry.After, jitter(250*time.Millisecond))) {
			return nil, tryLater(retry.After, retry.Reason)
		}
	}
}
