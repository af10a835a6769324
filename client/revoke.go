package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// ErrAlreadyRevoked means that there was nothing left to revoke. [Client.Revoke] and [Client.Enact]
// give it only once signed lists have what an earlier request revoked.
var ErrAlreadyRevoked = errors.New("already revoked")

// A Revocation is an owner's wish to take a certificate back.
type Revocation struct {
	Certificate []byte // in DER, in either form
	// Signer is the certificate's key, or the account that ordered it. With a Solver,
	// it is any key that could be an account's.
	Signer crypto.Signer
	// Solver, if set, shows control of all the certificate's names.
	Solver Solver
	// Compromised also lists the key, which then fails in every certificate, and is
	// never certified again. Signer must be that key.
	Compromised bool
	// Operator is the one to try first; 0 means any.
	Operator int
	// Acknowledged, if set, is told of each receipt. That takes seconds, and the
	// revocation is then in its batch's list whether or not anyone waits for the close.
	Acknowledged func(Ack)
}

// Revoke revokes a certificate, with any other that the same request has or will have.
// It returns the batch whose signed list has them, which it has checked. Its errors
// are [ErrAlreadyRevoked], an [*UncheckedError], and those of [Client.Submit], [Client.Wait] and the solver.
func (c *Client) Revoke(ctx context.Context, v Revocation) (batch uint64, err error) {
	hasReceipt, acknowledged := false, v.Acknowledged
	v.Acknowledged = func(ack Ack) {
		if hasReceipt = true; acknowledged != nil {
			acknowledged(ack)
		}
	}
	for letDowns := 0; ; hasReceipt = false {
		r, err := c.NewRevocation(ctx, v)
		if err != nil {
			return 0, err
		}
		outcome := c.revokeOnce(ctx, v, r)
		c.checkClock(ctx, outcome.Err)
		if hasReceipt || wasJudged(outcome.Err) {
			letDowns++
		}
		if letDowns == maxLetDowns || ctx.Err() != nil || !c.cameToNothing(r, outcome.Err) {
			return outcome.Batch, outcome.Err
		}
	}
}

func (c *Client) revokeOnce(ctx context.Context, v Revocation, r *request.Request) (outcome Outcome) {
	if v.Solver != nil {
		challenges, err := Challenges(c.policy, r)
		if err != nil {
			return Outcome{Err: err}
		}
		remove, acknowledged := sync.OnceValue(func() error { return v.Solver.Remove(context.WithoutCancel(ctx), challenges) }), v.Acknowledged
		v.Acknowledged = func(ack Ack) {
			acknowledged(ack)
			_ = remove() // Its error is reported below.
		}
		defer func() { outcome.Err = errors.Join(outcome.Err, remove()) }()
		if err := v.Solver.Present(ctx, challenges); err != nil {
			return Outcome{Err: err}
		}
	}
	return c.carryOut(ctx, v.Operator, []*request.Request{r}, v.Acknowledged)[0]
}

// carryOut submits revocations and waits for them.
func (c *Client) carryOut(ctx context.Context, first int, reqs []*request.Request, acknowledged func(Ack)) []Outcome {
	outcomes := make([]Outcome, len(reqs))
	var held []int
	acks := c.Submit(ctx, first, reqs...)
	for i, ack := range acks {
		if outcomes[i].Err = ack.Err; !ack.Awaitable() {
			continue
		}
		held = append(held, i)
		if ack.Receipt != nil && acknowledged != nil {
			acknowledged(ack)
		}
	}
	open := c.openBatch()
	for n, outcome := range c.Wait(ctx, pick(reqs, held)...) {
		if receipt := acks[held[n]].Receipt; receipt != nil && ctx.Err() != nil && errors.Is(outcome.Err, ctx.Err()) {
			outcome.Err = c.unchecked(receipt.Batch, outcome.Err)
		}
		outcomes[held[n]] = outcome
	}
	for i := range outcomes {
		if c.isAlreadyRevoked(ctx, reqs[i], outcomes[i].Err) {
			outcomes[i].Err = cmp.Or(c.awaitLists(ctx, reqs[i].Revocation.List, open, acknowledged), ErrAlreadyRevoked)
		}
	}
	return outcomes
}

