package operator

import (
	"context"
	"fmt"
	"net"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/internal/validate/proof"
	"github.com/lantern-trust/lantern/internal/worker/checking"
	"github.com/lantern-trust/lantern/internal/worker/hub"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// worthSending is the fewest proofs that cost more than their way to a worker and back.
const worthSending = 4

func (o *Operator) openWorkers(p *policy.Policy) (err error) {
	if o.config.Workers.Listen == "" {
		return nil
	}
	if o.hub, err = hub.New(o.config.Workers, o.log); err == nil {
		o.checkers = checking.Accept(o.hub, o.validator, p)
		o.hub.Greet(o.greeting)
	}
	return err
}

func (o *Operator) serveWorkers(ctx context.Context) error {
	if o.hub == nil {
		return nil
	}
	ln, err := net.Listen("tcp", o.config.Workers.Listen)
	if err != nil {
		return fmt.Errorf("workers.listen: %w", err)
	}
	return o.hub.Serve(ctx, ln)
}

// prove reports, for each request, why it is not its owner's. A checking worker does the
// work if there is one, but not for revocations, which depend on the newest amendment.
//
// The caller has one of cores. Another has it meanwhile, or the way to a worker and back would set the pace.
func (o *Operator) prove(p *policy.Policy, requests []*request.Request, ids []request.ID, cores *semaphore.Weighted) []error {
	staysHere := func(r *request.Request) bool { return r == nil || r.Revocation != nil }
	if o.checkers != nil && len(requests) >= worthSending && !slices.ContainsFunc(requests, staysHere) {
		cores.Release(1)
		errs := o.checkers.Prove(requests)
		if _ = cores.Acquire(context.Background(), 1); errs != nil { // It fails only if its context ends.
			return errs
		}
	}
	return proof.Check(p, requests, ids)
}
