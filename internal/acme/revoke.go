package acme

import (
	"bytes"
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	typeAlreadyRevoked      = "alreadyRevoked"
	typeBadRevocationReason = "badRevocationReason"

	// warrantSearch is how many of an account's orders for a certificate's names may show its control of them.
	warrantSearch = 200
)

// A Revoker knows what can be revoked, and by whom. Its methods are those of revoke.Judge.
type Revoker interface {
	Origin(index uint64) (*api.Origin, error)
	Screen(*request.Request) request.Verdict
	Warrant(r *request.Request, index uint64) (request.ID, error)
	ScreenKey(spki []byte) request.Verdict
	RenewEarly(index uint64) (time.Time, error)
}

// revoke turns the call into a request, and answers when a signed slice has that
// (section 7.6). A client cannot ask later what became of it.
func (s *Server) revoke(r *http.Request) (response, error) {
	c, signer, err := s.bySigner(r)
	if err != nil {
		return response{}, err
	}
	cert, reason, err := order.ReadRevocation(s.Policy, c.payload)
	switch {
	case err != nil:
		return response{}, malformed("%.300v", err.Error())
	case !slices.Contains([]int{0, order.KeyCompromise, 3, 4, 5}, reason):
		return response{}, badRequest(typeBadRevocationReason,
			"the reason must be 0 (unspecified), 1 (keyCompromise), 3 (affiliationChanged), 4 (superseded) or 5 (cessationOfOperation)")
	case c.message.Key != nil && !bytes.Equal(signer, cert.PublicKey):
		return response{}, unauthorized(`the "jwk" is not the certificate's key`)
	}
	var keys []mtc.Hash
	if reason == order.KeyCompromise && bytes.Equal(signer, cert.PublicKey) {
		keys = append(keys, cert.KeyHash)
	}
	if err := s.awaitCurrent(c); err != nil { // A refusal is final.
		return response{}, err
	}
	for {
		err := s.submitRevocation(c, signer, cert, keys)
		if p, ok := errors.AsType[*problem](err); ok && p.Type == errorNamespace+typeAlreadyRevoked && s.retries.of(s.idOf(c)).acted {
			return response{}, nil
		}
		if refusal, ok := errors.AsType[*api.Problem](err); ok {
			return response{}, notFound("%s", refusal.Detail)
		}
		if errors.Is(err, order.ErrTooLarge) {
			return response{}, newProblem(http.StatusRequestEntityTooLarge, typeMalformed, "%v", err)
		}
		retry, ok := errors.AsType[*api.RetryError](err)
		if !ok {
			return response{}, err
		}
		if !c.pause() {
			return response{}, tryLater(retry.After, retry.Reason)
		}
	}
}

// bySigner returns a call that an open account, or the key in its header, has signed.
func (s *Server) bySigner(r *http.Request) (_ *call, key []byte, _ error) {
	c, err := s.read(r)
	if err != nil {
		return nil, nil, err
	}
	if c.message.Key != nil {
		return c, c.message.Key, s.verify(c, c.message.Key)
	}
	if err = s.findClaimed(c); err == nil {
		err = s.authenticate(c)
	}
	return c, c.account.Key, err
}

func (s *Server) submitRevocation(c *call, signer []byte, cert *mtc.Certificate, keys []mtc.Hash) error {
	origin, err := s.Revoker.Origin(cert.Index)
	if err != nil {
		return err
	}
	r := &request.Request{
		Batch: s.Policy.OpenBatch(s.Now()), Method: request.ACME, Account: signer, Key: cert.PublicKey, Names: cert.Names,
		Revocation: origin.Revocation(keys...), Proof: c.signed,
	}
	if err := order.FitRevocation(r); err != nil {
		return err
	}
	if err := r.Check(); err != nil {
		return malformed("%.300v", err.Error())
	}
	verdict := s.Revoker.Screen(r)
	byControl := verdict.Problem == request.Unauthorized && !r.ByKey()
	if byControl {
		if err := s.showControl(c, r, cert.Index); err != nil {
			return err
		}
		// Authorizations count at the operators that passed them, and this one need not have.
		if cited, _ := order.CitedOrders(r); cited != nil {
			verdict = request.Verdict{}
		} else {
			verdict = s.Revoker.Screen(r)
		}
	}
	switch {
	case verdict.Yes():
	case !verdict.Final:
		return &api.RetryError{Reason: verdict.Detail}
	case verdict.Problem == request.AlreadyRevoked:
		return alreadyRevoked()
	default:
		return unauthorized("%s. Another account can revoke it once it has valid authorizations for all its names at this front door. "+
			"One that failed only for CAA counts too", verdict.Detail)
	}
	var paid bill
	if len(keys) > 0 {
		if err := paid.add(s.limits.borrow(s.limits.bySource(limit.KeysRevoked, c.Request, 1))); err != nil {
			return err
		}
	}
	if err := paid.add(s.pay(c, ration.ClaimOf(r))); err != nil {
		paid.refund()
		return err
	}
	ctx, cancel := context.WithDeadline(c.Context(), c.deadline.Add(overtime))
	defer cancel()
	s.noteActed(c)
	_, err = s.Issuer.Revoke(ctx, []*request.Request{r})
	if rejected, ok := errors.AsType[*api.RejectedError](err); ok {
		return s.whyNotRevoked(rejected.Status)
	}
	if err != nil && ctx.Err() != nil {
		return tryLater(s.pause(), "too few operators have said yes to the revocation so far, so it may not take effect")
	}
	if err != nil {
		paid.refund() // It has not left.
	} else if byControl {
		s.limits.found(c.Request)
	}
	return err
}