// isAlreadyRevoked reports whether a revocation failed only because there was nothing to do.
// Each problem in a refusal is one operator's own word. A rejection's verdicts may all be
// a liar's account of them, so only the signed lists can bear those out.
func (c *Client) isAlreadyRevoked(ctx context.Context, r *request.Request, err error) bool {
	already := request.AlreadyRevoked.String()
	if refusal, ok := errors.AsType[*RefusedError](err); ok {
		saying := 0
		for _, problem := range refusal.Problems {
			if problem.Type == already {
				saying++
			}
		}
		return saying > c.policy.Faults()
	}
	rejection, ok := errors.AsType[*RejectedError](err)
	if !ok || !slices.ContainsFunc(rejection.Status.Verdicts, func(v api.Verdict) bool { return v.Problem == already }) {
		return false
	}
	return slices.ContainsFunc(c.doors(), func(d *door) bool {
		_ = c.updateView(ctx, d) // The next operator may have it.
		view := c.verifier.View()
		return len(view) > 0 && view[0].Revoked().Includes(r.Revocation.List)
	})
}

// NewRevocation returns the signed request for a revocation, counting from the
// batch that is open now. It asks the operators which entries to name.
func (c *Client) NewRevocation(ctx context.Context, v Revocation) (*request.Request, error) {
	return c.newRevocation(ctx, v, c.origin)
}

func (c *Client) newRevocation(ctx context.Context, v Revocation, originOf func(context.Context, uint64) (*api.Origin, error)) (*request.Request, error) {
	cert, err := mtc.ParseCertificate(v.Certificate)
	if err != nil {
		return nil, err
	}
	if cert.CAID != c.policy.CAID {
		return nil, fmt.Errorf("the certificate is from CA %s, and the policy is of CA %s", cert.CAID, c.policy.CAID)
	}
	r := &request.Request{Batch: c.openBatch(), Method: request.Signature, Key: cert.PublicKey, Names: cert.Names}
	if r.Account, err = userfile.SPKI(v.Signer); err != nil {
		return nil, err
	}
	if v.Solver != nil {
		r.Method, r.Salt = v.Solver.Method(), make([]byte, 16)
		_, _ = rand.Read(r.Salt) // never fails
	}
	var keys []mtc.Hash
	if v.Compromised {
		if v.Solver != nil || !bytes.Equal(r.Account, r.Key) {
			return nil, errors.New("only the certificate's own key can declare itself compromised")
		}
		keys = append(keys, cert.KeyHash)
	}
	origin, err := originOf(ctx, cert.Index)
	if err != nil {
		return nil, err
	}
	r.Revocation = origin.Revocation(keys...)
	return r, request.Sign(c.policy, v.Signer, r)
}

// origin returns what more operators than may be lying say of an entry. It asks all
// at once, and again until that many agree.
func (c *Client) origin(ctx context.Context, index uint64) (*api.Origin, error) {
	type answer struct {
		operator int
		origin   *api.Origin
		err      error
	}
	var setback error
	var calls sync.WaitGroup
	defer calls.Wait()
	for ; ctx.Err() == nil; pace.For(ctx, minRest) {
		round, cancel := context.WithTimeout(ctx, viewTimeout)
		doors := c.doors()
		answers := make(chan answer, len(doors))
		for _, d := range doors {
			calls.Go(func() {
				c.askAmendments(round, d)
				origin, err := d.api.Origin(round, index)
				answers <- answer{d.number, origin, err}
			})
		}
		agreeing, refusal := map[string]int{}, &RefusedError{Problems: map[int]*api.Problem{}}
		for range doors {
			a := <-answers
			problem, refused := errors.AsType[*api.Problem](a.err)
			switch {
			case c.inForce().Operator(a.operator) == nil:
			case a.err == nil:
				said := fmt.Sprint(*a.origin)
				if agreeing[said]++; agreeing[said] > c.policy.Faults() {
					cancel()
					return a.origin, nil
				}
			case refused && problem.Type == request.Malformed.String():
				if refusal.Problems[a.operator] = problem; len(refusal.Problems) > c.policy.Faults() {
					cancel()
					return nil, refusal
				}
			default:
				setback = fmt.Errorf("operator %d: %w", a.operator, a.err)
			}
		}
		cancel()
	}
	return nil, explain(pace.Why(ctx), "agreed account of the certificate", setback)
}

