package operator

import (
	"cmp"
	"context"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/operator/revoke"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

func (o *Operator) newJudge() *revoke.Judge {
	sliced := func() *origins.Origins {
		if h := o.host.Load(); h != nil {
			return h.Origins()
		}
		return nil
	}
	return revoke.New(revoke.Options{
		Log: o.store, Names: o.names, Origins: revoke.Origins{Slices: sliced, Archive: o.upgrade.Archive()},
		Accounts: o.acme.Accounts, Orders: o.acme.Orders.Store, Validate: o.validate, Board: o.board, Now: o.parts.Now, Logger: o.log,
	})
}

// validate checks a request's site even after its key has ended, if the log has it. Its entry may need mending.
func (o *Operator) validate(job validate.Job) {
	job.AccountSettled = job.AccountSettled || o.hasEntry(job.ID)
	o.acme.Submit(job)
}

// acmeRules are the validator's, and also refuse listed keys.
type acmeRules struct {
	*validate.Validator
	judge *revoke.Judge
}

func (r acmeRules) Screen(req *request.Request) request.Verdict {
	return cmp.Or(r.judge.ScreenSubject(req.Key), r.Rules.Screen(req))
}

// Origin implements frontdoor.Issuer.
func (o *Operator) Origin(ctx context.Context, index uint64) (origin *api.Origin, err error) {
	if err := o.Current(ctx); err != nil {
		return nil, err
	}
	if err := o.inPublicTurn(ctx, func() { origin, err = o.judge.Origin(index) }); err != nil {
		return nil, err
	}
	return origin, err
}