func alreadyRevoked() *problem {
	return badRequest(typeAlreadyRevoked, "the certificate is already revoked")
}

func (s *Server) whyNotRevoked(rejected *api.Status) *problem {
	noes := slices.DeleteFunc(slices.Clone(rejected.Verdicts), func(v api.Verdict) bool { return v.Yes || !v.Final })
	switch needless := slices.DeleteFunc(slices.Clone(noes), func(v api.Verdict) bool { return v.Problem != typeAlreadyRevoked }); {
	case len(needless) > s.Policy.Faults():
		return alreadyRevoked()
	case len(noes) > s.Policy.Faults():
		return unauthorized("the operators refuse to revoke %s", explainVerdicts(s.newest(), "the certificate", rejected.Verdicts).Detail)
	}
	return tryLater(s.pause(), rejected.Detail)
}

// showControl adds to a revocation whatever shows that the account controls its names:
// valid authorizations, or else a certificate that it has lately got.
func (s *Server) showControl(c *call, r *request.Request, index uint64) error {
	if err := s.limits.seek(c.Request); err != nil {
		return err
	}
	newest, unrecovered := s.ordersFor(c, r.Names) // A certificate in the log may do without them.
	members := s.newest().At(s.published()).Members()
	up := members & s.Orders.Line.Up()
	if up.Len() < s.Policy.Quorum { // Those whose disks are full pass no certificate, and still revoke.
		up = members
	}
	if cited := s.authorizing(newest, r.Names, up); cited != nil {
		return order.CiteOrders(r, cited)
	}
	for _, o := range newest {
		if !o.IsFinalized() || slices.ContainsFunc(r.Names, func(name string) bool { return !slices.Contains(o.Names, name) }) {
			continue
		}
		if s.outcome(c.Context(), o).issued == nil {
			continue
		}
		r.Revocation.Warrant = o.RequestID(s.Policy)
		if s.Revoker.Screen(r).Problem != request.Unauthorized { // It may be older than the certificate.
			return nil
		}
	}
	// Orders are kept for less time than their certificates serve.
	warrant, err := s.Revoker.Warrant(r, index)
	if err != nil || warrant != (request.ID{}) { // Otherwise an older one stays, and the refusal says so.
		r.Revocation.Warrant = warrant
		return err
	}
	if s.authorizing(newest, r.Names, members) != nil {
		return tryLater(s.pause(), "too few of the operators that passed the authorizations are up")
	}
	return unrecovered
}

// ordersFor returns an account's newest orders that show control of one of the names. A disk that may be old shows none.
func (s *Server) ordersFor(c *call, names []string) (newest []*order.Order, _ error) {
	ctx, cancel := context.WithTimeout(c.Context(), overtime)
	defer cancel()
	if err := s.Orders.AwaitKnowing(ctx); err != nil {
		return nil, err
	}
	ids, _ := s.Orders.Store.List(c.account.ID, 0, math.MaxInt32)
	for i, id := range slices.Backward(ids) {
		o, err := s.Orders.Store.Order(id)
		if err != nil {
			continue
		}
		// Of older ones only a certificate can count, and the log has that too.
		if len(newest) == warrantSearch || len(ids)-i > warrantSearch && s.expired(o) {
			break
		}
		if o = s.Orders.Remembered(o); o.IsOwn() && slices.ContainsFunc(names, func(name string) bool {
			at, found := slices.BinarySearch(o.Names, name)
			return found && o.ControlShownTo(at) != 0
		}) {
			newest = append(newest, o)
		}
	}
	return newest, nil
}

// authorizing returns orders that have shown control of all the names to one quorum of passers, or nil.
func (s *Server) authorizing(orders []*order.Order, names []string, passers policy.Set) (cited []mtc.Hash) {
	lacking := slices.Clone(names)
	for _, o := range orders {
		before := len(lacking)
		lacking = slices.DeleteFunc(lacking, func(name string) bool {
			i := slices.Index(o.Names, name)
			if i < 0 || s.expired(o) || (passers&o.ControlShownTo(i)).Len() < s.Policy.Quorum {
				return false
			}
			passers &= o.ControlShownTo(i)
			return true
		})
		if len(lacking) < before {
			cited = append(cited, o.ID)
		}
	}
	if len(lacking) > 0 {
		return nil
	}
	return cited
}