// Origin asks what it takes to revoke the entry at an index of the log.
func (o *Operator) Origin(ctx context.Context, index uint64) (*api.Origin, error) {
	origin := new(api.Origin)
	if err := o.call(ctx, fmt.Sprintf("%s/%d", api.PathOrigins, index), nil, origin, 0); err != nil {
		return nil, err
	}
	return origin, nil
}

// Enact carries out the operators' decision to revoke, and returns the last batch
// whose list has a part of it. Parts that are already revoked are left out, so
// after any failure it can be called again. Like [Client.Revoke], it outlasts an outage.
func (c *Client) Enact(ctx context.Context, d *request.Decision, acknowledged func(Ack)) (last uint64, _ error) {
	failure := ErrAlreadyRevoked
	for letDowns, again := 0, true; again; {
		c.LearnAmendments(ctx)
		reqs, err := d.Requests(c.inForce(), c.openBatch())
		if err != nil {
			return 0, err
		}
		outcomes := c.carryOut(ctx, 0, reqs, acknowledged)
		if again = false; slices.ContainsFunc(outcomes, func(o Outcome) bool { return wasJudged(o.Err) }) {
			letDowns++
		}
		var unchecked *UncheckedError // only if no part has fared worse
		for i, outcome := range outcomes {
			switch part, _ := errors.AsType[*UncheckedError](outcome.Err); {
			case part != nil:
				if unchecked == nil || part.Batch > unchecked.Batch {
					unchecked = part
				}
			case outcome.Err == nil:
				last, failure = max(last, outcome.Batch), nil
			case errors.Is(outcome.Err, ErrAlreadyRevoked):
			case letDowns < maxLetDowns && ctx.Err() == nil && c.cameToNothing(reqs[i], outcome.Err):
				again = true
			default:
				return 0, outcome.Err
			}
		}
		if unchecked != nil && !again {
			return 0, unchecked
		}
	}
	return last, failure
}

// checkRevoked returns nil if a batch's signed list has all that r revokes.
func (c *Client) checkRevoked(ctx context.Context, source *viewSource, r *request.Request, batch *uint64) error {
	if r.Revocation == nil || batch == nil {
		return errors.New("the status is not this request's")
	}
	if source.listOf != *batch+1 {
		source.list, source.listErr = c.fetchList(ctx, source.door, *batch)
		source.listOf = *batch + 1
	}
	if source.listErr != nil {
		return fmt.Errorf("fetching the list of batch %d: %w", *batch, source.listErr)
	}
	if !source.list.Includes(r.Revocation.List) {
		return fmt.Errorf("the list of batch %d lacks the revocation", *batch)
	}
	return nil
}

func (c *Client) fetchList(ctx context.Context, d *door, batch uint64) (*revocation.List, error) {
	ctx, log, cancel, err := c.readLog(ctx, d)
	if err != nil {
		return nil, err
	}
	defer cancel()
	w, err := log.Window(ctx, batch)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	c.listed = max(c.listed, batch+1)
	c.mu.Unlock()
	return log.Revocations(ctx, batch, w.RevocationsOf(batch))
}
